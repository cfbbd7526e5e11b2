#include "s3/xml.h"

#include <algorithm>
#include <pugixml.hpp>

#include "http/text.h"

namespace dodeca::s3 {
namespace {

// pugixml accepts any character, and truncates text at NUL, which would turn one key into another.
bool has_valid_characters(std::string_view text) {
  const auto is_forbidden = [](unsigned char byte) {
    return byte < ' ' && byte != '\t' && byte != '\n' && byte != '\r';
  };
  if (std::ranges::any_of(text, is_forbidden) || !count_code_points(text)) return false;
  for (std::size_t index = text.find("&#"); index != text.npos; index = text.find("&#")) {
    text.remove_prefix(index + 2);
    const int base = consume_prefix(text, "x") ? 16 : 10;
    const std::uint64_t code_point = parse_unsigned(take_token(text, ';'), base).value_or(0);
    if (code_point == 0 || code_point > 0x10ffff) return false;
  }
  return true;
}

S3Result<XmlElement> convert_element(pugi::xml_node node, int depth, std::size_t& element_count,
                                     std::size_t max_element_count) {
  if (depth > kMaxXmlDepth || ++element_count > max_element_count) {
    return make_s3_error(kMalformedXml, "the XML exceeds max_depth={} or max_element_count={}",
                         kMaxXmlDepth, max_element_count);
  }
  XmlElement element{.name = node.name()};
  for (const pugi::xml_node child : node) {
    if (child.type() != pugi::node_element) {
      element.text += child.value();
      continue;
    }
    S3Result<XmlElement> converted =
        convert_element(child, depth + 1, element_count, max_element_count);
    DODECA_RETURN_IF_ERROR(converted);
    element.children.push_back(std::move(*converted));
  }
  return element;
}

}  // namespace

S3Result<XmlElement> parse_xml(std::string_view text, std::string_view root_name,
                               std::size_t max_element_count) {
  if (!has_valid_characters(text)) {
    return make_s3_error(kMalformedXml, "the XML has an invalid character or character reference");
  }
  pugi::xml_document document;
  const pugi::xml_parse_result result = document.load_buffer(
      text.data(), text.size(), pugi::parse_default | pugi::parse_ws_pcdata | pugi::parse_doctype,
      pugi::encoding_utf8);
  if (!result) {
    return make_s3_error(kMalformedXml, "invalid XML at offset={}: {}", result.offset,
                         result.description());
  }
  const pugi::xml_node root = document.first_child();
  if (root.name() != root_name || !root.next_sibling().empty()) {
    return make_s3_error(kMalformedXml, "the XML must consist of one {} element, without a DOCTYPE",
                         root_name);
  }
  std::size_t element_count = 0;
  return convert_element(root, 1, element_count, max_element_count);
}

XmlWriter::XmlWriter(std::string_view root_name, Namespace root_namespace)
    : output_(fmt::format("<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n<{}{}>", root_name,
                          root_namespace == Namespace::kS3
                              ? R"( xmlns="http://s3.amazonaws.com/doc/2006-03-01/")"
                              : "")),
      open_names_{root_name} {}

void XmlWriter::open_element(std::string_view name) {
  output_.append("<").append(name).append(">");
  open_names_.push_back(name);
}

void XmlWriter::close_element() {
  output_.append("</").append(open_names_.back()).append(">");
  open_names_.pop_back();
}

void XmlWriter::add_text(std::string_view text) {
  for (const char character : text) {
    if (character == '&') {
      output_ += "&amp;";
    } else if (character == '<') {
      output_ += "&lt;";
    } else if (character == '>') {
      output_ += "&gt;";
    } else if (character == '"') {
      output_ += "&quot;";
    } else if (static_cast<unsigned char>(character) < ' ') {
      output_ += fmt::format("&#x{:x};", static_cast<int>(character));
    } else {
      output_ += character;
    }
  }
}

void XmlWriter::add_element(std::string_view name, std::string_view text) {
  open_element(name);
  add_text(text);
  close_element();
}

HttpResponse XmlWriter::finish_response(int status) {
  while (!open_names_.empty()) close_element();
  HttpResponse response(status);
  response.add_header("Content-Type", "application/xml");
  response.content_length = output_.size();
  response.body.emplace_back(std::move(output_));
  return response;
}

}  // namespace dodeca::s3
