#include "experiment/results/present/report_page.h"

#include <boost/algorithm/string/replace.hpp>

#include "experiment/results/result_files.h"

namespace heliostat {

// web/report.html, with its style, its script and the charting library in place. The build defines it.
extern const std::string_view kReportTemplate;

std::string report_page(const std::vector<Candidate>& candidates) {
  const Judgement verdict = judge(candidates);
  Json data = {{"headline", verdict.headline},
               {"lost_traffic", verdict.lost_traffic},
               {"failures", verdict.failures},
               {"warnings", verdict.warnings},
               {"leaders", verdict.leaders}};
  for (const Candidate& candidate : candidates) {
    data["runs"].push_back({{"name", candidate.name},
                            {"passes", candidate.passes()},
                            {"measures", main_measures(candidate.summary, any_has_jobs(candidates))},
                            {"summary", candidate.summary},
                            {"charts", candidate.charts}});
  }
  return page_with_data(kReportTemplate, data);
}

std::string page_with_data(std::string_view page, const Json& data) {
  // With no '<' in it, no name that a user chose can end the script element that holds the data.
  const std::string text = boost::replace_all_copy(to_text(data, -1), "<", "\\u003c");
  return boost::replace_last_copy(std::string(page), "REPORT_DATA", text);
}

}  // namespace heliostat
