#pragma once

#include <map>

#include "s3/request/s3_error.h"

namespace dodeca::s3 {

// Of everything in a form that precedes the content of the file.
inline constexpr std::size_t kMaxFormFieldsSize = 20 * 1024;

using FormFields = std::map<std::string, std::string, std::less<>>;  // By lowercase name.

// Returns the parameter `name` of a header value such as `form-data; name="key"`. The result is
// empty if the parameter is absent.
S3Result<std::string> find_header_parameter(std::string_view text, std::string_view name);

// Decodes a multipart/form-data body, without I/O. As in S3, the text fields after the field "file"
// are ignored.
class FormDecoder {
 public:
  explicit FormDecoder(std::string_view boundary) : delimiter_("\r\n--" + std::string(boundary)) {}

  // Returns the next bytes of the file, which may be none. It fails only before the file.
  S3Result<Buffer> decode(std::string_view input);
  // Returns whether the form has ended. Fails if it has a second file. Requires: is_complete.
  S3Result<bool> skip_trailing_parts(std::string_view input);

  bool has_all_fields() const { return state_ >= State::kFile; }
  bool is_complete() const { return state_ >= State::kComplete; }
  const FormFields& get_fields() const { return fields_; }
  const std::string& get_file_path() const { return file_path_; }
  // Some browsers send a whole path.
  std::string get_file_name() const {
    return file_path_.substr(file_path_.find_last_of("/\\") + 1);
  }

 private:
  enum class State { kPreamble, kPartHeader, kFieldValue, kFile, kComplete, kTrailingHeader };

  // Returns false if it needs more input.
  S3Result<bool> parse_section();
  S3Status parse_part_header(std::string_view text);

  std::string delimiter_;
  State state_ = State::kPreamble;
  std::string input_ = "\r\n";    // The first delimiter needs no line break before it.
  std::size_t scanned_size_ = 0;  // No terminator of the section starts in this prefix of input_.
  std::size_t parsed_size_ = 0;
  std::string field_name_;
  FormFields fields_;
  std::string file_path_;
};

}  // namespace dodeca::s3
