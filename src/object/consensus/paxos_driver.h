#pragma once

#include "object/consensus/key_command.h"

namespace dodeca {

// Runs ballots until `command` is chosen, satisfied or rejected, and finishes the earlier commands
// on the way. A choice holds until the next checkpoint. `sync_duration` is that of a recent durable
// round, if one is known.
Task<Status> run_key_command(Proposer& proposer, KeyCommand& command, Duration sync_duration = {});

}  // namespace dodeca
