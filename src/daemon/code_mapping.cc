#include "daemon/code_mapping.h"

#include <link.h>
#include <linux/mman.h>
#include <sys/mman.h>

#include <span>

namespace dodeca {

void request_huge_code_pages() {
  const auto collapse_code = [](dl_phdr_info* object, std::size_t /*size*/, void* /*data*/) {
    for (const auto& segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
      if (segment.p_type != PT_LOAD || (segment.p_flags & PF_X) == 0) continue;
      // NOLINTNEXTLINE(performance-no-int-to-ptr): the loader reports addresses as integers.
      madvise(reinterpret_cast<void*>(object->dlpi_addr + segment.p_vaddr), segment.p_memsz,
              MADV_COLLAPSE);
    }
    return 1;  // Stops after the first object, which is the executable.
  };
  dl_iterate_phdr(collapse_code, nullptr);
}

}  // namespace dodeca
