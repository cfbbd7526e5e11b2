#pragma once

#include <sys/personality.h>

#include <cstdint>

namespace dodeca {

enum class AddressLayout : std::uint8_t { kInherited, kFixed };

// Applies to the programs that this thread starts during its lifetime. The other flags of the
// personality stay. A refusal by a seccomp filter is ignored, because it costs only speed.
class ScopedAddressLayout {
 public:
  static constexpr unsigned long kQueryPersonality = 0xffffffff;

  explicit ScopedAddressLayout(AddressLayout layout) {
    if (layout == AddressLayout::kFixed) personality(inherited_personality_ | ADDR_NO_RANDOMIZE);
  }
  ScopedAddressLayout(const ScopedAddressLayout&) = delete;
  ScopedAddressLayout& operator=(const ScopedAddressLayout&) = delete;
  ~ScopedAddressLayout() { personality(inherited_personality_); }

 private:
  // After a refused query, all bits are set, which makes the other calls queries too.
  const std::uint32_t inherited_personality_ = personality(kQueryPersonality);
};

}  // namespace dodeca
