#include "object/tails/reencoding.h"

#include "cluster/inspection.h"
#include "codec/checksum.h"
#include "map/availability.h"
#include "object/consensus/commands/reencoding.h"
#include "object/tails/head_writer.h"
#include "object/write/ordered_write.h"
#include "record/tail_key.h"
#include "record/version_history.h"

namespace dodeca {
namespace {

constexpr std::uint64_t kMinReencodedSize = 64 << 20;
constexpr std::uint64_t kMinLongStripeSize = 32 << 20;
constexpr std::uint64_t kMaxUnspreadSize = std::uint64_t{5} << 30;
// The last two pieces of a write may arrive late.
constexpr int kMaxVerificationCount = 5;
constexpr Duration kVerificationRetryDelay = 2s;

TailManifest plan_manifest(Runtime& runtime, const WriteRecord& record,
                           const ReencodingOptions& options) {
  TailManifest manifest{.part_runs = list_part_runs(record), .has_long_runs = true};
  const std::uint64_t size = record.get_object_size();
  const std::uint64_t tail_size =
      ((size - 1) / (kMaxTailCount * options.min_tail_size) + 1) * options.min_tail_size;
  for (std::uint64_t offset = 0; offset < size; offset += tail_size) {
    manifest.tails.push_back(
        {PlacementHash(runtime.generate_random()), std::min(tail_size, size - offset)});
  }
  return manifest;
}

class Reencoding {
 public:
  Reencoding(ClusterConnection& connection, WriteRecord record, ReencodingOptions options)
      : connection_(connection),
        record_(std::move(record)),
        options_(std::move(options)),
        client_(ObjectClient::create(connection)),
        head_(connection.get_runtime(), *client_, record_.key,
              plan_manifest(connection.get_runtime(), record_, options_)) {}

  Task<Result<Version>> run() {
    DODECA_CO_RETURN_IF_ERROR(co_await open_source({.length = 0}));
    DODECA_CO_RETURN_IF_ERROR(co_await head_.create_pin());
    Result<Version> version = (co_await write_tails()).map([] { return Version(); });
    if (version) version = co_await replace_blobs();
    co_await head_.delete_pin();
    co_return version;
  }

 private:
  Task<Result<std::unique_ptr<ObjectReader>>> open_source(ByteRange range) {
    auto reader = co_await client_->open_object(record_.key, range);
    if (!reader || (*reader)->get_record().blobs == record_.blobs) co_return reader;
    co_return make_error(ErrorCode::kNotFound, "the object has been replaced");
  }

  // Returns the checksum of the bytes. `writer` may be null.
  Task<Result<std::uint32_t>> copy_bytes(ObjectReader& reader, ObjectWriter* writer) const {
    for (std::uint32_t checksum = 0;;) {
      Result<BufferChain> buffers = co_await reader.read_next();
      DODECA_CO_RETURN_IF_ERROR(buffers);
      if (buffers->empty()) co_return checksum;
      if (writer != nullptr && options_.pace_bytes)
        co_await options_.pace_bytes(get_total_size(*buffers));
      for (Buffer& buffer : *buffers) {
        checksum = compute_crc32c(buffer.get_view(), checksum);
        if (writer != nullptr)
          DODECA_CO_RETURN_IF_ERROR(co_await writer->append(std::move(buffer)));
      }
    }
  }

  Task<Status> write_tails() {
    const std::vector<TailReference>& tails = head_.get_anchor().manifest->tails;
    std::uint64_t offset = 0;
    for (std::size_t index = 0; index < tails.size(); offset += tails[index++].size) {
      const ObjectKey key = head_.get_tail_key(index);
      DODECA_CO_RETURN_IF_ERROR(check_group(key));
      const Result<std::uint32_t> checksum = co_await write_tail(key, {offset, tails[index].size});
      DODECA_CO_RETURN_IF_ERROR(checksum);
      DODECA_CO_RETURN_IF_ERROR(co_await verify_pieces(key));
      DODECA_CO_RETURN_IF_ERROR(co_await verify_bytes(key, tails[index].size, *checksum));
      DODECA_CO_RETURN_IF_ERROR(co_await head_.renew_pin());
    }
    co_return Status{};
  }

  Task<Result<std::uint32_t>> write_tail(ObjectKey key, ByteRange range) {
    const auto reader = co_await open_source(range);
    DODECA_CO_RETURN_IF_ERROR(reader);
    const std::unique_ptr<ObjectWriter> writer = client_->begin_write(std::move(key));
    writer->select_layout(options_.layout, range.length);
    const Result<std::uint32_t> checksum = co_await copy_bytes(**reader, writer.get());
    DODECA_CO_RETURN_IF_ERROR(checksum);
    DODECA_CO_RETURN_IF_ERROR(co_await writer->commit({}));
    co_return checksum;
  }

