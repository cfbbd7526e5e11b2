#include "config/secret_file.h"

#include <fmt/format.h>

#include <array>
#include <iterator>
#include <sstream>
#include <vector>

#include "common/ids.h"
#include "config/files.h"
#include "config/secure_random.h"

namespace dodeca {
namespace {

constexpr std::size_t kSecretSize = 32;

bool is_secret(std::string_view text) {
  return text.size() == 2 * kSecretSize &&
         text.find_first_not_of("0123456789abcdef") == std::string_view::npos;
}

}  // namespace

std::string generate_cluster_secret() {
  std::array<unsigned char, kSecretSize> secret{};
  generate_secure_bytes(secret);
  return fmt::format("{:02x}", fmt::join(secret, ""));
}

std::string format_secret_file(const SecretFile& file) {
  if (file.rotation_state == RotationState::kNone) return file.secret + "\n";
  return fmt::format("{}\n{} {}\n", file.secret,
                     file.rotation_state == RotationState::kHasNext ? "next" : "previous",
                     file.alternate_secret);
}

Result<SecretFile> parse_secret_file(std::string_view text) {
  std::istringstream stream{std::string(remove_byte_order_mark(text))};
  const std::vector<std::string> words(std::istream_iterator<std::string>(stream), {});
  if (words.size() == 1 && is_secret(words[0])) return SecretFile{words[0]};
  if (words.size() == 3 && is_secret(words[0]) && is_secret(words[2])) {
    if (words[1] == "next") return SecretFile{words[0], RotationState::kHasNext, words[2]};
    if (words[1] == "previous") return SecretFile{words[0], RotationState::kHasPrevious, words[2]};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "must contain {} lowercase hexadecimal digits, and no other line but that of "
                    "`dodeca cluster rotate-secret`",
                    2 * kSecretSize);
}

Result<SecretFile> load_secret_file(const std::filesystem::path& path) {
  const Result<std::string> text = read_text_file(path);
  DODECA_RETURN_IF_ERROR(text);
  using std::filesystem::perms;
  const perms mode = std::filesystem::status(path).permissions();
  if ((mode & (perms::group_all | perms::others_all)) != perms::none) {
    return make_error(ErrorCode::kPermissionDenied,
                      "secret_file {} has mode {:04o}; it must have mode 0600", path.native(),
                      to_integer(mode));
  }
  Result<SecretFile> file = parse_secret_file(*text);
  if (file) return file;
  return make_error(file.error().code, "secret_file {} {}", path.native(), file.error().message);
}

}  // namespace dodeca
