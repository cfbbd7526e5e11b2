#pragma once

#include "node/services/audit_watch_list.h"
#include "node/services/key_history_table.h"
#include "node/shard_table.h"
#include "rpc/handler_registration.h"
#include "runtime/work_scheduler.h"

namespace dodeca {

// What the services of a node share.
struct ServiceContext {
  // Waits for the sender's map, and calls `lookup` with the shard in an index step, unless the
  // epoch fence rejects `header`. The caller continues without a suspension, so the fence still
  // holds then. With a `deadline`, the step is that of Store::run_lookups_before.
  template <class Lookup, std::same_as<TimePoint>... Deadline>
  Task<std::invoke_result_t<Lookup&, ShardState&>> run_fenced_lookup(const ShardHeader& header,
                                                                     Lookup lookup,
                                                                     Deadline... deadline) const {
    if (!table.has_sender_epoch(header.changed_epoch))
      DODECA_CO_RETURN_IF_ERROR(co_await table.fetch_sender_epoch(header.changed_epoch));
    const auto step = [&] {
      return table.check_fence(header).and_then([&](ShardState* shard) { return lookup(*shard); });
    };
    if constexpr (sizeof...(deadline) == 0) {
      co_return co_await store.run_lookups(step);
    } else {
      co_return co_await store.run_lookups_before(connection.get_runtime(), deadline..., step);
    }
  }

  // Like register_handlers, for requests to which the scheduler makes background work yield.
  template <class... Requests, class Handler>
  void register_client_handlers(TaskScope& scope, Handler handler) const {
    register_handlers<Requests...>(
        server, scope,
        [&runtime = connection.get_runtime(), handler]<class Request>(Request&& request) {
          runtime.get_scheduler().record_client_request();
          return handler(std::forward<Request>(request));
        });
  }

  RpcServer& server;
  ClusterConnection& connection;
  Store& store;
  ShardTable& table;
  KeyHistoryTable& key_histories;
  AuditWatchList& audit_watches;
};

}  // namespace dodeca
