#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <string>
#include <tl/expected.hpp>

namespace dodeca {

// The values are part of the wire format: append only.
enum class ErrorCode : std::uint8_t {
  kInternal,
  kInvalidArgument,
  kNotFound,
  kAlreadyExists,
  kPermissionDenied,
  kFailedPrecondition,
  kTimeout,
  kUnavailable,  // A peer or a quorum is not reachable. A retry may succeed.
  kOverloaded,   // A bounded queue is full.
  kNoSpace,
  kCorruption,
  kIoError,
  kNotLeader,
  kNoMajority,  // No quorum of monitors is reachable.
  kStaleEpoch,  // The request is older than the changed_epoch of its placement group.
  kUnsafe,      // Refused because it would violate an availability guarantee.
  kInvalidRange,
  kConnectionLost,   // Never sent. See RpcClient::PreparedCall::reports_connection_loss.
  kConditionFailed,  // Never sent. See WriteCondition.
  kSuperseded,       // A delayed write has no effect, because it would undo a later one.
};

struct Error {
  ErrorCode code = ErrorCode::kInternal;
  std::string message;
};

template <class T>
using Result = tl::expected<T, Error>;
using Status = Result<void>;
using Failure = tl::unexpected<Error>;  // Converts to any Result.

template <class... Args>
Failure make_error(ErrorCode code, fmt::format_string<Args...> format, Args&&... arguments) {
  return Failure(Error{code, fmt::vformat(format, fmt::make_format_args(arguments...))});
}

template <class T>
bool has_error_code(const Result<T>& result, ErrorCode code) {
  return !result && result.error().code == code;
}

}  // namespace dodeca

// Returns the error of `expression`, a tl::expected, from the enclosing function or coroutine.
#define DODECA_RETURN_IF_ERROR(expression)                   \
  if (auto&& checked_result = (expression); !checked_result) \
  return ::tl::make_unexpected(checked_result.error())
#define DODECA_CO_RETURN_IF_ERROR(expression)                \
  if (auto&& checked_result = (expression); !checked_result) \
  co_return ::tl::make_unexpected(checked_result.error())
