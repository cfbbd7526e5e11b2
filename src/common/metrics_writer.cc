#include "common/metrics_writer.h"

#include <fmt/format.h>

#include <utility>

namespace dodeca {
namespace {

std::string escape_label_value(std::string_view value) {
  std::string text;
  for (const char character : value) {
    if (character == '\\' || character == '"' || character == '\n') text += '\\';
    text += character == '\n' ? 'n' : character;
  }
  return text;
}

std::string format_sample(std::string_view name, const MetricsWriter::Labels& labels,
                          double value) {
  std::string text(name);
  char separator = '{';
  for (const auto& [label, label_value] : labels) {
    text += fmt::format("{}{}=\"{}\"", std::exchange(separator, ','), label,
                        escape_label_value(label_value));
  }
  return fmt::format("{}{} {}\n", text, labels.empty() ? "" : "}", value);
}

}  // namespace

std::string& MetricsWriter::get_family_text(std::string_view name, std::string_view help,
                                            std::string_view type) {
  std::string& text = text_by_family_[std::string(name)];
  if (text.empty()) text = fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", name, help, type);
  return text;
}

void MetricsWriter::add_gauge(std::string_view name, std::string_view help, double value,
                              const Labels& labels) {
  get_family_text(name, help, "gauge") += format_sample(name, labels, value);
}

void MetricsWriter::add_counter(std::string_view name, std::string_view help, double value,
                                const Labels& labels) {
  get_family_text(name, help, "counter") += format_sample(name, labels, value);
}

void MetricsWriter::add_histogram(std::string_view name, std::string_view help,
                                  const LatencyHistogram& histogram, const Labels& labels) {
  std::string& text = get_family_text(name, help, "histogram");
  std::uint64_t count = 0;
  for (std::size_t index = 0; index < histogram.counts.size(); ++index) {
    const std::string bound =
        index < LatencyHistogram::kBounds.size()
            ? fmt::to_string(convert_to_float_seconds(LatencyHistogram::kBounds[index]))
            : "+Inf";
    Labels bucket_labels = labels;
    bucket_labels.emplace_back("le", bound);
    count += histogram.counts[index];
    text += format_sample(fmt::format("{}_bucket", name), bucket_labels, count);
  }
  text += format_sample(fmt::format("{}_sum", name), labels, histogram.total_microseconds / 1e6);
  text += format_sample(fmt::format("{}_count", name), labels, count);
}

std::string MetricsWriter::format_text() const {
  std::string text;
  for (const auto& [name, family_text] : text_by_family_) text += family_text;
  return text;
}

}  // namespace dodeca
