#pragma once

#include "s3/request/s3_error.h"

namespace dodeca::s3 {

inline constexpr std::string_view kXmlDeclaration = "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n";
inline constexpr std::size_t kMaxXmlSize = 2 << 20;
inline constexpr int kMaxXmlDepth = 8;
inline constexpr std::size_t kMaxXmlElementCount = 10'000;

struct XmlElement {
  // These two take the first child called `child_name`. The text is without surrounding whitespace.
  const XmlElement* find_child(std::string_view child_name) const;
  std::optional<std::string_view> find_text(std::string_view child_name) const;
  // Returns MalformedXML unless each child has another one of `names`.
  S3Status check_child_names(std::initializer_list<std::string_view> names) const;

  std::string name;
  std::string text;  // All of its own character data.
  std::vector<XmlElement> children;
};

// Returns the root element, which must be called `root_name`.
S3Result<XmlElement> parse_xml(std::string_view text, std::string_view root_name,
                               std::size_t max_element_count = kMaxXmlElementCount);

// Whether XML 1.0 can express `text`: UTF-8 without most control characters, U+FFFE and U+FFFF.
bool is_xml_text(std::string_view text);

// Writes a document in one pass. Element names must outlive the writer.
class XmlWriter {
 public:
  enum class Namespace { kS3, kSts, kNone };

  explicit XmlWriter(std::string_view root_name, Namespace root_namespace = Namespace::kS3);

  // `attributes` must be escaped.
  void open_element(std::string_view name, std::string_view attributes = {});
  void close_element();
  // Escapes `text`, which must be UTF-8. As in S3, control characters become character references.
  void add_text(std::string_view text);
  void add_element(std::string_view name, std::string_view text);
  // For a value that the client has sent. Omits one that would make the document unparsable.
  void add_optional_element(std::string_view name, std::string_view text);
  // Closes the open elements and returns the document as a response.
  HttpResponse finish_response(int status = 200);

 private:
  std::string output_;
  std::vector<std::string_view> open_names_;
};

}  // namespace dodeca::s3
