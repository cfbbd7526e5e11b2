#pragma once

#include <map>
#include <string>
#include <vector>

#include "common/latency_histogram.h"

namespace dodeca {

// Builds one response in the text format of Prometheus. Components keep plain counters, and pass
// them to a writer only when they are scraped.
class MetricsWriter {
 public:
  using Labels = std::vector<std::pair<std::string_view, std::string_view>>;

  // The samples of a name may be added in any order. Label values may be any text.
  void add_gauge(std::string_view name, std::string_view help, double value,
                 const Labels& labels = {});
  void add_counter(std::string_view name, std::string_view help, double value,
                   const Labels& labels = {});
  void add_histogram(std::string_view name, std::string_view help,
                     const LatencyHistogram& histogram, const Labels& labels = {});

  std::string format_text() const;

 private:
  std::string& get_family_text(std::string_view name, std::string_view help, std::string_view type);

  std::map<std::string, std::string, std::less<>> text_by_family_;
};

inline double convert_to_float_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

}  // namespace dodeca
