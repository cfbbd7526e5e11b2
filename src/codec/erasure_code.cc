#include "codec/erasure_code.h"

#include <isa-l/erasure_code.h>

#include <cstring>
#include <unordered_map>
#include <vector>

#include "codec/checksum.h"

namespace dodeca {
namespace {

using Coefficients = std::array<unsigned char, kDataSlotCount>;
using GeneratorMatrix = std::array<Coefficients, kSlotCount>;

constexpr SlotSet kDataSlots{(1 << kDataSlotCount) - 1};
constexpr int kTableBytesPerCoefficient = 32;

// Unlike ISA-L's Vandermonde matrix, a Cauchy matrix is invertible for any 8 of its 12 rows.
GeneratorMatrix make_generator_matrix() {
  GeneratorMatrix matrix;
  gf_gen_cauchy1_matrix(reinterpret_cast<unsigned char*>(&matrix), kSlotCount, kDataSlotCount);
  return matrix;
}

// Returns ISA-L's tables for computing the blocks of `outputs` from those of `inputs`.
std::vector<unsigned char> make_tables(SlotSet inputs, SlotSet outputs) {
  const GeneratorMatrix generator = make_generator_matrix();
  std::vector<unsigned char> input_matrix;
  for (int slot = 0; slot < kSlotCount; ++slot) {
    if (inputs.contains(slot)) std::ranges::copy(generator[slot], std::back_inserter(input_matrix));
  }
  std::vector<unsigned char> inverse(input_matrix.size());
  DODECA_CHECK(gf_invert_matrix(input_matrix.data(), inverse.data(), kDataSlotCount) == 0);

  std::vector<unsigned char> coefficients;
  for (int slot = 0; slot < kSlotCount; ++slot) {
    for (int column = 0; column < kDataSlotCount && outputs.contains(slot); ++column) {
      unsigned char sum = 0;
      for (int index = 0; index < kDataSlotCount; ++index) {
        sum ^= gf_mul(generator[slot][index], inverse[index * kDataSlotCount + column]);
      }
      coefficients.push_back(sum);
    }
  }
  std::vector<unsigned char> tables(coefficients.size() * kTableBytesPerCoefficient);
  ec_init_tables(kDataSlotCount, outputs.size(), coefficients.data(), tables.data());
  return tables;
}

// The cache is bounded: there are 495 input sets with 15 output sets each.
unsigned char* get_tables(SlotSet inputs, SlotSet outputs) {
  thread_local std::unordered_map<std::uint32_t, std::vector<unsigned char>> cache;
  std::vector<unsigned char>& tables = cache[std::uint32_t{inputs.bits} << 16 | outputs.bits];
  if (tables.empty()) tables = make_tables(inputs, outputs);
  return tables.data();
}

// Sets data[slot] for each slot of `outputs`. Requires: 8 `inputs` of size `block_size`.
void compute_blocks(std::array<Buffer, kSlotCount>& data, std::size_t block_size, SlotSet inputs,
                    SlotSet outputs) {
  const Buffer storage = Buffer::allocate(block_size * outputs.size());
  std::array<unsigned char*, kDataSlotCount> input_pointers{};
  std::array<unsigned char*, kParitySlotCount> output_pointers{};
  int input_count = 0;
  int output_count = 0;
  for (int slot = 0; slot < kSlotCount; ++slot) {
    if (outputs.contains(slot))
      data[slot] = storage.get_slice(output_count * block_size, block_size);
    auto* pointer = reinterpret_cast<unsigned char*>(data[slot].get_mutable_data());
    if (inputs.contains(slot)) input_pointers.at(input_count++) = pointer;
    if (outputs.contains(slot)) output_pointers.at(output_count++) = pointer;
  }
  ec_encode_data(static_cast<int>(block_size), kDataSlotCount, output_count,
                 get_tables(inputs, outputs), input_pointers.data(), output_pointers.data());
}

std::uint32_t compute_block_checksum(const BlobId& blob, int slot, RowIndex row,
                                     const Buffer& data) {
  const std::array<std::uint64_t, 3> position = {blob.timestamp_us, blob.random,
                                                 std::uint64_t{row} << 8 | slot};
  const std::string_view prefix(reinterpret_cast<const char*>(&position), sizeof(position));
  return compute_crc32c(data.get_view(), compute_crc32c(prefix));
}

Buffer get_padded_slice(const Buffer& data, std::size_t offset, std::size_t length) {
  if (offset + length <= data.size()) return data.get_slice(offset, length);
  std::string padded(data.get_view().substr(std::min(offset, data.size())));
  padded.resize(length);
  return Buffer(std::move(padded));
}

}  // namespace

std::array<Block, kSlotCount> encode_row(const BlobId& blob, RowIndex row, const Buffer& data) {
  DODECA_CHECK(!data.empty() && data.size() <= kRowSize);
  const std::size_t block_size = get_block_size(data.size());
  std::array<Buffer, kDataSlotCount> blocks;
  for (int slot = 0; slot < kDataSlotCount; ++slot) {
    blocks[slot] = get_padded_slice(data, slot * block_size, block_size);
  }
  return encode_data_blocks(blob, row, std::move(blocks));
}

std::array<Block, kSlotCount> encode_data_blocks(const BlobId& blob, RowIndex row,
                                                 std::array<Buffer, kDataSlotCount> data) {
  std::array<Buffer, kSlotCount> block_data;
  std::ranges::move(data, block_data.begin());
  compute_blocks(block_data, block_data[0].size(), kDataSlots, SlotSet::make_full() - kDataSlots);

  std::array<std::uint32_t, kSlotCount> checksums{};
  for (int slot = 0; slot < kSlotCount; ++slot) {
    checksums[slot] = compute_block_checksum(blob, slot, row, block_data[slot]);
  }
  std::array<Block, kSlotCount> blocks;
  for (int slot = 0; slot < kSlotCount; ++slot) {
    blocks[slot] = {row, checksums, std::move(block_data[slot])};
  }
  return blocks;
}

bool verify_block(const BlobId& blob, SlotIndex slot, const Block& block) {
  return slot < kSlotCount && !block.data.empty() && block.data.size() <= kMaxBlockSize &&
         compute_block_checksum(blob, slot, block.row, block.data) == block.checksums[slot];
}

Status reconstruct_blocks(const BlobId& blob, RowBlocks& blocks, SlotSet required_slots) {
  SlotSet inputs;
  SlotSet outputs = required_slots;
  for (int slot = 0; slot < kSlotCount; ++slot) {
    if (!blocks[slot]) continue;
    outputs.erase(slot);
    if (inputs.size() < kDataSlotCount) inputs.insert(slot);
  }
  if (outputs.empty()) return {};
  if (inputs.size() < kDataSlotCount) {
    return make_error(ErrorCode::kUnavailable, "block_count={} is below the {} needed to decode",
                      inputs.size(), kDataSlotCount);
  }

  const Block& first = *blocks[std::countr_zero(inputs.bits)];
  std::array<Buffer, kSlotCount> data;
  for (int slot = 0; slot < kSlotCount; ++slot) {
    if (!inputs.contains(slot)) continue;
    const Block& block = *blocks[slot];
    if (block.row != first.row || block.checksums != first.checksums ||
        block.data.size() != first.data.size()) {
      return make_error(ErrorCode::kCorruption, "the block of slot={} does not belong to row={}",
                        slot, first.row);
    }
    data[slot] = block.data;
  }
  compute_blocks(data, first.data.size(), inputs, outputs);
  for (int slot = 0; slot < kSlotCount; ++slot) {
    if (!outputs.contains(slot)) continue;
    Block block{first.row, first.checksums, std::move(data[slot])};
    if (!verify_block(blob, slot, block)) {
      return make_error(ErrorCode::kCorruption,
                        "the decoded block of slot={} row={} does not match the writer's checksum",
                        slot, first.row);
    }
    blocks[slot] = std::move(block);
  }
  return {};
}

}  // namespace dodeca
