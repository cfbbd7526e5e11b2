#include "cli/roll/roll_presence.h"

#include <sys/socket.h>
#include <sys/un.h>

namespace dodeca {
namespace {

sockaddr_un make_socket_address(const std::string& roll_tag) {
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to_n(address.sun_path + 1, sizeof(address.sun_path) - 1, "dodeca {}", roll_tag);
  return address;
}

Result<FileDescriptor> open_socket(const std::string& roll_tag) {
  FileDescriptor descriptor(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (descriptor.get() < 0) return make_errno_error("open a socket for", roll_tag);
  return descriptor;
}

}  // namespace

Result<FileDescriptor> announce_running_roll(const std::string& roll_tag) {
  Result<FileDescriptor> descriptor = open_socket(roll_tag);
  DODECA_RETURN_IF_ERROR(descriptor);
  const sockaddr_un address = make_socket_address(roll_tag);
  if (bind(descriptor->get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0) {
    return make_errno_error("bind the socket of", roll_tag);
  }
  return descriptor;
}

Result<bool> is_roll_running(const std::string& roll_tag) {
  const Result<FileDescriptor> descriptor = open_socket(roll_tag);
  DODECA_RETURN_IF_ERROR(descriptor);
  const sockaddr_un address = make_socket_address(roll_tag);
  if (connect(descriptor->get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) ==
      0) {
    return true;
  }
  if (errno == ECONNREFUSED) return false;
  return make_errno_error("connect to the socket of", roll_tag);
}

}  // namespace dodeca
