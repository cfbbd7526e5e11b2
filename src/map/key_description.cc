#include "map/key_description.h"

#include "record/index_name.h"
#include "record/tail_key.h"
#include "record/version_history.h"

namespace dodeca {

std::string describe_key(const ClusterMap& map, const ObjectKey& key) {
  if (const std::optional<TailId> tail = parse_tail_key(key)) {
    // The name of a tail does not tell which version has it, or whether any still does.
    return fmt::format("{} of a present or former version of {}",
                       tail->index ? fmt::format("tail {}", *tail->index) : "the pin",
                       describe_key(map, tail->head_key));
  }
  std::string text = find_bucket_name(map, key.bucket) + "/" + key.name;
  if (key.kind == KeyKind::kObject) return text;
  if (key.kind == KeyKind::kVersion)
    return fmt::format("version {} of {}", format_version_id(*key.version_id), text);
  if (key.is_register()) return "a register of " + text;
  text = fmt::format("upload {} to {}", format_upload_id(key.upload_id), text);
  return key.kind == KeyKind::kPart ? fmt::format("part {} of {}", key.part_number, text) : text;
}

ObjectKey resolve_reported_key(const ClusterMap& map, const ObjectKey& key) {
  const bool is_null_version =
      key.kind == KeyKind::kObject && map.find_versioning(key.bucket) != nullptr;
  return is_null_version ? make_version_key(key, kNullVersionId) : key;
}

}  // namespace dodeca
