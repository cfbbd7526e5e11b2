// The bytes of every serialized type of each feature version. A sample sets the fields of that
// version by name, so appended fields pass, and a moved, retyped or removed one fails.

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <boost/algorithm/hex.hpp>
#include <boost/container/small_vector.hpp>
#include <fstream>

#include "bucket/lifecycle.h"
#include "cluster/client_traffic.h"
#include "map/map_delta.h"
#include "monitor/monitor_identity.h"
#include "monitor/recovery/backup.h"
#include "monitor/state/commands.h"
#include "monitor/state_comparison.h"
#include "monitor/status/cluster_overview.h"
#include "node/copies/copy_log.h"
#include "protocol/admin_protocol.h"
#include "protocol/attempt_protocol.h"
#include "protocol/bucket_protocol.h"
#include "protocol/cluster_event.h"
#include "protocol/copy_protocol.h"
#include "protocol/decode_protocol.h"
#include "protocol/health_protocol.h"
#include "protocol/identity_protocol.h"
#include "protocol/limits.h"
#include "protocol/list_protocol.h"
#include "protocol/method_id.h"
#include "protocol/monitor_protocol.h"
#include "protocol/multipart_protocol.h"
#include "protocol/node_protocol.h"
#include "protocol/reachability_protocol.h"
#include "protocol/reconciliation_protocol.h"
#include "protocol/recovery_protocol.h"
#include "protocol/tail_protocol.h"
#include "protocol/time_protocol.h"
#include "protocol/upgrade_protocol.h"
#include "protocol/usage_protocol.h"
#include "protocol/witness_protocol.h"
#include "raft/message.h"
#include "raft/persistent_state.h"
#include "record/acceptance.h"
#include "record/format_conversion.h"
#include "rpc/handshake.h"
#include "store/index/index_schema.h"
#include "store/log/log_format.h"

namespace dodeca {

// The released files name these two types as those releases did.
using BlobCodec = BlobLayout;
namespace store {
using KeyVersion = dodeca::KeyVersion;
}

namespace {

using namespace serialization;

constexpr int kNew = -1;  // Instead of a version's member count, for a type of a later version.

// The member counts of a type in each version before the latest released one, from version 1.
struct MemberCounts {
  bool exists_in(FeatureVersion version) const {
    return version > counts.size() || counts.at(version - 1) != kNew;
  }

  std::size_t get_count(FeatureVersion version, std::size_t latest_count) const {
    return version > counts.size() ? latest_count : counts.at(version - 1);
  }

  std::array<int, 3> counts;
};

template <class T>
struct PinnedStruct;

#define PIN_STRUCT(Type, version1_count, version2_count, version3_count, ...)                \
  template <>                                                                                \
  struct PinnedStruct<Type> {                                                                \
    static constexpr MemberCounts kCounts{{version1_count, version2_count, version3_count}}; \
    static auto tie_fields([[maybe_unused]] Type& value) { return std::tie(__VA_ARGS__); }   \
  };
#define PIN_ENUM(...)
#define PIN_VARIANT(...)
#include "pinned_types.inc"
#undef PIN_STRUCT
#undef PIN_ENUM
#undef PIN_VARIANT

// Gives consecutive fields different values.
struct SampleGenerator {
  template <class T>
  void fill_value(T& value) {
    if constexpr (std::same_as<T, bool>) {
      value = ++counter % 2 == 1;
    } else if constexpr (std::is_enum_v<T> || std::integral<T>) {
      value = static_cast<T>(++counter % 127);
    } else if constexpr (std::same_as<T, Duration> || std::same_as<T, WallTime>) {
      value = T(Duration(++counter));
    } else if constexpr (std::same_as<T, std::string> || std::same_as<T, Buffer>) {
      value = T(std::to_string(++counter));
    } else if constexpr (Array<T>) {
      fill_value(value.back());
    } else if constexpr (kIsVector<T>) {
      fill_value(value.emplace_back());
    } else if constexpr (Collection<T>) {
      typename T::key_type key{};
      fill_value(key);
      if constexpr (kIsInstance<T, std::map>) {
        fill_value(value[key]);
      } else {
        value.insert(key);
      }
    } else if constexpr (kIsInstance<T, std::pair>) {
      fill_value(value.first);
      fill_value(value.second);
    } else if constexpr (kIsInstance<T, std::optional>) {
      fill_value(value.emplace());
    } else if constexpr (kIsInstance<T, Boxed>) {
      fill_value(value.modify_value());
    } else if constexpr (kIsInstance<T, std::variant>) {
      fill_value(value.template emplace<0>());
    } else {
      auto fields = PinnedStruct<T>::tie_fields(value);
      const std::size_t count =
          PinnedStruct<T>::kCounts.get_count(version, std::tuple_size_v<decltype(fields)>);
      std::size_t index = 0;
      std::apply([&](auto&... field) { ((index++ < count ? fill_value(field) : void()), ...); },
                 fields);
      std::ignore = index;
      if constexpr (std::same_as<T, WriteRecord>) value.version->kind = infer_write_kind(value);
    }
  }

