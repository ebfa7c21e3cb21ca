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
// All hosts may be starting at once, so each call adds only one spare, and calls are rare on a slow network.
class SpareCollectors {
 public:
  SpareCollectors(const Layout& layout, HostId host, Time now);

  // Returns those that are to be sent an empty report now. They do not include `own`.
  std::vector<std::uint32_t> call(Time now, std::uint32_t own);
  void heard(Time now, std::uint32_t collector, const ReportsHeard& heard);
  void disconnected(std::uint32_t collector);
  // Empty unless one other than `own` has answered, and is heard by the leader.
  std::optional<std::uint32_t> choose(Time now, std::uint32_t own);
  // The host has copies to send, so calls come more often for a while.
  void note_use(Time now) { used_at_ = now; }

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
  Duration trip_{};                // Of the last first answer,
  Duration earlier_trip_{};        // and of the one before.
  std::size_t introduced_ = 0;     // How many of the spares have been called.
  Time used_at_ = kLongAgo;
};

}  // namespace heliostat
