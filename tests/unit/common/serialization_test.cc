#include "common/serialization.h"

#include <gtest/gtest.h>

#include <random>

#include "common/ids.h"

namespace dodeca {
namespace {

struct Empty {
  bool operator==(const Empty&) const = default;
};
struct OldInner {
  std::string name;
};
struct Inner {
  std::string name;
  int number = 7;
  bool operator==(const Inner&) const = default;
};
struct Message {
  std::optional<Inner> optional_inner;
  NodeId node{};
  bool flag = false;
  std::array<std::uint32_t, 3> checksums{};
  std::array<NodeId, 2> nodes{};
  std::vector<Buffer> payloads;
  std::map<std::string, Inner> inner_by_name;
  std::set<GroupId> groups;
  std::variant<Empty, Inner> choice;
  std::optional<Duration> duration;
  WallTime time;
  bool operator==(const Message&) const = default;
};

Message make_message() {
  return {Inner{"a", -5},
          NodeId{300},
          true,
          {1, 2, 0xffffffff},
          {NodeId{1}, kNoNode},
          {Buffer("small"), Buffer(std::string(5000, 'x')), Buffer()},
          {{"key", {"b", INT32_MIN}}},
          {GroupId{4}, GroupId{9}},
          Inner{"c", 1},
          -3s,
          WallTime(5h)};
}

TEST(SerializationTest, RoundTripsEveryFieldType) {
  EXPECT_EQ(deserialize<Message>(serialize(make_message())).value(), make_message());
  EXPECT_EQ(deserialize<Message>(serialize(Message{})).value(), Message{});
}

TEST(SerializationTest, ChainHasTheSameBytesAndReferencesLargeBuffers) {
  const Message message = make_message();
  BufferChain chain;
  serialize_to_chain(message, chain);
  ASSERT_EQ(chain.size(), 3);
  EXPECT_EQ(chain[1].data(), message.payloads[1].data());
  EXPECT_EQ(join_buffers(chain).get_view(), serialize(message));
  EXPECT_EQ(deserialize<Message>(join_buffers(chain)).value(), message);
}

TEST(SerializationTest, AppendedFieldsAreCompatibleInBothDirections) {
  EXPECT_EQ(deserialize<Inner>(serialize(OldInner{"a"})).value(), (Inner{"a", 7}));
  const auto older =
      deserialize<std::vector<OldInner>>(serialize(std::vector<Inner>{{"a"}, {"b"}}));
  EXPECT_EQ(older.value().at(1).name, "b");
}

TEST(SerializationTest, RejectsTruncatedInputAndOutOfRangeIntegers) {
  const std::string bytes = serialize(make_message());
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_FALSE(deserialize<Message>(std::string_view(bytes).substr(0, size))) << size;
  }
  EXPECT_FALSE(deserialize<NodeId>(serialize(std::uint32_t{0x10000})));
}

TEST(SerializationTest, MutatedInputIsRejectedOrRoundTrips) {
  Message message = make_message();
  message.payloads.resize(1);
  std::mt19937 random(1);
  for (int iteration = 0; iteration < 20000; ++iteration) {
    std::string bytes = serialize(message);
    bytes[random() % bytes.size()] = static_cast<char>(random());
    if (const auto result = deserialize<Message>(Buffer(bytes))) {
      EXPECT_EQ(deserialize<Message>(serialize(*result)).value(), *result);
    }
  }
}

}  // namespace
}  // namespace dodeca
