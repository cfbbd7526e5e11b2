#include "cluster/client_traffic.h"
#include "fuzz/fuzz_target.h"
#include "fuzz/sample_data.h"
#include "monitor/recovery/backup.h"
#include "protocol/bucket_protocol.h"
#include "protocol/copy_protocol.h"
#include "protocol/decode_protocol.h"
#include "protocol/identity_protocol.h"
#include "protocol/list_protocol.h"
#include "protocol/reconciliation_protocol.h"
#include "protocol/recovery_protocol.h"
#include "protocol/usage_protocol.h"
#include "protocol/witness_protocol.h"
#include "raft/message.h"
#include "rpc/handshake.h"
#include "simulation/cluster/harness/simulated_cluster.h"

namespace dodeca::fuzz {
namespace {

// A bootstrap costs as much as many inputs. A finding may therefore need the inputs before it.
constexpr int kInputsPerCluster = 64;

// Keeps a stream usable after a FrameStream has run the handshake on it.
class BorrowedStream final : public Stream {
 public:
  explicit BorrowedStream(Stream& stream) : stream_(stream) {}

  Task<Result<Buffer>> read(TimePoint deadline) override { return stream_.read(deadline); }
  Task<Status> write(BufferChain data, TimePoint deadline) override {
    return stream_.write(std::move(data), deadline);
  }
  void close_output() override { stream_.close_output(); }
  Address get_remote_address() const override { return stream_.get_remote_address(); }

