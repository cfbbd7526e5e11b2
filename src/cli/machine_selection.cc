#include "cli/machine_selection.h"

#include <arpa/inet.h>
#include <netdb.h>
#include <netinet/in.h>

#include <algorithm>

#include "config/files.h"
#include "config/host_list.h"

namespace dodeca {
namespace {

HostSet look_up_addresses(const std::string& name) {
  const addrinfo hints{.ai_family = AF_INET, .ai_socktype = SOCK_STREAM};
  addrinfo* first = nullptr;
  if (name.find('\0') != name.npos || getaddrinfo(name.c_str(), nullptr, &hints, &first) != 0) {
    return {};
  }
  HostSet hosts;
  for (const addrinfo* entry = first; entry != nullptr; entry = entry->ai_next) {
    hosts.insert(ntohl(reinterpret_cast<const sockaddr_in*>(entry->ai_addr)->sin_addr.s_addr));
  }
  freeaddrinfo(first);
  return hosts;
}

// The resolver reads 10.0.010.1 as 10.0.8.1, and 10.1 as 10.0.0.1.
bool is_ambiguous_address(const std::string& name) {
  in_addr address{};
  const bool is_numeric =
      name.find_first_not_of("0123456789.") == name.npos || inet_aton(name.c_str(), &address) != 0;
  return is_numeric && inet_pton(AF_INET, name.c_str(), &address) != 1;
}

Result<HostSet> resolve_host(const ClusterMap& map, const std::string& name) {
  if (const std::optional<NodeId> id = find_node_by_name(map, name)) return get_hosts(map, {*id});
  const std::vector<MonitorInfo>& monitors = map.header.monitors;
  const auto monitor = std::ranges::find(monitors, name, &MonitorInfo::name);
  if (monitor != monitors.end()) return HostSet{monitor->address.host};
  if (is_ambiguous_address(name)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "host=\"{}\" must be a name, or four decimal numbers without leading zeros",
                      name);
  }
  HostSet hosts = look_up_addresses(name);
  std::erase_if(hosts, [&](std::uint32_t host) {
    return find_nodes_on_hosts(map, {host}).empty() &&
           std::ranges::none_of(monitors,
                                [&](const auto& info) { return info.address.host == host; });
  });
  return hosts;
}

}  // namespace

std::vector<Parameter> make_machine_parameters() {
  return {{"host", ValueType::kText, "A machine, by its address, its host name or one of its nodes",
           Occurrence::kRepeated},
          {"hosts-file", ValueType::kPath, "A file with one such machine per line"},
          {"process-only", ValueType::kFlag,
           "Only the selected processes stop; their machines keep running"}};
}

bool selects_hosts(const Arguments& arguments) {
  return arguments.is_specified("host") || arguments.is_specified("hosts-file");
}

Result<HostSet> resolve_hosts(const ClusterMap& map, const Arguments& arguments) {
  std::vector<std::string> names = arguments.get_list("host");
  if (arguments.is_specified("hosts-file")) {
    const auto words = read_text_file(arguments.get_path("hosts-file")).map(parse_host_list);
    DODECA_RETURN_IF_ERROR(words);
    if (words->empty()) {
      return make_error(ErrorCode::kInvalidArgument, "--hosts-file {} names no machine",
                        arguments.get_text("hosts-file"));
    }
    names.insert(names.end(), words->begin(), words->end());
  }
  HostSet hosts;
  for (const std::string& name : names) {
    Result<HostSet> matches = resolve_host(map, name);
    DODECA_RETURN_IF_ERROR(matches);
    if (matches->empty()) {
      return make_error(
          ErrorCode::kNotFound,
          "host=\"{}\" has no node and no monitor; dodeca node list shows the addresses", name);
    }
    hosts.merge(*matches);
  }
  return hosts;
}

}  // namespace dodeca
