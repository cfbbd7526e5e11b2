#pragma once
#include <fcntl.h>
#include <sys/mman.h>
#include <cstdlib>
// Byte 0: the journal's limit in 4 KiB pages. 1: allocate segments. 2: flush through the root.
// 3: restart an empty journal at its first page.
inline int get_experiment_parameter(int index) {
  if (getenv("COMMIT_PARAMETERS") == nullptr) return index == 0 ? 8 : 0;
  static const volatile unsigned char* const kBytes = static_cast<unsigned char*>(
      mmap(nullptr, 4096, PROT_READ, MAP_SHARED, open(getenv("COMMIT_PARAMETERS"), O_RDONLY), 0));
  return kBytes[index];
}
