#include "node/storage_node.h"

#include "common/log.h"
#include "node/background/reencoder.h"
#include "node/background/scrubber.h"
#include "node/background/stage_collector.h"
#include "node/background/tail_collector.h"
#include "node/copies/copy_service.h"
#include "node/disk_ownership.h"
#include "node/feature_upgrade.h"
#include "node/gateway_stall_tracker.h"
#include "node/history_admission.h"
#include "node/index_rebuild.h"
#include "node/lifecycle/lifecycle_runner.h"
#include "node/monitor_session.h"
#include "node/node_metrics.h"
#include "node/reconciliation/digest_exchange.h"
#include "node/services/audit_service.h"
#include "node/services/list_service.h"
#include "node/services/piece_source.h"
#include "node/services/read_service.h"
#include "node/services/record_service.h"
#include "node/services/recovery_service.h"
#include "node/services/write_service.h"
#include "protocol/reachability_protocol.h"
#include "protocol/usage_protocol.h"
#include "store/unreadable_index.h"

namespace dodeca {
namespace {

// A node that has gained its fast directory leaves its last archive in the data directory, where it
// describes the records of the older log.
Task<Status> seed_map_archive(Directory& data_directory, Directory& fast_directory, Store& store) {
  const auto present =
      co_await fast_directory.open_file(MapArchive::kFileName, OpenMode::kExisting);
  if (!has_error_code(present, ErrorCode::kNotFound)) co_return Status();
  const Result<Buffer> content = co_await MapArchive::read_content(data_directory, store);
  DODECA_CO_RETURN_IF_ERROR(content);
  if (content->empty()) co_return Status();
  co_return co_await replace_file(fast_directory, MapArchive::kFileName, {*content});
}

class StorageNodeImplementation : public StorageNode {
 public:
  StorageNodeImplementation(Runtime& runtime, const std::vector<Directory*>& directories,
                            std::unique_ptr<Store> store, std::unique_ptr<RpcServer> server,
                            const NodeOptions& options, std::string_view archive_content,
                            std::shared_ptr<std::uint64_t> reserved_fast_bytes,
                            std::shared_ptr<GatewayStallTracker> gateway_stalls)
      : store_(std::move(store)),
        server_(std::move(server)),
        connection_(runtime, make_connection_options(options)),
        map_archive_(connection_, *directories.back(), options.credentials, archive_content),
        feature_upgrade_(*server_, connection_, *store_, map_archive_, *directories.back(),
                         options.reserve_file_bytes),
        table_(connection_, *store_, map_archive_),
        recovery_service_(*server_, runtime, connection_.get_map_history(), map_archive_, table_,
                          options.name, store_->get_identity().disk_id),
        puller_(connection_, *store_, table_),
        repairer_(*server_, connection_, *store_, table_),
        reconciler_(connection_, *store_, table_, puller_, repairer_),
        collector_(connection_, *store_, table_, puller_),
        stage_collector_(connection_, *store_, table_),
        service_context_{*server_, connection_, *store_, table_, key_histories_, audit_watches_},
        write_service_(service_context_, puller_, repairer_),
        read_service_(service_context_),
        copy_service_(service_context_, options.copy_cache_bytes,
                      {directories.front(), options.fast_directory, options.capacity_bytes,
                       options.fast_capacity_bytes, std::move(reserved_fast_bytes)}),
        list_service_(service_context_),
        audit_service_(service_context_, puller_, repairer_),
        piece_source_(*server_, runtime, *store_, table_),
        digest_collector_(*server_, connection_),
        record_service_(service_context_, collector_),
        scrubber_(runtime, *directories.back(), *store_,
                  [this, directories, name = options.name] {
                    return scrub_node_files(directories, name);
                  }),
        write_prober_(connection_, directories, *store_, map_archive_),
        delay_meter_(runtime, std::bind_front(&Store::get_commit_latency, store_.get())),
        session_(
            connection_, *store_, table_, reconciler_, repairer_, collector_, write_prober_,
            delay_meter_, options, [this](Error error) { report_failure(std::move(error)); },
            [this](const Settings& settings) { apply_settings(settings); }) {
    server_->register_handler<GetMapRequest>(tasks_, [this](GetMapRequest request) {
      return connection_.get_map_history().serve_request(request);
    });
    // A PingRequest of a peer decodes as one without padding and process id.
    server_->register_inline_handler<GatewayPingRequest>(
        [gateway_stalls = std::move(gateway_stalls)](
            GatewayPingRequest request, Responder<GatewayPingRequest::Response> responder) {
          gateway_stalls->record_ping(request, responder.get_session());
          responder.send_reply(GatewayPingRequest::Response{std::move(request.padding)});
        });
    server_->register_inline_handler<CountBucketUsageRequest>(
        [this](const CountBucketUsageRequest& request, Responder<BucketUsages> responder) {
          responder.send_reply(store_->sum_bucket_usage(request.groups));
        });
    tasks_.spawn(watch_store());
    tasks_.spawn(send_health_reports(
        runtime, "node " + options.name, options.get_certificates,
        [this](ReportHealthRequest request) { return report_health(std::move(request)); }));
  }

  // The tasks of the shards hold permits of members that are declared after the table.
  ~StorageNodeImplementation() override { table_.cancel_tasks(); }

  Task<Error> wait_for_failure() override {
    while (!failure_) co_await failed_.wait();
    co_return *failure_;
  }

  Task<Status> stop() override {
    write_prober_.stop_probes();
    stage_collector_.stop_collection();
    tail_collector_.stop_collection();
    reencoder_.stop_reencoding();
    lifecycle_runner_.stop_passes();
    co_await session_.announce_stop();
    table_.close_table();
    table_.cancel_tasks();
    std::ignore = co_await map_archive_.persist_epoch(connection_.get_map()->epoch);
    co_return co_await store_->close();
  }

