#include "monitor/services/usage_service.h"

#include "bucket/quota_section.h"
#include "map/availability.h"
#include "map/id_ranges.h"
#include "map/identity_change.h"
#include "protocol/identity_protocol.h"

namespace dodeca {
namespace {

// A node answers from memory.
constexpr Duration kNodeTimeout = 500ms;
constexpr Duration kMaxDashboardWait = 200ms;
constexpr Duration kMaxDashboardAge = 15s;

using Assignment = std::map<NodeId, std::vector<GroupId>>;

// Prefers an owner without a backlog, and then one that is asked already, so that few are.
std::optional<NodeId> select_owner(const ClusterMap& map, GroupId group,
                                   const Assignment& assignment,
                                   const std::set<NodeId>& failed_nodes) {
  const SlotSet synced_slots = get_synced_slots(map, group);
  const SlotSet full_slots = get_slots_on_full_disks(map, group);
  std::optional<std::tuple<bool, bool, NodeId>> best;
  for (SlotIndex slot = 0; slot < kUsageSlotCount; ++slot) {
    const NodeId owner = map.get_slot({group, slot}).owner;
    if ((!synced_slots.contains(slot) && !full_slots.contains(slot)) ||
        failed_nodes.contains(owner))
      continue;
    const std::tuple candidate(synced_slots.contains(slot), assignment.contains(owner), owner);
    best = std::max(candidate, best.value_or(candidate));
  }
  return best ? std::optional(std::get<NodeId>(*best)) : std::nullopt;
}

UsageReport make_report(const ClusterMap& map, BucketUsages usages) {
  UsageReport report;
  for (const auto& [name, identity] : map.identities) {
    if (name.starts_with(kUserPrefix)) report.users[name.substr(kUserPrefix.size())] = {};
  }
  for (const auto& [name, bucket] : map.buckets) {
    report.buckets[name] = usages[bucket.id];
    if (!bucket.owner.empty()) report.users[bucket.owner] += usages[bucket.id];
  }
  return report;
}

Limits find_bucket_limits(const MonitorState& state, const Bucket& bucket) {
  const auto configuration = state.bucket_configurations.find(get_configuration_id(bucket));
  if (configuration == state.bucket_configurations.end()) return {};
  const auto document = configuration->second.find(std::string(QuotaSection::kName));
  if (document == configuration->second.end()) return {};
  return deserialize<Limits>(document->second).value_or(Limits());
}

// Calls visit(kind, name, usage, limits) for the buckets and users of `report` that still exist.
template <class Visit>
void visit_usages(const MonitorState& state, const UsageReport& report, Visit visit) {
  const ClusterMap& map = state.map;
  for (const auto& [name, usage] : report.buckets) {
    if (const auto bucket = map.buckets.find(name); bucket != map.buckets.end())
      visit("bucket", name, usage, find_bucket_limits(state, bucket->second));
  }
  for (const auto& [name, usage] : report.users) {
    if (const auto user = map.identities.find(make_user_identity(name));
        user != map.identities.end())
      visit("user", name, usage, user->second.limits);
  }
}

// `kind` is "bucket" or "user".
void write_usage(std::string_view kind, std::string_view name, const BucketUsage& usage,
                 const Limits& limits, MetricsWriter& writer) {
  const auto add_gauge = [&](std::string_view suffix, std::string_view help, std::uint64_t value) {
    writer.add_gauge(fmt::format("dodeca_{}_{}", kind, suffix), help, value, {{kind, name}});
  };
  add_gauge("objects", "Objects and noncurrent versions.", usage.object_count);
  add_gauge("size_bytes", "Bytes of objects, versions and open uploads, without parity.",
            usage.size_bytes);
  for (const char* limit_name : {kObjectLimit, kSizeLimit}) {
    if (const std::uint64_t limit = get_limit(limits, limit_name); limit > 0)
      add_gauge(limit_name, "The quota.", limit);
  }
}

}  // namespace

Task<Result<BucketUsages>> UsageService::collect_usage() {
  const ClusterMap& map = context_.map;
  const auto group_ids = get_group_ids(map);
  std::vector<GroupId> groups(group_ids.begin(), group_ids.end());
  BucketUsages sums;
  std::set<NodeId> failed_nodes;
  std::string cause = "its first owners are down or catching up";
  while (!groups.empty()) {
    Assignment assignment;
    for (const GroupId group : std::exchange(groups, {})) {
      const std::optional<NodeId> owner = select_owner(map, group, assignment, failed_nodes);
      if (!owner)
        co_return make_error(ErrorCode::kUnavailable, "the usage of group={} is unknown: {}",
                             to_integer(group), cause);
      assignment[*owner].push_back(group);
    }
    std::vector<std::pair<NodeId, Future<Result<BucketUsages>>>> calls;
    for (const auto& [node, node_groups] : assignment)
      calls.emplace_back(
          node, rpc_client_.call(map.get_node(node).address, CountBucketUsageRequest{node_groups},
                                 kNodeTimeout));
    for (const auto& [node, call] : calls) {
      const Result<BucketUsages> usages = co_await call;
      if (usages) {
        for (const auto& [bucket, usage] : *usages) sums[bucket] += usage;
        continue;
      }
      failed_nodes.insert(node);
      cause = fmt::format("node={}: {}", map.get_node(node).name, usages.error().message);
      std::ranges::copy(assignment[node], std::back_inserter(groups));
    }
  }
  co_return sums;
}

Task<> UsageService::update_report() {
  Result<BucketUsages> usages = co_await collect_usage();
  report_ = std::move(usages).map(std::bind_front(make_report, std::cref(context_.map)));
  report_time_ = context_.get_time();
  is_updating_ = false;
  updated_.notify_all();
}

bool UsageService::request_update() {
  if (report_time_ + kUsageInterval <= context_.get_time() && !std::exchange(is_updating_, true))
    tasks_.spawn(update_report());
  return is_updating_;
}

Task<std::optional<UsageReport>> UsageService::find_recent_report() {
  if (!check_identity_support(context_.map)) co_return std::nullopt;
  if (request_update())
    co_await updated_.wait_until(context_.runtime, context_.get_time() + kMaxDashboardWait);
  if (!report_ || report_time_ + kMaxDashboardAge < context_.get_time()) co_return std::nullopt;
  co_return *report_;
}

Task<Result<UsageReport>> UsageService::handle_request(GetBucketUsageRequest request) {
  DODECA_CO_RETURN_IF_ERROR(check_identity_support(context_.map));
  if (request_update()) co_await updated_.wait();
  if (!report_ || !request.bucket) co_return report_;
  UsageReport report;
  const auto bucket = context_.map.buckets.find(*request.bucket);
  if (bucket == context_.map.buckets.end()) co_return report;
  if (const auto entry = report_->buckets.find(bucket->first); entry != report_->buckets.end())
    report.buckets.insert(*entry);
  if (const auto entry = report_->users.find(bucket->second.owner); entry != report_->users.end())
    report.users.insert(*entry);
  co_return report;
}

std::set<std::string> UsageService::list_exhausted_quotas(const UsageReport& report) const {
  std::set<std::string> names;
  visit_usages(
      context_.state, report,
      [&](std::string_view kind, std::string_view name, const BucketUsage& usage,
          const Limits& limits) {
        for (const auto& [limit_name, value] :
             {std::pair(kObjectLimit, usage.object_count), {kSizeLimit, usage.size_bytes}}) {
          if (const std::uint64_t limit = get_limit(limits, limit_name);
              limit > 0 && value >= limit)
            names.insert(fmt::format("{} {}", kind, name));
        }
      });
  return names;
}

Task<Status> UsageService::write_metrics(MetricsWriter& writer) {
  if (!context_.check_leadership()) co_return {};
  const Result<UsageReport> report = co_await handle_request({});
  DODECA_CO_RETURN_IF_ERROR(report);
  visit_usages(context_.state, *report, [&](const auto&... row) { write_usage(row..., writer); });
  co_return {};
}

}  // namespace dodeca
