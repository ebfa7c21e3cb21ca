#pragma once

#include <optional>
#include <vector>

#include "fabric/layout.h"
#include "protocol/reports.h"
#include "protocol/route_ranking.h"

namespace heliostat {

// A few collectors beside a host's home, to which it stays connected. The best of them gets a copy of each
// urgent report, and the host itself when its own collector fails. Two fixed collectors would too often both
// be slow. So the host calls all the spares at once, and ranks them by how far each answer trails the first.
class SpareCollectors {
 public:
  SpareCollectors(const Layout& layout, HostId host, Time now);

  // Returns those that are to be sent an empty report now. They do not include `own`.
  std::vector<std::uint32_t> call(Time now, std::uint32_t own);
  void heard(Time now, std::uint32_t collector, const ReportsHeard& heard);
  void disconnected(std::uint32_t collector);
  // Empty unless one other than `own` has answered, and is heard by the leader. Calls come more often for a
  // while after this.
  std::optional<std::uint32_t> choose(Time now, std::uint32_t own);

 private:
  struct Spare {
    std::uint32_t collector = 0;
    bool usable = false;
    bool owes_answer = false;
  };

  void set_usable(std::size_t index, bool usable);
  void rank(Time now);

  std::vector<Spare> spares_;
  RouteRanking ranking_;
  Time called_at_;
  Time first_answer_at_ = kNever;  // To that call.
  Time chosen_at_ = kLongAgo;
};

}  // namespace heliostat
