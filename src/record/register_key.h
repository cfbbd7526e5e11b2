#pragma once

#include "record/index_name.h"

namespace dodeca {

enum class Register : std::uint8_t { kPromise, kAcceptance, kRebase };

// A register is the highest tombstone of its key. So no listing shows it, and reconciliation and
// checkpoints treat it like any other record.
inline ObjectKey make_register_key(const ObjectKey& key, Register name) {
  const auto kind = KeyKind(to_integer(KeyKind::kPromise) + to_integer(name));
  return {key.bucket, key.name, kind, {}, 0, key.version_id};
}

}  // namespace dodeca
