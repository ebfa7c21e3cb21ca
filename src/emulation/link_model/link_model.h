#pragma once

#include <deque>

#include "emulation/link_model/link_rates.h"
#include "emulation/link_model/rotor_solver.h"
#include "emulation/link_model/source_queues.h"
#include "emulation/link_model/static_solver.h"
#include "protocol/node.h"

namespace heliostat {

// The load on every rotor and static link of a small fabric, a little in the past.
//
// A real ToR sees its transit at once, but frames bring it a period or more late. So hosts tell each other
// their steps, and each works out from all of them what its own ToRs relayed, could send, and lost further
// on. No bytes pass through here: news that is late or lost only makes the fabric seem less loaded.
class LinkModel {
 public:
  // How far it usually stays behind the host's clock, at most.
  static Duration usual_lag(const Site& site);

  // The site outlives the model.
  LinkModel(const Site& site, HostId host);

  void set_outages(const Outages& outages);
  void hear(Time now, std::vector<LoadStep> steps, bool own);

  // Works on through the time that all ToRs have told of.
  void advance(Time now);
  [[nodiscard]] Time known_until() const { return known_until_; }
  // When to advance next, with no more news, so that `time` becomes known.
  [[nodiscard]] Time when_known(Time now, Time time) const;

  struct Stretch {
    const TorRates* rates = nullptr;  // Valid until the next advance().
    Time end;
  };
  // For the ToR at this place in the host.
  [[nodiscard]] Stretch rates_at(std::size_t index, Time time) const;

 private:
  struct Solution {
    Time start;
    std::vector<TorRates> tors;
  };

  [[nodiscard]] Time horizon(Time now) const;
  [[nodiscard]] Duration shortest_stretch() const;
  void run_stretch(Duration shortest, Time horizon);
  void solve(Duration span);
  bool losses_change_within(Duration span);
  bool redivide(bool first);
  void limit_flows_to_receivers();
  void publish();

  const Site& site_;
  HostId host_;
  Demands demands_;
  Excesses excesses_;
  IdVector<TorId, SourceQueues> sources_;
  RotorSolver rotors_;
  StaticSolver statics_;
  SourceQueues::Changes changes_;
  std::deque<Solution> solutions_;  // Never empty.

  Time clock_ = kLongAgo;
  Time known_until_ = kLongAgo;
  Time solved_at_ = kLongAgo;
  Time paid_until_ = kLongAgo;  // The work so far, at the pace that is allowed.
  Time resume_at_ = kLongAgo;
  Duration news_delay_{};
  bool idle_ = true;
  bool uncrowded_ = false;  // In the last solution, the rotors carried everything.
};

}  // namespace heliostat
