#pragma once

// The binary encoding of RPC messages and on-disk structures; docs/wire-protocol.md specifies it.
//
// Any aggregate without base classes is encoded as a length and its fields in declaration order. A
// decoder keeps the defaults of missing trailing fields and skips unknown ones. A struct therefore
// stays compatible if fields are only appended, and a variant if alternatives are only appended.
//
// An aggregate whose encoded fields differ from those in memory has unpack_fields(), which runs
// after it is decoded. If it also has needs_packing(), and that is true, pack_fields() is encoded.
// If it has omits_last_field(), and that is true, the decoder keeps the default of that field.

#include <algorithm>
#include <array>
#include <boost/container/container_fwd.hpp>
#include <boost/pfr/core.hpp>
#include <cstring>
#include <map>
#include <optional>
#include <set>
#include <utility>
#include <variant>

#include "common/boxed.h"
#include "common/buffer.h"
#include "common/result.h"
#include "common/time.h"

namespace dodeca {
namespace serialization {

static_assert(std::endian::native == std::endian::little);

template <class T, template <class...> class Template>
inline constexpr bool kIsInstance = false;
template <template <class...> class Template, class... Args>
inline constexpr bool kIsInstance<Template<Args...>, Template> = true;

template <class T>
inline constexpr bool kIsVector = kIsInstance<T, std::vector>;
template <class T, std::size_t kInlineCount>
inline constexpr bool kIsVector<boost::container::small_vector<T, kInlineCount>> = true;

template <class T>
concept Array = std::same_as<T, std::array<typename T::value_type, std::tuple_size<T>::value>>;
template <class T>
concept IntegerArray = Array<T> && std::unsigned_integral<typename T::value_type>;
template <class T>
concept Collection = kIsVector<T> || kIsInstance<T, std::set> || kIsInstance<T, std::map>;

// A Buffer of at least this size is referenced by the output of serialize_to_chain, not copied.
inline constexpr std::size_t kMinReferencedSize = 4096;

constexpr std::size_t get_varint_size(std::uint64_t value) {
  return (std::bit_width(value | 1) + 6) / 7;
}

struct SizeCounter {
  void put_varint(std::uint64_t value) { size += get_varint_size(value); }
  void put_bytes(const void* /*data*/, std::size_t length) { size += length; }
  void put_buffer(const Buffer& buffer) {
    size += buffer.size();
    if (buffer.size() >= kMinReferencedSize) referenced_size += buffer.size();
  }

  std::size_t size = 0;
  std::size_t referenced_size = 0;  // Part of `size`.
};

struct Writer {
  void put_varint(std::uint64_t value) {
    char* position = output;  // A store through a char pointer would force a reload of `output`.
    for (; value >= 0x80; value >>= 7) *position++ = static_cast<char>(value | 0x80);
    *position++ = static_cast<char>(value);
    output = position;
  }
  // Writes the length of the bytes after `prefix`, which is one reserved byte, in front of them.
  // Requires: `chain` is null.
  void insert_length(char* prefix) {
    const std::size_t length = output - prefix - 1;
    if (length >= 0x80) std::memmove(prefix + get_varint_size(length), prefix + 1, length);
    output = prefix;
    put_varint(length);
    output += length;
  }
  void put_bytes(const void* data, std::size_t length) {
    output = std::copy_n(static_cast<const char*>(data), length, output);
  }
  void put_buffer(const Buffer& buffer) {
    if (chain == nullptr || buffer.size() < kMinReferencedSize) {
      put_bytes(buffer.data(), buffer.size());
      return;
    }
    flush_to_chain();
    chain->push_back(buffer);
  }
  void flush_to_chain() {
    if (unflushed.empty() || output == unflushed.data()) return;
    chain->push_back(unflushed.take_prefix(output - unflushed.data()));
  }

