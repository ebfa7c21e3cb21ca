#include "control/controller/state/request_trail.h"

#include <algorithm>
#include <map>
#include <ranges>

namespace heliostat {
namespace {

auto name_of_run(const RequestRun& run) { return std::pair(run.at, run.first); }

void forget_oldest_runs(std::vector<RequestRun>& runs) {
  if (runs.size() > RequestTrail::kMostRuns) runs.erase(runs.begin(), runs.end() - RequestTrail::kMostRuns);
}

}  // namespace

void RequestTrail::begin_run(RequestId first, Time at) {
  if (!runs.empty() && runs.back().committed == 0) runs.pop_back();
  runs.push_back({first, at});
  forget_oldest_runs(runs);
}

void RequestTrail::add(const RequestTrail& other) {
  renewals.add(other.renewals);
  std::map<std::pair<Time, RequestId>, RequestRun*> own;
  for (RequestRun& run : runs) own[name_of_run(run)] = &run;
  std::vector<RequestRun> missing;
  for (const RequestRun& run : other.runs) {
    if (const auto known = own.find(name_of_run(run)); known != own.end()) {
      known->second->committed = std::max(known->second->committed, run.committed);
    } else {
      missing.push_back(run);
    }
  }
  runs.insert(runs.begin(), missing.begin(), missing.end());
  forget_oldest_runs(runs);
}

const RequestRun* RequestTrail::last_with_requests() const {
  for (const RequestRun& run : runs | std::views::reverse) {
    if (run.committed > 0) return &run;
  }
  return nullptr;
}

bool RequestTrail::has_had(const RequestRun& run) const {
  return std::ranges::any_of(runs, [&](const RequestRun& own) {
    return name_of_run(own) == name_of_run(run) && own.committed >= run.committed;
  });
}

}  // namespace heliostat
