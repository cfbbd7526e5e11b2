// A mutation almost never keeps a checksum valid, so each target also wraps its parts in valid
// ones.

#include <ranges>

#include "cluster/checksummed_record.h"
#include "codec/checksum.h"
#include "fuzz/fuzz_target.h"
#include "fuzz/sample_data.h"
#include "monitor/monitor_identity.h"
#include "monitor/recovery/backup.h"
#include "monitor/recovery/recovered_state.h"
#include "node/map_archive.h"
#include "raft/storage.h"
#include "record/record_validation.h"
#include "store/index/row_format.h"
#include "store/log/cold_segment.h"
#include "store/log/compact_coder.h"
#include "store/log/segment_files.h"
#include "store/log/write_journal.h"
#include "support/random_record.h"
#include "support/simulated_disk.h"

namespace dodeca::fuzz {
namespace {

constexpr DiskIdentity kIdentity{ClusterId{1}, DiskId{2}};
constexpr store::SegmentId kSegment{1};

struct DiskFixture {
  template <class T>
  T run_task(Task<T> task) {
    return simulator.run_task(process, std::move(task));
  }
  void write_file(const std::string& name, std::string_view content) {
    DODECA_CHECK(run_task(replace_file(directory, name, {Buffer::copy_from(content)})));
  }