  char* output = nullptr;
  BufferChain* chain = nullptr;  // Null if all bytes are copied to `output`.
  Buffer unflushed;              // Contains `output` if `chain` is set.
};

template <class Sink, class T>
void write_value(Sink& sink, const T& value) {
  if constexpr (std::is_enum_v<T> || std::unsigned_integral<T>) {
    sink.put_varint(static_cast<std::uint64_t>(value));
  } else if constexpr (std::signed_integral<T>) {
    const std::int64_t wide = value;  // NOLINT(bugprone-signed-char-misuse): it is a number.
    sink.put_varint(static_cast<std::uint64_t>(wide) << 1 ^ static_cast<std::uint64_t>(wide >> 63));
  } else if constexpr (std::same_as<T, Duration>) {
    write_value(sink, value.count());
  } else if constexpr (std::same_as<T, WallTime>) {
    write_value(sink, value.time_since_epoch());
  } else if constexpr (std::same_as<T, std::string>) {
    sink.put_varint(value.size());
    sink.put_bytes(value.data(), value.size());
  } else if constexpr (std::same_as<T, Buffer>) {
    sink.put_varint(value.size());
    sink.put_buffer(value);
  } else if constexpr (IntegerArray<T>) {
    sink.put_bytes(value.data(), sizeof(value));
  } else if constexpr (Array<T> || Collection<T>) {
    if constexpr (Collection<T>) sink.put_varint(value.size());
    for (const auto& element : value) write_value(sink, element);
  } else if constexpr (kIsInstance<T, std::pair>) {
    write_value(sink, value.first);
    write_value(sink, value.second);
  } else if constexpr (kIsInstance<T, std::optional>) {
    sink.put_varint(value.has_value());
    if (value) write_value(sink, *value);
  } else if constexpr (kIsInstance<T, std::variant>) {
    sink.put_varint(value.index());
    std::visit([&](const auto& alternative) { write_value(sink, alternative); }, value);
  } else if constexpr (kIsInstance<T, Boxed>) {
    if (value.is_default()) return sink.put_varint(0);  // An aggregate without fields.
    write_aggregate(sink, *value);
  } else {
    if constexpr (requires { value.needs_packing(); }) {
      if (value.needs_packing()) return write_aggregate(sink, value.pack_fields());
    }
    write_aggregate(sink, value);
  }
}

template <class Sink, class T>
void write_fields(Sink& sink, const T& value) {
  boost::pfr::for_each_field(value, [&](const auto& field, [[maybe_unused]] std::size_t index) {
    if constexpr (requires { value.omits_last_field(); }) {
      if (index + 1 == boost::pfr::tuple_size_v<T> && value.omits_last_field()) return;
    }
    write_value(sink, field);
  });
}

template <class T>
void write_aggregate(SizeCounter& counter, const T& value) {
  const std::size_t start_size = counter.size;
  write_fields(counter, value);
  counter.put_varint(counter.size - start_size);
}

// Counting first visits a field once per level of nesting, so only a chain does it.
template <class T>
void write_aggregate(Writer& writer, const T& value) {
  char* const prefix = writer.output;
  if (writer.chain == nullptr) {
    ++writer.output;
  } else {
    SizeCounter counter;
    write_fields(counter, value);
    writer.put_varint(counter.size);
  }
  write_fields(writer, value);
  if (writer.chain == nullptr) writer.insert_length(prefix);
}

// Appends to `chain` what write(sink) puts into a sink. It is called twice.
template <class Write>
void write_to_chain(BufferChain& chain, const Write& write) {
  SizeCounter counter;
  write(counter);
  Writer writer{.chain = counter.referenced_size > 0 ? &chain : nullptr,
                .unflushed = Buffer::allocate(counter.size - counter.referenced_size)};
  writer.output = writer.unflushed.get_mutable_data();
  write(writer);
  if (!writer.unflushed.empty()) chain.push_back(std::move(writer.unflushed));
}

// After the first failure, every read returns zero or an empty range.
struct Reader {
  void mark_invalid() {
    is_valid = false;
    input = {};
  }
  std::uint64_t read_varint(std::uint64_t maximum = UINT64_MAX) {
    if (input.empty() || static_cast<std::uint8_t>(input.front()) > std::min(maximum, 0x7fUL)) {
      return read_long_varint(maximum);
    }
    const auto value = static_cast<std::uint8_t>(input.front());
    input.remove_prefix(1);
    return value;
  }
  [[gnu::noinline]] std::uint64_t read_long_varint(std::uint64_t maximum) {
    std::uint64_t value = 0;
    const std::size_t max_size = std::min(input.size(), get_varint_size(UINT64_MAX));
    for (std::size_t index = 0; index < max_size; ++index) {
      const auto byte = static_cast<std::uint8_t>(input[index]);
      value |= std::uint64_t{byte & 0x7fU} << 7 * index;
      if (byte >= 0x80) continue;
      if (value > maximum) break;
      input.remove_prefix(index + 1);
      return value;
    }
    mark_invalid();
    return 0;
  }
  std::string_view read_bytes(std::size_t length) {
    if (length > input.size()) mark_invalid();
    const std::string_view bytes = input.substr(0, length);
    input.remove_prefix(bytes.size());
    return bytes;
  }

