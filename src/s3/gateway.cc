#include "s3/gateway.h"

#include "bucket/lifecycle.h"
#include "cluster/map_confirmation.h"
#include "http/http_server.h"
#include "object/bucket_arrivals.h"
#include "object/bucket_change.h"
#include "object/bucket_deletion.h"
#include "object/multipart/upload_expiry.h"
#include "object/versioning/version_client.h"
#include "s3/authorization/access_sections.h"
#include "s3/s3_service.h"

namespace dodeca {
namespace {

// Longer than a leader election.
constexpr Duration kMonitorTimeout = 5s;
constexpr Duration kHealthProbeTimeout = 1s;
// That of the majority probe of a write.
constexpr Duration kAttemptQueryTimeout = 3s;

// A refreshed map proves to a client that a bucket or an access key does not exist.
ConnectionOptions require_node_confirmation(ConnectionOptions options) {
  options.needs_node_confirmation = true;
  return options;
}

class ClusterBackend final : public s3::Backend {
 public:
  ClusterBackend(Runtime& runtime, ConnectionOptions options, ObjectClientOptions client_options,
                 bool expires_uploads)
      : connection_(runtime, require_node_confirmation(std::move(options))),
        client_(ObjectClient::create(connection_, std::move(client_options))) {
    if (expires_uploads) tasks_.spawn(run_upload_expiry(connection_, *client_));
    tasks_.spawn(track_recreations());
  }

  ClusterConnection& get_connection() { return connection_; }
  MapPointer get_map() override { return connection_.get_map(); }
  Task<Status> refresh_map() override {
    return retry_after_pause([this] { return connection_.refresh_map(get_deadline()); });
  }
  bool is_map_confirmed() const override { return confirmation_.is_confirmed(); }
  Task<Status> wait_for_confirmed_map() override {
    return retry_after_pause([this] { return confirmation_.wait_until_confirmed(get_deadline()); });
  }
  void submit_attempt_query(AttemptQuery& query) override {
    connection_.submit_attempt_query(query);
  }
  Task<Status> wait_for_attempt_query(const AttemptQuery& query) override {
    return retry_after_pause([this, &query] {
      return connection_.wait_for_attempt_query(
          query, connection_.get_runtime().get_time() + kAttemptQueryTimeout);
    });
  }
  ObjectClient& get_object_client() override { return *client_; }
  const ClusterClock* find_clock() override { return &connection_.get_clock(); }
  VersionClient* find_version_client() override { return &version_client_; }

  // Neither this nor a change of a setting is repeated after a pause: it might undo a later write.
  Task<Status> create_bucket(std::string name, std::string owner, ChangeOrigin origin,
                             const Requester* requester) override {
    CreateBucketRequest request{std::move(name), connection_.get_runtime().generate_random(),
                                std::move(origin), std::move(owner)};
    DODECA_CO_RETURN_IF_ERROR(co_await change_bucket(connection_, std::move(request), requester));
    co_return {};
  }

  Task<Status> record_bucket_creation(std::string name, RequestArrival arrival) override {
    co_return co_await retry_after_pause(
        [&] { return record_bucket_arrival(connection_, name, arrival); });
  }

  Task<Status> delete_bucket(BucketId bucket, ChangeOrigin origin, Requester* requester) override {
    co_return co_await retry_after_pause(
        [&] { return dodeca::delete_bucket(connection_, bucket, origin, requester); });
  }

  Task<Result<ListPage>> list_objects(ListQuery query) override {
    const auto reservation = co_await running_listings_.reserve(1);
    if (!reservation) {
      co_return make_error(ErrorCode::kOverloaded,
                           "too many listings: concurrency_limit={} per thread",
                           kMaxRunningListingCount);
    }
    co_return co_await retry_after_pause(
        [&] { return dodeca::list_objects(connection_, *client_, query); });
  }

  const BucketConfigurations& get_bucket_configurations() override {
    return connection_.get_map_history().get_configurations();
  }

