#include "record/tail_key.h"

#include <fmt/format.h>

#include <charconv>

#include "record/group_range.h"

namespace dodeca {
namespace {

constexpr std::uint32_t kPinIndex = UINT32_MAX;
constexpr std::size_t kPrefixSize = 64;

ObjectKey make_key(const ObjectKey& head_key, PlacementHash hash, const BlobId& id,
                   std::uint32_t index) {
  return {kTailBucket, fmt::format("{:08x}{:016x}{:016x}{:08x}{:016x}", to_integer(hash),
                                   id.timestamp_us, id.random, index, to_integer(head_key.bucket)) +
                           head_key.name};
}

template <class Number>
Number parse_field(const std::string& name, std::size_t offset) {
  Number number = 0;
  std::from_chars(name.data() + offset, name.data() + offset + 2 * sizeof(Number), number, 16);
  return number;
}

}  // namespace

ObjectKey make_tail_key(const ObjectKey& head_key, const BlobReference& anchor, std::size_t index) {
  return make_key(head_key, anchor.manifest->tails.at(index).placement_hash, anchor.id, index);
}

ObjectKey make_pin_key(const ObjectKey& head_key, const WriteId& unique_id) {
  return make_key(head_key, compute_placement_hash(head_key), unique_id, kPinIndex);
}

std::optional<PlacementHash> parse_tail_placement(const ObjectKey& key) {
  if (key.bucket != kTailBucket || key.name.size() < kPrefixSize) return std::nullopt;
  return PlacementHash{parse_field<std::uint32_t>(key.name, 0)};
}

std::optional<TailId> parse_tail_key(const ObjectKey& key) {
  if (!parse_tail_placement(key)) return std::nullopt;
  const std::string& name = key.name;
  const auto index = parse_field<std::uint32_t>(name, 40);
  return TailId{{BucketId{parse_field<std::uint64_t>(name, 48)}, name.substr(kPrefixSize)},
                {parse_field<std::uint64_t>(name, 8), parse_field<std::uint64_t>(name, 24)},
                index == kPinIndex ? std::nullopt : std::optional(index)};
}

bool has_anchor(const WriteRecord& record) {
  if (record.blobs.size() != 1 || record.blobs.front().size != kAnchorContent.size()) return false;
  const std::optional<TailId> tail = parse_tail_key(record.key);
  return record.has_tails() || (tail && !tail->index);
}

}  // namespace dodeca
