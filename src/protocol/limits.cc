#include "protocol/limits.h"

namespace dodeca {
namespace {

constexpr std::size_t kMaxNameSize = 63;

}  // namespace

Status validate_name(std::string_view parameter, std::string_view name) {
  constexpr std::string_view kCharacters =
      "._-0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ";
  if (!name.empty() && name.size() <= kMaxNameSize && name.find_first_of("._-") != 0 &&
      name.find_first_not_of(kCharacters) == std::string_view::npos) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "{} \"{}\" must be 1 to {} letters, digits, '.', '_' or '-', and start with a "
                    "letter or a digit",
                    parameter, name.substr(0, 2 * kMaxNameSize), kMaxNameSize);
}

}  // namespace dodeca
