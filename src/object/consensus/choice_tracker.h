#pragma once

#include "record/acceptance.h"

namespace dodeca {

// Decides from successive reads of one key whether a value was chosen in or after the first ballot
// that they show. No value from before those reads is then chosen for the first time.
class ChoiceTracker {
 public:
  // `ballot` was read after `acceptance`. `object_id` is that of any version of the object.
  void add_reads(const Acceptance& acceptance, const Tag& acceptance_tag, const Tag& ballot,
                 const WriteId& object_id) {
    first_ballot_ = std::min(first_ballot_.value_or(ballot), ballot);
    // On a contended key, only this may ever hold: a committed write is chosen, and an acceptance
    // includes each write that a lower ballot has chosen.
    if (first_write_count_) {
      has_choice_ |= find_write_number(acceptance, object_id) > *first_write_count_;
    } else if (acceptance_tag >= *first_ballot_) {
      first_write_count_ = acceptance.write_count;
    }
    // The read has left the acceptance on 8 owners, so each ballot that is promised later adopts
    // it.
    has_choice_ |= acceptance_tag >= ballot;
  }
  void record_own_choice() { has_choice_ = true; }
  bool has_choice() const { return has_choice_; }

 private:
  std::optional<Tag> first_ballot_;
  std::optional<std::uint64_t>
      first_write_count_;  // Of the first acceptance from first_ballot_ on.
  bool has_choice_ = false;
};

}  // namespace dodeca
