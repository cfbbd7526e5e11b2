#pragma once

#include "http/dates.h"
#include "s3/operations/form/form_decoder.h"

namespace dodeca::s3 {

struct SizeRange {
  std::uint64_t min_size = 0;
  std::uint64_t max_size = UINT64_MAX;
};

// Verifies that the JSON text `policy` has not expired, that `fields` meet its conditions, and that
// each field has a condition. Returns the sizes that it allows for the file.
S3Result<SizeRange> enforce_form_policy(std::string_view policy, const FormFields& fields,
                                        WallSeconds now);

}  // namespace dodeca::s3
