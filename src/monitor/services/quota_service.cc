#include "monitor/services/quota_service.h"

namespace dodeca {
namespace {

constexpr Duration kQuotaSurveyInterval = 1s;
constexpr Duration kUsageSurveyInterval = 10s;  // While no bucket has a quota.
// An overwrite or a multipart completion counts twice until its notice arrives.
constexpr Duration kConfirmationDelay = 200ms;

}  // namespace

Task<> QuotaService::run_surveys() {
  std::optional<TimePoint> last_time;
  while (true) {
    co_await context_.runtime.sleep_for(kQuotaSurveyInterval);
    if (!context_.check_leadership() || !check_feature_version() ||
        context_.map.header.placement_state != PlacementState::kActive) {
      context_.bucket_usage = {};
      last_time.reset();
      continue;
    }
    const bool has_quota = std::ranges::any_of(context_.map.buckets, [](const auto& entry) {
      return entry.second.quota != BucketQuota();
    });
    if (!has_quota && last_time && context_.get_time() < *last_time + kUsageSurveyInterval)
      continue;
    last_time = context_.get_time();
    std::ignore = co_await update_usage();  // The next survey repeats a rejected command.
  }
}

Task<Result<BucketList>> QuotaService::handle_request(ListBucketsRequest request) {
  DODECA_CO_RETURN_IF_ERROR(check_feature_version());
  DODECA_CO_RETURN_IF_ERROR(co_await update_usage());
  BucketList list = make_bucket_list(context_.map, context_.bucket_usage);
  if (request.name.empty()) co_return list;
  std::erase_if(list.buckets,
                [&](const BucketStatus& bucket) { return bucket.name != request.name; });
  if (!list.buckets.empty()) co_return list;
  co_return make_error(ErrorCode::kNotFound, "bucket={} does not exist", request.name);
}

Task<Result<BucketList>> QuotaService::handle_request(SetBucketQuotaRequest request) {
  DODECA_CO_RETURN_IF_ERROR(check_feature_version());
  DODECA_CO_RETURN_IF_ERROR(co_await context_.commit_command(
      command::SetBucketQuota{request.name, request.max_bytes, request.max_object_count},
      request.origin));
  co_return co_await handle_request(ListBucketsRequest{request.name});
}

Status QuotaService::check_feature_version() const {
  if (context_.map.header.feature_version >= kFeatureVersion2) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "usage and quotas need feature version 2; run `dodeca cluster upgrade`");
}

Task<Status> QuotaService::update_usage() {
  const Semaphore::Permit permit = co_await update_mutex_.acquire();
  context_.bucket_usage = co_await survey_usage(rpc_client_, context_.map);
  if (make_fullness_commands().empty()) co_return {};
  co_await context_.runtime.sleep_for(kConfirmationDelay);
  context_.bucket_usage = co_await survey_usage(rpc_client_, context_.map);
  if (std::vector<Command> commands = make_fullness_commands(); !commands.empty()) {
    DODECA_CO_RETURN_IF_ERROR(co_await context_.commit_commands(std::move(commands)));
  }
  co_return {};
}

std::vector<Command> QuotaService::make_fullness_commands() const {
  std::vector<Command> commands;
  const BucketList list = make_bucket_list(context_.map, context_.bucket_usage);
  for (const auto& [name, usage, quota, was_full] : list.buckets) {
    const bool is_full = usage.get_total_bytes() >= quota.max_bytes ||
                         usage.object_count >= quota.max_object_count ||
                         (was_full && list.missing_group_count > 0);
    if (is_full != was_full)
      commands.emplace_back(command::SetBucketFullness{name, quota, is_full});
  }
  return commands;
}

}  // namespace dodeca