 private:
  Stream& stream_;
};

using Handshake = Task<Status> (*)(Runtime&, const ClusterCredentials&, FrameStream&);

// Runs `handshake` unless it is null, sends `bytes`, and reads the replies for 100 ms.
Task<> exchange_bytes(Runtime& runtime, Result<std::unique_ptr<Stream>> stream, Handshake handshake,
                      std::string bytes) {
  if (!stream) co_return;
  FrameStream frames(std::make_unique<BorrowedStream>(**stream));
  if (handshake != nullptr && !co_await handshake(runtime, make_credentials(), frames)) co_return;
  const TimePoint deadline = runtime.get_time() + 100ms;
  if (!co_await (*stream)->write({Buffer(std::move(bytes))}, deadline)) co_return;
  while (!(co_await (*stream)->read(deadline)).value_or(Buffer()).empty()) {
  }
}

Task<> send_to_server(Runtime& runtime, Address address, Handshake handshake, std::string bytes) {
  co_await exchange_bytes(
      runtime,
      co_await runtime.get_network().connect(address, 0, make_stream_options(make_credentials()),
                                             runtime.get_time() + 1s),
      handshake, std::move(bytes));
}

std::string encode_frame(FrameType type, MethodId method, const std::string& payload) {
  const auto header = std::bit_cast<std::array<char, sizeof(FrameHeader)>>(
      FrameHeader{static_cast<std::uint32_t>(payload.size()), type, method, 1});
  return std::string(header.data(), header.size()) + payload;
}

Task<Result<MapUpdate>> serve_empty_update(GetMapRequest /*request*/) { co_return MapUpdate{}; }

// The input goes to a server and to a client, each before and after the handshake.
void run_stream_input(std::string_view input) {
  for (const bool is_authenticated : {false, true}) {
    Simulator simulator(1);
    simulator.get_network().get_options().split_probability = 0.5;
    SimulatedProcess process(simulator, "process", make_host(1));
    const Address server_address{make_host(1), 1};
    RpcServer& server = process.adopt_object(
        RpcServer::create(process, make_credentials(), server_address).value());
    server.register_handler<GetMapRequest>(process.create_object<TaskScope>(), serve_empty_update);
    simulator.run_task(process, send_to_server(process, server_address,
                                               is_authenticated ? run_client_handshake : nullptr,
                                               std::string(input)));

    Listener& listener =
        process.adopt_object(process.get_network()
                                 .listen({make_host(1), 2}, make_stream_options(make_credentials()))
                                 .value());
    const auto call = process.create_object<RpcClient>(process, make_credentials(), 0)
                          .call(listener.get_address(), GetMapRequest{}, 1s);
    simulator.run_task(
        process,
        exchange_bytes(process, simulator.run_task(process, listener.accept()),
                       is_authenticated ? run_server_handshake : nullptr, std::string(input)));
    DODECA_CHECK(simulator.run_until([&] { return call.is_ready(); }, 2s));
  }
}

Inputs make_stream_seeds() {
  const std::string hello =
      encode_frame(FrameType::kHandshake, {},
                   serialize(HandshakeMessage{kSupportedWireVersions, kSimulatedClusterId}));
  return {hello + hello,
          encode_frame(FrameType::kRequest, GetMapRequest::kMethod, serialize(GetMapRequest{})),
          encode_frame(FrameType::kResponse, {}, serialize(MapUpdate{Buffer("map")})),
          encode_frame(FrameType::kError, {}, serialize(Error{ErrorCode::kNotLeader, "message"})),
          encode_frame(FrameType::kPing, {}, "") + encode_frame(FrameType::kPong, {}, "")};
}

// Every instance has the same ids and epochs, so the seeds stay valid.
std::unique_ptr<SimulatedCluster> create_cluster() {
  auto cluster = std::make_unique<SimulatedCluster>(
      1,
      ClusterOptions{.node_count = 13, .monitor_count = 1, .gateway_count = 0, .group_count = 1});
  DODECA_CHECK(cluster->bootstrap_cluster());
  return cluster;
}

// Each part is a method id of one byte and a request.
template <MachineKind kKind>
void run_request_input(std::string_view input) {
  static auto& cluster = *new std::unique_ptr<SimulatedCluster>();  // Outlives the thread's queues.
  static Address address;
  static int input_count = 0;
  if (input_count++ % kInputsPerCluster == 0) {
    cluster.reset();
    cluster = create_cluster();
    address = kKind == MachineKind::kNode
                  ? cluster->get_node(cluster->get_map().get_slot({}).owner).address
                  : cluster->get_leader().address;
  }
  std::string frames;
  for (const std::string_view part : split_parts(input)) {
    if (part.empty()) continue;
    frames += encode_frame(FrameType::kRequest, MethodId{static_cast<std::uint8_t>(part[0])},
                           add_length(part.substr(1)));
  }
  SimulatedProcess& process = *cluster->get_operator().process;
  cluster->simulator.run_task(process,
                              send_to_server(process, address, run_client_handshake, frames));
}

// Returns one input per request, and one with all of them.
template <class... Requests>
Inputs encode_requests(const Requests&... requests) {
  Inputs inputs = {(static_cast<char>(Requests::kMethod) + encode_part(requests))...};
  inputs.push_back(join_parts(inputs));
  return inputs;
}

Inputs make_node_seeds() {
  const ClusterMap map = create_cluster()->get_map();
  const ShardHeader header{{}, get_changed_epoch(map, GroupId{})};
  return encode_requests(
      PutBlocksRequest{header, kSampleWriteId, map.epoch, {make_sample_block()}},
      PutWriteRequest{header, make_sample_record(map.epoch), {make_sample_block()}, true},
      GetTagRequest{header, kSampleKey}, CheckSealRequest{header}, GetCopyRequest{1, {}, 1},
      PutCopyRequest{1,
                     {},
                     {},
                     {1, {{1, 1}}},
                     NodeId{0},
                     ReadCopy{Buffer("record"), 1, 1, {Buffer("content")}}},
      ReadRequest{header, kSampleKey, {}, 1}, GetBlocksRequest{header, kSampleWriteId, 0, 1},
      LocateRequest{header, kSampleKey}, AuditRequest{header, kSampleWriteId},
      ListRequest{map.epoch, BucketId{1}, "k", "/", "k", 10}, CountBucketUsageRequest{{GroupId{0}}},
      GetSummaryRequest{header, SummaryOffer{1, 2}}, ListChildrenRequest{header},
      ListWritesRequest{header, kSampleWriteId, UINT64_MAX},
      GetPiecesRequest{header, {{kSampleWriteId, 0, 1}}, 1},
      DecodePiecesRequest{header, {{header.shard.group, 1}, {{{kSampleWriteId, 8}, 0, 1}}}},
      EncodeCopiesRequest{1, {{1, kSampleWriteId}}}, GetWritesRequest{header, {kSampleWriteId}},
      GetSuccessorsRequest{header, {0, 1}},
      ExchangeDigestsRequest{{}, NodeId{0}, {{header.shard, 1, 2}}}, GetMapRequest{},
      SurveyNodeRequest{},
      InstallMapRequest{{Buffer(serialize(map)), {}, map.header.placement_id}});
}

// One real node under a map that no longer changes. Its peers answer from the input.
class ScriptedPeers {
 public:
  ScriptedPeers() {
    const ClusterMap& map = cluster_->get_map();
    header_ = {{}, get_changed_epoch(map, GroupId{})};
    address_ = cluster_->get_node(map.get_slot({}).owner).address;
    cluster_->crash_machine(cluster_->get_leader(), CrashMode::kKill);
    for (Machine* node : cluster_->get_nodes()) {
      if (node->address == address_) continue;
      cluster_->crash_machine(*node, CrashMode::kKill);
      add_peer<GetSummaryRequest, ListChildrenRequest, ListWritesRequest, GetWritesRequest,
               GetSuccessorsRequest, GetPiecesRequest, DecodePiecesRequest, ExchangeDigestsRequest>(
          node->address);
    }
  }

