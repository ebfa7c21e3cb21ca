#include "control/controller/cluster/link_gauge.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace heliostat {
namespace {

Duration lower_median(std::vector<Duration> spans) {
  std::ranges::sort(spans);
  return spans.empty() ? 0s : spans[(spans.size() - 1) / 2];
}

}  // namespace

LinkGauge::LinkGauge(const Site& site, ReplicaId self) : self_(node_of(self)) {
  for (const ReplicaId id : id_range<ReplicaId>(0, kMaxReplicas)) links_.push_back({node_of(id)});
  for (const SpineId spine : site.fabric.spines(SpineKind::kDemandAware)) links_.push_back({node_of(spine)});
  for (std::uint32_t index = 0; index < site.layout.collectors; ++index)
    links_.push_back({{Role::kCollector, index}});
  std::ranges::sort(links_, {}, &Link::node);
}

void LinkGauge::ask(Time now, ReplicaSet voters, std::optional<Reach> reach, Outbox& out) {
  voters_ = voters;
  if (rounds() == kRounds) rounds_.pop_front();
  rounds_.push_back({now, std::vector(links_.size(), kOpen)});
  for (Link& link : links_) {
    const bool replica = link.node.role == Role::kController;
    link.asked = !replica || (link.node != self_ && voters.has(ReplicaId(link.node.index)));
    if (!link.asked) continue;
    link.silent_rounds = std::min(link.silent_rounds + 1, kRounds);
    out.send(link.node, Echo{.asked_at = now, .reach = replica ? reach : std::nullopt});
  }
}

void LinkGauge::take(Time now, NodeId from, const Echo& answer) {
  const auto link = std::ranges::lower_bound(links_, from, {}, &Link::node);
  // Such a time is by the clock of an earlier boot.
  if (link == links_.end() || link->node != from || answer.asked_at > now || answer.asked_at < now - 1min)
    return;
  link->silent_rounds = 0;
  link->last_took = now - answer.asked_at;
  if (answer.connection) {
    std::deque<ConnectionState>& states = link->states;
    // A new connection counts afresh.
    if (!states.empty() && (answer.connection->packets < states.back().packets ||
                            answer.connection->resent < states.back().resent))
      states.clear();
    states.push_back(*answer.connection);
    if (std::ssize(states) > kRounds + 1) states.pop_front();
  }
  const auto round = std::ranges::find(rounds_, answer.asked_at, &Round::at);
  if (round == rounds_.end()) return;
  Duration& took = round->took[link - links_.begin()];
  took = std::min(took, now - answer.asked_at);
}

void LinkGauge::forget() {
  rounds_.clear();
  for (Link& link : links_) link = {link.node};
}

std::optional<Duration> LinkGauge::quickest(std::size_t link) const {
  Duration least = kOpen;
  for (const Round& round : rounds_) least = std::min(least, round.took[link]);
  return least != kOpen ? least : links_[link].last_took;
}

Reach LinkGauge::reach(Time now, int patience, Duration tolerance) const {
  Reach reach;
  // Of each link that is in reach. One that has yet to answer has taken at least as long as the last round.
  std::vector<std::optional<Duration>> bases(links_.size());
  for (std::size_t index = 0; index < links_.size(); ++index) {
    const Link& link = links_[index];
    if (!link.asked || link.silent_rounds >= patience) continue;
    bases[index] = quickest(index).value_or(std::min<Duration>(now - asked_at(), 1min));
    if (link.node.role == Role::kSwitch) ++reach.switches;
    if (link.node.role == Role::kCollector) ++reach.collectors;
  }
  if (rounds() < 2) return reach;
  std::vector<Duration> delays;
  delays.reserve(rounds_.size());
  for (const Round& round : rounds_) delays.push_back(to_fabric(now, round, bases));
  // One bad round may be a hiccup of this replica's, in the middle of the answers.
  const Duration sum = std::reduce(delays.begin(), delays.end()) - std::ranges::max(delays);
  reach.delay = to_majority() + sum / (rounds() - 1);
  reach.straggling_percent = straggling_percent(now, bases, tolerance);
  reach.resent_percent = resent_percent(bases);
  return reach;
}

// It is a share of the packets, since a leader's connections carry more of them than a voter's. As with
// stragglers, the worst link is left out.
std::uint8_t LinkGauge::resent_percent(Bases bases) const {
  constexpr std::int64_t kPacketsPerTrip = 2;
  std::int64_t links = 0;
  std::int64_t all = 0;
  std::int64_t most = 0;
  for (std::size_t link = 0; link < bases.size(); ++link) {
    const std::deque<ConnectionState>& states = links_[link].states;
    if (!bases[link] || links_[link].node.role == Role::kController || states.empty()) continue;
    const std::int64_t packets = states.back().packets - states.front().packets;
    const std::int64_t resent = states.back().resent - states.front().resent;
    const std::int64_t percent = std::min<std::int64_t>(
        100 * kPacketsPerTrip * resent / std::max(packets, kPacketsPerTrip * kRounds), 100);
    ++links;
    all += percent;
    most = std::max(most, percent);
  }
  return static_cast<std::uint8_t>(links < 2 ? 0 : (all - most) / (links - 1));
}

