#include "node/reconciliation/skipped_writes.h"

#include <algorithm>
#include <utility>

#include "common/check.h"

namespace dodeca {
namespace {

// A scan costs two index lookups per write, and a proof reads the write's remaining pieces.
constexpr Duration kMinScanInterval = 1s;
constexpr Duration kScanIntervalPerWrite = 2ms;
constexpr Duration kMinRecheckInterval = 5min;
constexpr Duration kRecheckIntervalPerWrite = 1s;

}  // namespace

void SkippedWrites::add_proof(WriteSummary write, TimePoint time, bool is_provisional) {
  const auto [entry, is_first] = entries_.try_emplace(write.id, Entry{.first_proof_time = time});
  // A holder that lacked the piece has not got it by going out.
  is_provisional &= is_first || entry->second.is_provisional || !entry->second.has_version;
  version_count_ -= entry->second.has_version;
  void_proof_count_ -= has_void_proof(entry->second);
  entry->second.has_version = write.state != WriteState::kStaged;
  entry->second.proof_time = time;
  version_count_ += entry->second.has_version;
  void_proof_count_ += has_void_proof(entry->second);
  provisional_count_ -= std::exchange(entry->second.is_provisional, is_provisional);
  provisional_count_ += is_provisional;
  if (is_first && entry->second.has_version) {
    confirmation_time_ = std::min(confirmation_time_, time + kConfirmationDelay);
  }
}

SkippedWrites::Entries::iterator SkippedWrites::erase_entry(Entries::iterator entry) {
  DODECA_CHECK(lost_count_ >= entry->second.is_lost &&
               provisional_count_ >= entry->second.is_provisional);
  version_count_ -= entry->second.has_version;
  void_proof_count_ -= has_void_proof(entry->second);
  provisional_count_ -= entry->second.is_provisional;
  lost_count_ -= entry->second.is_lost;
  lost_keys_.erase(entry->first);
  return entries_.erase(entry);
}

void SkippedWrites::erase_write(const WriteId& id) {
  if (const auto entry = entries_.find(id); entry != entries_.end()) erase_entry(entry);
}

bool SkippedWrites::check_proof(WriteSummary write, MinProofTimes min_times) {
  const auto entry = entries_.find(write.id);
  if (entry == entries_.end()) return false;
  const bool has_version = write.state != WriteState::kStaged;
  if (entry->second.has_version != has_version) {
    erase_entry(entry);
    return false;
  }
  return entry->second.proof_time >
         std::max(has_version ? min_times.version : min_times.staged, holder_change_time_);
}

void SkippedWrites::record_staged_state(const WriteId& id) {
  if (const auto entry = entries_.find(id); entry != entries_.end())
    entry->second.is_known_staged = true;
}

void SkippedWrites::forget_staged_states(std::uint64_t timestamp_us) {
  for (auto entry = entries_.lower_bound({timestamp_us, 0});
       entry != entries_.end() && entry->first.timestamp_us == timestamp_us; ++entry) {
    entry->second.is_known_staged = false;
  }
}

bool SkippedWrites::has_valid_staged_proof(const WriteId& id, MinProofTimes min_times) const {
  const auto entry = entries_.find(id);
  return entry != entries_.end() && entry->second.is_known_staged && !entry->second.has_version &&
         entry->second.proof_time > std::max(min_times.staged, holder_change_time_);
}

void SkippedWrites::update_holders(HolderVersion version, TimePoint now) {
  if (std::exchange(holder_version_, version) == version) return;
  holder_change_time_ = now;
  void_proof_count_ = version_count_;
  request_scan();
}

Duration SkippedWrites::get_recheck_interval() const {
  return std::max<Duration>(kMinRecheckInterval, size() * kRecheckIntervalPerWrite);
}

MinProofTimes SkippedWrites::get_recheck_times(TimePoint now) const {
  return {now - get_recheck_interval(), now - get_recheck_interval()};
}

void SkippedWrites::retain_page(WriteId first_id, std::span<const WriteId> page,
                                bool is_last_page) {
  DODECA_CHECK(is_last_page || !page.empty());
  auto entry = entries_.lower_bound(first_id);
  while (entry != entries_.end() && (is_last_page || entry->first <= page.back())) {
    entry = std::ranges::binary_search(page, entry->first) ? std::next(entry) : erase_entry(entry);
  }
}

void SkippedWrites::start_scan() {
  is_scan_requested_ = false;
  confirmation_time_ = kNoDeadline;
}

TimePoint SkippedWrites::get_scan_time() const {
  if (entries_.empty()) return kNoDeadline;
  const TimePoint min_time =
      scan_time_ + std::max<Duration>(kMinScanInterval, size() * kScanIntervalPerWrite);
  if (is_scan_requested_) return min_time;
  return std::clamp(confirmation_time_, min_time, scan_time_ + get_recheck_interval());
}

bool SkippedWrites::confirm_version(const WriteId& id, TimePoint now) {
  const auto entry = entries_.find(id);
  if (entry == entries_.end() || !entry->second.has_version) return false;
  if (entry->second.first_proof_time <= confirmed_time_) return true;
  const TimePoint time = entry->second.first_proof_time + kConfirmationDelay;
  if (now < time) confirmation_time_ = std::min(confirmation_time_, time);
  return now >= time;
}

bool SkippedWrites::set_lost(const WriteId& id, const ObjectKey& key, bool is_highest_version) {
  const auto entry = entries_.find(id);
  DODECA_CHECK(entry != entries_.end() && entry->second.has_version);
  const bool was_lost = std::exchange(entry->second.is_lost, is_highest_version);
  lost_count_ = lost_count_ - was_lost + is_highest_version;
  if (!is_highest_version) {
    lost_keys_.erase(id);
  } else if (lost_keys_.size() < kMaxKeyCount) {
    lost_keys_.emplace(id, key);
  }
  return is_highest_version && !was_lost;
}

}  // namespace dodeca
