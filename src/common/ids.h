#pragma once

#include <bit>
#include <compare>
#include <cstdint>
#include <type_traits>

namespace dodeca {

inline constexpr int kDataSlotCount = 8;
inline constexpr int kParitySlotCount = 4;
inline constexpr int kSlotCount = kDataSlotCount + kParitySlotCount;
// The owners that answer a read of a record. How many pieces decode a blob depends on its layout.
inline constexpr int kReadQuorum = 8;
// Also the minimum number of available slots that a voluntary action must leave.
inline constexpr int kWriteQuorum = 10;
static_assert(2 * kReadQuorum > kSlotCount && kWriteQuorum >= kReadQuorum);

// How the bytes of a blob are distributed over the slots; see codec/layout.h.
enum class BlobLayout : std::uint8_t { kReedSolomon8Plus4 };

enum class ClusterId : std::uint64_t {};  // Random.
enum class DiskId : std::uint64_t {};     // Random, drawn when a disk is formatted.
enum class BootId : std::uint64_t {};     // Random, drawn at each process start.
enum class MonitorId : std::uint32_t {};  // Positive and never reused.
enum class BucketId : std::uint64_t {};   // Never reused.
enum class NodeId : std::uint16_t {};     // Index in ClusterMap::nodes. Never reused.
enum class GroupId : std::uint32_t {};    // Index in ClusterMap::groups; see record/group_range.h.
// A position in the ring that the placement groups partition; see record/group_range.h.
enum class PlacementHash : std::uint32_t {};
// Random, drawn when the placement is created. Monitors that start afresh have another one.
enum class PlacementId : std::uint64_t {};

inline constexpr NodeId kNoNode{0xffff};
inline constexpr PlacementId kNoPlacement{0};

// Version number of a committed cluster map. The first map has epoch 1.
using Epoch = std::uint64_t;
// Index of a piece in its stripe, in [0, kSlotCount). Slots [0, kDataSlotCount) hold data.
using SlotIndex = std::uint8_t;

// Returns the numeric value of an id.
template <class Id>
  requires std::is_enum_v<Id>
constexpr std::underlying_type_t<Id> to_integer(Id id) {
  return static_cast<std::underlying_type_t<Id>>(id);
}

// A set of slot indexes.
struct SlotSet {
  std::uint16_t bits = 0;

  static constexpr SlotSet make_full() { return {(1 << kSlotCount) - 1}; }
  static constexpr SlotSet make_single(int slot) { return {std::uint16_t(1 << slot)}; }
  static constexpr SlotSet make_all_except(int slot) { return make_full() - make_single(slot); }
  constexpr bool contains(int slot) const { return (bits >> slot & 1) != 0; }
  constexpr int size() const { return std::popcount(bits); }
  constexpr bool empty() const { return bits == 0; }
  constexpr void insert(int slot) { bits |= 1 << slot; }
  constexpr void erase(int slot) { bits &= ~(1 << slot); }

  constexpr SlotSet operator&(SlotSet other) const { return {std::uint16_t(bits & other.bits)}; }
  constexpr SlotSet operator|(SlotSet other) const { return {std::uint16_t(bits | other.bits)}; }
  constexpr SlotSet operator-(SlotSet other) const { return {std::uint16_t(bits & ~other.bits)}; }
  bool operator==(const SlotSet&) const = default;
};

// One slot of one placement group: the unit that a node stores.
struct ShardId {
  GroupId group{};
  SlotIndex slot = 0;

  auto operator<=>(const ShardId&) const = default;
};

// Identifies one write. The timestamp only gives locality: it places the writes of an outage in
// adjacent ranges of the reconciliation tree. Correctness depends on uniqueness alone.
struct WriteId {
  std::uint64_t timestamp_us = 0;
  std::uint64_t random = 0;

  auto operator<=>(const WriteId&) const = default;
};

// A blob has the id of the write that uploaded it.
using BlobId = WriteId;

// The finalizer of SplitMix64: a bijection whose output bits depend on all input bits.
constexpr std::uint64_t mix_bits(std::uint64_t value) {
  value = (value ^ value >> 30) * 0xbf58476d1ce4e5b9;
  value = (value ^ value >> 27) * 0x94d049bb133111eb;
  return value ^ value >> 31;
}

}  // namespace dodeca