  Simulator simulator{1};
  SimulatedDisk disk{simulator};
  SimulatedProcess process{simulator, "process", make_host(1)};
  Directory& directory = process.adopt_object(disk.open_directory(process));
};

void read_shard(DiskFixture& fixture, Store& store, ShardId shard) {
  std::ignore = store.list_child_summaries(shard, {});
  for (const WriteSummary& summary :
       store.list_writes(shard, {}, 8).value_or(std::vector<WriteSummary>())) {
    const auto write = store.find_write(shard, summary.id);
    if (!write || !*write) continue;
    std::ignore = store.find_highest_version(shard, (*write)->record.key);
    for (const BlobReference& blob : (*write)->record.blobs) {
      std::ignore = fixture.run_task(store.read_blocks(shard, blob.id, 0, 2));
    }
  }
  std::ignore = fixture.run_task(store.remove_shard(shard));
}

void replay_segment(std::string_view content, std::string_view journal = {}) {
  DiskFixture fixture;
  DODECA_CHECK(fixture.run_task(format_store(fixture.directory, kIdentity)));
  fixture.write_file(store::format_segment_name(kSegment), content);
  fixture.write_file(store::WriteJournal::kFileName, journal);
  auto opened = fixture.run_task(
      Store::open(fixture.process, fixture.directory, {kIdentity.cluster_id, 16 << 20}));
  if (!opened) return;
  Store& store = fixture.process.adopt_object(std::move(*opened));
  for (const ShardId shard : store.list_shards()) read_shard(fixture, store, shard);
  std::ignore = fixture.run_task(store.close());
}

// The parts alternate between the metadata of a record and its blocks.
std::string encode_segment(const std::vector<std::string_view>& parts) {
  std::string content(store::encode_file_header({kIdentity, kSegment}).get_view());
  for (std::size_t index = 0; index < parts.size(); ++index) {
    if (index % 2 == 1) {
      content += parts[index];
      continue;
    }
    const std::string metadata = add_length(parts[index]);
    const auto header =
        std::bit_cast<std::array<char, sizeof(store::RecordHeader)>>(store::RecordHeader{
            store::compute_record_marker(kIdentity.disk_id, kSegment, content.size()),
            compute_crc32c(metadata), static_cast<std::uint32_t>(metadata.size())});
    content.append(header.data(), header.size()).append(metadata);
  }
  return content;
}

void run_segment_input(std::string_view input) {
  std::ignore = store::decode_file_header(input);  // Also the format of the identity file.
  replay_segment(input.starts_with("DODE") ? std::string(input)
                                           : encode_segment(split_parts(input)));
}

Inputs make_segment_seeds() {
  Inputs parts;
  const auto add_record = [&](store::LogRecord record, const std::vector<Block>& blocks) {
    const store::EncodedRecord encoded = store::encode_record(record, blocks, kFeatureVersion4);
    parts.push_back(encode_part(record));
    parts.emplace_back(join_buffers(encoded.bytes).get_suffix(encoded.head_size).get_view());
  };
  add_record({.mutation = store::BlocksMutation{kSampleWriteId, 1}}, {make_sample_block()});
  WriteRecord record = make_sample_record(1);
  add_record({.mutation = store::WriteMutation{record}}, {make_sample_block()});
  add_record({.mutation = store::ShardMutation{ShardMarks{1, 1}}}, {});
  record.is_saved = true;
  record.id = record.version->tag.write_id = {2000, 2};
  add_record({.is_relocation = true, .mutation = store::WriteMutation{record}}, {});
  add_record({.mutation = store::WriteMutation{record}}, {});
  return {join_parts(parts), encode_segment({parts.begin(), parts.end()}),
          std::string(store::encode_file_header({kIdentity}).get_view())};
}

// The input is decoded as each kind of row and as the metadata of a log record.
void run_row_input(std::string_view input) {
  const auto id_key = store::make_id_key(store::KeyPrefix::kEntry, {}, kSampleWriteId);
  if (store::IdEntry entry; store::decode_row(id_key, input, entry) && entry.write) {
    const auto record = store::decode_write_record(entry.write->encoded_record);
    DODECA_CHECK(!record ||
                 store::decode_write_record(store::encode_write_record(*record)) == record);
  }
  if (store::ObjectKeyEntry entry; store::decode_row(input, input, entry)) {
    store::find_highest_summary(input, entry);
  }
  const Result<store::LogRecord> log_record = store::decode_record_metadata(input);
  const auto* mutation =
      log_record ? std::get_if<store::WriteMutation>(&log_record->mutation) : nullptr;
  if (mutation == nullptr) return;
  const WriteRecord& record = mutation->write;
  std::ignore = validate_record(record);
  DODECA_CHECK(store::decode_write_record(store::encode_write_record(record)) == record);
  DODECA_CHECK(deserialize<WriteRecord>(serialize(record)).value() == record);
}

Inputs make_row_seeds() {
  Inputs seeds;
  Random random(1);
  for (int index = 0; index < 8; ++index) {
    const WriteRecord record =
        index == 0 ? make_sample_record(1) : RecordGenerator(random).draw_record();
    store::IdEntry entry{store::WriteEntry{}, {{{{0, 1, 8}, kSegment, 40}}, {{record.id, 1}}}};
    entry.write->set_record(record);
    IndexBatch batch;
    store::add_row(batch, store::make_id_key(store::KeyPrefix::kEntry, {}, record.id), entry);
    if (record.version) {
      store::ObjectKeyEntry key_entry{{get_key_version(record)}};
      seeds.push_back(serialize(key_entry));  // Format 1.
      store::set_highest_version(key_entry, record);
      store::add_row(batch, "K", key_entry);
    }
    for (const IndexUpdate& update : batch.get_updates()) seeds.emplace_back(*update.value);
    entry.write->encoded_record = serialize(record);
    seeds.push_back(serialize(entry));  // Format 1.
    store::LogRecord log_record{.mutation = store::WriteMutation{record}};
    const Buffer log_bytes =
        join_buffers(store::encode_record(log_record, {}, kFeatureVersion4).bytes);
    seeds.emplace_back(log_bytes.get_view().substr(sizeof(store::RecordHeader)));
  }
  return seeds;
}

constexpr store::SegmentId kColdSegment{store::kColdSegmentBit};

// The input is a whole file, or else a manifest whose blocks are added as zeros.
void run_cold_segment_input(std::string_view input) {
  std::string content(input);
  if (const auto manifest = deserialize<store::ColdManifest>(input)) {
    std::uint64_t size = store::kFileHeaderSize;
    for (const store::LogRecord& record : *manifest) {
      for (const store::RowRun& run : record.runs) size += run.get_stored_size();
    }
    content.assign(std::min<std::uint64_t>(size, 1 << 20), '\0');
    content +=
        store::encode_cold_trailer(kIdentity.disk_id, kColdSegment, content.size(), *manifest)
            .get_view();
  }
  DiskFixture fixture;
  Directory& fast_directory =
      fixture.process.adopt_object(fixture.disk.add_slow_disk().open_directory(fixture.process));
  for (Directory* directory : {&fixture.directory, &fast_directory})
    DODECA_CHECK(fixture.run_task(format_store(*directory, kIdentity)));
  const StoreOptions options{.cluster_id = kIdentity.cluster_id,
                             .capacity_bytes = 16 << 20,
                             .fast_directory = &fast_directory,
                             .fast_capacity_bytes = kMinFastCapacity};
  DODECA_CHECK(fixture.run_task(Store::open(fixture.process, fixture.directory, options)));
  DODECA_CHECK(fixture.run_task(fast_directory.remove_index("index")));
  fixture.write_file(store::format_segment_name(kColdSegment), content);
  auto opened = fixture.run_task(Store::open(fixture.process, fixture.directory, options));
  if (!opened) return;
  Store& store = fixture.process.adopt_object(std::move(*opened));
  ScrubCursor cursor;
  std::ignore = fixture.run_task(store.scrub_next_range(cursor, 1 << 20));
  for (const ShardId shard : store.list_shards()) read_shard(fixture, store, shard);
}

Inputs make_cold_segment_seeds() {
  const store::ColdManifest manifest{{.is_relocation = true,
                                      .mutation = store::BlocksMutation{kSampleWriteId, 1},
                                      .runs = {{0, 2, 100}}}};
  return {serialize(manifest),
          std::string(
              store::encode_cold_trailer(kIdentity.disk_id, kColdSegment, 0, manifest).get_view())};
}

// Each part is one entry: the offset in the segment, in two bytes, and the content.
std::string encode_log_journal(const std::vector<std::string_view>& parts) {
  constexpr std::uint64_t kNonce = 1;
  std::string content(store::WriteJournal::encode_header_page(kIdentity, kNonce).get_view());
  for (std::string_view part : parts | std::views::take(16)) {
    std::uint16_t offset = 0;
    part.remove_prefix(part.copy(reinterpret_cast<char*>(&offset), sizeof(offset)));
    content.resize(round_up_to_page(content.size()));
    const std::uint64_t marker = store::WriteJournal::compute_entry_marker(kNonce, content.size());
    content += join_buffers(store::WriteJournal::encode_entry(marker, kSegment, offset,
                                                              {Buffer::copy_from(part)}))
                   .get_view();
  }
  return content;
}

void run_log_journal_input(std::string_view input) {
  replay_segment(
      "", input.starts_with("DODE") ? std::string(input) : encode_log_journal(split_parts(input)));
}

Inputs make_log_journal_seeds() {
  const std::string segment = make_segment_seeds().at(1);
  const Inputs parts = {std::string(2, '\0') + segment.substr(0, 0x101),
                        "\1\1" + segment.substr(0x101)};
  return {join_parts(parts), encode_log_journal({parts.begin(), parts.end()})};
}

// Each part is one write.
void store_raft_writes(DiskFixture& fixture, std::string_view input) {
  raft::Storage storage(fixture.directory, 1);
  fixture.run_task(storage.load_state()).value();
  for (const std::string_view part : split_parts(input)) {
    if (const auto write = deserialize<raft::Write>(part))
      DODECA_CHECK(fixture.run_task(storage.store_write(*write)));
  }
}

void run_raft_input(std::string_view input) {
  DiskFixture fixture;
  DODECA_CHECK(fixture.run_task(
      claim_monitor_directory(fixture.directory, {kIdentity.cluster_id, MonitorId{1}})));
  if (input.starts_with("DODE")) {
    fixture.write_file(raft::kStorageFileName, input);
  } else {
    store_raft_writes(fixture, input);
  }
  std::ignore = fixture.run_task(
      load_survivor_state(fixture.process, fixture.directory, kIdentity.cluster_id));
}

Inputs make_raft_seeds() {
  const raft::Membership members = {{MonitorId{1}, "mon1", "r1", {100, 7000}}};
  const Buffer command(serialize(CommandBatch{{}, {command::BeginLease{{NodeId{1}}, {}, 1h}}}));
  const std::string input =
      join_parts({serialize(raft::Write(raft::PersistentState{
                      {1}, {{1, 1}, members, Buffer(serialize(make_sample_state()))}})),
                  serialize(raft::Write(raft::LogUpdate{
                      {2}, 2, {{2, raft::StartEntry{}}, {2, members}, {2, command}}}))});
  DiskFixture fixture;
  store_raft_writes(fixture, input);
  return {input, std::string(fixture.disk.read_file(raft::kStorageFileName).get_view())};
}

void run_backup_input(std::string_view input) {
  const Result<MonitorState> written = decode_part<MonitorState>(input);
  const Result<MonitorState> state =
      decode_backup({kIdentity.cluster_id, "secret"},
                    written ? encode_backup(kIdentity.cluster_id, *written) : std::string(input))
          .map(&Backup::state);
  if (!state) return;
  DODECA_CHECK(!written || *state == *written);
  std::ignore = make_recovered_state(*state, state->map, kEpochsPerRecovery,
                                     {.name = "mon", .rack = "rack", .address = {200, 7000}});
}

Inputs make_backup_seeds() {
  return {encode_part(make_sample_state()),
          encode_backup(kIdentity.cluster_id, make_sample_state())};
}

// Each part is one record. What the journal loads must survive a rewrite.
void run_journal_input(std::string_view input) {
  std::string content;
  for (const std::string_view part : split_parts(input))
    content += encode_checksummed_record(add_length(part));
  DiskFixture fixture;
  const auto load_journal = [&](std::string_view bytes) {
    auto& connection =
        fixture.process.create_object<ClusterConnection>(fixture.process, ConnectionOptions{});
    auto& journal = fixture.process.create_object<MapArchive>(connection, fixture.directory,
                                                              ClusterCredentials{}, bytes);
    DODECA_CHECK(fixture.run_task(journal.persist_epoch(connection.get_map()->epoch)));
    return connection.get_map();
  };
  content += input;
  load_journal(encode_format_header(MapArchive::kFormat) + content);
  const MapPointer map =
      load_journal(encode_format_header({MapArchive::kFormat.magic, 1}) + content);
  if (map->epoch == 0) return;
  DODECA_CHECK(*load_journal(fixture.disk.read_file(MapArchive::kFileName).get_view()) == *map);
}

Inputs make_journal_seeds() {
  Inputs seeds;
  for (const FeatureVersion version : {kFeatureVersion1, kFeatureVersion2}) {
    ClusterMap map = make_sample_state().map;
    map.header.feature_version = version;
    const MapUpdate update{Buffer(serialize(map)), {}, PlacementId{1}};
    seeds.push_back(serialize(update) + serialize(kEpochsPerRecovery) +
                    serialize(std::string(40, 'k')));
  }
  return seeds;
}

}  // namespace

FuzzTargets make_disk_targets() {
  return {{"segment", make_segment_seeds, run_segment_input},
          {"index_row", make_row_seeds, run_row_input},
          {"cold_segment", make_cold_segment_seeds, run_cold_segment_input},
          {"log_journal", make_log_journal_seeds, run_log_journal_input},
          {"raft_log", make_raft_seeds, run_raft_input},
          {"backup", make_backup_seeds, run_backup_input},
          {"map_journal", make_journal_seeds, run_journal_input}};
}

}  // namespace dodeca::fuzz
