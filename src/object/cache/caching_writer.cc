#include "object/cache/caching_writer.h"

#include "object/cache/home_client.h"
#include "object/cache/read_copy.h"
#include "record/group_range.h"

namespace dodeca {
namespace {

// Each slice can keep a larger allocation alive.
constexpr std::size_t kMaxSliceCount = 16;

}  // namespace

Task<Status> CachingWriter::append(Buffer data) {
  const bool has_whole_content = get_total_size(content_) == size_;
  size_ += data.size();
  if (has_whole_content && size_ <= kRowSize && content_.size() < kMaxSliceCount &&
      (context_.homes || context_.cache->admit_write(write_.get_key(), size_))) {
    content_.push_back(data);
  } else {
    content_.clear();
  }
  return write_.append(std::move(data));
}

Task<Status> CachingWriter::commit(ObjectAttributes attributes) {
  ObjectCache& cache = *context_.cache;
  std::optional<ObjectCache::RunningWrite> running_write;
  if (cache.admit_write(write_.get_key(), size_)) {
    running_write.emplace(cache, write_.get_key(), write_.get_id());
  }
  DODECA_CO_RETURN_IF_ERROR(co_await write_.commit(std::move(attributes)));
  if (!write_.is_saved()) co_return Status{};
  const WriteRecord record = write_.get_committed_record();
  const std::uint64_t key_hash = compute_long_key_hash(record.key);
  if (get_total_size(content_) == 0) content_.clear();
  if (running_write) {
    if (!content_.empty()) cache.insert_row(record.blobs.front(), 0, content_);
    cache.insert_version(record);
    cache.mark_version_clean(record,
                             cache.get_feeds().convert_mark(key_hash, write_.get_read_mark()));
  }
  if (context_.homes && context_.homes->is_enabled()) send_copy(record, key_hash);
  co_return Status{};
}

// A copy without content replaces the previous one, and serves a HEAD.
void CachingWriter::send_copy(const WriteRecord& record, std::uint64_t key_hash) {
  HomeClient& homes = *context_.homes;
  const GroupRoute route = make_route(context_.connection, record.key);
  if (!is_content_copyable(record) ||
      (size_ > kMaxVolatileCopySize && !homes.may_have_persistent_home(route, key_hash))) {
    content_.clear();
  }
  homes.send_copy(route, {.key_hash = key_hash,
                          .tag = record.version->tag,
                          .mark = write_.get_read_mark(),
                          .copy = encode_copy(record, std::move(content_))});
}

}  // namespace dodeca
