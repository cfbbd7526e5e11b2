#include "cli/fixity_manifest.h"
#include "cluster/inspection.h"
#include "command/admin_client.h"
#include "common/units.h"
#include "map/key_description.h"
#include "record/index_name.h"
#include "record/tail_key.h"
#include "record/version_history.h"

namespace dodeca {
namespace {

constexpr std::size_t kMaxTableRows = 20;

std::string describe_piece(const PieceLocation& piece, const ObjectLocation& location) {
  if (piece.error) return "unreachable";
  if (piece.has_verified_piece) return "verified";
  if (!location.record || !piece.highest_tag) return "missing";
  return *piece.highest_tag < location.record->version->tag ? "outdated" : "damaged";
}

void add_pieces(Report& report, const ObjectLocation& location) {
  TableRows rows;
  for (int slot = 0; slot < kSlotCount; ++slot) {
    const PieceLocation& piece = location.pieces.at(slot);
    const NodeInfo& owner = location.map->get_node(piece.owner);
    const std::string state = describe_piece(piece, location);
    report.json["pieces"].push_back({{"slot", slot},
                                     {"node", owner.name},
                                     {"rack", owner.rack},
                                     {"verified", piece.has_verified_piece},
                                     {"state", state},
                                     {"synced", piece.is_synced},
                                     {"error", piece.error ? Json(piece.error->message) : Json()}});
    const std::string note = piece.is_synced ? "" : "not synced";
    rows.push_back({std::to_string(slot), slot < kDataSlotCount ? "data" : "parity", owner.name,
                    owner.rack, state, piece.error ? piece.error->message : note});
  }
  report.add_table({"SLOT", "KIND", "NODE", "RACK", "PIECE", "NOTE"}, std::move(rows));
}

// Returns nothing if too few owners have answered.
std::optional<int> count_tail_pieces(const ObjectLocation& tail) {
  if (tail.count_synced_owners() < kReadQuorum) return std::nullopt;
  return tail.has_object() ? tail.get_verified_slots().size() : 0;
}

// The anchor of a head has none of the object's bytes, so only the tails count.
std::optional<int> count_verified_pieces(const ObjectLocation& location,
                                         const std::vector<ObjectLocation>& tails) {
  if (tails.empty()) return location.get_verified_slots().size();
  std::optional<int> count = kSlotCount;
  for (const ObjectLocation& tail : tails) count = std::min(count, count_tail_pieces(tail));
  return count;
}

Result<std::vector<ObjectLocation>> locate_tails(AdminClient& client, const WriteRecord& record,
                                                 TimePoint deadline) {
  std::vector<ObjectLocation> tails;
  while (record.has_tails() && tails.size() < record.blobs.front().manifest->tails.size()) {
    Result<ObjectLocation> tail = client.run_task(
        locate_object(client.get_connection(),
                      make_tail_key(record.key, record.blobs.front(), tails.size()), deadline));
    DODECA_RETURN_IF_ERROR(tail);
    tails.push_back(std::move(*tail));
  }
  return tails;
}

void add_tails(Report& report, const ObjectLocation& head,
               const std::vector<ObjectLocation>& tails) {
  report.json["tails"] = Json::array();
  if (tails.empty()) return;
  TableRows rows;
  for (const ObjectLocation& tail : tails) {
    const std::uint64_t size = head.record->blobs.front().manifest->tails[rows.size()].size;
    const std::optional<int> piece_count = count_tail_pieces(tail);
    Json errors = Json::object();
    std::vector<std::string> silent_nodes;
    for (const PieceLocation& piece : tail.pieces) {
      if (!piece.error) continue;
      errors[silent_nodes.emplace_back(tail.map->get_node(piece.owner).name)] =
          piece.error->message;
    }
    report.json["tails"].push_back(
        {{"placement_group", tail.group},
         {"size_bytes", size},
         {"verified_piece_count", piece_count ? Json(*piece_count) : Json()},
         {"errors", std::move(errors)}});
    rows.push_back({std::to_string(rows.size()), std::to_string(to_integer(tail.group)),
                    format_size(size), piece_count ? std::to_string(*piece_count) : "unknown",
                    silent_nodes.empty() ? "" : "no answer from " + format_names(silent_nodes)});
  }
  report.add_table({"TAIL", "GROUP", "SIZE", "VERIFIED PIECES", "NOTE"}, std::move(rows));
}

Result<Report> run_locate(AdminClient& client, const Arguments& arguments) {
  const Result<MapPointer> map = client.fetch_map();
  DODECA_RETURN_IF_ERROR(map);
  const std::string bucket = arguments.get_text("bucket");
  const std::string key = arguments.get_text("key");
  if (!(*map)->buckets.contains(bucket)) {
    return make_error(ErrorCode::kNotFound, "bucket \"{}\" does not exist", bucket);
  }
  // The owners read whole pieces, so the default timeout limits only the search for the monitors.
  const TimePoint deadline =
      arguments.is_specified("timeout") ? client.get_deadline() : kNoDeadline;
  const Result<ObjectLocation> location = client.run_task(
      locate_object(client.get_connection(), {(*map)->buckets.at(bucket).id, key}, deadline));
  DODECA_RETURN_IF_ERROR(location);

  const std::optional<WriteRecord>& record = location->record;
  const bool exists = location->has_object();
  const Result<std::vector<ObjectLocation>> tails =
      locate_tails(client, exists ? *record : WriteRecord(), deadline);
  DODECA_RETURN_IF_ERROR(tails);
  const std::optional<int> verified_count = count_verified_pieces(*location, *tails);
  Report report{
      .json = {{"epoch", location->map->epoch},
               {"bucket", bucket},
               {"key", key},
               {"placement_group", location->group},
               {"exists", exists},
               {"size_bytes", exists ? Json(record->get_object_size()) : Json()},
               {"etag", exists ? Json(record->version->attributes.etag) : Json()},
               {"verified_piece_count", verified_count ? Json(*verified_count) : Json()}}};
  report.add_line("{}/{} is in placement group {} at map version {}.", bucket, key,
                  to_integer(location->group), location->map->epoch);
  if (const int synced_count = location->count_synced_owners(); synced_count < kReadQuorum) {
    report.exit_status = ExitStatus::kFailure;
    report.json["exists"] = nullptr;
    report.add_line("Whether it exists is unknown: {} synced owners answered, and {} are needed.",
                    synced_count, kReadQuorum);
  } else if (exists) {
    report.add_line(
        "Latest version: {}, ETag {}, modified {}; {}.", format_size(record->get_object_size()),
        record->version->attributes.etag,
        format_timestamp(record->version->attributes.modification_time),
        verified_count
            ? fmt::format("{} of 12 pieces verified", *verified_count)
            : fmt::format(
                  "its pieces are unknown, because fewer than {} synced owners of a tail answered",
                  kReadQuorum));
    if (!verified_count) report.exit_status = ExitStatus::kFailure;
  } else {
    report.add_text_line(record ? "The latest version is a deletion."
                                : "No owner that answered has a version of it.");
  }
  add_pieces(report, *location);
  add_tails(report, *location, *tails);
  return report;
}

Json make_key_json(const ClusterMap& map, const ObjectKey& key) {
  if (const std::optional<TailId> tail = parse_tail_key(key)) {
    Json json = make_key_json(map, tail->head_key);
    json["is_unreferenced"] = true;
    return json;
  }
  Json json = {{"bucket", find_bucket_name(map, key.bucket)}, {"key", key.name}};
  if (key.kind == KeyKind::kVersion) json["version_id"] = format_version_id(*key.version_id);
  if (!is_object_or_version(key)) json["upload_id"] = format_upload_id(key.upload_id);
  if (key.kind == KeyKind::kPart) json["part_number"] = key.part_number;
  return json;
}

void add_lost_objects(Report& report, const AuditReport& audit) {
  const auto object_count = std::ranges::count_if(audit.lost_keys, is_object_or_version);
  report.json["lost_object_count"] = object_count;
  report.json["lost_objects"] = Json::array();
  report.json["lost_parts"] = Json::array();
  if (object_count > 0) report.add_line("{} lost.", format_count(object_count, "object"));
  for (const ObjectKey& key : audit.lost_keys) {
    report.json[is_object_or_version(key) ? "lost_objects" : "lost_parts"].push_back(
        make_key_json(*audit.map, key));
    report.add_line("Lost, with fewer than 8 intact pieces: {}", describe_key(*audit.map, key));
  }
}

void add_audit_findings(Report& report, const AuditReport& audit) {
  TableRows rows;
  const auto add_finding = [&](const char* list, ShardId shard, NodeId owner, Json finding,
                               std::string description) {
    const std::string& node = audit.map->get_node(owner).name;
    finding.update({{"node", node}, {"placement_group", shard.group}, {"slot", shard.slot}});
    report.json[list].push_back(std::move(finding));
    if (rows.size() == kMaxTableRows) return;
    rows.push_back({node, std::to_string(to_integer(shard.group)), std::to_string(shard.slot),
                    std::move(description)});
  };
  for (const DamagedPiece& piece : audit.damaged_pieces) {
    add_finding("damaged_pieces", piece.shard, piece.owner, make_key_json(*audit.map, piece.key),
                "missing or corrupt piece of " + describe_key(*audit.map, piece.key));
  }
  for (const FailedShard& shard : audit.failed_shards) {
    add_finding("failed_shards", shard.shard, shard.owner, {{"error", shard.error.message}},
                shard.error.message);
  }
  const bool is_truncated = audit.damaged_piece_count + audit.failed_shard_count > rows.size();
  report.add_table({"NODE", "GROUP", "SLOT", "FINDING"}, std::move(rows));
  report.json["damaged_pieces_truncated"] = audit.damaged_piece_count > audit.damaged_pieces.size();
  report.json["failed_shards_truncated"] = audit.failed_shard_count > audit.failed_shards.size();
  if (is_truncated) {
    report.add_line("--json lists up to {} findings of each kind.", kMaxAuditListSize);
  }
}

Report make_audit_report(const AuditReport& audit) {
  std::vector<std::string> unreachable_nodes;
  unreachable_nodes.reserve(audit.unreachable_owners.size());
  for (const NodeId id : audit.unreachable_owners) {
    unreachable_nodes.push_back(audit.map->get_node(id).name);
  }
  Report report{.json = {{"passed", audit.is_clean()},
                         {"epoch", audit.map->epoch},
                         {"shard_count", audit.shard_count},
                         {"record_count", audit.record_count},
                         {"verified_bytes", audit.verified_bytes},
                         {"damaged_piece_count", audit.damaged_piece_count},
                         {"failed_shard_count", audit.failed_shard_count},
                         {"partial_shard_count", audit.partial_shard_count},
                         {"unchecked_object_count", audit.unchecked_object_count},
                         {"unreachable_nodes", unreachable_nodes},
                         {"damaged_pieces", Json::array()},
                         {"failed_shards", Json::array()}}};
  if (audit.is_clean()) {
    report.add_line("Passed: every saved stripe has 12 verified pieces.");
  } else {
    report.exit_status = ExitStatus::kFailure;
    report.add_line("Failed: {} missing or corrupt, {} not audited.",
                    format_count(audit.damaged_piece_count, "piece"),
                    format_count(audit.failed_shard_count, "slot"));
  }
  report.add_line("Read {} in {} of {}.", format_size(audit.verified_bytes),
                  format_count(audit.record_count, "record"),
                  format_count(audit.shard_count, "slot"));
  if (!unreachable_nodes.empty()) {
    report.add_line("Unreachable: {}.", format_names(unreachable_nodes));
  }
  if (audit.partial_shard_count > 0) {
    report.add_line("{} verified without the records of an unavailable owner.",
                    format_count(audit.partial_shard_count, "slot"));
  }
  if (audit.unchecked_object_count > 0) {
    report.add_line("{} not checked, because too few owners answered.",
                    format_count(audit.unchecked_object_count, "object"));
  }
  add_lost_objects(report, audit);
  add_audit_findings(report, audit);
  return report;
}

Task<> store_audit(ClusterConnection& connection, AuditOptions options,
                   std::optional<Result<AuditReport>>& result, Notifier& finished) {
  result = co_await audit_cluster(connection, options);
  finished.notify_all();
}

Task<Result<AuditReport>> audit_until(ClusterConnection& connection, AuditOptions options,
                                      TimePoint deadline) {
  std::optional<Result<AuditReport>> result;
  Notifier finished;
  TaskScope scope;
  scope.spawn(store_audit(connection, options, result, finished));
  if (!result) co_await finished.wait_until(connection.get_runtime(), deadline);
  if (result) co_return std::move(*result);
  co_return make_error(ErrorCode::kTimeout, "the audit did not finish within --timeout");
}

Result<Report> run_audit(AdminClient& client, const Arguments& arguments) {
  DODECA_RETURN_IF_ERROR(client.fetch_map());
  // An audit reads all data, so the default timeout limits only the search for the monitors.
  const TimePoint deadline =
      arguments.is_specified("timeout") ? client.get_deadline() : kNoDeadline;
  std::optional<FixityManifest> manifest;
  if (arguments.is_specified("manifest")) {
    DODECA_RETURN_IF_ERROR(
        manifest.emplace(client.get_connection(), arguments.get_path("manifest")).open_file());
  }
  const AuditOptions options{.fixity = manifest ? &manifest->get_collector() : nullptr};
  Result<Report> report = client.run_task(audit_until(client.get_connection(), options, deadline))
                              .map(make_audit_report);
  if (!report || !manifest) return report;
  const Result<std::uint64_t> object_count = manifest->finish_file();
  report->json["manifest_object_count"] = object_count ? Json(*object_count) : Json();
  if (object_count) {
    report->add_line("The manifest lists {}.", format_count(*object_count, "object"));
  } else {
    report->exit_status = ExitStatus::kFailure;
    report->json["manifest_error"] = object_count.error().message;
    report->add_text_line(object_count.error().message);
  }
  return report;
}

}  // namespace

Commands make_inspection_commands() {
  return {
      make_admin_command("object locate", "Show an object's 12 owners, and verify their pieces",
                         "videos 2027/intro.mp4",
                         {make_positional_parameter("bucket", ValueType::kText, "The bucket"),
                          make_positional_parameter("key", ValueType::kText, "The object's key")},
                         run_locate),
      make_admin_command("audit",
                         "Verify all 12 pieces of every stripe; runs to its end without --timeout",
                         "--config cluster/admin.toml",
                         {{"manifest", ValueType::kPath,
                           "Write a JSON line with the checksum of each object to this file"}},
                         run_audit),
  };
}

}  // namespace dodeca
