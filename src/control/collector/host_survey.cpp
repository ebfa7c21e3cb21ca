#include "control/collector/host_survey.h"

namespace heliostat {
namespace {

// A client asks the hosts that are later than this itself.
constexpr Duration kSurveyPatience = 150ms;
// However often clients ask, a host is asked no more often than this.
constexpr Duration kBetweenSurveys = 100ms;
// Of the past. So few leave time for a question about the present, within its client's patience.
constexpr std::size_t kMostQuestions = 3;

}  // namespace

void HostSurvey::wanted_by(NodeId client, Duration drops_ago) {
  if (const auto same = std::ranges::find(questions_, drops_ago, &Question::drops_ago);
      same != questions_.end()) {
    same->clients.insert(client);
  } else if (drops_ago == 0s || questions_.size() < kMostQuestions) {
    questions_.push_back({drops_ago, {client}});
  }
}

bool HostSurvey::is_due(Time now) const {
  return !under_way_ && !questions_.empty() && now >= began_at_ + kBetweenSurveys;
}

void HostSurvey::begin(Time now, const std::vector<HostId>& hosts, Outbox& out) {
  under_way_ = true;
  began_at_ = now;
  awaited_ = {hosts.begin(), hosts.end()};
  for (const HostId host : hosts)
    out.send(node_of(host), RecordRequest{.events = false, .drops_ago = questions_.front().drops_ago});
}

void HostSurvey::take(HostId host, Record record) {
  if (awaited_.erase(host) > 0) found_.hosts.push_back({host, std::move(record)});
}

Time HostSurvey::advance(Time now, Outbox& out) {
  if (!under_way_) return questions_.empty() ? kNever : began_at_ + kBetweenSurveys;
  if (!awaited_.empty() && now < began_at_ + kSurveyPatience) return began_at_ + kSurveyPatience;
  for (const NodeId client : questions_.front().clients) out.send(client, found_);
  questions_.pop_front();
  found_ = {};
  awaited_.clear();
  under_way_ = false;
  return questions_.empty() ? kNever : std::max(now, began_at_ + kBetweenSurveys);
}

}  // namespace heliostat
