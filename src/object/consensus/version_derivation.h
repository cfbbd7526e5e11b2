#pragma once

// The tags of the records that a ballot writes, as functions of the proposer's view.

#include "object/consensus/key_paxos.h"

namespace dodeca {

// These three return the version of the staged `write` as the direct successor of the latest
// record, so every unconditional write that supersedes that record also supersedes the result.
Version derive_replacing_version(const KeyPaxos& paxos, const WriteRecord& write);
Version derive_metadata_revision(const KeyPaxos& paxos, const WriteRecord& write);
Version derive_tag_revision(const KeyPaxos& paxos, const WriteRecord& write);

// Returns the tag after which an absent key gets its next version.
Tag get_absent_base(const KeyPaxos& paxos);
// Returns a tombstone after the absent `base`, which stays as long as `writer` can commit.
WriteRecord make_guard(const KeyPaxos& paxos, const WriteRecord& writer, WriteId id, Tag base);
// Returns a copy of `write` that began at `begin_epoch`, as revision `counter` of `tag`.
WriteRecord make_write_copy(WriteRecord write, WriteId id, Epoch begin_epoch, Tag tag,
                            std::uint64_t counter);

}  // namespace dodeca
