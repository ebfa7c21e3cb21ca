#include "control/controller/cluster/succession.h"

#include "control/controller/cluster/link_rounds.h"
#include "protocol/generation.h"
#include "protocol/pace.h"

namespace heliostat {
namespace {

constexpr Duration kMemory = 1s;
constexpr Duration kSlowFor = 2s;
// A voter starts a round after its leader. It gives a node up sooner, so that it never counts one that died
// for both while the leader no longer does.
constexpr int kVotersPatience = LinkGauge::kRounds - 2;
constexpr std::size_t kQuestionsKept = 64;
constexpr int kNoisePercent = 5;
// In lost time. A hand-over holds up needs too, and a shorter spell is likely to be over by itself.
constexpr Duration kLeastPrice = 200ms;
constexpr Duration kMostPrice = 27 * kLeastPrice;
constexpr Duration kPriceHalvesIn = 1min;

// Replicas of one class count as equally calm, so that all agree on an order, and noise does not change it.
int class_of(Reach reach) {
  return static_cast<int>(std::bit_width(static_cast<std::uint64_t>(reach.lost / kLeastPrice)));
}

// Taking requests comes first, and hearing demand second.
auto rank_of(Reach reach, std::size_t switches, Token term) {
  return std::tuple(reach.switches >= switches_needed(switches, term),
                    reach.switches > 0 && reach.collectors > 0, reach.switches, reach.collectors);
}

PacketBudget budget_of(const Site& site) {
  return {site.packet_budget, site.layout.hosts, site.layout.collectors};
}

bool is_cut_off(Reach one, Reach compared_to) {
  return 2 * one.switches < compared_to.switches || (one.collectors == 0 && compared_to.collectors > 0);
}

}  // namespace

// A packet budget holds back a leader's busy connections, and not a follower's idle ones.
Succession::Succession(const Site& site, ReplicaId self, const Boot& boot)
    : self_(self),
      machines_(boot.replica_machines),
      switches_(site.fabric.demand_aware.spines),
      round_(std::max(link_rounds::kLeastRound,
                      Pace(budget_of(site), site.fabric, Role::kController, Role::kSwitch).longest_gap())),
      margin_(link_rounds::kLeastMargin + 2 * write_gap(budget_of(site), site.fabric, Role::kController)),
      tolerance_(margin_ + link_rounds::kLeastMargin),
      too_slow_(std::max<Duration>({20ms, site.fabric.control.stuck_after / 2, 2 * margin_})),
      gauge_(site, self),
      stalls_(site.fabric.control.report_period) {}

void Succession::take(Time now, NodeId from, const Echo& echo, Raft& raft, Outbox& out) {
  const bool from_replica = from.role == Role::kController && from.index < kMaxReplicas;
  follow_terms(now, raft);
  raft.stand_after(calmer_voters(now));
  if (echo.is_answer) {
    gauge_.take(now, from, echo);
    if (from_replica && echo.reach) voters_[ReplicaId(from.index)] = {now, *echo.reach};
    if (from_replica && raft.leading() && raft.term() == term_) weigh(now, ReplicaId(from.index), echo, raft);
    return;
  }
  Echo answer = echo.answer();
  if (echo.reach && from_replica && raft.leader() == ReplicaId(from.index)) {
    leader_asked_at_ = now;
    leaders_reach_ = *echo.reach;
    leader_stalls_ = leaders_reach_.lost >= kLeastPrice;
    try_links_for_leader(now, raft, out);
  }
  if (from_replica && now < leader_asked_at_ + kMemory) answer.reach = worst();
  out.send(from, answer);
}

void Succession::follow_terms(Time now, const Raft& raft) {
  if (std::exchange(seen_term_, raft.term()) == raft.term() || !std::exchange(leader_stalls_, false)) return;
  raised_price_ = std::min(3 * price(now), kMostPrice);
  price_raised_at_ = now;
}

Duration Succession::price(Time now) const {
  const std::int64_t halvings = std::clamp<std::int64_t>((now - price_raised_at_) / kPriceHalvesIn, 0, 16);
  return std::max(kLeastPrice, raised_price_ / (1 << halvings));
}

// Voters hear of each other while the leader has them try their links, which a stall of any of them brings
// about. One that has not said counts as calm, to itself as well.
ReplicaSet Succession::calmer_voters(Time now) const {
  const int own = now < leader_asked_at_ + kMemory ? class_of(worst().value_or(Reach())) : 0;
  ReplicaSet calmer;
  for (const ReplicaId id : id_range<ReplicaId>(0, kMaxReplicas)) {
    const auto heard = voters_.find(id);
    const int theirs =
        heard != voters_.end() && now < heard->second.at + kMemory ? class_of(heard->second.reach) : 0;
    if (id != self_ && std::pair(theirs, id) < std::pair(own, self_)) calmer.add(id);
  }
  return calmer;
}

// The leader's questions set the pace, but may come in a bunch after a loss.
void Succession::try_links_for_leader(Time now, const Raft& raft, Outbox& out) {
  if (now < gauge_.asked_at() + round_ * 3 / 4) return;
  if (now > gauge_.asked_at() + link_rounds::kHurriedRounds * round_) gauge_.forget();
  if (gauge_.rounds() >= kVotersPatience) note(now, gauge_.reach(now, kVotersPatience, tolerance_));
  gauge_.ask(now, raft.latest_members().voters, std::nullopt, out);
}

void Succession::note(Time now, Reach reach) {
  reach.stalled = stalls_.total();
  reach.lost = stalls_.lost();
  recent_.emplace_back(now, reach);
  while (recent_.front().first < now - kMemory) recent_.pop_front();
}

std::optional<Reach> Succession::worst() const {
  if (gauge_.rounds() <= kVotersPatience || recent_.empty()) return std::nullopt;
  Reach worst = recent_.front().second;
  for (const Reach& reach : recent_ | std::views::values) {
    worst = {std::min(worst.switches, reach.switches),
             std::min(worst.collectors, reach.collectors),
             std::max(worst.delay, reach.delay),
             std::max(worst.straggling_percent, reach.straggling_percent),
             std::max(worst.resent_percent, reach.resent_percent),
             std::max(worst.stalled, reach.stalled),
             reach.lost};
  }
  return worst;
}

void Succession::take_office(Time now, Token term) {
  term_ = term;
  const bool takes_over = now < leader_asked_at_ + kMemory;
  const bool after_cut = takes_over && is_cut_off(leaders_reach_, worst().value_or(Reach()));
  // Its own load may have cut the last leader off, and would do the same to each in turn.
  stays_until_ = after_cut ? now + kMemory : kLongAgo;
  gauge_.forget();
  own_ = {};
  judged_ = true;
  compare_until_ = hurry_until_ = kLongAgo;
  asked_.clear();
  better_since_.clear();
  const Reach left_for = takes_over ? leaders_reach_ : Reach();
  inherited_delay_ = {left_for.delay, now};
  took_office_at_ = now;
  stalls_as_follower_ = stalls_.total();
  inherited_stalls_ = {std::max(left_for.stalled - stalls_as_follower_, Duration()), now};
  straggling_ = {{left_for.straggling_percent, now}};
  resending_ = {{left_for.resent_percent, now}};
  slow_since_ = kNever;
}

Time Succession::advance(Time now, const Raft& raft, Outbox& out) {
  follow_terms(now, raft);
  if (raft.term() != term_) take_office(now, raft.term());
  if (now < gauge_.asked_at() + round_) return gauge_.asked_at() + round_;
  if (!std::exchange(judged_, true)) judge_round(now);
  // On a crowded network every link is late, and each round takes packets on all the voters' connections too.
  constexpr int kCyclesPerRound = 3;
  const Duration spared =
      std::min(kCyclesPerRound * write_cycle_, link_rounds::kHurriedRounds * round_ * 4 / 5);
  // A leader that must stay hurries too, or it would leave afterwards for a silence that had long been over.
  const bool hurries = now < std::max(hurry_until_, stays_until_);
  const Duration pause = hurries ? round_ : link_rounds::kUsualPause * round_;
  const Time due = gauge_.asked_at() + std::max(pause, spared);
  if (now < due) return due;
  const bool compares = now < compare_until_;
  if (compares) asked_.emplace_back(now, own_);
  if (asked_.size() > kQuestionsKept) asked_.pop_front();
  if (!compares) {
    better_since_.clear();
    straggling_.sums.clear();
    resending_.sums.clear();
  }
  gauge_.ask(now, raft.latest_members().voters, compares ? std::optional(own_) : std::nullopt, out);
  judged_ = false;
  return now + round_;
}

template <typename Figure>
void Succession::Inherited<Figure>::compare(Time now, Figure own) {
  if (2 * own > figure) did_no_better_at = now;
  if (now >= did_no_better_at + kMemory) figure = {};
}

void Succession::judge_round(Time now) {
  const Duration overslept = std::min(now - gauge_.asked_at() - round_, round_);
  own_lag_ += (overslept - own_lag_) / LinkGauge::kRounds;
  const LinkGauge::Lateness late = gauge_.lateness(now, margin_);
  if (late.any) compare_until_ = now + kMemory;
  if (late.news) hurry_until_ = now + link_rounds::kHurriedRounds * round_;
  own_ = gauge_.reach(now, LinkGauge::kRounds, tolerance_ + 2 * own_lag_);
  own_.stalled = stalls_.total();
  own_.lost = stalls_.lost();
  leader_stalls_ = own_.lost >= kLeastPrice;
  // The voters need some rounds before they can answer.
  if (own_.stalled > 0s && 2 * own_.lost > price(now)) compare_until_ = hurry_until_ = now + kMemory;
  note(now, own_);
  distance_ = gauge_.distance_to_switches();
  write_cycle_ = gauge_.write_cycle();
  slow_since_ = own_.delay > too_slow_ ? std::min(slow_since_, now) : kNever;
  inherited_delay_.compare(now, own_.delay);
  inherited_stalls_.compare(now, own_.stalled - stalls_as_follower_);
  // This machine may have turned slow by chance, or bear the work worse than another would.
  if (now >= took_office_at_ + kPriceHalvesIn) inherited_stalls_ = {};
  straggling_.inherited.compare(now, own_.straggling_percent);
  resending_.inherited.compare(now, own_.resent_percent);
}

bool Succession::is_slower(Duration one, Duration other) const {
  return one > 2 * (other + own_lag_) + margin_;
}

// If the last hand-over has brought nothing, the delay comes with the lead, and another would not
// help either.
std::optional<Duration> Succession::proof_needed(Reach own, Reach rival) const {
  const bool reaches_more = rank_of(rival, switches_, term_) > rank_of(own, switches_, term_);
  if (reaches_more && is_cut_off(own, rival)) return 0s;
  const auto serves = [&](Reach reach) { return std::get<0>(rank_of(reach, switches_, term_)); };
  // By then no round is left that the voter did not see too.
  if (is_slower(own.delay, std::max(rival.delay, inherited_delay_.figure)) && !is_cut_off(rival, own) &&
      serves(rival) >= serves(own))
    return (LinkGauge::kRounds - 1) * round_;
  // A node with a lossy link of its own is silent now to one replica, and now to another.
  if (reaches_more && (serves(rival) > serves(own) || !is_slower(rival.delay, own.delay))) return kMemory;
  return std::nullopt;
}

// Losses hold up most retargets, as each takes several trips, and yet may not double the mean trip. They come
// by chance, so the evidence is summed, and one good round does not undo it.
bool Succession::LossEvidence::add(ReplicaId rival, int own_percent, int rivals_percent) {
  // A hiccup of the machine stays in the gauge for all its rounds, so a proof takes longer than that.
  constexpr int kMostPercentARound = 16;
  constexpr int kProofPercent = (LinkGauge::kRounds + 1) * kMostPercentARound;
  const int excused = std::max(rivals_percent, 2 * inherited.figure) + kNoisePercent;
  int& sum = sums[rival];
  sum = std::clamp(sum + std::min(own_percent - excused, kMostPercentARound), 0, kProofPercent);
  return sum == kProofPercent;
}

bool Succession::proves_less_lossy(ReplicaId id, Reach own, Reach rival) {
  const bool straggles = straggling_.add(id, own.straggling_percent, rival.straggling_percent);
  const bool resends = resending_.add(id, own.resent_percent, rival.resent_percent);
  const bool comes_with_lead = is_slower(inherited_delay_.figure, rival.delay);
  return (resends || (straggles && !comes_with_lead)) &&
         rank_of(rival, switches_, term_) >= rank_of(own, switches_, term_) &&
         !is_slower(rival.delay, own.delay);
}

bool Succession::shares_machine_with(ReplicaId id) const {
  const std::vector<std::string> machines = machines_();
  return std::max(id, self_).value < machines.size() && machines[id.value] == machines[self_.value];
}

// Stalls that the last leader had too, and this one only since it leads, come with the work of leading. They
// may be three times the figure, as that leader can have left after half a second. Those of a leader that
// shares its machine with the voter would move with the lead. On noisy machines some node is silent in most
// seconds, so the voter's worst reach is set against the leader's worst.
bool Succession::stalls_much_less(Time now, ReplicaId id, Reach own, Reach rival) const {
  return own.lost > rival.lost * 3 / 2 + price(now) && own.stalled > 3 * inherited_stalls_.figure &&
         rank_of(rival, switches_, term_) >= rank_of(worst().value_or(own), switches_, term_) &&
         !is_slower(rival.delay, own.delay) && !shares_machine_with(id);
}

// The first voter to prove better than the leader may stall more than another whose links are as good.
ReplicaId Succession::calmest_like(Time now, ReplicaId rival, const Raft& raft) const {
  const Reach proven = voters_.at(rival).reach;
  for (const auto& [id, heard] : voters_) {
    const Reach reach = heard.reach;
    if (reach.lost < voters_.at(rival).reach.lost && now < heard.at + link_rounds::kUsualPause * round_ &&
        rank_of(reach, switches_, term_) >= rank_of(proven, switches_, term_) &&
        reach.delay <= proven.delay + margin_ &&
        reach.straggling_percent <= proven.straggling_percent + kNoisePercent &&
        reach.resent_percent <= proven.resent_percent + kNoisePercent && raft.can_step_aside_for(id) &&
        !shares_machine_with(id))
      rival = id;
  }
  return rival;
}

// The voter's figures are later than those with which the leader asked, so they miss no fault that both
// share.
void Succession::weigh(Time now, ReplicaId rival, const Echo& answer, Raft& raft) {
  const auto question =
      std::ranges::find(asked_, answer.asked_at, [](const auto& each) { return each.first; });
  if (!answer.reach || question == asked_.end() || now < stays_until_) return;
  const Reach then = question->second;
  const Reach own{std::max(then.switches, own_.switches),
                  std::max(then.collectors, own_.collectors),
                  std::min(then.delay, own_.delay),
                  then.straggling_percent,
                  then.resent_percent,
                  own_.stalled,
                  own_.lost};
  if (stalls_much_less(now, rival, own, *answer.reach)) {
    return raft.step_aside_for(
        calmest_like(now, rival, raft),
        fmt::format("this replica keeps stalling, for {:.0f} ms of the last second", in_ms(own.stalled)));
  }
  const std::optional<Duration> proof = proof_needed(own, *answer.reach);
  if (!proof) better_since_.erase(rival);
  const bool proven = proof && now >= better_since_.try_emplace(rival, now).first->second + *proof;
  if (!proven && !proves_less_lossy(rival, own, *answer.reach)) return;
  raft.step_aside_for(
      calmest_like(now, rival, raft),
      fmt::format("this replica reaches {} demand-aware switches and {} collectors, over "
                  "links that add {:.1f} ms and hold up {}% of the answers",
                  own_.switches, own_.collectors, in_ms(own_.delay), own_.straggling_percent));
}

std::optional<Duration> Succession::lasting_delay(Time now) const {
  return slow_since_ <= now - kSlowFor ? std::optional(own_.delay) : std::nullopt;
}

}  // namespace heliostat
