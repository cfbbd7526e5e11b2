#pragma once

#include <cstddef>
#include <cstdint>

#include "common/time.h"

namespace dodeca::s3 {

// Limits the concurrency of one kind of request on one thread, but only while their queueing delay
// is sustained. It performs no I/O. See journal/admission-control.md.
class AdmissionController {
 public:
  // Counts a request as running for its lifetime. `controller` may be null.
  class Ticket {
   public:
    explicit Ticket(AdmissionController* controller) : controller_(controller) {
      if (controller_ != nullptr) ++controller_->running_count_;
    }
    Ticket(const Ticket&) = delete;
    ~Ticket() {
      if (controller_ != nullptr) --controller_->running_count_;
    }

   private:
    AdmissionController* controller_;
  };

  // Reads have a timeout at the nodes, so their limit has no floor while they come near it.
  static AdmissionController create_for_reads();

  // Returns false if a request that arrives now must be refused.
  bool try_admit(TimePoint now) { return running_count_ < limit_ || try_end_limit(now); }
  // `latency` excludes the waits for the client. A server error is no measure of the load.
  void record_completion(Duration latency, TimePoint now);
  std::size_t get_limit() const { return limit_; }

 private:
  static constexpr std::size_t kNoLimit = SIZE_MAX;

  struct Interval {
    TimePoint start_time;
    std::size_t completion_count = 0;
    std::size_t late_count = 0;
    std::size_t fast_count = 0;
    Duration min_latency = Duration::max();
  };

  // Records a refusal if the limit still applies.
  bool try_end_limit(TimePoint now);
  Duration get_latency_target() const;
  void finish_interval(TimePoint now);

  Duration critical_latency_ = Duration::max();
  std::size_t running_count_ = 0;
  std::size_t limit_ = kNoLimit;
  Interval interval_;
  int late_interval_count_ = 0;  // In a row.
  TimePoint last_refusal_time_;
};

}  // namespace dodeca::s3