  // An audit starts a pull. A pulled record starts a repair and a round of anti-entropy.
  void run_input(std::string_view input) {
    for (Peer& peer : peers_) peer.replies = split_parts(input);
    std::ignore = cluster_->get_operator().connection->get_rpc_client().call(
        address_, AuditRequest{header_}, 1s);
    cluster_->simulator.run_for(3s);
    for (Peer& peer : peers_) peer.replies.clear();
  }

 private:
  struct Peer {
    std::vector<std::string_view> replies;  // Each is a method id of one byte and a response.
    std::unique_ptr<SimulatedProcess> process;
  };

  template <class Request>
  static Task<Result<typename Request::Response>> take_reply(Peer& peer) {
    const auto reply = std::ranges::find_if(peer.replies, [](std::string_view part) {
      return part.starts_with(static_cast<char>(Request::kMethod));
    });
    if (reply == peer.replies.end()) co_return make_error(ErrorCode::kUnavailable, "no reply");
    auto response = deserialize<typename Request::Response>(reply->substr(1));
    peer.replies.erase(reply);
    co_return response;
  }

  template <class... Requests>
  void add_peer(Address address) {
    Peer& peer = peers_.emplace_back();
    peer.process = std::make_unique<SimulatedProcess>(cluster_->simulator, "peer", address.host);
    RpcServer& server = peer.process->adopt_object(
        RpcServer::create(*peer.process, make_credentials(), address).value());
    auto& scope = peer.process->create_object<TaskScope>();
    (server.register_handler<Requests>(
         scope, [&peer](const Requests& /*request*/) { return take_reply<Requests>(peer); }),
     ...);
  }

  std::unique_ptr<SimulatedCluster> cluster_ = create_cluster();
  ShardHeader header_;
  Address address_;
  std::deque<Peer> peers_;
};

void run_reply_input(std::string_view input) {
  static auto& peers = *new std::optional<ScriptedPeers>();  // Outlives the thread's queues.
  static int input_count = 0;
  if (input_count++ % kInputsPerCluster == 0) peers.emplace();
  peers->run_input(input);
}

template <class Request>
std::string encode_reply(const typename Request::Response& response) {
  return static_cast<char>(Request::kMethod) + serialize(response);
}

Inputs make_reply_seeds() {
  const WriteRecord record = make_sample_record(1);
  WriteRecord successor = record;
  successor.id = successor.version->tag.write_id = {2000, 2};
  successor.is_saved = true;
  Inputs parts = {encode_reply<GetSummaryRequest>({true, true, 1}),
                  encode_reply<ListWritesRequest>({{record.id, WriteState::kSaved}}),
                  encode_reply<GetWritesRequest>({1, {record}}),
                  encode_reply<GetSuccessorsRequest>({{successor}, LogInterval{1, 2}}),
                  encode_reply<GetSuccessorsRequest>({}),
                  encode_reply<GetPiecesRequest>({{{make_sample_block()}}}),
                  encode_reply<DecodePiecesRequest>({{{make_sample_block()}}}),
                  encode_reply<ExchangeDigestsRequest>({{{1, SlotSet::make_full()}}})};
  for (int level = 1; level <= kLeafLevel; ++level) {
    parts.push_back(
        encode_reply<ListChildrenRequest>({{{get_summary_range(record.id, level), 1}}, 1}));
  }
  return {join_parts(parts)};
}

struct RaftRequest {
  static constexpr MethodId kMethod = MethodId::kDeliverMessage;

