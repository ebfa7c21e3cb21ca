// What each observer saw of an episode of one flow, and which of their records count.
#pragma once

#include <boost/container/small_vector.hpp>
#include <functional>
#include <span>

#include "base/result.h"
#include "experiment/trace/import/sighting.h"

namespace heliostat {

struct Account {
  std::span<const Sighting> sightings;
  Bytes bytes;
};

using Accounts = boost::container::small_vector<Account, 4>;

// Calls `take` with each observer's sightings, which must lie together.
void for_each_observer(std::span<Sighting> all, auto&& take) {
  for (auto first = all.begin(); first != all.end();) {
    const auto end = std::ranges::upper_bound(first, all.end(), first->observer, {}, &Sighting::observer);
    take(std::span(first, end));
    first = end;
  }
}

// The fullest account first.
Accounts accounts_of(std::span<Sighting> by_observer);

using Judgement = std::function<Result<>(const Sighting&, bool counts)>;
// Calls `take` for each, until that fails.
Result<> judge_sightings(std::span<Sighting> by_observer, const Judgement& take);
Bytes bytes_that_count(std::span<Sighting> by_observer);

// Packets that enter or leave by one interface may have been sprayed evenly over the others.
bool are_forked(const Account& one, const Account& other);

// Views that count exactly the same bytes saw the same packets, unless they fork.
bool are_plainly_copies(const Accounts& accounts, bool by_crossing);

bool nearly_equal(Bytes a, Bytes b);

}  // namespace heliostat