  // Each owner reads its piece from its disk.
  Task<Status> verify_pieces(ObjectKey key) {
    for (int count = 0; count < kMaxVerificationCount; ++count) {
      if (count > 0) co_await connection_.get_runtime().sleep_for(kVerificationRetryDelay);
      const Result<ObjectLocation> location = co_await locate_object(connection_, key, kNoDeadline);
      DODECA_CO_RETURN_IF_ERROR(location);
      if (std::ranges::count(location->pieces, true, &PieceLocation::has_verified_piece) >=
          options_.min_piece_count) {
        co_return {};
      }
    }
    co_return make_error(ErrorCode::kUnavailable, "a new tail has fewer than {} verified pieces",
                         options_.min_piece_count);
  }

  Task<Status> verify_bytes(ObjectKey key, std::uint64_t size, std::uint32_t expected_checksum) {
    const auto reader = co_await client_->open_object(std::move(key), {});
    if (!reader) co_return Failure(Error{ErrorCode::kUnavailable, reader.error().message});
    const Result<std::uint32_t> checksum = co_await copy_bytes(**reader, nullptr);
    DODECA_CO_RETURN_IF_ERROR(checksum);
    if (*checksum == expected_checksum && (*reader)->get_record().get_object_size() == size)
      co_return {};
    co_return make_error(ErrorCode::kCorruption, "a new tail has checksum={:x} instead of {:x}",
                         *checksum, expected_checksum);
  }

  Status check_group(const ObjectKey& key) const {
    const MapPointer map = connection_.get_map();
    const GroupId group = get_group_of_key(*map, key);
    if (get_available_slots(*map, group).size() >= options_.min_piece_count &&
        get_slots_on_full_disks(*map, group).empty()) {
      return {};
    }
    return make_error(ErrorCode::kUnavailable, "group={} has an unavailable or full owner",
                      to_integer(group));
  }

  Task<Result<Version>> replace_blobs() {
    DODECA_CO_RETURN_IF_ERROR(check_group(record_.key));
    WriteRecord replacement = record_;
    replacement.blobs = {head_.get_anchor()};
    ReadContext context{connection_};
    PendingWriteFinisher finisher(context);
    OrderedWrite write(context, finisher, record_.key, std::make_unique<ReencodingCommand>(record_),
                       nullptr);
    DODECA_CO_RETURN_IF_ERROR(co_await write.commit_revision(replacement));
    co_return write.get_version();
  }

  ClusterConnection& connection_;
  WriteRecord record_;
  ReencodingOptions options_;
  std::unique_ptr<ObjectClient> client_;
  HeadWriter head_;
};

}  // namespace

std::vector<PartRun> list_part_runs(const WriteRecord& record) {
  if (record.has_tails()) return record.blobs.front().manifest->part_runs;
  std::vector<PartRun> runs;
  if (!record.version->attributes.upload_id) return runs;
  for (const BlobReference& blob : record.blobs) {
    if (runs.empty() || runs.back().part_size != blob.size) runs.push_back({blob.size});
    ++runs.back().part_count;
  }
  return runs;
}

bool has_long_runs(const WriteRecord& record) {
  if (record.has_tails()) return record.blobs.front().manifest->has_long_runs;
  const std::uint64_t size = record.get_object_size();
  if (size < kMinReencodedSize || size > kMaxUnspreadSize) return size < kMinReencodedSize;
  std::uint64_t short_size = 0;
  for (const BlobReference& blob : record.blobs) {
    if (std::min(blob.size, get_layout(blob.layout).get_stripe_size()) < kMinLongStripeSize)
      short_size += blob.size;
  }
  return 2 * short_size < size;
}

bool is_reencodable(const ClusterMap& map, const WriteRecord& record) {
  return map.header.feature_version >= kFeatureVersion4 && record.key.kind == KeyKind::kObject &&
         record.key.bucket != kTailBucket && !record.version->is_tombstone &&
         !record.blobs.empty() && is_unversioned(*record.version) &&
         map.find_versioning(record.key.bucket) == nullptr &&
         list_part_runs(record).size() <= kMaxPartRunCount;
}

Task<Result<Version>> reencode_object(ClusterConnection& connection, WriteRecord record,
                                      ReencodingOptions options) {
  Reencoding reencoding(connection, std::move(record), std::move(options));
  co_return co_await reencoding.run();
}

}  // namespace dodeca