  Address source_address;
  raft::Message message;
};

Inputs make_monitor_seeds() {
  const NodeInfo node = create_cluster()->get_map().nodes[0];
  const NodeSelector selector{{node.name}, {"r02"}};
  const Address address{make_host(99), 7000};
  return encode_requests(
      GetMapRequest{1, 1ms}, ProbeRequest{{1, 2}}, PollFeedRequest{}, GetEpochRequest{},
      make_sample_registration(50),
      HeartbeatRequest{.boot_id = node.boot_id,
                       .sequence_number = 100,
                       .map_epoch = node.catch_up_epoch,
                       .incomplete_groups = {GroupId{}},
                       .copied_shards = {{}},
                       .verified_shards = {{}}},
      CreateBucketRequest{"name", 5}, DeleteBucketRequest{BucketId{1}}, SetBucketCorsRequest{},
      GetLeaderTimeRequest{}, GetBucketUsageRequest{"name"}, RecordRestoreRequest{"name"},
      ChangeIdentityRequest{{"user/a", 1, 0, Identity(), {"name"}}},
      ChangeBucketRequest{
          SetBucketConfiguration{{"name", BucketId{5}, "section", Buffer("document")}},
          LeaderArrival{}},
      GetStatusRequest{}, InitializePlacementRequest{1}, CheckMaintenanceRequest{selector, 1h},
      RequestMaintenanceRequest{selector, 1h, "reason"}, ExtendMaintenanceRequest{selector, 2h},
      ListMaintenanceRequest{}, GetNodeProgressRequest{{NodeId{}}},
      ReleaseMaintenanceRequest{selector}, PlanRebalanceRequest{},
      ChangeNodeRequest{NodeAction::kDrain, node.name}, ControlRebalanceRequest{},
      ThrottleRebalanceRequest{1 << 20}, GetRebalanceStatusRequest{},
      AddMonitorRequest{MonitorId{2}, "mon2", "r02", address}, RemoveMonitorRequest{"mon2"},
      GetSettingsRequest{"barrier_timeout"}, SetSettingRequest{"barrier_timeout", "1h30m"},
      CreateKeyRequest{1, "description"}, ListKeysRequest{}, RevokeKeyRequest{"KEY"},
      GetBackupRequest{}, ListEventsRequest{10, node.name, "NODE"}, GetOverviewRequest{},
      ReportTrafficRequest{},
      RaftRequest{address,
                  {MonitorId{2}, MonitorId{1}, 1, BootId{2}, false, raft::AppendReply{true, 3, 1}}},
      RaftRequest{address,
                  {MonitorId{2}, MonitorId{1}, 0, BootId{2}, false,
                   raft::AppendRequest{{0, 0}, {{0, Buffer("command")}}}}});
}

}  // namespace

FuzzTargets make_rpc_targets() {
  return {{"rpc_stream", make_stream_seeds, run_stream_input},
          {"node_requests", make_node_seeds, run_request_input<MachineKind::kNode>},
          {"node_replies", make_reply_seeds, run_reply_input},
          {"monitor_requests", make_monitor_seeds, run_request_input<MachineKind::kMonitor>}};
}

}  // namespace dodeca::fuzz