  Status check_readiness() const override {
    return check_node_readiness(*connection_.get_map(), table_);
  }
  void write_metrics(MetricsWriter& writer) const override {
    write_node_metrics(*connection_.get_map(), *store_, repairer_.get_traffic(), writer);
    copy_service_.write_metrics(writer);
  }
  Store& get_store() override { return *store_; }

 private:
  Task<> watch_store() { report_failure(co_await store_->wait_for_failure()); }

  Task<Status> scrub_node_files(std::vector<Directory*> directories, std::string node_name) {
    DODECA_CO_RETURN_IF_ERROR(co_await map_archive_.scrub_file(*store_));
    for (Directory* directory : directories)
      DODECA_CO_RETURN_IF_ERROR(co_await claim_disk(*directory, *store_, node_name));
    co_return Status();
  }

  Task<Result<ReportHealthRequest::Response>> report_health(ReportHealthRequest request) {
    const TimePoint now = connection_.get_runtime().get_time();
    request.read_error_count = store_->get_read_error_count();
    if (std::exchange(read_error_count_, request.read_error_count) != request.read_error_count) {
      read_error_time_ = now;
    }
    request.read_error_age = now - read_error_time_;
    request.delays = delay_meter_.get_delays();
    request.forgotten_shards = table_.list_forgotten_shards();
    return send_health_report(connection_, std::move(request));
  }

  void apply_settings(const Settings& settings) {
    scrubber_.set_settings(settings);
    piece_source_.set_rebuild_rate(settings.rebuild_bytes_per_second);
  }

  void report_failure(Error error) {
    if (!failure_) failure_ = std::move(error);
    failed_.notify_all();
  }

  std::uint64_t read_error_count_ = 0;  // At the last health report.
  TimePoint read_error_time_;
  std::optional<Error> failure_;
  Notifier failed_;
  std::unique_ptr<Store> store_;
  std::unique_ptr<RpcServer> server_;
  ClusterConnection connection_;
  MapArchive map_archive_;
  NodeFeatureUpgrade feature_upgrade_;
  ShardTable table_;
  RecoveryService recovery_service_;
  RecordPuller puller_;
  PieceRepairer repairer_;
  Reconciler reconciler_;
  GarbageCollector collector_;
  StageCollector stage_collector_;
  KeyHistoryTable key_histories_;
  AuditWatchList audit_watches_;
  ServiceContext service_context_;
  WriteService write_service_;
  ReadService read_service_;
  CopyService copy_service_;
  ListService list_service_;
  AuditService audit_service_;
  PieceSource piece_source_;
  DigestCollector digest_collector_;
  RecordService record_service_;
  TailCollector tail_collector_{service_context_};
  Reencoder reencoder_{connection_, *store_, table_};
  LifecycleRunner lifecycle_runner_{connection_, *store_, table_};
  Scrubber scrubber_;
  WriteProber write_prober_;
  DelayMeter delay_meter_;
  MonitorSession session_;
  TaskScope tasks_;
};

}  // namespace

Task<Result<std::unique_ptr<StorageNode>>> StorageNode::start(Runtime& runtime,
                                                              Directory& directory,
                                                              NodeOptions options) {
  // The last one has the records, and the map archive that describes them.
  std::vector<Directory*> directories{&directory};
  if (options.fast_directory != nullptr) {
    directories.push_back(options.fast_directory);
    // The start of the store pairs the directories, which must not involve one of another node.
    for (Directory* checked : directories)
      DODECA_CO_RETURN_IF_ERROR(co_await check_disk_owner(*checked, options.name));
  }
  const auto reserved_fast_bytes = std::make_shared<std::uint64_t>();
  const auto gateway_stalls = std::make_shared<GatewayStallTracker>(runtime);
  const StoreOptions store_options{
      options.credentials.cluster_id,
      options.capacity_bytes,
      kBlobRetention,
      options.reserve_file_bytes,
      options.index_cache_bytes,
      options.fast_directory,
      options.fast_capacity_bytes,
      [&] { return confirm_redundancy(runtime, directories, options); },
      /*keeps_unrenewed_blobs=*/true,
      reserved_fast_bytes,
      std::bind_front(&GatewayStallTracker::measure_stall, gateway_stalls)};
  auto store = co_await Store::open(runtime, directory, store_options);
  if (!store && is_index_unreadable(store.error())) {
    if (const Status status = co_await request_index_rebuild(runtime, *directories.back(), options);
        !status) {
      co_return make_error(ErrorCode::kIoError, "{}; it is not rebuilt yet: {}",
                           store.error().message, status.error().message);
    }
    log_warning("discarding the index: {}", store.error().message);
    store = co_await Store::open(runtime, directory, store_options);
  }
  DODECA_CO_RETURN_IF_ERROR(store);
  for (Directory* claimed : directories)
    DODECA_CO_RETURN_IF_ERROR(co_await claim_disk(*claimed, **store, options.name));
  if (options.fast_directory != nullptr)
    DODECA_CO_RETURN_IF_ERROR(
        co_await seed_map_archive(directory, *options.fast_directory, **store));
  const Result<Buffer> archive = co_await MapArchive::read_content(*directories.back(), **store);
  DODECA_CO_RETURN_IF_ERROR(archive);
  auto server = RpcServer::create(runtime, options.credentials, options.listen_address);
  DODECA_CO_RETURN_IF_ERROR(server);
  co_return std::make_unique<StorageNodeImplementation>(
      runtime, directories, std::move(*store), std::move(*server), options, archive->get_view(),
      reserved_fast_bytes, gateway_stalls);
}

}  // namespace dodeca
