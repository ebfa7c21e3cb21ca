// What a restore does to a log. Wiring, pins and the pause go back to the backup. Credentials, drains and
// settings only go forward, since they stand for facts outside the cluster.
#pragma once

#include <fmt/format.h>

#include <functional>
#include <ranges>

#include "control/controller/requests/backup.h"
#include "control/controller/requests/leader_view.h"
#include "control/controller/requests/path_counts.h"
#include "protocol/node.h"

namespace heliostat {

struct RestorePlan {
  RestoreEntry entry;
  // For the operator: where the cluster will differ from the backup, and what else than its wiring changes.
  std::vector<std::string> notes;

  // Adds one that names the first few of `items`, if there are any.
  template <class Item, class Name = std::identity>
  void note(std::string_view what, const std::vector<Item>& items, Name name = {}) {
    constexpr std::size_t kMostNamed = 16;
    if (items.empty()) return;
    std::vector<std::string> names;
    for (const Item& item : items | std::views::take(kMostNamed)) names.push_back(std::invoke(name, item));
    if (items.size() > kMostNamed) names.push_back(fmt::format("and {} more", items.size() - kMostNamed));
    notes.push_back(fmt::format("{}: {}", what, fmt::join(names, ", ")));
  }
};

// Fails if the backup does not fit the fabric, or unless the request allows it, if it is another cluster's or
// lacks requests of this log.
Checked<RestorePlan> plan_restore(const Site& site, PathCounts& counts, const CommittedState& state,
                                  const BackupOrigin& here, Time now, RequestId id, const Restore& request);
// The hosts have been using the parts whose drains come back, unless those are off. So they wait for room as
// new ones do.
void await_room(const LeaderView& view, RestorePlan& plan);

}  // namespace heliostat
