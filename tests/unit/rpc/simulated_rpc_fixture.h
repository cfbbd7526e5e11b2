#pragma once

#include <gmock/gmock.h>

#include "echo_service.h"
#include "support/simulator.h"

namespace dodeca {

MATCHER_P2(FailsWith, code, text, "") {
  if (arg) return false;
  *result_listener << "code=" << int{to_integer(arg.error().code)} << ": " << arg.error().message;
  return arg.error().code == code && arg.error().message.find(text) != std::string::npos;
}

// One client and one echo server on a simulated network.
struct SimulatedRpcPair {
  static constexpr Address kAddress{make_host(1), 7000};

  explicit SimulatedRpcPair(std::uint64_t seed = 1) : simulator(seed) { start_server(); }

  void start_server() {
    server_process.emplace(simulator, "server", kAddress.host);
    service = &server_process->create_object<EchoService>(*server_process, kAddress);
  }
  template <class Request = EchoRequest>
  EchoFuture start_call(const Request& request = {}, Duration timeout = 1s) {
    return client->call(kAddress, request, timeout);
  }
  Result<EchoResponse> wait_for_reply(EchoFuture future) {
    return simulator.run_task(client_process, await_reply(std::move(future)));
  }
  template <class Request = EchoRequest>
  Result<EchoResponse> run_call(const Request& request = {}, Duration timeout = 1s) {
    return wait_for_reply(start_call(request, timeout));
  }
  Duration get_unresponsive_duration() const { return client->get_unresponsive_duration(kAddress); }
  std::uint64_t get_connection_count() const { return network.get_counters().connection_count; }

  Simulator simulator;
  SimulatedNetwork& network = simulator.get_network();
  std::optional<SimulatedProcess> server_process;
  EchoService* service = nullptr;
  SimulatedProcess client_process{simulator, "client", make_host(2)};
  std::optional<RpcClient> client{std::in_place, client_process, kTestCredentials, make_host(2)};
};

}  // namespace dodeca
