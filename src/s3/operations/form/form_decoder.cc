#include "s3/operations/form/form_decoder.h"

#include "http/text.h"

namespace dodeca::s3 {
namespace {

// `text` follows an opening quote. Advances it to the next parameter, unless the result is nothing.
std::optional<std::string> take_quoted_value(std::string_view& text, bool has_escapes) {
  std::string value;
  for (std::string_view rest = text; !rest.empty(); rest.remove_prefix(1)) {
    if (consume_prefix(rest, "\"")) {
      if (!trim_whitespace(take_token(rest, ';')).empty()) break;
      text = rest;
      return value;
    }
    if (has_escapes && (rest.starts_with("\\\"") || rest.starts_with("\\\\")))
      rest.remove_prefix(1);
    value += rest.front();
  }
  return std::nullopt;
}

S3Result<std::string> find_file_path(std::string_view disposition) {
  S3Result<std::string> path = find_header_parameter(disposition, "filename");
  if (!path || !path->empty()) return path;
  if (convert_to_lowercase(disposition).find("filename*0") != std::string::npos)
    return make_s3_error(kMalformedPostRequest, "a file name must not be split into continuations");
  path = find_header_parameter(disposition, "filename*");  // RFC 8187: CHARSET'LANGUAGE'TEXT.
  if (!path || path->empty()) return path;
  std::string_view text = *path;
  const bool is_utf8 = is_equal_ignoring_case(take_token(text, '\''), "utf-8");
  take_token(text, '\'');
  const std::optional<std::string> decoded_path = decode_uri_path(text);
  if (is_utf8 && decoded_path) return *decoded_path;
  return make_s3_error(kMalformedPostRequest, "filename* must be percent-encoded UTF-8");
}

struct PartHeader {
  std::string field_name;  // Lowercase.
  std::string file_path;
};

S3Result<PartHeader> decode_part_header(std::string_view text) {
  while (!text.empty()) {
    std::string_view line = take_token(text, '\n');
    if (!is_equal_ignoring_case(take_token(line, ':'), "content-disposition")) continue;
    line = take_token(line, '\r');
    const S3Result<std::string> name = find_header_parameter(line, "name");
    DODECA_RETURN_IF_ERROR(name);
    if (name->empty()) break;
    const S3Result<std::string> path = find_file_path(line);
    DODECA_RETURN_IF_ERROR(path);
    return PartHeader{convert_to_lowercase(*name), *path};
  }
  return make_s3_error(kMalformedPostRequest,
                       "each part of the form must have a Content-Disposition with a name");
}

}  // namespace

S3Result<std::string> find_header_parameter(std::string_view text, std::string_view name) {
  for (take_token(text, ';'); !text.empty();) {
    const std::string_view parameter_name = trim_whitespace(take_token(text, '='));
    std::optional<std::string> value;
    text = trim_whitespace(text);
    if (consume_prefix(text, "\"")) {
      // MIME libraries escape quotes and backslashes. Browsers send a backslash as it is.
      value = take_quoted_value(text, /*has_escapes=*/true);
      if (!value) value = take_quoted_value(text, /*has_escapes=*/false);
    } else {
      value = trim_whitespace(take_token(text, ';'));
    }
    if (!value) {
      return make_s3_error(kMalformedPostRequest, "parameter={} has an unescaped or missing quote",
                           parameter_name);
    }
    if (is_equal_ignoring_case(parameter_name, name)) return *value;
  }
  return "";
}

S3Result<Buffer> FormDecoder::decode(std::string_view input) {
  if (is_complete()) return Buffer();
  input_ += input;
  while (!has_all_fields()) {
    const S3Result<bool> is_parsed = parse_section();
    DODECA_RETURN_IF_ERROR(is_parsed);
    if (!*is_parsed) return Buffer();
  }
  std::size_t size = input_.find(delimiter_);
  if (size != input_.npos) {
    state_ = State::kComplete;
  } else {
    size = input_.size() - std::min(input_.size(), delimiter_.size());
  }
  std::string bytes = std::exchange(input_, input_.substr(size));
  bytes.resize(size);
  return Buffer(std::move(bytes));
}

S3Result<bool> FormDecoder::parse_section() {
  if (state_ == State::kPartHeader && input_.starts_with("--")) {
    return make_argument_error("file", "", "must be a field of the form");
  }
  const std::string_view terminator =
      state_ == State::kPartHeader ? "\r\n\r\n" : std::string_view(delimiter_);
  const std::size_t index = input_.find(terminator, scanned_size_);
  const std::size_t size = index == input_.npos ? input_.size() : index + terminator.size();
  if (parsed_size_ + size > kMaxFormFieldsSize) {
    return add_elements(
        make_s3_error(kMaxPostPreDataLengthExceeded,
                      "the fields before the file exceed max_size={}", kMaxFormFieldsSize),
        {{"MaxPostPreDataLengthBytes", kMaxFormFieldsSize}});
  }
  if (index == input_.npos) {
    scanned_size_ = size - std::min(size, terminator.size());
    return false;
  }
  const std::string text = input_.substr(0, index);
  input_.erase(0, size);
  parsed_size_ += size;
  scanned_size_ = 0;
  if (state_ == State::kPartHeader) {
    DODECA_RETURN_IF_ERROR(parse_part_header(text));
    return true;
  }
  if (state_ == State::kFieldValue && !fields_.emplace(field_name_, text).second) {
    return make_argument_error(field_name_, text, "repeats a field of the form");
  }
  state_ = State::kPartHeader;
  return true;
}

S3Status FormDecoder::parse_part_header(std::string_view text) {
  S3Result<PartHeader> header = decode_part_header(text);
  DODECA_RETURN_IF_ERROR(header);
  field_name_ = std::move(header->field_name);
  file_path_ = std::move(header->file_path);
  state_ = field_name_ == "file" ? State::kFile : State::kFieldValue;
  return {};
}

S3Result<bool> FormDecoder::skip_trailing_parts(std::string_view input) {
  input_ += input;
  std::string_view rest = input_;
  while (true) {
    const bool is_header = state_ == State::kTrailingHeader;
    if (is_header && rest.starts_with("--")) return true;
    const std::string_view terminator = is_header ? "\r\n\r\n" : std::string_view(delimiter_);
    const std::size_t index = rest.find(terminator);
    if (index == rest.npos) {
      if (!is_header) rest.remove_prefix(rest.size() - std::min(rest.size(), terminator.size()));
      if (rest.size() > kMaxFormFieldsSize) {
        return make_s3_error(kMalformedPostRequest, "the header of a part exceeds max_size={}",
                             kMaxFormFieldsSize);
      }
      input_ = std::string(rest);
      return false;
    }
    if (is_header) {
      const S3Result<PartHeader> header = decode_part_header(rest.substr(0, index));
      DODECA_RETURN_IF_ERROR(header);
      if (header->field_name == "file" || !header->file_path.empty()) {
        return make_argument_error(header->field_name, header->file_path,
                                   "is a second file; a form uploads exactly one");
      }
    }
    rest.remove_prefix(index + terminator.size());
    state_ = is_header ? State::kComplete : State::kTrailingHeader;
  }
}

}  // namespace dodeca::s3
