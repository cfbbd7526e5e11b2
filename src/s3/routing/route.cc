#include "s3/routing/route.h"

namespace dodeca::s3 {

Names join_names(std::initializer_list<Names> lists) {
  Names names;
  for (const Names& list : lists) names.insert(names.end(), list.begin(), list.end());
  return names;
}

Names get_checksum_value_headers() {
  Names names;
  for (const ChecksumAlgorithm& algorithm : get_checksum_algorithms()) {
    names.push_back(algorithm.header_name);
  }
  return names;
}

Names get_payload_headers() {
  return join_names({get_checksum_value_headers(),
                     {"x-amz-checksum-algorithm", "x-amz-decoded-content-length",
                      "x-amz-sdk-checksum-algorithm", "x-amz-trailer"}});
}

Names get_new_object_headers() {
  return {"x-amz-acl",
          "x-amz-storage-class=STANDARD",
          "x-amz-tagging",
          "x-amz-object-lock-legal-hold",
          "x-amz-object-lock-mode",
          "x-amz-object-lock-retain-until-date"};
}

Names get_write_condition_headers() { return {"if-match", "if-none-match=*"}; }

}  // namespace dodeca::s3
