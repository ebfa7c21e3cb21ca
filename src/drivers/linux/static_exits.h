// Chooses where a Linux ToR's packets are counted and diverted. Each packet must pass just one such place,
// and nothing that protects it may come after that: no tunnel, which may encipher it, and no filter.
#pragma once

#include "drivers/linux/egress_filters.h"
#include "drivers/tors_file.h"

namespace heliostat {

struct StaticExits {
  std::vector<std::string> names;    // Of interfaces.
  std::vector<std::string> guarded;  // Those whose packets are only counted.
  std::vector<std::string> limits;   // A clause for each of those.
};

bool is_tunnel(const LinkState& link);
// The interface, and all that its frames may pass on their way out. Beneath a tunnel, they are inside its
// own.
std::vector<const LinkState*> way_out(const LinkState& exit, const LinkStates& links, bool beneath_tunnels);

// `enciphering` has the indexes of the cards that do IPsec themselves.
Result<StaticExits> choose_exits(const RealTor& tor, TorId self, const LinkStates& links,
                                 const std::set<unsigned>& enciphering, EgressFilters& filters);

}  // namespace heliostat
