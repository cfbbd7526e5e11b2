#include "common/check.h"
#include "config/secret_file.h"
#include "fuzz/fuzz_target.h"

namespace dodeca::fuzz {
namespace {

void run_secret_file_input(std::string_view input) {
  const Result<SecretFile> file = parse_secret_file(input);
  if (file) DODECA_CHECK(parse_secret_file(format_secret_file(*file)).value() == *file);
}

Inputs make_secret_file_seeds() {
  const std::string secret(64, 'a');
  return {secret, format_secret_file({secret, RotationState::kHasNext, secret}),
          format_secret_file({secret, RotationState::kHasPrevious, secret})};
}

}  // namespace

FuzzTargets make_config_targets() {
  return {{"secret_file", make_secret_file_seeds, run_secret_file_input}};
}

}  // namespace dodeca::fuzz
