#pragma once

#include <deque>

#include "protocol/node.h"

namespace heliostat {

// Times one replica's round trips to the demand-aware switches, the collectors and the other voters, in
// rounds. It keeps the last few.
//
// A slow link delays every answer, a lossy one some, and a cut one all of them for good, so a question that
// is still open counts for as long as it has waited. Silence is counted in rounds, and what all the answers
// of a round have in common is left out. So a replica that was itself busy or paused blames no link.
class LinkGauge {
 public:
  static constexpr int kRounds = 7;

  LinkGauge(const Site& site, ReplicaId self);

  // Starts a round. The voters' questions carry `reach`.
  void ask(Time now, ReplicaSet voters, std::optional<Reach> reach, Outbox& out);
  void take(Time now, NodeId from, const Echo& answer);
  void forget();

  [[nodiscard]] int rounds() const { return static_cast<int>(rounds_.size()); }
  [[nodiscard]] Time asked_at() const { return rounds_.empty() ? kLongAgo : rounds_.back().at; }
  // The switches and collectors that have been silent for `patience` rounds count as out of reach. An answer
  // straggles if it is later than usual by over `tolerance`.
  [[nodiscard]] Reach reach(Time now, int patience, Duration tolerance) const;
  // Whether some answer of the last round has taken longer than `limit`, and whether that node's had not
  // before, or had been quicker by that much.
  struct Lateness {
    bool any = false;
    bool news = false;
  };
  [[nodiscard]] Lateness lateness(Time now, Duration limit) const;
  // The median of the switches' quickest round trips.
  [[nodiscard]] Duration distance_to_switches() const;
  // The median over the switches, as in ConnectionState.
  [[nodiscard]] Duration write_cycle() const;

 private:
  static constexpr Duration kOpen = Duration::max();

  // The quickest round trip of each link that is in reach.
  using Bases = std::span<const std::optional<Duration>>;

  struct Link {
    NodeId node;
    bool asked = true;  // A replica is only while it is another voter.
    int silent_rounds = 0;
    std::optional<Duration> last_took;
    std::deque<ConnectionState> states;  // By its last few answers.
  };
  struct Round {
    Time at;
    std::vector<Duration> took;  // By link.

    [[nodiscard]] Duration excess(Time now, std::size_t link, Duration base) const;
    [[nodiscard]] Duration common_excess(Time now, Bases bases) const;
  };

  // Empty if it has never answered.
  [[nodiscard]] std::optional<Duration> quickest(std::size_t link) const;
  [[nodiscard]] Duration to_majority() const;
  [[nodiscard]] std::uint8_t resent_percent(Bases bases) const;
  [[nodiscard]] Duration to_fabric(Time now, const Round& round, Bases bases) const;
  [[nodiscard]] std::uint8_t straggling_percent(Time now, Bases bases, Duration tolerance) const;

  NodeId self_;
  std::vector<Link> links_;  // Sorted.
  std::deque<Round> rounds_;
  ReplicaSet voters_;
};

}  // namespace heliostat