  std::string_view input;
  const Buffer* owner = nullptr;  // Contains `input`. If null, Buffer fields are copied.
  bool is_valid = true;
};

template <class T>
void read_value(Reader& reader, T& value);

template <class T>
void read_collection(Reader& reader, T& value) {
  value.clear();
  for (auto count = reader.read_varint(reader.input.size()); count > 0 && reader.is_valid;
       --count) {
    if constexpr (kIsVector<T>) {
      read_value(reader, value.emplace_back());
    } else {
      typename T::key_type key{};
      read_value(reader, key);
      if constexpr (kIsInstance<T, std::map>) {
        read_value(reader, value[std::move(key)]);
      } else {
        value.insert(std::move(key));
      }
    }
  }
}

template <class T, std::size_t... kIndexes>
void read_variant(Reader& reader, T& value, std::index_sequence<kIndexes...> /*indexes*/) {
  const std::uint64_t index = reader.read_varint(sizeof...(kIndexes) - 1);
  ((index == kIndexes ? read_value(reader, value.template emplace<kIndexes>()) : void()), ...);
}

template <class T>
void read_value(Reader& reader, T& value) {
  if constexpr (std::is_enum_v<T>) {
    value = T(reader.read_varint(std::numeric_limits<std::underlying_type_t<T>>::max()));
  } else if constexpr (std::unsigned_integral<T>) {
    value = static_cast<T>(reader.read_varint(std::numeric_limits<T>::max()));
  } else if constexpr (std::signed_integral<T>) {
    const std::uint64_t zigzag =
        reader.read_varint(std::numeric_limits<std::make_unsigned_t<T>>::max());
    value = static_cast<T>(zigzag >> 1 ^ -(zigzag & 1));
  } else if constexpr (std::same_as<T, Duration> || std::same_as<T, WallTime>) {
    Duration::rep count = 0;
    read_value(reader, count);
    value = T(Duration(count));
  } else if constexpr (std::same_as<T, std::string>) {
    value = reader.read_bytes(reader.read_varint());
  } else if constexpr (std::same_as<T, Buffer>) {
    const std::string_view bytes = reader.read_bytes(reader.read_varint());
    value = bytes.empty() ? Buffer()
            : reader.owner != nullptr
                ? reader.owner->get_slice(bytes.data() - reader.owner->data(), bytes.size())
                : Buffer::copy_from(bytes);
  } else if constexpr (IntegerArray<T>) {
    const std::string_view bytes = reader.read_bytes(sizeof(value));
    if (reader.is_valid) std::memcpy(value.data(), bytes.data(), bytes.size());
  } else if constexpr (Array<T>) {
    for (auto& element : value) read_value(reader, element);
  } else if constexpr (Collection<T>) {
    read_collection(reader, value);
  } else if constexpr (kIsInstance<T, std::pair>) {
    read_value(reader, value.first);
    read_value(reader, value.second);
  } else if constexpr (kIsInstance<T, std::optional>) {
    value.reset();
    if (reader.read_varint(1) == 1) read_value(reader, value.emplace());
  } else if constexpr (kIsInstance<T, std::variant>) {
    read_variant(reader, value, std::make_index_sequence<std::variant_size_v<T>>());
  } else if constexpr (kIsInstance<T, Boxed>) {
    value = {};
    if (!reader.input.starts_with('\0')) return read_value(reader, value.modify_value());
    reader.input.remove_prefix(1);
  } else {
    Reader field_reader{reader.read_bytes(reader.read_varint()), reader.owner};
    boost::pfr::for_each_field(value, [&](auto& field) {
      if (!field_reader.input.empty()) read_value(field_reader, field);
    });
    if (!field_reader.is_valid) reader.mark_invalid();
    if constexpr (requires { value.unpack_fields(); }) value.unpack_fields();
  }
}

template <class T>
Result<T> read_message(Reader reader) {
  const std::size_t size = reader.input.size();
  Result<T> result(tl::in_place);
  read_value(reader, *result);
  if (!reader.is_valid || !reader.input.empty()) {
    result = make_error(ErrorCode::kCorruption, "malformed message of size={}", size);
  }
  return result;
}

}  // namespace serialization

template <class T>
std::string serialize(const T& value) {
  serialization::SizeCounter counter;
  serialization::write_value(counter, value);
  std::string bytes(counter.size, '\0');
  serialization::Writer writer{bytes.data()};
  serialization::write_value(writer, value);
  return bytes;
}

// Appends the same bytes as serialize to `chain`, without copying large Buffer fields.
template <class T>
void serialize_to_chain(const T& value, BufferChain& chain) {
  serialization::write_to_chain(chain,
                                [&](auto& sink) { serialization::write_value(sink, value); });
}

// Returns kCorruption for malformed input. Enumerations and indexes are not range-checked.
template <class T>
Result<T> deserialize(std::string_view bytes) {
  return serialization::read_message<T>({bytes});
}

// Buffer fields of the result are slices of `bytes`.
template <class T>
Result<T> deserialize(const Buffer& bytes) {
  return serialization::read_message<T>({bytes.get_view(), &bytes});
}

}  // namespace dodeca
