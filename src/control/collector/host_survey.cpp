#include "control/collector/host_survey.h"

namespace heliostat {
namespace {

// A client asks the hosts that are later than this itself.
constexpr Duration kSurveyPatience = 150ms;
// However often clients ask, a host is asked no more often than this.
constexpr Duration kBetweenSurveys = 100ms;

}  // namespace

bool HostSurvey::is_due(Time now) const {
  return !under_way_ && !clients_.empty() && now >= began_at_ + kBetweenSurveys;
}

void HostSurvey::begin(Time now, const std::vector<HostId>& hosts, Outbox& out) {
  under_way_ = true;
  began_at_ = now;
  awaited_ = {hosts.begin(), hosts.end()};
  for (const HostId host : hosts) out.send(node_of(host), RecordRequest{.events = false, .drops_ago = 0s});
}

void HostSurvey::take(HostId host, Record record) {
  if (awaited_.erase(host) > 0) found_.hosts.push_back({host, std::move(record)});
}

Time HostSurvey::advance(Time now, Outbox& out) {
  if (!under_way_) return clients_.empty() ? kNever : began_at_ + kBetweenSurveys;
  if (!awaited_.empty() && now < began_at_ + kSurveyPatience) return began_at_ + kSurveyPatience;
  for (const NodeId client : std::exchange(clients_, {})) out.send(client, found_);
  found_ = {};
  awaited_.clear();
  under_way_ = false;
  return kNever;
}

}  // namespace heliostat
