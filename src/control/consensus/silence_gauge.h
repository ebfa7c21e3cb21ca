// How long a follower bears its leader's silence.
#pragma once

#include <algorithm>
#include <optional>

#include "base/ids.h"
#include "base/units.h"

namespace heliostat {

// The election timeout must outlast the stalls of a busy machine, and on a quiet one most of it is wasted. A
// long stall seldom comes without shorter ones. So the timeout is three times the longest recent silence,
// between `shortest` and `longest`. It is `longest` unless the log is growing steadily: in an idle cluster
// nobody waits for an election, and a sudden burst is when a leader stalls.
class SilenceGauge {
 public:
  SilenceGauge(Duration heartbeat, Duration shortest, Duration longest)
      : heartbeat_(heartbeat), shortest_(shortest), longest_(longest) {}

  // Times the leader's silence from `since` until it is next heard from.
  void await(ReplicaId leader, Time since) { awaited_ = {leader, since}; }
  // Takes any message, since a leader that was deposed in a stall shows only afterwards how long that was.
  void heard_from(Time now, ReplicaId peer);
  void saw_append(Time now, bool has_proposal, Duration wary_for);
  // It has died or resigned, so its silence is no stall.
  void forget_leader() { awaited_.reset(); }
  void term_changed();

  // After a needless election, the timeout is `longest` for a while. Leaders pass that on.
  [[nodiscard]] Duration wary_for(Time now) const { return std::max(now, wary_until_) - now; }
  [[nodiscard]] Duration timeout(Time now) const;

 private:
  struct Awaited {
    ReplicaId leader;
    Time since;
  };

  [[nodiscard]] Duration by_record(Time now) const;

  Duration heartbeat_;
  Duration shortest_;
  Duration longest_;
  std::optional<Awaited> awaited_;
  std::optional<Awaited> deposed_;
  Duration raised_to_{};
  Time raised_at_;
  Time wary_until_;
  Time proposal_at_ = kLongAgo;
  Time busy_since_;
};

}  // namespace heliostat
