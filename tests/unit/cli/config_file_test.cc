#include "config/config_file.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "config/cluster_file.h"
#include "config/files.h"
#include "scratch_directory.h"

namespace dodeca {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

class ConfigFileTest : public ScratchDirectoryTest {
 protected:
  Result<Arguments> load_text(std::string_view text) {
    return load_config_file(write_file("node.toml", text),
                            {{"data-directory", ValueType::kPath},
                             {"capacity", ValueType::kSize},
                             {"listen", ValueType::kAddress},
                             {.name = "threads", .type = ValueType::kCount, .max_count = 8},
                             {"racks", ValueType::kName, "", Occurrence::kRepeated}});
  }
};

TEST_F(ConfigFileTest, AcceptsByteOrderMarkAndCrlf) {
  const Result<Arguments> values = load_text(
      "\xef\xbb\xbf"
      "capacity = \"2GiB\"\r\nthreads = 8 # All.\r\nracks = ['a', 'b']\r\n");
  ASSERT_TRUE(values) << values.error().message;
  EXPECT_EQ(values->get_size("capacity"), 2ULL << 30);
  EXPECT_EQ(values->get_count("threads"), 8);
  EXPECT_THAT(values->get_list("racks"), testing::ElementsAre("a", "b"));
}

TEST_F(ConfigFileTest, ResolvesRelativePathsAgainstTheFile) {
  EXPECT_EQ(load_text("data_directory = 'disk'")->get_path("data-directory"), directory_ / "disk");
  EXPECT_EQ(load_text("data_directory = '/disk'")->get_path("data-directory"), "/disk");
}

TEST_F(ConfigFileTest, ErrorNamesFileLineAndKey) {
  const struct {
    const char* line;
    const char* expected_message;
  } cases[] = {
      {"capasity = '1GiB'", "unknown key \"capasity\""},
      {"[node]", "unknown key \"node\""},
      {"capacity = 1024", "key \"capacity\": the value must be a string in quotes, with a unit"},
      {"capacity = '0B'", "key \"capacity\": size \"0B\" must be positive"},
      {"threads = '4'", "key \"threads\": the value must be an integer"},
      {"threads = 9", "key \"threads\": \"9\" must be an integer in [1, 8]"},
      {"threads = -1", "key \"threads\": \"-1\" must be an integer in [1, 8]"},
      {"listen = 'host:1'", "key \"listen\": address \"host:1\""},
      {"racks = 'a'", "key \"racks\": the value must be an array"},
      {"racks = ['a b']", "key \"racks\": name \"a b\""},
      {"racks = ['_a']", "key \"racks\": name \"_a\""},
      {"data_directory = ''", "key \"data_directory\": a path must not be empty"},
      {"capacity = 1GiB", "invalid UTF-8 TOML"},
  };
  for (const auto& [line, expected_message] : cases) {
    const Result<Arguments> values = load_text(fmt::format("# Comment.\n\n{}\n", line));
    ASSERT_TRUE(has_error_code(values, ErrorCode::kInvalidArgument)) << line;
    EXPECT_THAT(values.error().message, HasSubstr(std::string("node.toml:3: ") + expected_message));
  }
}

TEST_F(ConfigFileTest, EveryTypoIsAcceptedOrNamesItsLine) {
  const std::string text = "capacity = \"2GiB\"\nthreads = 8\nracks = ['a',]\n[a.b]\nc = {d = 1.5}";
  for (std::size_t offset = 0; offset <= text.size(); ++offset) {
    for (const char character : std::string_view("[]{},.=#\"'\\ \r\n-+:_0T\xff")) {
      for (const std::size_t replaced_size : {std::size_t{0}, std::size_t{1}, text.size()}) {
        const std::string typo = std::string(text).replace(offset, replaced_size, 1, character);
        const Result<Arguments> values = load_text(typo);
        if (values) continue;
        ASSERT_EQ(values.error().code, ErrorCode::kInvalidArgument) << typo;
        ASSERT_THAT(values.error().message, testing::ContainsRegex("node.toml:[1-6]: ")) << typo;
      }
    }
  }
}

TEST_F(ConfigFileTest, RefusesDeeplyNestedKeys) {
  for (const std::size_t depth : {4096, 400'000}) {
    const std::string text = fmt::format("{} = 1", fmt::join(std::vector(depth, 'a'), "."));
    EXPECT_TRUE(has_error_code(load_text(text), ErrorCode::kInvalidArgument));
  }
}

class ClusterFileTest : public ScratchDirectoryTest {
 protected:
  Result<ClusterId> create_files() {
    return create_cluster_files(directory_, {"a,r1,127.0.0.2:7000", "b,r2,127.0.0.3:7000"});
  }
  Result<ClusterFile> load_files() { return load_admin_file(directory_ / kAdminFileName); }
};

TEST_F(ClusterFileTest, LoadsWhatWasCreated) {
  const Result<ClusterId> id = create_files();
  const Result<ClusterFile> file = load_files();
  ASSERT_TRUE(file) << file.error().message;
  EXPECT_EQ(file->connection.credentials.cluster_id, *id);
  EXPECT_EQ(file->connection.monitor_addresses.size(), 2);
  EXPECT_EQ(file->founding_monitors.at(1),
            (RaftMember{MonitorId{2}, "b", "r2", *parse_address("127.0.0.3:7000")}));
  EXPECT_THAT(*read_text_file(directory_ / kClusterFileName),
              Not(HasSubstr(file->connection.credentials.secret)));
}

TEST_F(ClusterFileTest, ErrorNamesTheEncodingOfAUtf16File) {
  write_file("hosts", std::string("\xff\xfeh\0\n\0", 6));
  const Result<std::string> text = read_text_file(directory_ / "hosts");
  ASSERT_FALSE(text);
  EXPECT_THAT(text.error().message, HasSubstr("UTF-16"));
}

TEST_F(ClusterFileTest, ChangesNothingIfOneFileExists) {
  write_file(std::string(kAdminFileName), "existing");
  EXPECT_TRUE(has_error_code(create_files(), ErrorCode::kAlreadyExists));
  EXPECT_EQ(*read_text_file(directory_ / kAdminFileName), "existing");
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(directory_), {}), 1);
}

