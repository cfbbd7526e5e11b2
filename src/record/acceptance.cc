#include "record/acceptance.h"

#include "common/serialization.h"
#include "record/tag_revision.h"

namespace dodeca {
namespace {

constexpr const char* kAcceptanceField = "acceptance";

}  // namespace

std::uint64_t find_write_number(const Acceptance& acceptance, const WriteId& id) {
  const std::vector<WriteId>& ids = acceptance.recent_ids;
  const auto position = std::ranges::find(ids, id);
  return position == ids.end() ? 0 : acceptance.write_count - (ids.end() - position - 1);
}

void mark_last_write_cancelled(Acceptance& acceptance) {
  acceptance.recent_ids.back() = increment_id(acceptance.recent_ids.back());
}

bool is_write_cancelled(const Acceptance& acceptance, const WriteId& id) {
  return std::ranges::count(acceptance.recent_ids, increment_id(id)) > 0;
}

ObjectAttributes encode_acceptance(const Acceptance& acceptance) {
  return {.metadata = {{kAcceptanceField, serialize(acceptance)}}};
}

Result<Acceptance> decode_acceptance(ObjectAttributes attributes) {
  Result<Acceptance> acceptance = deserialize<Acceptance>(attributes.metadata[kAcceptanceField]);
  if (acceptance && acceptance->last_write &&
      (!acceptance->last_write->version || acceptance->recent_ids.empty())) {
    return make_error(ErrorCode::kCorruption, "the accepted write has no version or no id");
  }
  return acceptance;
}

bool is_due_tombstone(const WriteRecord& record, Epoch horizon) {
  return record.version->is_tombstone && record.begin_epoch < horizon &&
         record.version->tag.epoch < horizon;
}

}  // namespace dodeca
