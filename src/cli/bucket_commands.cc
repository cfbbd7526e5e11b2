#include "command/admin_client.h"
#include "common/units.h"
#include "http/text.h"
#include "report/bucket_report.h"

namespace dodeca {
namespace {

constexpr std::string_view kNoLimit = "none";

Result<std::uint64_t> parse_size_limit(std::string_view text) {
  return text == kNoLimit ? BucketQuota::kUnlimited : parse_size(text);
}

Result<std::uint64_t> parse_count_limit(std::string_view text) {
  if (text == kNoLimit) return BucketQuota::kUnlimited;
  if (const std::optional<std::uint64_t> count = parse_unsigned(text)) return *count;
  return make_error(ErrorCode::kInvalidArgument, "\"{}\" must be a non-negative integer, or none",
                    text);
}

Result<Report> run_list(AdminClient& client, const Arguments& arguments) {
  return client.call_leader(ListBucketsRequest{arguments.get_text("bucket")})
      .map(make_bucket_report);
}

Result<Report> run_set_quota(AdminClient& client, const Arguments& arguments) {
  SetBucketQuotaRequest request{arguments.get_text("bucket")};
  if (arguments.is_specified("max-size")) {
    request.max_bytes = parse_size_limit(arguments.get_text("max-size")).value();
  }
  if (arguments.is_specified("max-objects")) {
    request.max_object_count = parse_count_limit(arguments.get_text("max-objects")).value();
  }
  if (!request.max_bytes && !request.max_object_count) {
    return make_error(ErrorCode::kInvalidArgument, "--max-size or --max-objects is required");
  }
  return client.call_leader(std::move(request)).map(make_bucket_report);
}

}  // namespace

Commands make_bucket_commands() {
  return {
      make_admin_command("bucket list", "Show the usage and the quota of one bucket, or of all", "",
                         {make_positional_parameter("bucket", ValueType::kName, "Its name",
                                                    Occurrence::kOptional)},
                         run_list),
      make_admin_command("bucket set-quota", "Limit the size or the object count of a bucket",
                         "videos --max-size 10TiB",
                         {make_positional_parameter("bucket", ValueType::kName, "Its name"),
                          {.name = "max-size",
                           .description = "The size of all versions and parts, or `none`",
                           .validate = validate_by_parsing<parse_size_limit>},
                          {.name = "max-objects",
                           .description = "The number of versions and delete markers, or `none`",
                           .validate = validate_by_parsing<parse_count_limit>},
                          make_reason_parameter()},
                         run_set_quota),
  };
}

}  // namespace dodeca
