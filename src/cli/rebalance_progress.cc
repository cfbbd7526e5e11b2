#include "cli/rebalance_progress.h"

#include "report/admin_reports.h"

namespace dodeca {

Parameter make_rebalance_wait_parameter() {
  return {"wait", ValueType::kFlag, "Print the progress until the moves have finished"};
}

Result<RebalanceStatus> wait_for_rebalance(LongOperation& operation) {
  operation.begin_wait();
  while (true) {
    Result<RebalanceStatus> rebalance = operation.call_leader(GetRebalanceStatusRequest{});
    if (!rebalance || rebalance->state == RebalanceState::kIdle) return rebalance;
    const std::string progress = "rebalance " + format_rebalance(*rebalance);
    const Status status =
        check_interrupts().and_then([&] { return operation.check_timeout(progress); });
    if (!status) {
      return make_error(status.error().code,
                        "{}\nThe rebalance goes on. To follow it: dodeca rebalance status --wait",
                        status.error().message);
    }
    if (operation.is_progress_due()) operation.print_line("{}", progress);
    operation.sleep_for(250ms);
  }
}

}  // namespace dodeca
