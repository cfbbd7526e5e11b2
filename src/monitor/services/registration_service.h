#pragma once

#include "monitor/leader/failure_detector.h"

namespace dodeca {

// Registers the starts of node processes. Each map wakes every process and fences the writes in
// flight, so the leased nodes that return together share one. No write waits for a leased node.
class RegistrationService {
 public:
  RegistrationService(LeaderContext& context, const FailureDetector& detector)
      : context_(context), detector_(detector) {}

  // The caller has confirmed the leadership.
  Task<Result<EpochResponse>> handle_request(RegisterNodeRequest request);

 private:
  struct Batch {
    std::vector<Command> registrations;
    NodeSet nodes;
    Notifier node_added;
    bool is_finished = false;
    Notifier finished;
  };

  // Returns when the batch was committed or has failed.
  Task<> join_batch(NodeId node, const RegisterNodeRequest& request);
  Task<> run_batch();
  bool has_all_absent_leased_nodes(const Batch& batch) const;
  Task<Result<Epoch>> commit_registrations(std::vector<Command> registrations);

  LeaderContext& context_;
  const FailureDetector& detector_;
  std::shared_ptr<Batch> open_batch_;
  TaskScope tasks_;
};

}  // namespace dodeca
