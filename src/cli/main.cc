#include <iostream>

#include "cli/command_line.h"

int main(int argc, char** argv) {
  return static_cast<int>(dodeca::run_command_line(dodeca::make_all_commands(),
                                                   {argv + 1, argv + argc}, std::cout, std::cerr));
}
