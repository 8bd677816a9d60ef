#pragma once

#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/histogram.h"
#include "base/io/http.h"

namespace ronde {

// Builds a response in Prometheus's text format 0.0.4. Names get the prefix "ronde_". The samples of one name
// must be added consecutively.
class MetricsPage {
 public:
  using Labels = std::vector<std::pair<std::string_view, std::string_view>>;

  void AddGauge(std::string_view name, double value, const Labels& labels = {});
  // Appends "_total" to `name`.
  void AddCounter(std::string_view name, double value);
  // Appends "_seconds" to `name`.
  void AddHistogram(std::string_view name, const Histogram& histogram);

  HttpResponse CreateResponse() const;

 private:
  void AddSample(std::string_view type, std::string_view name, double value, const Labels& labels);

  std::string text_;
  std::string last_name_;
};

}  // namespace ronde
