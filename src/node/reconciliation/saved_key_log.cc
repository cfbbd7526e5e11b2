#include "node/reconciliation/saved_key_log.h"

#include "common/rare_path.h"

namespace dodeca {

void SavedKeyLog::append_key(GroupId group, const ObjectKey& key, TimePoint now) {
  byte_count_ += entries_.emplace_back(Entry{group, key, now}).get_byte_count();
  while (byte_count_ > kMaxByteCount || now - entries_.front().time > kRetention) {
    byte_count_ -= entries_.front().get_byte_count();
    entries_.pop_front();
    ++first_position_;
  }
}

Status SavedKeyLog::check_interval(std::uint64_t first_position, std::uint64_t end_position) const {
  if (first_position_ <= first_position && first_position <= end_position &&
      end_position <= get_end_position()) {
    return {};
  }
  count_rare_path("pull outlasts the log of saved keys");
  return make_error(ErrorCode::kUnavailable,
                    "positions=[{}, {}) are outside the log of saved keys, which has [{}, {})",
                    first_position, end_position, first_position_, get_end_position());
}

const ObjectKey* SavedKeyLog::find_key(GroupId group, std::uint64_t position) const {
  const Entry& entry = entries_.at(position - first_position_);
  return entry.group == group ? &entry.key : nullptr;
}

}  // namespace dodeca
