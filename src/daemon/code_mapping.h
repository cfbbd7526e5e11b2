#pragma once

namespace dodeca {

// Asks the kernel to map the executable's code with huge pages, which all daemons then share. A
// kernel that cannot do so keeps the small pages.
void request_huge_code_pages();

}  // namespace dodeca
