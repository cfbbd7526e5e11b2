#include "cli/limit_parameters.h"

#include "common/units.h"
#include "http/text.h"

namespace dodeca {
namespace {

constexpr std::string_view kNoLimit = "none";

Result<std::uint64_t> parse_integer(std::string_view text) {
  if (const std::optional<std::uint64_t> value = parse_unsigned(text)) return *value;
  return make_error(ErrorCode::kInvalidArgument, "\"{}\" must be an integer or {}", text, kNoLimit);
}

std::string format_integer(std::uint64_t value) { return std::to_string(value); }

template <auto parse, auto format, std::uint64_t kMinValue>
constexpr LimitParameter make_limit(const char* flag_name, const char* limit_name,
                                    const char* description) {
  return {flag_name, limit_name, description, parse, format, [](const std::string& text) -> Status {
            if (text == kNoLimit) return {};
            const Result<std::uint64_t> value = parse(text);
            DODECA_RETURN_IF_ERROR(value);
            if (*value >= kMinValue) return {};
            return make_error(ErrorCode::kInvalidArgument, "\"{}\" must be at least {}, or {}",
                              text, format(kMinValue), kNoLimit);
          }};
}

// Below this byte rate, one block of a transfer would outlast the timeouts of clients.
constexpr std::uint64_t kMinByteRate = 1 << 20;

constexpr std::array kLimits = {
    make_limit<parse_size, format_size, 1>("max-size", kSizeLimit,
                                           "A quota such as 10TiB, or none"),
    make_limit<parse_integer, format_integer, 1>("max-objects", kObjectLimit,
                                                 "A quota of objects and versions, or none"),
    make_limit<parse_integer, format_integer, 1>(
        "request-rate", kRequestRateLimit, "Requests per second through each gateway, or none"),
    make_limit<parse_rate, format_rate, kMinByteRate>(
        "byte-rate", kByteRateLimit, "Such as 100MiB/s, through each gateway, or none"),
};

}  // namespace

std::span<const LimitParameter> get_bucket_limits() { return std::span(kLimits).first(2); }

std::span<const LimitParameter> get_user_limits() { return kLimits; }

void append_parameters(std::span<const LimitParameter> limits, std::vector<Parameter>& parameters) {
  for (const LimitParameter& limit : limits)
    parameters.push_back(
        {.name = limit.flag_name, .description = limit.description, .validate = limit.validate});
}

void apply_arguments(std::span<const LimitParameter> parameters, const Arguments& arguments,
                     Limits& limits) {
  for (const LimitParameter& parameter : parameters) {
    const std::string text = arguments.get_text(parameter.flag_name);
    if (text == kNoLimit) {
      limits.erase(parameter.limit_name);
    } else if (!text.empty()) {
      limits[parameter.limit_name] = parameter.parse(text).value();
    }
  }
}

void describe_usage(const BucketUsage* usage, std::span<const LimitParameter> parameters,
                    const Limits& limits, std::vector<std::string>& row, Json& json) {
  json["size_bytes"] = usage != nullptr ? Json(usage->size_bytes) : Json();
  json["object_count"] = usage != nullptr ? Json(usage->object_count) : Json();
  json["limits"] = limits;
  row.push_back(usage != nullptr ? format_size(usage->size_bytes) : "?");
  row.push_back(usage != nullptr ? format_integer(usage->object_count) : "?");
  for (const LimitParameter& parameter : parameters) {
    const std::uint64_t limit = get_limit(limits, parameter.limit_name);
    row.push_back(limit == 0 ? "" : parameter.format(limit));
  }
}

}  // namespace dodeca
