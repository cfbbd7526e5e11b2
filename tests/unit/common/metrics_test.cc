#include <gmock/gmock.h>

#include "common/metrics_writer.h"

namespace dodeca {
namespace {

using testing::HasSubstr;

TEST(LatencyHistogramTest, QuantileStaysInTheBucketOfItsSample) {
  LatencyHistogram histogram;
  EXPECT_EQ(histogram.estimate_quantile(0.99), std::nullopt);
  for (int index = 0; index < 99; ++index) histogram.add_sample(50ms);
  histogram.add_sample(1h);
  EXPECT_GT(histogram.estimate_quantile(0.5), 30ms);
  EXPECT_EQ(histogram.estimate_quantile(0.99), 50ms);
  EXPECT_EQ(histogram.estimate_quantile(1), LatencyHistogram::kBounds.back());
}

TEST(MetricsWriterTest, GroupsTheSamplesOfANameAndEscapesLabels) {
  MetricsWriter writer;
  writer.add_gauge("b", "Help of b.", 1, {{"name", "x\"\\\ny"}, {"rack", "r1"}});
  writer.add_counter("a_total", "Help of a.", 4'500'000'000'000'001);
  writer.add_gauge("b", "Help of b.", 0.5, {{"name", "z"}});
  EXPECT_EQ(writer.format_text(), R"(# HELP a_total Help of a.
# TYPE a_total counter
a_total 4500000000000001
# HELP b Help of b.
# TYPE b gauge
b{name="x\"\\\ny",rack="r1"} 1
b{name="z"} 0.5
)");
}

TEST(MetricsWriterTest, HistogramBucketsAreCumulative) {
  LatencyHistogram histogram;
  histogram.add_sample(1ms);
  LatencyHistogram other;
  other.add_sample(1min);
  histogram.add_histogram(other);
  MetricsWriter writer;
  writer.add_histogram("h", "Help.", histogram);
  for (const char* line :
       {"h_bucket{le=\"0.0005\"} 0\n", "h_bucket{le=\"0.001\"} 1\n", "h_bucket{le=\"10\"} 1\n",
        "h_bucket{le=\"+Inf\"} 2\n", "h_sum 60.001\n", "h_count 2\n"}) {
    EXPECT_THAT(writer.format_text(), HasSubstr(line));
  }
}

}  // namespace
}  // namespace dodeca
