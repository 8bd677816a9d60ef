#pragma once

#include <map>
#include <string>

#include "base/io/http.h"
#include "tools/checker/run_report.h"

namespace ronde {

// Returns the meeting page and the dashboard, which are compiled into the executable, by URL path.
std::map<std::string, HttpResponse> GetWebFiles();

// Returns one self-contained page that plots the run, for --html.
std::string FormatReportHtml(const tools::RunReport& report);

}  // namespace ronde
