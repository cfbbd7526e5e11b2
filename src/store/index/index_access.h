#pragma once

// What the tables of the index share. A failed or undecodable index read sets the FailureLatch and
// yields an empty value, so a caller checks the latch once after its operation.

#include "common/serialization.h"
#include "store/index/index_reader.h"

namespace dodeca::store {

template <class Value>
Value decode_value(std::string_view bytes, FailureLatch& failure) {
  Result<Value> value = deserialize<Value>(bytes);
  if (value) return std::move(*value);
  failure.set_error({ErrorCode::kCorruption, "index value: " + value.error().message});
  return {};
}

template <class Value>
void add_encoded_value(IndexBatch& batch, std::string_view key, const Value& value) {
  serialization::SizeCounter counter;
  serialization::write_value(counter, value);
  serialization::Writer writer{batch.add_value(key, counter.size)};
  serialization::write_value(writer, value);
}

// Visits the keys of `range` in ascending order until a miss, or a visitor returns false:
// visit_stored(key, bytes) for those of the index, and visit_change(element) for those of
// `changes`, which override them. `changes` is an ordered container, and get_key(element) is the
// key of an element.
template <class Changes, class GetKey, class ChangeVisitor, class StoredVisitor>
void scan_with_changes(IndexReader& reader, const KeyRange& range, const Changes& changes,
                       const GetKey& get_key, const ChangeVisitor& visit_change,
                       const StoredVisitor& visit_stored) {
  IndexReader::Cursor cursor(reader, range);
  auto change = changes.lower_bound(std::string_view(range.first));
  while (!cursor.is_interrupted() && !reader.get_failure().has_failed()) {
    const bool has_stored = cursor.is_valid();
    const bool has_change = change != changes.end() && get_key(*change) < range.end;
    if (has_change && (!has_stored || get_key(*change) <= cursor.get_key())) {
      if (!visit_change(*change)) return;
      if (has_stored && cursor.get_key() == get_key(*change)) cursor.advance();
      ++change;
    } else if (has_stored && visit_stored(cursor.get_key(), cursor.get_value())) {
      cursor.advance();
    } else {
      return;
    }
  }
}

// Calls visitor(key, bytes) for the keys of the index in `range` until it returns false.
template <class Visitor>
void scan_index(IndexReader& reader, const KeyRange& range, const Visitor& visitor) {
  IndexReader::Cursor cursor(reader, range);
  while (cursor.is_valid() && visitor(cursor.get_key(), cursor.get_value())) cursor.advance();
}

}  // namespace dodeca::store
