#include <numeric>

#include "cluster/clock_round.h"
#include "command/long_operation.h"
#include "http/dates.h"
#include "object/versioning/bucket_restore.h"
#include "protocol/bucket_protocol.h"

namespace dodeca {
namespace {

constexpr std::size_t kMaxTableRows = 20;
constexpr std::size_t kMaxJsonKeyCount = 10'000;
constexpr std::array kOutcomeNames = {"unchanged", "restored", "deleted", "skipped", "failed"};
constexpr std::size_t kFailedIndex = kOutcomeNames.size() - 1;

Status validate_time(const std::string& text) {
  if (parse_iso_date(text)) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "time=\"{}\" must have a date, a time and a zone, such as 2027-01-10T14:30:00Z "
                    "or 2027-01-10T15:30:00+01:00",
                    text);
}

// The outcomes so far.
class RestoreSummary {
 public:
  void add_key(const RestoredKey& key) {
    const std::size_t index = key.outcome ? to_integer(*key.outcome) : kFailedIndex;
    ++counts_.at(index);
    if (key.outcome == RestoreOutcome::kUnchanged) return;
    const std::string source = key.source_id ? format_version_id(*key.source_id) : "";
    if (rows_.size() < kMaxTableRows)
      rows_.push_back(
          {kOutcomeNames.at(index), key.name, key.outcome ? source : key.outcome.error().message});
    if (keys_.size() == kMaxJsonKeyCount) return;
    keys_.push_back({{"key", key.name},
                     {"outcome", kOutcomeNames.at(index)},
                     {"source_version_id", key.source_id ? Json(source) : Json()},
                     {"error", key.outcome ? Json() : Json(key.outcome.error().message)}});
  }

  std::string format_counts() const {
    std::string text;
    for (std::size_t index = 0; index < counts_.size(); ++index) {
      if (index <= to_integer(RestoreOutcome::kDeleted) || counts_[index] > 0)
        text += fmt::format("{}{} {}", text.empty() ? "" : ", ", counts_[index],
                            kOutcomeNames.at(index));
    }
    return text;
  }

  Report make_report(bool is_dry_run, bool is_finished) const {
    const std::uint64_t listed_count = std::reduce(counts_.begin() + 1, counts_.end());
    Report report{.json = {{"dry_run", is_dry_run},
                           {"finished", is_finished},
                           {"keys", keys_},
                           {"keys_truncated", listed_count > keys_.size()}}};
    for (std::size_t index = 0; index < counts_.size(); ++index)
      report.json[fmt::format("{}_count", kOutcomeNames.at(index))] = counts_[index];
    report.add_line("{}: {}.", is_dry_run ? "Dry run, which has changed nothing" : "Keys",
                    format_counts());
    report.add_table({"OUTCOME", "KEY", "SOURCE VERSION OR ERROR"}, rows_);
    if (listed_count > rows_.size())
      report.add_line("--json lists up to {} keys.", kMaxJsonKeyCount);
    if (!is_finished || counts_[kFailedIndex] > 0 ||
        counts_[to_integer(RestoreOutcome::kSkipped)] > 0) {
      report.exit_status = ExitStatus::kFailure;
      report.add_line(
          "The restore is incomplete. Stop the clients that write these keys, and repeat the "
          "command.");
    }
    return report;
  }

 private:
  std::array<std::uint64_t, kOutcomeNames.size()> counts_{};
  TableRows rows_;
  Json keys_ = Json::array();
};

Result<Report> run_restore(AdminClient& client, const Arguments& arguments) {
  const TimePoint start_time = client.get_runtime().get_time();
  const Result<MapPointer> map = client.fetch_map();
  DODECA_RETURN_IF_ERROR(map);
  const std::string name = arguments.get_text("bucket");
  const auto bucket = (*map)->buckets.find(name);
  if (bucket == (*map)->buckets.end())
    return make_error(ErrorCode::kNotFound, "bucket \"{}\" does not exist", name);
  const BucketVersioning* versioning = (*map)->find_versioning(bucket->second.id);
  if (versioning == nullptr || !versioning->is_enabled) {
    return make_error(ErrorCode::kInvalidArgument, "the versioning of bucket \"{}\" is {}", name,
                      versioning == nullptr
                          ? "not enabled, so it has no earlier versions"
                          : "suspended; enable it, so that the restore replaces no null version");
  }
  ClusterConnection& connection = client.get_connection();
  DODECA_RETURN_IF_ERROR(client.run_task(read_cluster_time(connection, {bucket->second.id, name})));
  const RestoreOptions options{
      bucket->second.id, arguments.get_text("prefix"), *parse_iso_date(arguments.get_text("to")),
      arguments.is_specified("dry-run"), connection.get_clock().convert_time(start_time)};
  if (options.time > truncate_to_seconds(connection.get_clock().get_time()))
    return make_error(ErrorCode::kInvalidArgument, "--to={} is in the future",
                      format_xml_date(options.time));
  if (!options.is_dry_run && (*map)->header.feature_version >= kFeatureVersion5) {
    DODECA_RETURN_IF_ERROR(client.call_leader(
        RecordRestoreRequest{name, fmt::format("to {}, prefix {:?}", format_xml_date(options.time),
                                               arguments.get_text("prefix"))}));
  }

  LongOperation operation(client, arguments);
  operation.begin_wait();
  BucketRestore restore(connection, options);
  RestoreSummary summary;
  Status status;
  while (status && !restore.is_finished()) {
    const Result<std::vector<RestoredKey>> keys = client.run_task(restore.restore_next_keys());
    status = keys.map([&](const std::vector<RestoredKey>& page) {
      for (const RestoredKey& key : page) summary.add_key(key);
      if (!page.empty() && operation.is_progress_due())
        operation.print_line("{}; at key {}", summary.format_counts(), page.back().name);
    });
    if (status && !restore.is_finished()) status = operation.check_timeout("keys remain");
    if (status && !restore.is_finished()) status = check_interrupts();
  }
  Report report = summary.make_report(options.is_dry_run, restore.is_finished());
  report.json["error"] = status ? Json() : Json(status.error().message);
  if (!status) report.add_text_line(status.error().message);
  return report;
}

}  // namespace

Commands make_restore_commands() {
  return {make_admin_command(
      "bucket restore", "Make objects what they were at an earlier time, by adding versions",
      "videos --prefix 2027/ --to 2027-01-10T14:30:00Z --dry-run",
      {make_positional_parameter("bucket", ValueType::kText, "A bucket with versioning"),
       {.name = "to",
        .description = "The time, in ISO 8601 format with a zone",
        .occurrence = Occurrence::kRequired,
        .validate = validate_time},
       {"prefix", ValueType::kText, "Restore only the keys that begin with this"},
       {"dry-run", ValueType::kFlag, "Show what would change"},
       make_reason_parameter()},
      run_restore)};
}

}  // namespace dodeca
