// Keeps a leader that a forced resume has replaced from serving operators.
#pragma once

#include <algorithm>
#include <map>
#include <optional>

#include "control/consensus/raft.h"
#include "control/controller/state/committed_state.h"
#include "protocol/generation.h"
#include "protocol/node.h"

namespace heliostat {

// The replicas that a forced resume gave up may be a majority, and still elect and confirm a leader. Only the
// demand-aware switches hear both sides. So before each request, enough of them must say that they still
// accept this leader's token: half in a cluster that was never forced, and more than half otherwise. Any two
// generations then share a switch, which refuses the earlier. It counts for the later only once that is on
// its disk.
//
// Survivors that reach only half of the switches cannot serve, but must still shut out those that they gave
// up, which may start again beside the other half. So exactly half are enough only for a leader that is known
// to be current, which no replica is when it starts (spec/given_up.pml).
//
// A blank switch may have forgotten a later generation, so it counts only once the leader has vouched for it
// (spec/vouching.pml). One that was rolled back with its whole disk cannot tell, so any other process that
// has heard of the later generation stops this leader too (spec/returning.pml).
//
// A switch that a growth adds is blank too, and replicas that were given up may still go by the switches
// before it. So it is vouched for only once more than half of those accept this leader. The quorum thus grows
// by one switch at a time, and those of any two sizes share a switch (spec/forced.pml).
class SwitchQuorum {
 public:
  struct Round {
    std::uint64_t number = 0;
    Time deadline;
  };

  SwitchQuorum(const Fabric& fabric, Time now, Token token);

  void set_origin(const Origin& origin) { origin_ = origin; }
  void take(Time now, SpineId spine, const SwitchStatus& status);
  // The latest that any process has told this replica of.
  void set_known_resume(AcceptedResume resume) { known_ = resume; }
  [[nodiscard]] bool later_generation_has_served() const;
  // Whether that switch belongs to a later generation, another log or later voters.
  [[nodiscard]] bool is_refused_by(SpineId spine) const { return outranks(answers_.at(spine)); }
  // Calls this leader current, and vouches for the blank switches, once something shows that it has not been
  // given up.
  void vouch(Time now, Raft& raft, const CommittedState& state);
  // Does so on an operator's word, if requests wait for nothing else. Says whether they did.
  bool vouch_for_operator(Time now, Raft& raft);
  // Asks the switches that have not answered the last round, and takes over those that missed resumes.
  void advance(Time now, Outbox& out);

  Round start_round(Time now);
  // Empty while it is too soon to say.
  [[nodiscard]] std::optional<Result<>> outcome(Time now, Round round) const;
  // Why a round would fail now, and what would fix it. Empty if it would not.
  [[nodiscard]] std::string refusal(Time now) const;
  // Whether it would fail, and a switch refuses this leader or its successor is known.
  [[nodiscard]] bool superseded(Time now) const { return outranked_by() != Token() && !refusal(now).empty(); }
  // Whether it would succeed, by answers that the switches have really given.
  [[nodiscard]] bool accepted(Time now) const;
  // A token that outranks all that credible switches refuse this leader for, and its known successor; or 0.
  [[nodiscard]] Token outranked_by() const;
  // Whether the switches that refuse this leader all belong to other logs, which its own has replaced.
  // Most of their voters are then its own.
  [[nodiscard]] bool refused_only_for_replaced_logs() const;
  // The latest Origin::resumed_at that a switch holds.
  [[nodiscard]] Time last_resume() const;
  // Adds the generations that the switches hold.
  [[nodiscard]] Resume heard_by(Resume resume) const;

 private:
  struct Answer {
    Token token;
    std::uint64_t round = 0;
    Time at;
    Origin origin;
    bool remembers = true;
    Incarnation blank;    // Its boot, while it says that it is blank.
    Incarnation vouched;  // The last boot for which this leader has vouched.
    bool added = false;   // By a growth.

    [[nodiscard]] bool in_doubt() const { return blank != Incarnation() && blank != vouched; }
  };
  // Questions to the switches and the replicas, from after the last blank boot was heard.
  struct Inquiry {
    std::uint64_t round = 0;
    Raft::Ticket ticket;
  };

  [[nodiscard]] std::size_t count(const auto& test) const {
    return static_cast<std::size_t>(std::ranges::count_if(answers_ | std::views::values, test));
  }
  // The fewest switches that show that no resume has given this leader up.
  [[nodiscard]] std::size_t witnesses_needed() const;
  [[nodiscard]] std::size_t needed() const {
    return std::max(switches_needed(answers_.size(), token_), witnesses_needed());
  }
  // Whether requests wait only for this leader to be known as current.
  [[nodiscard]] bool lacks_only_currency(std::size_t accepting) const;
  void review_currency(Raft& raft);
  // Whether the known resume gave this leader up. One with an earlier date may itself have been given up.
  [[nodiscard]] bool has_successor() const;
  // One process that has seen this leader's successors serve outweighs any number of switches that have not.
  [[nodiscard]] bool vetoed() const;
  [[nodiscard]] bool accepts(const Answer& answer) const;
  [[nodiscard]] bool outranks(const Answer& answer) const;
  [[nodiscard]] bool has_missed_resumes(Time now, const Answer& answer) const;
  void take_over(Time now, Outbox& out);
  [[nodiscard]] std::string why_too_few(std::size_t accepting) const;

  Token token_;
  Origin origin_;
  Duration heartbeat_;
  Duration patience_;
  std::map<SpineId, Answer> answers_;
  AcceptedResume known_;
  bool current_ = false;  // As in Raft::known_current().
  Round last_;
  std::optional<Inquiry> inquiry_;
  std::optional<Round> before_taking_over_;
  Time take_over_at_ = kLongAgo;  // When the next such round may start.
  Time doubted_at_ = kLongAgo;    // When the last blank boot was first heard.
  Time ask_at_ = kNever;
};

}  // namespace heliostat
