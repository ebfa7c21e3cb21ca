#pragma once

#include <nlohmann/json.hpp>
#include <set>

#include "control/operator/survey.h"
#include "fabric/drain.h"

namespace heliostat {

struct CutOff {
  std::vector<std::string> names;
  std::vector<NodeId> alone;  // Hosts that reach no spine.
  BrokenLinks links;
};

// A broken link has two ends. It is put down to the host if that reaches no spine while another host does,
// and otherwise to the spine.
CutOff find_cut_off(const Site& site, const Survey& survey, const std::set<NodeId>& drained);

// The fields of a status that only the switches and ToR hosts can tell: `dark_link_packets`, `drops`,
// `faults`, `cut_off` and `unreachable_pairs`. Nothing is held against the `drained` nodes and parts.
nlohmann::ordered_json paths_json(const Site& site, const Survey& survey,
                                  const std::set<NodeId>& drained = {}, const DrainSet& parts = {});

// The switches, and then the ToR hosts.
std::vector<NodeId> switches_and_hosts(const Site& site);

// A ToR host's name comes with its ToRs.
std::string described(const Layout& layout, NodeId node);

}  // namespace heliostat
