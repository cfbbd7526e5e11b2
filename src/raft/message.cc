#include "raft/message.h"

namespace dodeca::raft {
namespace {

// No group reaches this term or index, and arithmetic on lower values cannot overflow.
constexpr std::uint64_t kMaxCounter = std::uint64_t{1} << 62;

Status validate_position(LogPosition position, Term max_term) {
  if (position.term <= max_term && position.index <= kMaxCounter) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "log position term={} index={} is out of range for max_term={}", position.term,
                    position.index, max_term);
}

Status validate_append_request(const AppendRequest& request, Term max_term) {
  DODECA_RETURN_IF_ERROR(validate_position(request.previous, max_term));
  Term min_term = request.previous.term;
  for (const LogEntry& entry : request.entries) {
    if (entry.term < min_term || entry.term > max_term) {
      return make_error(ErrorCode::kInvalidArgument, "entry term={} must be in [{}, {}]",
                        entry.term, min_term, max_term);
    }
    min_term = entry.term;
    if (const auto* members = std::get_if<Membership>(&entry.payload)) {
      DODECA_RETURN_IF_ERROR(validate_membership(*members));
    }
  }
  return {};
}

}  // namespace

Status validate_message(const Message& message) {
  if (message.term > kMaxCounter || message.source == message.destination) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid message header: term={} source={} destination={}", message.term,
                      to_integer(message.source), to_integer(message.destination));
  }
  if (const auto* request = std::get_if<AppendRequest>(&message.body)) {
    return validate_append_request(*request, message.term);
  }
  if (const auto* snapshot = std::get_if<Snapshot>(&message.body)) {
    DODECA_RETURN_IF_ERROR(validate_position(snapshot->last, message.term));
    return validate_membership(snapshot->members);
  }
  return {};
}

}  // namespace dodeca::raft