  Task<Status> set_bucket_configuration(SectionChange change, ChangeOrigin origin,
                                        const Requester* requester) override {
    const bool is_revocation = s3::is_access_section(change.section_name) ||
                               change.section_name == LifecycleSection::kName;
    SetBucketConfiguration setting{std::move(change), std::move(origin), is_revocation};
    DODECA_CO_RETURN_IF_ERROR(co_await change_bucket(connection_, std::move(setting), requester));
    co_return {};
  }

 private:
  // Each listing buffers a response of every node, and makes every node scan its index.
  static constexpr std::size_t kMaxRunningListingCount = 32;

  Task<> track_recreations() {
    Runtime& runtime = connection_.get_runtime();
    while (true) {
      update_recreation_tracker(runtime.get_time());
      const Epoch next_epoch = get_map()->epoch + 1;
      co_await connection_.get_map_history().wait_for_epoch(next_epoch, runtime.get_time() + 1min);
    }
  }

  template <class Operation>
  std::invoke_result_t<Operation> retry_after_pause(Operation operation) {
    return connection_.get_pause_detector().retry_after_pause(std::move(operation));
  }
  TimePoint get_deadline() { return connection_.get_runtime().get_time() + kMonitorTimeout; }

  ClusterConnection connection_;
  MapConfirmation confirmation_{connection_};
  std::unique_ptr<ObjectClient> client_;
  VersionClient version_client_{connection_, *client_};
  s3::MemoryPool running_listings_{connection_.get_runtime(), kMaxRunningListingCount};
  TaskScope tasks_;
};

}  // namespace

struct Gateway::Components {
  Components(Runtime& runtime, std::unique_ptr<Listener> listener, GatewayOptions options)
      : backend(runtime, std::move(options.connection),
                {.cache = std::move(options.cache),
                 .witness = {.post_callback = std::move(options.post_callback)},
                 .uses_read_copies = true,
                 .block_reserver =
                     [this](std::size_t size) {
                       return service.get_memory_budget().try_reserve_blocks(size);
                     }},
                options.expires_uploads),
        service(runtime, backend, std::move(options.region), options.max_buffered_bytes),
        server(runtime, std::move(listener), service, options.max_connection_count) {
    service.set_name(options.name);
    service.set_rate_limiter(std::move(options.rate_limiter));
    service.set_connection(backend.get_connection());
    service.set_origin_options(std::move(options.origin));
    service.set_access_log(std::move(options.access_log));
    service.set_domains(std::move(options.domains));
    tasks.spawn(service.get_traffic_meter().send_reports(backend.get_connection(), options.name));
  }

  ClusterBackend backend;
  s3::S3Service service;
  HttpServer server;
  TaskScope tasks;
};

Gateway::Gateway(Runtime& runtime, std::unique_ptr<Listener> listener, GatewayOptions options)
    : components_(std::make_unique<Components>(runtime, std::move(listener), std::move(options))) {}

Gateway::~Gateway() = default;

GatewayMetrics Gateway::get_metrics() const {
  return {components_->service.get_traffic_meter().get_total_traffic(),
          components_->server.get_connection_count(), components_->backend.get_map()->epoch};
}

Status Gateway::check_readiness() const {
  if (components_->backend.get_map()->header.placement_state != PlacementState::kActive) {
    return make_error(ErrorCode::kUnavailable, "no map with an active placement");
  }
  if (components_->backend.is_map_confirmed()) return {};
  return make_error(ErrorCode::kUnavailable, "the first map is not confirmed");
}

Task<Status> Gateway::check_majority() {
  ClusterConnection& connection = components_->backend.get_connection();
  if (co_await connection.probe_majority(connection.get_runtime().get_time() +
                                         kHealthProbeTimeout)) {
    co_return Status{};
  }
  co_return make_error(ErrorCode::kNoMajority, "no monitor majority");
}

void Gateway::disable_keep_alive() { components_->server.disable_keep_alive(); }

void Gateway::enable_keep_alive() { components_->server.enable_keep_alive(); }

Task<> Gateway::stop(Duration timeout, bool has_load_balancer) {
  return components_->server.stop(timeout, has_load_balancer);
}

}  // namespace dodeca
