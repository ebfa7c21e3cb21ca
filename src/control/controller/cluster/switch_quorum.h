// Keeps a leader that a forced resume has replaced from serving operators.
#pragma once

#include <map>
#include <optional>

#include "protocol/node.h"

namespace heliostat {

// The replicas that a forced resume gave up may be a majority, and still elect and confirm a leader. Only the
// demand-aware switches hear both sides. So before each request, enough of them must say that they still
// accept this leader's token: half in a cluster that was never forced, and more than half otherwise. Any two
// generations then share a switch, which refuses the earlier. It counts for the later only once that is on
// its disk.
class SwitchQuorum {
 public:
  struct Round {
    std::uint64_t number = 0;
    Time deadline;
  };

  SwitchQuorum(const Fabric& fabric, Time now, Token token);

  void set_origin(Origin origin) { origin_ = origin; }
  void take(Time now, SpineId spine, const SwitchStatus& status);
  // Whether that switch belongs to a later generation, another log or later voters.
  [[nodiscard]] bool is_refused_by(SpineId spine) const { return outranks(answers_.at(spine)); }
  // Asks the switches that have not answered the last round.
  void advance(Time now, Outbox& out);

  Round start_round(Time now);
  // Empty while it is too soon to say.
  [[nodiscard]] std::optional<Result<>> outcome(Time now, Round round) const;
  // Why a round would fail now, and what would fix it. Empty if it would not.
  [[nodiscard]] std::string refusal(Time now) const;
  // Whether it would fail, and a switch refuses this leader.
  [[nodiscard]] bool superseded(Time now) const { return outranked_by() != Token() && !refusal(now).empty(); }
  // Whether it would succeed, by answers that the switches have really given.
  [[nodiscard]] bool accepted(Time now) const;
  // A token that outranks all that credible switches refuse this leader for, or 0.
  [[nodiscard]] Token outranked_by() const;
  // Whether the switches that refuse this leader all belong to other logs, which its own has replaced.
  [[nodiscard]] bool refused_only_for_replaced_logs() const;
  // The latest Origin::resumed_at that a switch holds.
  [[nodiscard]] Time last_resume() const;

 private:
  struct Answer {
    Token token;
    std::uint64_t round = 0;
    Time at;
    Origin origin;
    bool remembers = true;
  };

  [[nodiscard]] bool accepts(const Answer& answer) const;
  [[nodiscard]] bool outranks(const Answer& answer) const;
  [[nodiscard]] std::string why_too_few(std::size_t accepting) const;

  Token token_;
  Origin origin_;
  Duration heartbeat_;
  Duration patience_;
  std::size_t needed_;
  std::map<SpineId, Answer> answers_;
  Round last_;
  Time ask_at_ = kNever;
};

}  // namespace heliostat
