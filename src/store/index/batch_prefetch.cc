#include "store/index/batch_prefetch.h"

#include <boost/container/small_vector.hpp>

namespace dodeca::store {
namespace {

// The lookups of one write.
struct WriteRows {
  GroupId group{};
  const WriteRecord* record = nullptr;
  std::uint64_t entry_hash = 0;
  std::uint64_t key_hash = 0;
  std::size_t key_size = 0;
  const IdEntry* entry = nullptr;
  const ObjectKeyEntry* key = nullptr;
  const IdEntry* lowest_entry = nullptr;  // Of the key's lowest version.
};

constexpr std::size_t kIdKeySize = 1 + 3 * sizeof(std::uint64_t);

std::uint64_t hash_id(const IndexTables& tables, GroupId group, const WriteId& id) {
  return tables.entries.compute_hash(make_id_key(KeyPrefix::kEntry, group, id));
}

void prefetch_record(const IdEntry* entry) {
  if (entry == nullptr || !entry->write) return;
  prefetch_bytes(entry->write->encoded_record.data(), entry->write->encoded_record.size());
}

}  // namespace

// Each loop follows one pointer per write, and is short enough for the CPU to run several
// iterations while the first one waits for the memory.
void prefetch_rows(const IndexTables& tables, std::span<const LogRecord* const> records) {
  boost::container::small_vector<WriteRows, 16> writes;
  for (const LogRecord* record : records) {
    const auto* mutation = std::get_if<WriteMutation>(&record->mutation);
    if (mutation == nullptr) continue;
    writes.push_back({record->shard.group, &mutation->write});
    prefetch_bytes(mutation->write.key.name.data(), mutation->write.key.name.size());
    prefetch_object(mutation->write.blobs.data());
    prefetch_object(&tables.groups.get_value(record->shard.group));
  }
  for (WriteRows& write : writes) {
    const std::string key = make_object_key(write.record->key, write.group);
    write.entry_hash = hash_id(tables, write.group, write.record->id);
    write.key_hash = tables.object_keys.compute_hash(key);
    write.key_size = key.size();
  }
  for (WriteRows& write : writes) {
    write.entry = tables.entries.prefetch_value(write.entry_hash, kIdKeySize);
    write.key = tables.object_keys.prefetch_value(write.key_hash, write.key_size);
  }
  for (WriteRows& write : writes) {
    prefetch_record(write.entry);
    if (write.key == nullptr || write.key->versions.empty()) continue;
    write.lowest_entry = tables.entries.prefetch_value(
        hash_id(tables, write.group, write.key->versions.front().id), kIdKeySize);
  }
  for (const WriteRows& write : writes) prefetch_record(write.lowest_entry);
}

}  // namespace dodeca::store