  FeatureVersion version = 0;
  int counter = 0;
};

template <class Variant, class... Alternatives>
std::vector<std::size_t> list_variant_indexes() {
  return {Variant(std::in_place_type<Alternatives>).index()...};
}

class PinnedBytesTest : public testing::TestWithParam<FeatureVersion> {
 protected:
  PinnedBytesTest() {
    std::ifstream file(fmt::format("{}/pinned-bytes-{}.txt", DODECA_FIXTURE_DIRECTORY, GetParam()));
    for (std::string name, text; file >> name >> text;) texts_by_name_[name] = text;
  }

  void expect_text(const std::string& name, const std::string& text) {
    EXPECT_EQ(texts_by_name_[name], text) << "present line: " << name << " " << text;
  }

  template <class T>
  void check_struct(const std::string& name) {
    if (!PinnedStruct<T>::kCounts.exists_in(GetParam())) return;
    T sample{};
    SampleGenerator{GetParam()}.fill_value(sample);
    // Decoding adds the defaults of the fields that were appended since.
    const Result<T> decoded = deserialize<T>(boost::algorithm::unhex(texts_by_name_[name]));
    if (!decoded || serialize(*decoded) != serialize(sample)) {
      expect_text(name, boost::algorithm::hex_lower(serialize(sample)));
    }
    if constexpr (requires { T::kMethod; }) {
      expect_text(name + "::kMethod", std::to_string(to_integer(T::kMethod)));
    }
  }

  template <class T>
  void check_numbers(const std::string& name, MemberCounts counts, const std::vector<T>& values) {
    if (!counts.exists_in(GetParam())) return;
    std::vector<std::size_t> numbers(counts.get_count(GetParam(), values.size()));
    for (std::size_t index = 0; index < numbers.size(); ++index) {
      numbers[index] = static_cast<std::size_t>(values.at(index));
    }
    expect_text(name, fmt::to_string(fmt::join(numbers, ",")));
  }

 private:
  std::map<std::string, std::string> texts_by_name_;
};

TEST_P(PinnedBytesTest, EveryTypeKeepsItsEncoding) {
#define PIN_STRUCT(Type, ...) check_struct<Type>(#Type);
#define PIN_ENUM(Type, version1_count, version2_count, version3_count, ...)                        \
  {                                                                                                \
    using enum Type;                                                                               \
    check_numbers<Type>(#Type, {{version1_count, version2_count, version3_count}}, {__VA_ARGS__}); \
  }
#define PIN_VARIANT(Type, version1_count, version2_count, version3_count, ...) \
  check_numbers(#Type, {{version1_count, version2_count, version3_count}},     \
                list_variant_indexes<Type, __VA_ARGS__>());
#include "pinned_types.inc"
}

INSTANTIATE_TEST_SUITE_P(Versions, PinnedBytesTest,
                         testing::Values(kFeatureVersion1, kFeatureVersion2, kFeatureVersion3,
                                         kFeatureVersion4));

}  // namespace
}  // namespace dodeca
