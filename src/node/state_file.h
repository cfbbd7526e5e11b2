#pragma once

// Small checksummed files in which a node keeps what does not belong to a shard.

#include "cluster/checksummed_record.h"
#include "runtime/disk.h"

namespace dodeca {

struct StateFile {
  const char* name;
  FileFormat format;
};

// Returns nothing if the file is absent, truncated or corrupt, and kFailedPrecondition if it has
// another format version.
template <class State>
Task<Result<std::optional<State>>> load_state_file(Directory& directory, StateFile file,
                                                   bool bypasses_cache = false) {
  const Result<Buffer> bytes = co_await read_whole_file(directory, file.name, bypasses_cache);
  if (has_error_code(bytes, ErrorCode::kNotFound)) co_return std::nullopt;
  DODECA_CO_RETURN_IF_ERROR(bytes);
  Result<State> state = decode_record_file<State>(file.format, bytes->get_view());
  if (state) co_return std::optional(std::move(*state));
  if (has_error_code(state, ErrorCode::kCorruption)) co_return std::nullopt;
  co_return make_error(state.error().code, "file={}: {}", file.name, state.error().message);
}

template <class State>
Task<Status> save_state_file(Directory& directory, StateFile file, const State& state) {
  return replace_file(directory, file.name, {Buffer(encode_record_file(file.format, state))});
}

}  // namespace dodeca
