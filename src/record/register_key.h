#pragma once

#include "record/index_name.h"

namespace dodeca {

// The Paxos state that orders the conditional writes of one key.
enum class Register : std::uint8_t { kPromise = 1, kAcceptance };

// A register is the highest tombstone of an upload that never exists. So no listing shows it, and
// reconciliation and checkpoints treat it like any other record.
inline ObjectKey make_register_key(const ObjectKey& key, Register name) {
  return make_upload_key(key, {{0, to_integer(name)}, 0});
}

inline bool is_register_key(const ObjectKey& key) {
  return key.kind == KeyKind::kUpload && key.upload_id.begin_epoch == 0;
}

}  // namespace dodeca
