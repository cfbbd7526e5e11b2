#include "s3/form_decoder.h"

#include "http/text.h"

namespace dodeca::s3 {

// Browsers percent-encode a quote and send a backslash as it is, so there is no escape sequence.
std::optional<std::string_view> find_header_parameter(std::string_view text,
                                                      std::string_view name) {
  for (take_token(text, ';'); !text.empty();) {
    const std::string_view parameter_name = trim_whitespace(take_token(text, '='));
    const bool is_quoted = consume_prefix(text, "\"");
    const std::string_view value =
        is_quoted ? take_token(text, '"') : trim_whitespace(take_token(text, ';'));
    if (is_equal_ignoring_case(parameter_name, name)) return value;
    if (is_quoted) take_token(text, ';');
  }
  return std::nullopt;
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
  while (!text.empty()) {
    std::string_view line = take_token(text, '\n');
    if (!is_equal_ignoring_case(take_token(line, ':'), "content-disposition")) continue;
    line = take_token(line, '\r');
    field_name_ = convert_to_lowercase(find_header_parameter(line, "name").value_or(""));
    if (field_name_.empty()) break;
    state_ = field_name_ == "file" ? State::kFile : State::kFieldValue;
    // Some browsers send a whole path.
    const std::string_view path = find_header_parameter(line, "filename").value_or("");
    file_name_ = path.substr(path.find_last_of("/\\") + 1);
    return {};
  }
  return make_s3_error(kMalformedPostRequest,
                       "each part of the form must have a Content-Disposition with a name");
}

}  // namespace dodeca::s3
