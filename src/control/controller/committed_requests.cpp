// The requests that the committed state remembers, so that a repeat has no effect.
#include <algorithm>

#include "control/controller/committed_state.h"

namespace heliostat {
namespace {

constexpr std::size_t kRequestsKept = 1024;

}  // namespace

// The last schedule is never forgotten, as its client may wait for as long as it runs.
void CommittedState::remember(RequestId id, bool unfinished) {
  facts_.history.committed(id, facts_.epoch);
  std::vector<RememberedRequest>& requests = facts_.requests;
  std::erase_if(requests, [&](const RememberedRequest& known) { return known.id == id; });
  if (requests.size() > kRequestsKept)
    requests.erase(requests.begin() + (requests.front().id == facts_.last_schedule ? 1 : 0));
  requests.push_back({id, unfinished});
}

const RememberedRequest* CommittedState::find_request(RequestId id) const {
  const auto found = std::ranges::find(facts_.requests, id, &RememberedRequest::id);
  return found == facts_.requests.end() ? nullptr : &*found;
}

}  // namespace heliostat