Duration LinkGauge::Round::excess(Time now, std::size_t link, Duration base) const {
  return std::clamp<Duration>(std::min(took[link], now - at) - base, 0s, 1min);
}

Duration LinkGauge::Round::common_excess(Time now, Bases bases) const {
  Duration common = kOpen;
  for (std::size_t link = 0; link < bases.size(); ++link) {
    if (const std::optional<Duration> base = bases[link]) common = std::min(common, excess(now, link, *base));
  }
  return common;
}

// Losses at this replica's end show on all its links, so the worst is left out. So are long waits: they add
// to the delay, and one silence would count in every round. Late answers count once a prompt one follows, as
// the link may have turned slow for good.
std::uint8_t LinkGauge::straggling_percent(Time now, Bases bases, Duration tolerance) const {
  constexpr int kLongestInTolerances = 6;
  std::vector<Duration> common;
  common.reserve(rounds_.size());
  for (const Round& round : rounds_) common.push_back(round.common_excess(now, bases));
  int links = 0;
  int all = 0;
  int most = 0;
  for (std::size_t link = 0; link < bases.size(); ++link) {
    const std::optional<Duration> base = bases[link];
    if (!base || links_[link].node.role == Role::kController) continue;
    int stragglers = 0;
    int in_a_row = 0;
    for (std::size_t index = 0; index < rounds_.size(); ++index) {
      const Duration late = rounds_[index].took[link] - *base - common[index];
      if (late <= tolerance) {
        stragglers += std::exchange(in_a_row, 0);
      } else if (late <= kLongestInTolerances * tolerance) {
        ++in_a_row;
      }
    }
    ++links;
    all += stragglers;
    most = std::max(most, stragglers);
  }
  return static_cast<std::uint8_t>(links < 2 ? 0 : 100 * (all - most) / ((links - 1) * rounds()));
}

// A retarget comes in from a collector and goes out to a switch, which is half of a round trip to each.
Duration LinkGauge::to_fabric(Time now, const Round& round, Bases bases) const {
  const Duration common = round.common_excess(now, bases);
  Duration delay{};
  for (const Role role : {Role::kSwitch, Role::kCollector}) {
    Duration sum{};
    std::int64_t count = 0;
    for (std::size_t link = 0; link < bases.size(); ++link) {
      const std::optional<Duration> base = bases[link];
      if (!base || links_[link].node.role != role) continue;
      sum += *base + round.excess(now, link, *base) - common;
      ++count;
    }
    if (count > 0) delay += sum / (2 * count);
  }
  return delay;
}

// Only by the quickest answers, or followers that stall would look better placed than their leader.
Duration LinkGauge::to_majority() const {
  std::vector<Duration> trips{0s};
  for (std::size_t index = 0; index < links_.size(); ++index) {
    const Link& link = links_[index];
    if (link.node.role != Role::kController || !link.asked || link.silent_rounds == kRounds) continue;
    if (const std::optional<Duration> trip = quickest(index)) trips.push_back(*trip);
  }
  std::ranges::sort(trips);
  return trips[std::min(voters_.majority(), trips.size()) - 1];
}

LinkGauge::Lateness LinkGauge::lateness(Time now, Duration limit) const {
  Lateness late;
  for (std::size_t link = 0; link < links_.size() && !rounds_.empty(); ++link) {
    if (!links_[link].asked || rounds_.back().took[link] <= limit) continue;
    late.any = true;
    const Duration before = rounds() == 1 ? 0s : rounds_[rounds_.size() - 2].took[link];
    late.news = late.news || before <= limit || rounds_.back().excess(now, link, before) > limit;
  }
  return late;
}

Duration LinkGauge::distance_to_switches() const {
  std::vector<Duration> trips;
  for (std::size_t link = 0; link < links_.size(); ++link) {
    const std::optional<Duration> trip =
        links_[link].node.role == Role::kSwitch ? quickest(link) : std::nullopt;
    if (trip) trips.push_back(*trip);
  }
  return lower_median(std::move(trips));
}

Duration LinkGauge::write_cycle() const {
  std::vector<Duration> cycles;
  for (const Link& link : links_) {
    if (link.node.role == Role::kSwitch && !link.states.empty())
      cycles.push_back(link.states.back().write_cycle);
  }
  return lower_median(std::move(cycles));
}

}  // namespace heliostat
