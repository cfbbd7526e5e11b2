#include "common/log.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

namespace dodeca {
namespace {

template <class... Args>
std::string capture_line(LogFormat log_format, fmt::format_string<Args...> format,
                         Args&&... arguments) {
  testing::internal::CaptureStderr();
  set_log_format(log_format);
  log_warning(format, std::forward<Args>(arguments)...);
  set_log_format(LogFormat::kText);
  return testing::internal::GetCapturedStderr();
}

TEST(LogTest, ArgumentCannotForgeALineOrAField) {
  const std::string text = "a\n\"} node=other {}\xff";
  const std::string line =
      capture_line(LogFormat::kJson, "{} for path=\"{}\" disk_id={:04x}", "failed", text, 255);
  EXPECT_EQ(line.find('\n'), line.size() - 1);
  const nlohmann::json json = nlohmann::json::parse(line);
  EXPECT_EQ(json.at("level"), "WARNING");
  EXPECT_EQ(json.at("fields"),
            nlohmann::json({{"path", "a\n\"} node=other {}\uFFFD"}, {"disk_id", "00ff"}}));
  EXPECT_TRUE(
      capture_line(LogFormat::kText, "path={}", "a\nb").ends_with(" WARNING path=a\\x0ab\n"));
}

TEST(LogTest, AcceptsIndexesAndEscapedBraces) {
  const nlohmann::json json =
      nlohmann::json::parse(capture_line(LogFormat::kJson, "b={1} a={0} {{c={0}}}", 1, 2));
  EXPECT_EQ(json.at("message"), "b=2 a=1 {c=1}");
  EXPECT_EQ(json.at("fields"), nlohmann::json({{"a", "1"}, {"b", "2"}}));
}

}  // namespace
}  // namespace dodeca
