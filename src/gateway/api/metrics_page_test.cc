#include "gateway/api/metrics_page.h"

#include <gtest/gtest.h>

namespace ronde {
namespace {

TEST(MetricsPageTest, DeclaresEachNameOnceAndEscapesLabels) {
  MetricsPage page;
  page.AddGauge("subscriptions", 2, {{"mode", "forward"}, {"zone", "a\"} 1\n\\é"}});
  page.AddGauge("subscriptions", 0.5, {{"mode", "pause"}});
  page.AddCounter("bytes", 123'456'789'012);
  EXPECT_EQ(page.CreateResponse().body, R"(# TYPE ronde_subscriptions gauge
ronde_subscriptions{mode="forward",zone="a\"} 1\n\\é"} 2
ronde_subscriptions{mode="pause"} 0.5
# TYPE ronde_bytes_total counter
ronde_bytes_total 123456789012
)");
}

}  // namespace
}  // namespace ronde
