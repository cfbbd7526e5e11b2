#include "bucket/quota_section.h"
#include "bucket/section_cache.h"
#include "cli/limit_parameters.h"
#include "command/admin_client.h"
#include "protocol/bucket_protocol.h"
#include "protocol/identity_protocol.h"
#include "protocol/usage_protocol.h"
#include "report/admin_reports.h"

namespace dodeca {
namespace {

// As of the client's present map.
Result<Limits> read_quota(AdminClient& client, const std::string& bucket) {
  ClusterConnection& connection = client.get_connection();
  return SectionCache()
      .find_section<QuotaSection>(connection.get_map(),
                                  connection.get_map_history().get_configurations(), bucket)
      .map([](const auto& limits) { return limits ? *limits : Limits(); });
}

Result<Report> run_list(AdminClient& client, const Arguments& /*arguments*/) {
  const Result<MapPointer> map = client.fetch_map();
  DODECA_RETURN_IF_ERROR(map);
  Result<UsageReport> usage = check_identity_support(**map).and_then(
      [&] { return client.call_leader(GetBucketUsageRequest{}); });
  Report report{.json = {{"buckets", Json::array()}}};
  TableRows rows;
  for (const auto& [name, bucket] : (*map)->buckets) {
    const Result<Limits> limits = read_quota(client, name);
    DODECA_RETURN_IF_ERROR(limits);
    Json json = {{"name", name},
                 {"creation_time", format_timestamp(bucket.creation_time)},
                 {"owner", bucket.owner.empty() ? Json() : Json(bucket.owner)}};
    rows.push_back({name, format_timestamp(bucket.creation_time), bucket.owner});
    describe_usage(usage ? &usage->buckets[name] : nullptr, get_bucket_limits(), *limits,
                   rows.back(), json);
    report.json["buckets"].push_back(std::move(json));
  }
  if (!usage) report.add_line("The usage is unknown: {}", usage.error().message);
  if (rows.empty()) report.add_line("There is no bucket.");
  report.add_table({"BUCKET", "CREATED", "OWNER", "SIZE", "OBJECTS", "MAX SIZE", "MAX OBJECTS"},
                   std::move(rows));
  return report;
}

// Returns kAlreadyExists if another change of the bucket's settings has come between.
Result<Report> try_set_quota(AdminClient& client, const Arguments& arguments) {
  const std::string name = arguments.get_text("bucket");
  const Result<MapPointer> map = client.fetch_map();
  DODECA_RETURN_IF_ERROR(map);
  DODECA_RETURN_IF_ERROR(check_identity_support(**map));
  const auto bucket = (*map)->buckets.find(name);
  if (bucket == (*map)->buckets.end())
    return make_error(ErrorCode::kNotFound, "bucket={} does not exist", name);
  Result<Limits> limits = read_quota(client, name);
  DODECA_RETURN_IF_ERROR(limits);
  apply_arguments(get_bucket_limits(), arguments, *limits);
  SectionChange change{name, bucket->second.id, std::string(QuotaSection::kName)};
  if (!limits->empty()) change.document = Buffer(serialize(*limits));
  const auto response = client.call_leader(ChangeBucketRequest{
      SetBucketConfiguration{std::move(change), client.get_origin(), /*is_revocation=*/false,
                             bucket->second.configuration_revision}});
  DODECA_RETURN_IF_ERROR(response);
  return make_change_report(ChangeResponse{.epoch = response->epoch,
                                           .message = fmt::format("Bucket {} is updated.", name)});
}

Result<Report> run_set(AdminClient& client, const Arguments& arguments) {
  constexpr int kMaxAttemptCount = 16;
  for (int attempt_count = 1;; ++attempt_count) {
    Result<Report> report = try_set_quota(client, arguments);
    if (!has_error_code(report, ErrorCode::kAlreadyExists) || attempt_count == kMaxAttemptCount)
      return report;
  }
}

}  // namespace

Commands make_bucket_commands() {
  std::vector<Parameter> parameters = {
      make_positional_parameter("bucket", ValueType::kName, "Its name")};
  append_parameters(get_bucket_limits(), parameters);
  parameters.push_back(make_reason_parameter());
  return {
      make_admin_command("bucket list", "List the buckets, with their usage and quotas", "", {},
                         run_list),
      make_admin_command("bucket set", "Change the quota of a bucket", "videos --max-size 200TiB",
                         std::move(parameters), run_set),
  };
}

}  // namespace dodeca
