#include "object/cache/caching_writer.h"

namespace dodeca {
namespace {

// Each slice can keep a larger allocation alive.
constexpr std::size_t kMaxSliceCount = 16;

}  // namespace

Task<Status> CachingWriter::append(Buffer data) {
  const bool has_whole_content = get_total_size(content_) == size_;
  size_ += data.size();
  if (has_whole_content && size_ <= kRowSize && content_.size() < kMaxSliceCount &&
      cache_.admit_write(write_.get_key(), size_)) {
    content_.push_back(data);
  } else {
    content_.clear();
  }
  return write_.append(std::move(data));
}

Task<Status> CachingWriter::commit(ObjectAttributes attributes) {
  if (!cache_.admit_write(write_.get_key(), size_)) {
    content_.clear();
    co_return co_await write_.commit(std::move(attributes));
  }
  const ObjectCache::RunningWrite running_write(cache_, write_.get_key(), write_.get_id());
  DODECA_CO_RETURN_IF_ERROR(co_await write_.commit(std::move(attributes)));
  if (!write_.is_saved()) co_return Status{};
  const WriteRecord record = write_.get_committed_record();
  if (get_total_size(content_) > 0) cache_.insert_row(record.blobs.front(), 0, content_);
  cache_.insert_version(record);
  co_return Status{};
}

}  // namespace dodeca
