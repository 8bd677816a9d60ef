#include "gateway/api/metrics_page.h"

#include <fmt/format.h>

#include <boost/algorithm/string/replace.hpp>

namespace ronde {
namespace {

// The format has only these three escape sequences.
std::string EscapeLabelValue(std::string value) {
  boost::replace_all(value, "\\", "\\\\");
  boost::replace_all(value, "\"", "\\\"");
  boost::replace_all(value, "\n", "\\n");
  return value;
}

}  // namespace

void MetricsPage::AddGauge(std::string_view name, double value, const Labels& labels) {
  AddSample("gauge", name, value, labels);
}

void MetricsPage::AddCounter(std::string_view name, double value) {
  AddSample("counter", fmt::format("{}_total", name), value, {});
}

void MetricsPage::AddHistogram(std::string_view name, const Histogram& histogram) {
  using Seconds = std::chrono::duration<double>;
  text_ += fmt::format("# TYPE ronde_{}_seconds histogram\n", name);
  uint64_t count = 0;
  for (size_t index = 0; index < histogram.bucket_counts.size(); ++index) {
    count += histogram.bucket_counts[index];
    const std::string bound = index < Histogram::kUpperBounds.size()
                                  ? fmt::to_string(Seconds(Histogram::kUpperBounds[index]).count())
                                  : "+Inf";
    text_ += fmt::format("ronde_{}_seconds_bucket{{le=\"{}\"}} {}\n", name, bound, count);
  }
  text_ += fmt::format("ronde_{0}_seconds_sum {1}\nronde_{0}_seconds_count {2}\n", name,
                       Seconds(histogram.sum).count(), count);
}

HttpResponse MetricsPage::CreateResponse() const {
  return {.content_type = "text/plain; version=0.0.4", .body = text_};
}

void MetricsPage::AddSample(std::string_view type, std::string_view name, double value,
                            const Labels& labels) {
  if (name != last_name_) text_ += fmt::format("# TYPE ronde_{} {}\n", name, type);
  last_name_ = name;
  std::vector<std::string> pairs;
  pairs.reserve(labels.size());
  for (const auto& [label, text] : labels)
    pairs.push_back(fmt::format("{}=\"{}\"", label, EscapeLabelValue(std::string(text))));
  text_ += fmt::format("ronde_{}{} {}\n", name,
                       pairs.empty() ? "" : fmt::format("{{{}}}", fmt::join(pairs, ",")), value);
}

}  // namespace ronde
