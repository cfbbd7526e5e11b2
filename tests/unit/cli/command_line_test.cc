#include "cli/command_line.h"

#include <gmock/gmock.h>

#include <boost/algorithm/string/replace.hpp>
#include <iomanip>
#include <sstream>

#include "scratch_directory.h"

namespace dodeca {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

std::vector<std::string> split_shell_words(const std::string& line) {
  std::istringstream stream(boost::replace_all_copy(line, "\\\n", ""));
  std::vector<std::string> words;
  for (std::string word; stream >> std::quoted(word, '\'');) words.push_back(word);
  return words;
}

// Runs the real parser, with handlers that only record their arguments.
class CommandLineTest : public ScratchDirectoryTest {
 protected:
  CommandLineTest() {
    for (Command& command : commands_) {
      command.run = [this, path = command.path](const Arguments& arguments) {
        executed_path_ = path;
        arguments_ = arguments;
        return result_;
      };
    }
  }

  ExitStatus run_line(const std::string& line) {
    output_.str("");
    error_output_.str("");
    executed_path_.clear();
    return run_command_line(commands_, split_shell_words(line), output_, error_output_);
  }

  Commands commands_ = make_all_commands();
  Result<Report> result_ = Report{.json = {{"ok", true}}, .text = "ok\n"};
  std::string executed_path_;
  Arguments arguments_;
  std::ostringstream output_;
  std::ostringstream error_output_;
};

TEST_F(CommandLineTest, EveryCommandHasHelpWithValidExampleAndJson) {
  for (const Command& command : commands_) {
    SCOPED_TRACE(command.path);
    EXPECT_EQ(run_line(command.path + " --help"), ExitStatus::kSuccess);
    EXPECT_THAT(output_.str(), HasSubstr("Usage: dodeca " + command.path));
    EXPECT_THAT(output_.str(), HasSubstr("Example:\n  dodeca " + command.path));
    EXPECT_EQ(executed_path_, "");
    if (command.has_config_file) continue;  // The example names a file that does not exist.
    EXPECT_EQ(run_line(command.path + " " + command.example + " --json"), ExitStatus::kSuccess)
        << error_output_.str();
    EXPECT_EQ(executed_path_, command.path);
    EXPECT_EQ(Json::parse(output_.str()), result_->json);
  }
}

TEST_F(CommandLineTest, EmptyValueLeavesTheNextFlagInEffect) {
  ASSERT_EQ(run_line("key create --description= --read-only"), ExitStatus::kSuccess);
  EXPECT_EQ(arguments_.get_text("description"), "");
  EXPECT_TRUE(arguments_.is_specified("read-only"));
  ASSERT_EQ(run_line("maintenance roll --all --reason= --dry-run"), ExitStatus::kSuccess);
  EXPECT_TRUE(arguments_.is_specified("dry-run"));
  EXPECT_EQ(run_line("key create --read-only --description="), ExitStatus::kSuccess);
  EXPECT_EQ(run_line("key create --bucket= videos"), ExitStatus::kUsageError);
  ASSERT_EQ(run_line("object locate -- videos --key="), ExitStatus::kSuccess);
  EXPECT_EQ(arguments_.get_text("key"), "--key=");
}

TEST_F(CommandLineTest, FlagIsNotTakenAsAMissingValue) {
  for (const char* flag : {"--read-only", "--bucket=videos", "--json", "--help"}) {
    EXPECT_EQ(run_line(fmt::format("key create --description {}", flag)), ExitStatus::kUsageError);
    EXPECT_EQ(executed_path_, "");
    ASSERT_EQ(run_line(fmt::format("key create --description={}", flag)), ExitStatus::kSuccess);
    EXPECT_EQ(arguments_.get_text("description"), flag);
  }
}

TEST_F(CommandLineTest, SelectorsRepeatAndMix) {
  ASSERT_EQ(run_line("maintenance request --node a --rack r1 --node=b --duration 90s --wait"),
            ExitStatus::kSuccess);
  EXPECT_THAT(arguments_.get_list("node"), ElementsAre("a", "b"));
  EXPECT_THAT(arguments_.get_list("rack"), ElementsAre("r1"));
  EXPECT_EQ(arguments_.get_duration("duration"), 90s);
  EXPECT_EQ(arguments_.get_duration("timeout"), 30s);
  EXPECT_TRUE(arguments_.is_specified("wait"));
}

TEST_F(CommandLineTest, CommonFlagsMayPrecedeTheCommand) {
  ASSERT_EQ(run_line("--config a.toml --timeout 5s --json key list"), ExitStatus::kSuccess);
  EXPECT_EQ(arguments_.get_text("config"), "a.toml");
  EXPECT_EQ(arguments_.get_duration("timeout"), 5s);
}

TEST_F(CommandLineTest, UserTextIsPassedUnchanged) {
  for (const std::string text : {"status", "audit", "locate", "a b", "[a,b]", "{}", "x=1", "/a"}) {
    ASSERT_EQ(run_line("object locate key '" + text + "'"), ExitStatus::kSuccess) << text;
    EXPECT_EQ(arguments_.get_text("bucket"), "key");
    EXPECT_EQ(arguments_.get_text("key"), text);
    ASSERT_EQ(run_line("key create --description '" + text + "'"), ExitStatus::kSuccess) << text;
    EXPECT_EQ(arguments_.get_text("description"), text);
  }
  ASSERT_EQ(run_line("object locate -- bucket --json"), ExitStatus::kSuccess);
  EXPECT_EQ(arguments_.get_text("key"), "--json");
  EXPECT_EQ(output_.str(), "ok\n");
}

TEST_F(CommandLineTest, UsageErrorRunsNothingAndIsJson) {
  const std::pair<const char*, const char*> cases[] = {
      {"", "a command is required"},
      {"maintenance", "dodeca maintenance --help"},
      {"statuss", "statuss"},
      {"status --verbose", "--verbose"},
      {"status audit", "audit"},
      {"rebalance pause cancel", "cancel"},
      {"node drain r1 r2", "r2"},
      {"node declare-lost", "NAME is required"},
      {"status --timeout 30", "--timeout"},
      {"status --timeout 0s", "must be positive"},
      {"maintenance request --rack r1", "--duration is required"},
      {"maintenance request --rack r1 --duration 1h --duration 2h", "--duration"},
      {"local stop --dir d --node ''", "--node"},
      {"local up --dir d --racks 251", "--racks"},
      {"local up --dir d --groups 100", "power of two"},
      {"local up --dir d --set down_out_timeout", "KEY=VALUE"},
      {"local up --dir d --set down_out_timeout=soon", "soon"},
      {"local up --dir d --set unknown=1s", "unknown"},
  };
  for (const auto& [line, expected_message] : cases) {
    SCOPED_TRACE(line);
    ASSERT_EQ(run_line(std::string(line) + " --json"), ExitStatus::kUsageError);
    EXPECT_EQ(executed_path_, "");
    EXPECT_THAT(Json::parse(output_.str())["error"]["message"].get<std::string>(),
                HasSubstr(expected_message));
  }
}

TEST_F(CommandLineTest, FlagsOverrideTheConfigFile) {
  const std::string path = write_file(
      "gateway.toml", "cluster_file = 'cluster.toml'\nlisten = '127.0.0.2:1'\nthreads = 3\n");
  ASSERT_EQ(run_line("gateway run --threads 5 --config " + path), ExitStatus::kSuccess);
  EXPECT_EQ(arguments_.get_count("threads"), 5);
  EXPECT_EQ(arguments_.get_text("listen"), "127.0.0.2:1");
  EXPECT_EQ(arguments_.get_path("cluster-file"), directory_ / "cluster.toml");
}

TEST_F(CommandLineTest, ErrorCodeDeterminesExitStatus) {
  const std::pair<ErrorCode, int> cases[] = {{ErrorCode::kTimeout, 1},
                                             {ErrorCode::kInvalidArgument, 2},
                                             {ErrorCode::kUnsafe, 3},
                                             {ErrorCode::kNoMajority, 4}};
  for (const auto& [code, expected_status] : cases) {
    result_ = make_error(code, "cause");
    EXPECT_EQ(static_cast<int>(run_line("status")), expected_status);
    EXPECT_EQ(output_.str(), "");
    EXPECT_EQ(error_output_.str(), "error: cause\n");
  }
}

TEST_F(CommandLineTest, PlainHttpBeyondLoopbackNeedsAFlag) {
  const auto check_config = [&](std::string_view flags) {
    return run_line(fmt::format("gateway run --cluster-file=a --check-config {}", flags));
  };
  for (const char* flags : {"--listen=10.0.0.5:9000", "--listen=0.0.0.0:9000",
                            "--listen=0.0.0.0:9000 --allow-plain-http=false"}) {
    EXPECT_EQ(check_config(flags), ExitStatus::kUsageError) << flags;
  }
  for (const char* flags : {"--listen=127.0.0.5:9000", "--listen=0.0.0.0:9000 --allow-plain-http",
                            "--listen=0.0.0.0:9000 --tls-certificate=a --tls-key=b"}) {
    EXPECT_EQ(check_config(flags), ExitStatus::kSuccess) << flags;
  }
}

TEST_F(CommandLineTest, FlagInAConfigFileIsABoolean) {
  const auto run_gateway = [&](const std::string& value) {
    const std::string text = "cluster_file = 'a'\nlisten = '10.0.0.5:1'\nallow_plain_http = ";
    return run_line("gateway run --config " + write_file("gateway.toml", text + value).string());
  };
  EXPECT_EQ(run_gateway("true"), ExitStatus::kSuccess);
  EXPECT_EQ(run_gateway("false"), ExitStatus::kUsageError);
  EXPECT_THAT(error_output_.str(), HasSubstr("unencrypted"));
  EXPECT_EQ(run_gateway("'false'"), ExitStatus::kUsageError);
  EXPECT_THAT(error_output_.str(), HasSubstr("true or false"));
}

TEST_F(CommandLineTest, CheckOfAConfigRefusesHalfOfAPair) {
  for (const char* flag : {"tls-certificate", "tls-key", "monitoring-certificate"}) {
    EXPECT_EQ(
        run_line(fmt::format(
            "gateway run --cluster-file=a --listen=127.0.0.1:9000 --{}=b --check-config", flag)),
        ExitStatus::kUsageError);
    EXPECT_THAT(error_output_.str(), HasSubstr(" is set, but "));
  }
}

}  // namespace
}  // namespace dodeca
