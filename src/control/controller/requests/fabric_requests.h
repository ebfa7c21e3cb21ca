// How a leader serves new settings and growth. A growth that has been acknowledged is never withdrawn, and
// the drains always fit it, since nobody can tell when an operator will restart the cluster with it.
#pragma once

#include "control/controller/requests/path_counts.h"
#include "control/controller/state/committed_state.h"
#include "protocol/node.h"

namespace heliostat {

Result<FabricEntry> fabric_entry(const Site& site, PathCounts& counts, const CommittedState& state,
                                 RequestId id, const ApplyFabric& request);
// The answer to one that has committed.
OperatorReply fabric_outcome(const CommittedState& state, const ApplyFabric& request);

// The sizes that the log is ready for, beyond the present one.
std::vector<Growth> growths_ahead(const CommittedFacts& facts);

// Such as "24 ToRs". It names the spines too if they are more than the fabric has.
std::string size_in_words(const Growth& growth, const Fabric& present);

// Of a backup's growths that the log lacks. `drains` are those after the restore.
struct RestoredGrowths {
  std::vector<Growth> added;
  std::vector<Growth> left_out;  // Those that the drains do not fit, or that are too many.
};
RestoredGrowths restore_growths(const Site& site, PathCounts& counts, const CommittedFacts& facts,
                                const DrainSet& drains, const std::vector<Growth>& saved);

// Whether draining the part can leave a pair without a static or rotor path.
bool takes_paths(const Fabric& fabric, const Drain& part);
// Whether the hosts then route around it. The always-on network of real ToRs is drained in its own routing.
inline bool is_routed_around(const Site& site, const Drain& part) {
  return !site.real_tors && takes_paths(site.fabric, part);
}
// `drains` are all that there would be, with `added`.
Result<> check_growths_allow(const Site& site, PathCounts& counts, const CommittedFacts& facts,
                             const DrainSet& drains, const Drain& added);
// Fails if, with `drains` in place of the log's, a growth would give a drained host a ToR that is not
// drained.
Result<> check_hosts_fit_growths(const Site& site, const CommittedFacts& facts, const DrainSet& drains);
// Whether checking the request means working out the wiring of a larger fabric, which takes long.
bool weighs_growth(const Site& site, const CommittedFacts& facts, const OperatorRequest& request);

}  // namespace heliostat
