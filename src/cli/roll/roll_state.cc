#include "cli/roll/roll_state.h"

#include <fcntl.h>
#include <openssl/sha.h>
#include <sys/file.h>

#include <span>

#include "report/report.h"

namespace dodeca {

NLOHMANN_JSON_SERIALIZE_ENUM(NodePhase, {{NodePhase::kStarted, "started"},
                                         {NodePhase::kExecuted, "executed"},
                                         {NodePhase::kFinished, "finished"}})
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RolledNode, phase, start_epoch, disk_id)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RollState, roll_id, start_time, command_digest, nodes,
                                   finished_monitors)

namespace {

constexpr std::string_view kStateFileName = "state.json";
constexpr int kFormatVersion = 1;

}  // namespace

void RollState::discard_progress() {
  std::erase_if(nodes,
                [](const auto& entry) { return entry.second.phase == NodePhase::kFinished; });
  for (auto& [name, node] : nodes) node.phase = NodePhase::kStarted;
  finished_monitors.clear();
  old_disk_id.reset();
}

std::string compute_digest(const std::vector<std::string>& words) {
  const std::string text = fmt::format("{}", fmt::join(words, std::string_view("\0", 1)));
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(text.data()), text.size(), digest.data());
  return fmt::format("{:02x}", fmt::join(std::span(digest).first(8), ""));
}

Result<std::optional<RollState>> load_roll_state(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / kStateFileName;
  if (!std::filesystem::exists(path)) return std::nullopt;
  const Result<std::string> text = read_text_file(path);
  DODECA_RETURN_IF_ERROR(text);
  try {
    const nlohmann::json json = nlohmann::json::parse(*text);
    const int version = json.at("format_version");
    if (version == kFormatVersion) {
      RollState state = json.get<RollState>();
      state.selected_nodes = json.value("selected_nodes", state.selected_nodes);
      state.is_finished = json.value("is_finished", false);
      state.replaces_refilling_disk = json.value("replaces_refilling_disk", false);
      if (json.contains("old_disk_id")) state.old_disk_id = json.at("old_disk_id").get<DiskId>();
      return state;
    }
    return make_error(ErrorCode::kFailedPrecondition,
                      "{}: format_version={} is not the supported {}\n"
                      "Finish the roll with the release that started it, or delete the file.",
                      path.native(), version, kFormatVersion);
  } catch (const nlohmann::json::exception& error) {
    return make_error(ErrorCode::kCorruption,
                      "{} is invalid: {}\nDelete it to start the roll from the beginning.",
                      path.native(), error.what());
  }
}

Duration get_roll_state_age(const std::filesystem::path& directory) {
  return std::chrono::file_clock::now() -
         std::filesystem::last_write_time(directory / kStateFileName);
}

std::optional<std::filesystem::path> find_related_roll(const std::filesystem::path& parent,
                                                       const std::string& command_digest,
                                                       const std::set<std::string>& nodes,
                                                       Duration max_age) {
  std::error_code ignored_error;
  for (const auto& entry : std::filesystem::directory_iterator(parent, ignored_error)) {
    if (!entry.path().filename().native().starts_with("roll-") ||
        access(entry.path().c_str(), R_OK | X_OK) != 0) {
      continue;
    }
    const std::optional<RollState> state = load_roll_state(entry.path()).value_or(std::nullopt);
    if (!state || state->command_digest != command_digest || state->selected_nodes.empty() ||
        nodes.empty() || get_roll_state_age(entry.path()) > max_age) {
      continue;
    }
    if (std::ranges::includes(state->selected_nodes, nodes) ||
        std::ranges::includes(nodes, state->selected_nodes)) {
      return entry.path();
    }
  }
  return std::nullopt;
}

Result<RollStateFile> RollStateFile::open(const std::filesystem::path& directory) {
  if (const Status status = create_private_directory(directory); !status) {
    return make_error(status.error().code, "{}\nName a writable one with --state-directory.",
                      status.error().message);
  }
  FileDescriptor lock(::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (lock.get() < 0) return make_errno_error("open", directory.native());
  if (flock(lock.get(), LOCK_EX | LOCK_NB) == 0) return RollStateFile(directory, std::move(lock));
  if (errno != EWOULDBLOCK) return make_errno_error("lock", directory.native());
  return make_error(ErrorCode::kFailedPrecondition,
                    "another process is already working on this selection; it has locked {}",
                    directory.native());
}

Status RollStateFile::save_state(const RollState& state) const {
  nlohmann::json json = state;
  json["selected_nodes"] = state.selected_nodes;
  json["is_finished"] = state.is_finished;
  json["replaces_refilling_disk"] = state.replaces_refilling_disk;
  if (state.old_disk_id) json["old_disk_id"] = *state.old_disk_id;
  json["format_version"] = kFormatVersion;
  return replace_text_file(directory_ / kStateFileName, json.dump(2) + '\n', kPrivateFileMode);
}

void RollStateFile::remove_state() const {
  std::filesystem::remove(directory_ / kStateFileName);
  std::error_code ignored_error;
  std::filesystem::remove(directory_, ignored_error);
}

}  // namespace dodeca
