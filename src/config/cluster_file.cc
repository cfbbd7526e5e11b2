#include "config/cluster_file.h"

#include <fmt/format.h>

#include <boost/algorithm/string/split.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <charconv>

#include "config/config_file.h"
#include "config/files.h"
#include "config/secret_file.h"
#include "config/secure_random.h"
#include "http/text.h"
#include "protocol/limits.h"
#include "s3/checksum/digest.h"

namespace dodeca {
namespace {

Result<ClusterId> parse_cluster_id(std::string_view text) {
  std::uint64_t id = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), id, 16);
  if (text.size() == 16 && error == std::errc() && end == text.end()) return ClusterId{id};
  return make_error(ErrorCode::kInvalidArgument, "\"{}\" must be 16 hexadecimal digits", text);
}

Result<RaftMember> parse_monitor(const std::string& specification) {
  std::vector<std::string> fields;
  boost::split(fields, specification, [](char character) { return character == ','; });
  if (fields.size() != 3) {
    return make_error(ErrorCode::kInvalidArgument,
                      "monitor \"{}\" must be NAME,RACK,ADDRESS, such as mon1,r01,10.0.1.2:7000",
                      specification);
  }
  for (std::string& field : fields) boost::trim(field);
  DODECA_RETURN_IF_ERROR(validate_name("name", fields[0]));
  DODECA_RETURN_IF_ERROR(validate_name("rack", fields[1]));
  DODECA_RETURN_IF_ERROR(validate_peer_address(fields[2]));
  return RaftMember{.name = fields[0], .rack = fields[1], .address = *parse_address(fields[2])};
}

std::string format_cluster_file(ClusterId id, const std::vector<RaftMember>& monitors) {
  std::string text = fmt::format(
      "cluster_id = \"{}\"\nsecret_file = \"{}\"\n\n"
      "# NAME,RACK,ADDRESS. Never edit this list: it is the first entry of the monitors' log.\n"
      "founding_monitors = [\n",
      format_cluster_id(id), kSecretFileName);
  for (const RaftMember& monitor : monitors) {
    text += fmt::format("  \"{},{},{}\",\n", monitor.name, monitor.rack,
                        format_address(monitor.address));
  }
  return text + "]\n\n# The addresses of monitors that were added later.\nadded_monitors = []\n";
}

}  // namespace

Result<std::vector<RaftMember>> parse_monitors(const std::vector<std::string>& specifications) {
  if (specifications.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "at least one founding monitor is required");
  }
  if (specifications.size() > kMaxMonitorCount) {
    return make_error(ErrorCode::kInvalidArgument, "monitor_count={} must be at most {}",
                      specifications.size(), kMaxMonitorCount);
  }
  std::vector<RaftMember> monitors;
  for (const std::string& specification : specifications) {
    Result<RaftMember> monitor = parse_monitor(specification);
    DODECA_RETURN_IF_ERROR(monitor);
    for (const RaftMember& other : monitors) {
      if (other.name == monitor->name || other.address == monitor->address) {
        return make_error(ErrorCode::kInvalidArgument,
                          "monitor \"{}\" repeats the name or the address of monitor {}",
                          specification, other.name);
      }
    }
    monitor->id = static_cast<MonitorId>(monitors.size() + 1);
    monitors.push_back(std::move(*monitor));
  }
  return monitors;
}

Result<ClusterId> create_cluster_files(const std::filesystem::path& directory,
                                       const std::vector<std::string>& monitor_specifications) {
  const Result<std::vector<RaftMember>> monitors = parse_monitors(monitor_specifications);
  DODECA_RETURN_IF_ERROR(monitors);
  const ClusterId id{generate_secure_integer()};
  const struct {
    std::string_view name;
    std::string content;
    mode_t mode;
  } files[] = {
      {kSecretFileName, format_secret_file({generate_cluster_secret()}), kPrivateFileMode},
      {kClusterFileName, format_cluster_file(id, *monitors), kPublicFileMode},
      {kAdminFileName, fmt::format("cluster_file = \"{}\"\n", kClusterFileName), kPublicFileMode},
  };
  std::vector<std::filesystem::path> created_paths;
  for (const auto& [name, content, mode] : files) {
    if (Status status = create_text_file(directory / name, content, mode); !status) {
      for (const std::filesystem::path& path : created_paths) std::filesystem::remove(path);
      if (!has_error_code(status, ErrorCode::kAlreadyExists)) return Failure(status.error());
      return make_error(ErrorCode::kAlreadyExists,
                        "{} exists, and a cluster's identity is never overwritten",
                        (directory / name).native());
    }
    created_paths.push_back(directory / name);
  }
  DODECA_RETURN_IF_ERROR(sync_directory(directory));
  return id;
}

Result<ClusterFile> load_cluster_file(const std::filesystem::path& path) {
  const Result<Arguments> values = load_complete_config_file(
      path, {{.name = "cluster-id",
              .occurrence = Occurrence::kRequired,
              .validate = validate_by_parsing<parse_cluster_id>},
             {.name = "secret-file", .type = ValueType::kPath, .occurrence = Occurrence::kRequired},
             {.name = "founding-monitors",
              .occurrence = Occurrence::kRepeated,
              .validate = validate_by_parsing<parse_monitor>},
             {.name = "added-monitors",
              .occurrence = Occurrence::kRepeated,
              .validate = validate_peer_address},
             {.name = "viewer-token-version", .type = ValueType::kCount}});
  DODECA_RETURN_IF_ERROR(values);
  const auto monitors = parse_monitors(values->get_list("founding-monitors"));
  if (!monitors) {
    return make_error(ErrorCode::kInvalidArgument, "{}: key \"founding_monitors\": {}",
                      path.native(), monitors.error().message);
  }
  const Result<SecretFile> secret = load_secret_file(values->get_path("secret-file"));
  DODECA_RETURN_IF_ERROR(secret);

  ClusterFile file{
      .founding_monitors = *monitors, .path = path, .secret_path = values->get_path("secret-file")};
  file.connection.credentials = {*parse_cluster_id(values->get_text("cluster-id")), secret->secret};
  file.connection.credentials.alternate_secret = secret->alternate_secret;
  const std::uint32_t token_version =
      values->is_specified("viewer-token-version") ? values->get_count("viewer-token-version") : 1;
  for (const std::string& key : {secret->secret, secret->alternate_secret}) {
    if (key.empty()) continue;
    file.viewer_tokens.push_back(
        encode_hex(s3::HmacSha256(key).sign(fmt::format("dodeca viewer token {}", token_version))));
  }
  for (const RaftMember& monitor : *monitors) {
    file.connection.monitor_addresses.push_back(monitor.address);
  }
  for (const std::string& address : values->get_list("added-monitors")) {
    file.added_monitors.push_back(*parse_address(address));
    file.connection.monitor_addresses.push_back(file.added_monitors.back());
  }
  file.connection.read_added_monitors = [path] {
    return load_cluster_file(path)
        .map(&ClusterFile::added_monitors)
        .value_or(std::vector<Address>());
  };
  return file;
}

Result<ClusterFile> load_admin_file(const std::filesystem::path& path) {
  const Result<Arguments> values = load_complete_config_file(
      path,
      {{.name = "cluster-file", .type = ValueType::kPath, .occurrence = Occurrence::kRequired}});
  DODECA_RETURN_IF_ERROR(values);
  return load_cluster_file(values->get_path("cluster-file"));
}

std::string format_cluster_id(ClusterId id) { return fmt::format("{:016x}", to_integer(id)); }

}  // namespace dodeca
