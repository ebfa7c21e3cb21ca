// The requests that the committed state remembers, so that a repeat has no effect.
#include <algorithm>

#include "control/controller/state/committed_state.h"

namespace heliostat {
namespace {

constexpr std::size_t kRecentRequests = 1024;

}  // namespace

// The last schedule stays among the recent ones, as its client may wait for as long as it runs.
void CommittedState::remember(RequestId id, bool unfinished) {
  facts_.history.committed(id, facts_.epoch);
  std::vector<RememberedRequest>& requests = facts_.requests;
  std::erase_if(requests, [&](const RememberedRequest& known) { return known.id == id; });
  if (requests.size() > kRecentRequests) {
    const auto oldest = requests.begin() + (requests.front().id == facts_.last_schedule ? 1 : 0);
    facts_.older_requests.add(*oldest);
    requests.erase(oldest);
  }
  requests.push_back({id, unfinished});
}

const RememberedRequest* CommittedState::find_request(RequestId id) const {
  return find_remembered(facts_.requests, facts_.older_requests, id);
}

}  // namespace heliostat
