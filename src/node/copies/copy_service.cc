#include "node/copies/copy_service.h"

namespace dodeca {
namespace {

// Well within the announcements that monitors and gateways remember.
constexpr Duration kPollInterval = 1s;
constexpr Duration kPollTimeout = 5s;
// Covers the marks that arrive before the first poll.
constexpr std::uint32_t kInitialBacklogCount = 8192;
constexpr std::size_t kBytesPerMissedKey = 16 << 10;

}  // namespace

CopyService::CopyService(const ServiceContext& node, std::size_t memory_bytes)
    : node_(node), table_(memory_bytes), missed_keys_(memory_bytes / kBytesPerMissedKey + 1) {
  node_.register_client_handlers<GetCopyRequest, PutCopyRequest>(
      tasks_, [this](const auto& request) { return handle_request(request); });
}

Task<Result<GetCopyResponse>> CopyService::handle_request(const GetCopyRequest& request) {
  const CopyTable::Entry* entry = table_.find_copy(request.key_hash);
  if (entry == nullptr) {
    // So a scan neither sends copies nor evicts any.
    co_return GetCopyResponse{.admits_copy =
                                  table_.has_free_space() || record_miss(request.key_hash)};
  }
  GetCopyResponse response{.admits_copy = true,
                           .has_content = !entry->copy.content.empty(),
                           .tag = entry->tag,
                           .mark = table_.get_advanced_mark(*entry)};
  if (entry->tag > request.known_tag) {
    BufferChain& content = response.copy.emplace(entry->copy).content;
    if (get_total_size(content) > request.max_content_size) content.clear();
  }
  co_return response;
}

bool CopyService::record_miss(std::uint64_t key_hash) {
  const auto fingerprint = static_cast<KeyHash>(mix_bits(key_hash));
  return std::exchange(missed_keys_[key_hash % missed_keys_.size()], fingerprint) == fingerprint;
}

Task<Result<PutCopyResponse>> CopyService::handle_request(const PutCopyRequest& request) {
  if (request.invalid_tag) table_.erase_copy(request.key_hash, *request.invalid_tag);
  if (request.copy) table_.insert_copy(request.key_hash, request.tag, *request.copy);
  table_.attach_mark(request.key_hash, request.tag, request.mark);
  if (!request.mark.cursors.empty() && !std::exchange(is_following_, true)) {
    tasks_.spawn(follow_feeds());
  }
  co_return PutCopyResponse{};
}

Task<> CopyService::follow_feeds() {
  Runtime& runtime = node_.connection.get_runtime();
  // The homes of a cluster get their first marks at about the same time.
  co_await runtime.sleep_for(Duration(runtime.generate_random() % kPollInterval.count()));
  while (true) {
    for (const MapPointer map = node_.connection.get_map();
         const MonitorInfo& monitor : map->header.monitors) {
      if (monitor.is_voter && polled_monitors_.insert(monitor.id).second) {
        tasks_.spawn(poll_monitor(monitor));
      }
    }
    co_await runtime.sleep_for(kPollInterval);
  }
}

Task<> CopyService::poll_monitor(MonitorInfo monitor) {
  const PollFeedRequest request{.cursor = table_.get_feed_end(monitor.id),
                                .initial_backlog_count = kInitialBacklogCount};
  const Result<PollFeedResponse> response =
      co_await node_.connection.get_rpc_client().call(monitor.address, request, kPollTimeout);
  polled_monitors_.erase(monitor.id);
  if (response && response->monitor == monitor.id) table_.record_poll(*response);
}

void CopyService::write_metrics(MetricsWriter& writer) const {
  writer.add_gauge("dodeca_node_copy_bytes", "Bytes of read copies.", table_.get_used_bytes(),
                   {{"medium", "memory"}});
}

}  // namespace dodeca
