#include "local/manifest.h"

#include <sys/stat.h>

#include "config/cluster_file.h"
#include "config/files.h"

namespace dodeca {
namespace {

constexpr int kFormatVersion = 1;
constexpr std::array<std::string_view, 3> kRoleNames = {"monitor", "node", "gateway"};

ino_t get_inode(const std::filesystem::path& path) {
  struct stat status{};
  return stat(path.c_str(), &status) == 0 ? status.st_ino : 0;
}

void write_identity(const std::optional<ProcessIdentity>& identity, Json& json) {
  json["pid"] = identity ? Json(identity->pid) : Json();
  json["start_time"] = identity ? Json(identity->start_time) : Json();
}

std::optional<ProcessIdentity> parse_identity(const Json& json) {
  if (json.at("pid").is_null()) return std::nullopt;
  return ProcessIdentity{json.at("pid").get<pid_t>(), json.at("start_time").get<std::string>()};
}

Json convert_to_json(const LocalProcess& process, const std::filesystem::path& directory) {
  const bool is_gateway = process.role == Role::kGateway;
  Json json = {{"name", process.name},
               {"role", get_role_name(process.role)},
               {"rack", is_gateway ? Json() : Json(process.rack)},
               {"host", format_host(process.address)},
               {"port", process.address.port},
               {"monitoring_url", "http://" + format_address(process.get_monitoring_address())}};
  write_identity(process.identity, json);
  json["data_directory"] = is_gateway ? Json() : Json((directory / process.name).native());
  json["config_file"] = get_config_path(directory, process).native();
  json["log_file"] = get_log_path(directory, process).native();
  return json;
}

Result<LocalProcess> parse_process(const Json& json) {
  const auto name = json.at("name").get<std::string>();
  const auto* role = std::ranges::find(kRoleNames, json.at("role").get<std::string>());
  const Result<Address> address = parse_address(
      fmt::format("{}:{}", json.at("host").get<std::string>(), json.at("port").get<int>()));
  // The name becomes part of paths that replace-disk deletes.
  const bool is_valid_name = !name.empty() && name.find_first_of("./") == std::string::npos;
  if (!is_valid_name || role == kRoleNames.end() || !address) {
    return make_error(ErrorCode::kCorruption, "process \"{}\" has a bad name, role or host", name);
  }
  return LocalProcess{name, static_cast<Role>(role - kRoleNames.begin()),
                      json.at("rack").is_null() ? "" : json.at("rack").get<std::string>(), *address,
                      parse_identity(json)};
}

Result<Manifest> parse_manifest(const std::string& text,
                                const std::filesystem::path& directory) try {
  const Json json = Json::parse(text);
  if (json.at("format_version") != kFormatVersion) {
    return make_error(ErrorCode::kCorruption, "format_version must be {}", kFormatVersion);
  }
  Manifest manifest{.directory = directory,
                    .address_block = json.at("address_block").get<std::uint32_t>(),
                    .shape = json.at("created_with").get<ClusterShape>(),
                    .access_key = json.at("access_key").get<std::string>(),
                    .secret_key = json.at("secret_key").get<std::string>(),
                    .launcher = parse_identity(json.at("launcher"))};
  // The pids in a copy of the directory are those of the original.
  const bool is_copy = json.at("directory_inode") != get_inode(directory);
  if (is_copy) manifest.launcher.reset();
  for (const Json& entry : json.at("processes")) {
    Result<LocalProcess> process = parse_process(entry);
    DODECA_RETURN_IF_ERROR(process);
    if (is_copy) process->identity.reset();
    manifest.processes.push_back(std::move(*process));
  }
  return manifest;
} catch (const Json::parse_error& error) {
  // what() quotes the input, which contains the secret key.
  return make_error(ErrorCode::kCorruption, "invalid JSON at byte {}", error.byte);
} catch (const Json::exception& error) {
  return make_error(ErrorCode::kCorruption, "{}", error.what());
}

void forget_if_exited(std::optional<ProcessIdentity>& identity) {
  if (identity && get_process_state(*identity) == ProcessState::kExited) identity.reset();
}

void refresh_manifest(Manifest& manifest) {
  forget_if_exited(manifest.launcher);
  for (LocalProcess& process : manifest.processes) forget_if_exited(process.identity);
}

Failure make_missing_cluster_error(const std::filesystem::path& directory) {
  return make_error(ErrorCode::kNotFound,
                    "{} is not a local cluster: it has no {}; create one with `dodeca local up`",
                    directory.native(), kManifestFileName);
}

Result<FileDescriptor> lock_cluster(const std::filesystem::path& directory) {
  if (!std::filesystem::exists(directory)) return make_missing_cluster_error(directory);
  return lock_directory(directory);
}

}  // namespace

std::string get_role_name(Role role) { return std::string(kRoleNames.at(to_integer(role))); }

std::filesystem::path get_config_path(const std::filesystem::path& directory,
                                      const LocalProcess& process) {
  return directory / "config" / (process.name + ".toml");
}

std::filesystem::path get_log_path(const std::filesystem::path& directory,
                                   const LocalProcess& process) {
  return directory / "logs" / (process.name + ".log");
}

Json convert_to_json(const Manifest& manifest) {
  const bool is_https = is_https_enabled(manifest.shape);
  Json endpoints = Json::array();
  Json processes = Json::array();
  for (const LocalProcess& process : manifest.processes) {
    if (process.role == Role::kGateway) {
      endpoints.push_back((is_https ? "https://" : "http://") + format_address(process.address));
    }
    processes.push_back(convert_to_json(process, manifest.directory));
  }
  return {{"endpoints", std::move(endpoints)},
          {"certificate",
           is_https ? Json((manifest.directory / kCertificateFileName).native()) : Json()},
          {"access_key", manifest.access_key},
          {"config", (manifest.directory / kAdminFileName).native()},
          {"processes", std::move(processes)}};
}

Result<Manifest> load_manifest(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / kManifestFileName;
  const Result<std::string> text = read_text_file(path);
  if (has_error_code(text, ErrorCode::kNotFound)) return make_missing_cluster_error(directory);
  DODECA_RETURN_IF_ERROR(text);
  Result<Manifest> manifest = parse_manifest(*text, directory);
  if (!manifest) {
    return make_error(ErrorCode::kCorruption, "{} does not describe a local cluster: {}",
                      path.native(), manifest.error().message);
  }
  refresh_manifest(*manifest);
  return manifest;
}

Status save_manifest(Manifest& manifest) {
  refresh_manifest(manifest);
  Json json = convert_to_json(manifest);
  json["secret_key"] = manifest.secret_key;
  json["format_version"] = kFormatVersion;
  json["address_block"] = manifest.address_block;
  json["created_with"] = manifest.shape;
  json["directory_inode"] = get_inode(manifest.directory);
  write_identity(manifest.launcher, json["launcher"]);
  return replace_text_file(manifest.directory / kManifestFileName, format_json(json),
                           kPrivateFileMode);
}

Result<Manifest> read_manifest(const std::filesystem::path& directory) {
  const Result<FileDescriptor> lock = lock_cluster(directory);
  DODECA_RETURN_IF_ERROR(lock);
  return load_manifest(directory);
}

Result<Manifest> update_manifest(const std::filesystem::path& directory,
                                 const std::function<Status(Manifest&)>& update) {
  const Result<FileDescriptor> lock = lock_cluster(directory);
  DODECA_RETURN_IF_ERROR(lock);
  Result<Manifest> manifest = load_manifest(directory);
  DODECA_RETURN_IF_ERROR(manifest);
  if (update) {
    DODECA_RETURN_IF_ERROR(update(*manifest));
  }
  DODECA_RETURN_IF_ERROR(save_manifest(*manifest));
  return manifest;
}

}  // namespace dodeca
