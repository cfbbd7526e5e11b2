#pragma once

#include <map>
#include <memory>

#include "common/ids.h"

namespace dodeca {

// The begin epochs of the writes that one thread is running.
class RunningWrites {
 public:
  // The write counts as running while the token exists.
  using Token = std::shared_ptr<const Epoch>;

  Token add_write(Epoch begin_epoch) {
    const auto [entry, is_new] = tokens_.try_emplace(begin_epoch);
    if (is_new) entry->second = std::make_shared<const Epoch>(begin_epoch);
    return entry->second;
  }
  // Returns a lower bound for the running writes, and for those that begin under `map_epoch`.
  Epoch find_min_begin_epoch(Epoch map_epoch) {
    std::erase_if(tokens_, [](const auto& entry) { return entry.second.use_count() == 1; });
    return tokens_.empty() ? map_epoch : tokens_.begin()->first;
  }

 private:
  std::map<Epoch, Token> tokens_;
};

}  // namespace dodeca
