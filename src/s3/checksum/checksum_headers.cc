#include "s3/checksum/checksum_headers.h"

namespace dodeca::s3 {

S3Result<const ChecksumAlgorithm*> parse_algorithm_header(const S3Request& request,
                                                          std::string_view name) {
  const std::optional<std::string_view> value = request.find_header(name);
  if (!value) return nullptr;
  if (const ChecksumAlgorithm* algorithm = find_checksum_by_name(*value)) return algorithm;
  return add_elements(make_s3_error(kNotImplemented, "{}={} is not implemented", name, *value),
                      {{"Header", name}});
}

S3Result<Checksum> parse_stated_checksum(const S3Request& request) {
  Checksum checksum;
  if (const auto trailer_name = request.find_header("x-amz-trailer")) {
    checksum.algorithm = find_checksum_by_header(*trailer_name);
    if (checksum.algorithm == nullptr) {
      return add_elements(
          make_s3_error(kNotImplemented, "x-amz-trailer={} is not implemented", *trailer_name),
          {{"Header", "x-amz-trailer"}});
    }
  }
  const bool has_trailer = checksum.algorithm != nullptr;
  bool has_conflict = false;
  // As in find_header, the first of several headers with one name counts.
  const auto scan_headers = [&](const auto& headers) {
    for (const auto& [name, value] : headers) {
      if (!name.starts_with(kChecksumHeaderPrefix)) continue;
      const ChecksumAlgorithm* algorithm = find_checksum_by_header(name);
      if (algorithm == nullptr) continue;
      if (checksum.algorithm == nullptr) checksum = {algorithm, std::string(value)};
      has_conflict |= has_trailer || algorithm != checksum.algorithm;
    }
  };
  scan_headers(request.http.headers);
  scan_headers(request.query_headers);
  if (!has_conflict) return checksum;
  return make_s3_error(kInvalidRequest, "a request must have at most one checksum");
}

S3Status validate_upload_algorithm(const ChecksumAlgorithm* stated,
                                   const ChecksumAlgorithm& upload_algorithm) {
  if (stated == nullptr || stated == &upload_algorithm) return {};
  return make_s3_error(kInvalidRequest,
                       "checksum algorithm={} differs from the upload's algorithm={}", stated->name,
                       upload_algorithm.name);
}

}  // namespace dodeca::s3
