#include "s3/request/xml.h"

#include <algorithm>
#include <array>
#include <boost/locale/utf.hpp>
#include <pugixml.hpp>

#include "http/text.h"

namespace dodeca::s3 {
namespace {

struct Entity {
  std::string_view name;
  char character;
};

constexpr std::array<Entity, 5> kEntities = {
    {{"amp", '&'}, {"apos", '\''}, {"gt", '>'}, {"lt", '<'}, {"quot", '"'}}};

// pugixml accepts any byte, and truncates text at NUL, which would turn one key into another.
bool has_valid_characters(std::string_view text) {
  const auto is_forbidden = [](unsigned char byte) {
    return byte < ' ' && byte != '\t' && byte != '\n' && byte != '\r';
  };
  return std::ranges::none_of(text, is_forbidden) && count_code_points(text);
}

// `name` is the text between '&' and ';'.
std::optional<char32_t> resolve_reference(std::string_view name) {
  if (consume_prefix(name, "#")) {
    const int base = consume_prefix(name, "x") ? 16 : 10;
    const std::uint64_t code_point = parse_unsigned(name, base).value_or(0);
    const bool is_surrogate = code_point >= 0xd800 && code_point <= 0xdfff;
    if (code_point == 0 || code_point > 0x10ffff || is_surrogate) return std::nullopt;
    return code_point;
  }
  const auto* entity = std::ranges::find(kEntities, name, &Entity::name);
  if (entity == kEntities.end()) return std::nullopt;
  return entity->character;
}

// pugixml's decoder passes a malformed reference through as text, and accepts any code point.
S3Status append_character_data(std::string_view text, std::string& output) {
  for (std::size_t index = text.find('&'); index != text.npos; index = text.find('&')) {
    output += text.substr(0, index);
    text.remove_prefix(index + 1);
    const std::optional<char32_t> code_point =
        text.find(';') == text.npos ? std::nullopt : resolve_reference(take_token(text, ';'));
    if (!code_point) return make_s3_error(kMalformedXml, "the XML has an invalid '&' reference");
    boost::locale::utf::utf_traits<char>::encode(*code_point, std::back_inserter(output));
  }
  output += text;
  return {};
}

S3Result<XmlElement> convert_element(pugi::xml_node node, int depth, std::size_t& element_count,
                                     std::size_t max_element_count) {
  if (depth > kMaxXmlDepth || ++element_count > max_element_count) {
    return make_s3_error(kMalformedXml, "the XML exceeds max_depth={} or max_element_count={}",
                         kMaxXmlDepth, max_element_count);
  }
  XmlElement element{.name = node.name()};
  for (const pugi::xml_node child : node) {
    if (child.type() == pugi::node_pcdata) {
      DODECA_RETURN_IF_ERROR(append_character_data(child.value(), element.text));
    } else if (child.type() == pugi::node_cdata) {
      element.text += child.value();
    } else {
      S3Result<XmlElement> converted =
          convert_element(child, depth + 1, element_count, max_element_count);
      DODECA_RETURN_IF_ERROR(converted);
      element.children.push_back(std::move(*converted));
    }
  }
  return element;
}

}  // namespace

const XmlElement* XmlElement::find_child(std::string_view child_name) const {
  const auto child = std::ranges::find(children, child_name, &XmlElement::name);
  return child == children.end() ? nullptr : &*child;
}

std::optional<std::string_view> XmlElement::find_text(std::string_view child_name) const {
  const XmlElement* child = find_child(child_name);
  return child != nullptr ? std::optional(trim_whitespace(child->text)) : std::nullopt;
}

S3Status XmlElement::check_child_names(std::initializer_list<std::string_view> names) const {
  for (const XmlElement& child : children) {
    if (std::ranges::count(names, child.name) == 0 || find_child(child.name) != &child)
      return make_s3_error(kMalformedXml, "{} has an unknown or repeated element={}", name,
                           child.name);
  }
  return {};
}

S3Result<XmlElement> parse_xml(std::string_view text, std::string_view root_name,
                               std::size_t max_element_count) {
  if (!has_valid_characters(text)) {
    return make_s3_error(kMalformedXml, "the XML has a control character or is not UTF-8");
  }
  pugi::xml_document document;
  const pugi::xml_parse_result result = document.load_buffer(
      text.data(), text.size(),
      pugi::parse_cdata | pugi::parse_eol | pugi::parse_ws_pcdata | pugi::parse_doctype,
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

bool is_xml_text(std::string_view text) {
  return has_valid_characters(text) && text.find("\uFFFE") == text.npos &&
         text.find("\uFFFF") == text.npos;
}

XmlWriter::XmlWriter(std::string_view root_name, Namespace root_namespace)
    : output_(fmt::format("{}<{}{}>", kXmlDeclaration, root_name,
                          root_namespace == Namespace::kS3
                              ? R"( xmlns="http://s3.amazonaws.com/doc/2006-03-01/")"
                          : root_namespace == Namespace::kSts
                              ? R"( xmlns="https://sts.amazonaws.com/doc/2011-06-15/")"
                              : "")),
      open_names_{root_name} {}

void XmlWriter::open_element(std::string_view name, std::string_view attributes) {
  output_.append("<").append(name);
  if (!attributes.empty()) output_.append(" ").append(attributes);
  output_.append(">");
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

void XmlWriter::add_optional_element(std::string_view name, std::string_view text) {
  if (is_xml_text(text)) add_element(name, text);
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
