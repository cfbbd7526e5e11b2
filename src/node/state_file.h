#pragma once

// Small checksummed files in which a node keeps what does not belong to a shard.

#include "codec/checksum.h"
#include "common/serialization.h"
#include "runtime/disk.h"

namespace dodeca {

struct StateFileContent {
  std::string payload;
  std::optional<std::uint32_t> checksum;
};

// Returns nothing if the file is absent, truncated or corrupt.
template <class State>
Task<Result<std::optional<State>>> load_state_file(Directory& directory, std::string name) {
  const Result<Buffer> bytes = co_await read_whole_file(directory, std::move(name));
  if (has_error_code(bytes, ErrorCode::kNotFound)) co_return std::nullopt;
  DODECA_CO_RETURN_IF_ERROR(bytes);
  const auto content = deserialize<StateFileContent>(*bytes);
  if (!content || content->checksum != compute_crc32c(content->payload)) co_return std::nullopt;
  Result<State> state = deserialize<State>(std::string_view(content->payload));
  co_return state ? std::optional(std::move(*state)) : std::nullopt;
}

template <class State>
Task<Status> save_state_file(Directory& directory, std::string name, const State& state) {
  StateFileContent content{serialize(state)};
  content.checksum = compute_crc32c(content.payload);
  return replace_file(directory, std::move(name), {Buffer(serialize(content))});
}

}  // namespace dodeca