TEST_F(ClusterFileTest, RefusesSecretThatOthersCanRead) {
  ASSERT_TRUE(create_files());
  std::filesystem::permissions(directory_ / kSecretFileName, std::filesystem::perms{0640});
  const Result<ClusterFile> file = load_files();
  ASSERT_FALSE(file);
  EXPECT_THAT(file.error().message, HasSubstr("has mode 0640"));
}

TEST_F(ClusterFileTest, ErrorDoesNotQuoteMalformedSecret) {
  ASSERT_TRUE(create_files());
  write_file(std::string(kSecretFileName), "truncated-value");
  const Result<ClusterFile> file = load_files();
  ASSERT_FALSE(file);
  EXPECT_THAT(file.error().message, AllOf(HasSubstr("64"), Not(HasSubstr("truncated-value"))));
}

TEST(ParseMonitorsTest, RejectsMalformedAndRepeatedMonitors) {
  const std::vector<std::string> cases[] = {{},
                                            {"a,127.0.0.2:1"},
                                            {"a,r1,0.0.0.0:1"},
                                            {"a\",r1,127.0.0.2:1"},
                                            {"a,r1,127.0.0.2:1", "a,r2,127.0.0.3:1"},
                                            {"a,r1,127.0.0.2:1", "b,r2,127.0.0.2:1"}};
  for (const std::vector<std::string>& monitors : cases) {
    EXPECT_FALSE(parse_monitors(monitors)) << testing::PrintToString(monitors);
  }
}

TEST(ParseMonitorsTest, AcceptsOnlyTheNamesAndTheCountThatTheMonitorsAccept) {
  for (const char* monitor : {"-a,r1,127.0.0.2:1", "_a,r1,127.0.0.2:1", "a,.r1,127.0.0.2:1"}) {
    EXPECT_FALSE(parse_monitors({monitor})) << monitor;
  }
  std::vector<std::string> monitors;
  for (int number = 1; number <= 10; ++number) {
    monitors.push_back(fmt::format("m{0},r{0},127.0.0.{0}:1", number));
    EXPECT_EQ(parse_monitors(monitors).has_value(), number <= 9) << number;
  }
}

}  // namespace
}  // namespace dodeca
