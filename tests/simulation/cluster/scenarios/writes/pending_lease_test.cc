#include "map/availability.h"
#include "object/multipart/multipart.h"
#include "simulation/cluster/harness/scripted_cluster.h"

namespace dodeca {
namespace {

enum class WriteKind { kPut, kStreamedPut, kDeletion, kConditionalPut, kRevision, kMultipart };

constexpr std::uint64_t kRenewalId = 1;

Task<> request_lease(Machine& machine, std::string rack) {
  const RequestMaintenanceRequest request{
      .selector = {.racks = {std::move(rack)}}, .duration = 30min, .renewal_id = kRenewalId};
  std::ignore =
      co_await machine.connection->call_leader(request, machine.process->get_time() + 60s);
}

// Without a further renewal, the lease stays undecided.
Task<> renew_until_barrier(Machine& machine) {
  while (!machine.connection->get_map()->barrier) {
    std::ignore = co_await machine.connection->call_leader(RenewMaintenanceRequest{kRenewalId},
                                                           machine.process->get_time() + 60s);
    co_await machine.process->sleep_for(kRenewalInterval);
  }
}

Task<Status> put_bytes(ObjectClient& client, ObjectKey key, std::size_t size,
                       WriteCondition condition = {}) {
  const auto writer = client.begin_write(std::move(key), std::move(condition));
  DODECA_CO_RETURN_IF_ERROR(co_await writer->append(Buffer(std::string(size, 'a'))));
  co_return co_await writer->commit({});
}

Task<Status> revise_object(ObjectClient& client, ObjectKey key) {
  const Result<WriteRecord> base = co_await client.get_record(std::move(key));
  DODECA_CO_RETURN_IF_ERROR(base);
  DODECA_CO_RETURN_IF_ERROR(co_await client.revise_version(*base, RevisionKind::kTags,
                                                           [](ObjectAttributes&) { return true; }));
  co_return Status{};
}

Task<Status> upload_one_part(ObjectClient& client, ObjectKey key) {
  const Result<UploadId> id = co_await client.create_upload(key, {});
  DODECA_CO_RETURN_IF_ERROR(id);
  const ObjectKey upload_key = make_upload_key(key, *id);
  DODECA_CO_RETURN_IF_ERROR(co_await put_bytes(client, make_part_key(upload_key, 1), 1000));
  const auto assemble = [](const OpenUpload& upload) {
    return AssembledObject{{*upload.parts.front().blob}};
  };
  DODECA_CO_RETURN_IF_ERROR(co_await complete_upload(client, upload_key, {1, 1}, assemble));
  co_return Status{};
}

Task<Status> run_write(ObjectClient& client, ObjectKey key, WriteKind kind) {
  switch (kind) {
    case WriteKind::kPut:
      return put_bytes(client, std::move(key), 1000);
    case WriteKind::kStreamedPut:
      return put_bytes(client, std::move(key), 16 * kRowSize);
    case WriteKind::kDeletion:
      return client.delete_object(std::move(key));
    case WriteKind::kConditionalPut:
      return put_bytes(client, std::move(key), 1000, [](const ObjectAttributes*) { return true; });
    case WriteKind::kRevision:
      return revise_object(client, std::move(key));
    case WriteKind::kMultipart:
      break;
  }
  return upload_one_part(client, std::move(key));
}

Task<> record_write(ObjectClient& client, ObjectKey key, WriteKind kind,
                    std::optional<Status>& status) {
  status = co_await run_write(client, std::move(key), kind);
}

class PendingLeaseTest : public testing::TestWithParam<WriteKind> {};

// One owner is down, the barrier leaves out a second, and a third fails at each step of the write.
TEST_P(PendingLeaseTest, WriteSucceedsOnTenOwnersIfABarrierOwnerFails) {
  ScriptedCluster cluster({.group_count = 1});
  const MachineList nodes = cluster.get_nodes();
  Machine& gateway = *cluster.get_gateways()[1];
  cluster.crash_machine(*nodes[5], CrashMode::kKill);
  cluster.simulator.run_for(10s);
  ASSERT_TRUE(cluster.put_object("key", 1000));
  int withdrawal_count = 0;
  for (Duration delay = 0s;; delay += 1500us) {
    SCOPED_TRACE(delay.count());
    Machine& requester = *cluster.get_gateways()[0];
    requester.process->spawn(request_lease(requester, nodes[10]->rack));
    requester.process->spawn(renew_until_barrier(requester));
    ASSERT_TRUE(cluster.simulator.run_until(
        [&] { return gateway.connection->get_map()->barrier.has_value(); }, 20s));
    std::optional<Status> status;
    gateway.process->spawn(
        record_write(*gateway.client, cluster.make_key("key"), GetParam(), status));
    cluster.simulator.run_for(delay);
    const bool has_finished = status.has_value();
    cluster.crash_machine(*nodes[8], CrashMode::kKill);
    ASSERT_TRUE(cluster.wait_until([&] { return status && !cluster.get_map().barrier; }, 60s));
    for (const NodeInfo& node : cluster.get_map().nodes) ASSERT_FALSE(node.lease);
    ASSERT_TRUE(*status) << status->error().message;
    if (has_finished) break;
    ++withdrawal_count;
    cluster.crash_machine(requester, CrashMode::kKill);
    cluster.start_machine(requester);
    cluster.start_machine(*nodes[8]);
    cluster.simulator.run_for(15s);
  }
  EXPECT_GT(withdrawal_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Kinds, PendingLeaseTest,
                         testing::Values(WriteKind::kPut, WriteKind::kStreamedPut,
                                         WriteKind::kDeletion, WriteKind::kConditionalPut,
                                         WriteKind::kRevision, WriteKind::kMultipart));

}  // namespace
}  // namespace dodeca
