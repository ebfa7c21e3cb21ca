#pragma once

#include "emulation/link_model/link_model.h"
#include "emulation/link_model/link_solver.h"
#include "emulation/links/clock_offset.h"

namespace heliostat {

// The link model's end of the exchange with the hosts. It runs the model as far as all busy hosts have
// reported, and answers each with the rates of its ToRs. The model keeps the time of its own spine.
class LinkService final : public LinkSolver {
 public:
  // The site outlives this.
  explicit LinkService(const Site& site);

  void hear(HostId from, LoadReport report) override;
  Time advance(Time now, const Answer& answer) override;

 private:
  struct Host {
    std::uint64_t next_report = 0;  // 0 until it restates.
    std::uint64_t refused = 0;
    std::uint64_t answers = 0;
    bool continues = false;
    Time heard_at = kLongAgo;
    Time asked_at = kLongAgo;  // To restate.
    Time reported_until = kLongAgo;
    Time answered_until = kLongAgo;  // By its own clock.
    std::vector<SpineId> down_spines;
    std::vector<HostId> down_hosts;
    DrainSet drains;
    ClockOffset clock;
  };

  void take(Time now, HostId from, LoadReport& report);
  void forget_silent_hosts(Time now);
  void vote_on_outages();
  // Sets `due_` to when it will move with no more reports.
  Time horizon(Time now);
  void answer_hosts(const Answer& answer);

  const Site& site_;
  Duration period_;
  LinkModel model_;
  IdVector<HostId, Host> hosts_;
  std::vector<std::pair<HostId, LoadReport>> inbox_;
  Outages outages_;
  bool must_vote_ = false;
  Time resume_at_ = kLongAgo;
  Time busy_since_ = kNever;
  Time due_ = kNever;
};

}  // namespace heliostat
