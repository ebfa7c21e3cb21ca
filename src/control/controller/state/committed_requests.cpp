// The requests that the committed state remembers, so that a repeat has no effect.
#include <algorithm>

#include "control/controller/state/committed_state.h"

namespace heliostat {
namespace {

constexpr std::size_t kRecentRequests = 1024;

}  // namespace

Result<> CommittedState::take(Token /*term*/, const RunEntry& entry) {
  trail_.begin_run(entry.first, entry.at);
  return {};
}

// The last schedule stays among the recent ones, as its client may wait for as long as it runs.
void CommittedState::remember(RequestId id, RequestEnd end) {
  if (!trail_.runs.empty() && facts_.history.announces(id)) ++trail_.runs.back().committed;
  facts_.history.committed(id, facts_.epoch);
  std::vector<RememberedRequest>& requests = facts_.requests;
  std::erase_if(requests, [&](const RememberedRequest& known) { return known.id == id; });
  if (requests.size() > kRecentRequests) {
    const auto oldest = requests.begin() + (requests.front().id == facts_.last_schedule ? 1 : 0);
    facts_.older_requests.add(*oldest);
    requests.erase(oldest);
  }
  requests.push_back({id, end});
}

// Only a renewal has no record. Those from before the first run stay with the other requests, where the
// snapshots and backups of that time have them.
void CommittedState::remember_reserving(RequestId id) {
  if (trail_.runs.empty() || facts_.history.announces(id)) return remember(id);
  ++trail_.runs.back().committed;
  trail_.renewals.add({id});
}

void CommittedState::await_holding(UnheldRequest request) {
  remember(request.id, RequestEnd::kOpen);
  if (followed_.size() >= kMostWatchedUnasked) followed_.erase(followed_.begin());
  followed_.push_back(std::move(request));
}

// Only the first word on how a request ended counts.
void CommittedState::close(RequestId id, RequestEnd end) {
  std::erase_if(followed_, [&](const UnheldRequest& request) { return request.id == id; });
  if (is_open(id)) remember(id, end);
}

const RememberedRequest* CommittedState::find_request(RequestId id) const {
  const RememberedRequest* known = find_remembered(facts_.requests, facts_.older_requests, id);
  return known != nullptr ? known : trail_.renewals.find(id);
}

}  // namespace heliostat
