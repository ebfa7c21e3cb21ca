#include "emulation/link_model/link_model.h"

#include <algorithm>
#include <boost/container/flat_map.hpp>

#include "base/prefetch.h"
#include "protocol/frame_batcher.h"

namespace heliostat {
namespace {

constexpr std::int64_t kStretchesInRead = 8;
constexpr Duration kLongestStretch = 20ms;
constexpr Duration kMoment = 250us;
constexpr Duration kBetweenEarlyEnds = 1ms;  // In the mean, beyond a burst.
constexpr Duration kFarthestBehind = 200ms;  // No host waits for so long.
constexpr int kMostAttempts = 3;
constexpr int kMostDiversions = 3;
constexpr Duration kUntilQueuesAreFull = 1s;

// Relays' queues fill one by one. Losses that have moved by less than this share wait until they are stale.
constexpr float kLossSlack = 0.02F;

// A unit of work takes about a nanosecond. Beyond a burst, stretches grow so that it takes at most this share
// of the time that it covers.
constexpr std::int64_t kNanosForEachUnit = 16;
constexpr Duration kBurst = 400ms;
constexpr std::size_t kWorkInSlice = 1'000'000;
// Relays may multiply that work by so much before stretches grow for their sake. Longer stretches would drop
// more than the relays save, as senders would go by rates that are out of date.
constexpr std::size_t kMostWorkWithCircuits = kMostDiversions + 2;

constexpr float kNearlyFull = 0.98F;

}  // namespace

LinkModel::LinkModel(const Site& site, std::unique_ptr<RotorSolver> rotors)
    : site_(site),
      stale_after_(longest_quiet_step(site)),
      changes_(site.layout.hosts),
      demands_(site.fabric.tors),
      excesses_(site.fabric.tors),
      rotors_(std::move(rotors)),
      statics_(site.fabric, site.topology),
      packets_(site.fabric),
      watched_(site.fabric.tors),
      averaged_(site.fabric.tors),
      detailed_{WorkList<TorId>(site.fabric.tors), [this](TorId src) { sources_[src].unfold(); },
                [this](const IdVector<TorId, bool>& receivers) { detail_senders_to(receivers); }},
      circuits_(site.fabric, sources_, demands_, detailed_, *rotors_, statics_.transit()),
      room_for_flows_(site.fabric.tors),
      news_(site) {
  sources_.reserve(site.fabric.tors);
  for (const TorId tor : demands_.ids())
    sources_.emplace_back(site.fabric, tor, demands_[tor], !rotors_->exact());
}

void LinkModel::set_outages(const Outages& outages) {
  rotors_->set_outages(outages);
  statics_.set_outages(outages, rotors_->installed());
  packets_.set_outages(outages, rotors_->installed());
  circuits_.set_outages(outages);
  changed_ = true;
  uncrowded_ = false;
}

void LinkModel::add(HostId host, std::vector<LoadChange> changes) {
  const TorId first = site_.layout.first_tor(host);
  const TorId end = site_.layout.end_tor(host);
  std::erase_if(changes, [&](const LoadChange& change) { return change.src < first || change.src >= end; });
  if (changes.empty()) return;
  // A flow is late only because the model has run ahead, so none of its load may be left out.
  for (LoadChange& change : longest_stretch_ ? changes : std::span<LoadChange>())
    change.at = std::max(change.at, clock_);
  Changes& known = changes_[host];
  if (known.reports.empty()) known.next = changes.front().at;
  known.reports.push_back(std::move(changes));
}

void LinkModel::silence(HostId host, Time at) {
  std::vector<LoadChange> changes;
  for (const TorId src : site_.layout.tors_of(host)) changes.push_back({src, kNoTor, at});
  add(host, std::move(changes));
  news_.forget(host);
  changed_ = true;
  uncrowded_ = false;
}

bool LinkModel::run_until(Time horizon) {
  if (horizon <= clock_) return true;
  horizon_ = horizon;
  clock_ = std::max(clock_, horizon - kFarthestBehind);
  for (earlier_work_ += std::exchange(work_in_slice_, 0); clock_ < horizon;) {
    if (work_in_slice_ > kWorkInSlice) return false;
    const Duration shortest = shortest_stretch();
    if (longest_stretch_ && paid_until_ > clock_) {
      run_stretch(shortest, std::max(horizon, clock_ + shortest));
      continue;
    }
    if (shortest > std::max(horizon - clock_, load_report_period(site_))) break;
    run_stretch(until_many_change(std::min(shortest, horizon - clock_)), horizon);
  }
  return true;
}

Bytes LinkModel::take_relay_waiting() {
  constexpr double kByteMs = 8 * 1000;
  const double whole = std::floor(std::min(relay_waiting_ / kByteMs, 1e18));
  relay_waiting_ -= whole * kByteMs;
  return Bytes(static_cast<std::int64_t>(std::max(whole, 0.0)));
}

Rate LinkModel::add_losses(IdVector<TorId, Rate>& unsent) const {
  float lost = 0;
  for (const float rate : rotors_->unshared_losses() | std::views::values) lost += rate;
  for (const TorId src : detailed_.ids()) {
    float arriving = 0;
    float sent = 0;
    float spare = 0;  // A sender that is behind takes this too. Its queues may all see the same.
    for (std::size_t queue = 0; queue < sources_[src].queue_count(); ++queue) {
      const PairRates& demand = demands_[src][queue];
      arriving += sources_[src].arriving(queue);
      sent += demand.sent() + demand.over_circuits;
      spare = std::max(spare, std::min(demand.relayed.spare + demand.statics.spare + demand.packet.spare,
                                       demand.wanted - demand.sent()));
      lost += demand.relayed.lost + demand.statics.lost + demand.packet.lost;
    }
    sent += spare;
    if (sent < arriving * (1 - kRounding)) unsent[src] += rounded_up(arriving - sent);
  }
  return rounded_up(std::floor(lost));
}

// Flows go by the last solution until the next stretch has been solved. If that were much longer than the
// last, a flow that had found no room would stand still long after the others had ended.
Duration LinkModel::shortest_stretch() const {
  const Duration unpaid = std::max(paid_until_, clock_) - clock_;
  const Duration for_flows = any_flows_ ? 2 * (clock_ - solved_at_) : kLongestStretch;
  return std::clamp(std::min({unpaid, for_flows, longest_stretch_.value_or(kLongestStretch)}),
                    site_.fabric.data_plane.counter_period() / kStretchesInRead, kLongestStretch);
}

// A stretch is solved for its mean rates, which suit neither side of a moment when most ToRs change at once:
// senders would drop what fits. So it ends there. A limit on how often bounds the work.
Duration LinkModel::until_many_change(Duration span) {
  if (clock_ < next_early_end_ || span <= kMoment) return span;
  struct Moment {
    std::size_t changes = 0;
    Time first = kNever;
  };
  std::vector<Moment> moments((span / kMoment) + 1);
  std::size_t all = 0;
  for (const Changes& host : changes_) {
    for (std::size_t taken = host.taken; const std::vector<LoadChange>& report : host.reports) {
      for (const LoadChange& change : std::span(report).subspan(std::exchange(taken, 0))) {
        if (change.at >= clock_ + span) break;
        if (change.at < clock_ + kMoment) continue;
        Moment& moment = moments[(change.at - clock_) / kMoment];
        moment = {moment.changes + 1, std::min(moment.first, change.at)};
        ++all;
      }
    }
  }
  const std::size_t many = (all / moments.size()) + (site_.fabric.tors / 2);
  const auto busy = std::ranges::find_if(moments, [&](const Moment& each) { return each.changes > many; });
  if (busy == moments.end()) return span;
  next_early_end_ = std::max(next_early_end_, clock_ - (2 * kLongestStretch)) + kBetweenEarlyEnds;
  return busy->first - clock_;
}

// While all links have room, changes can wait for so long. If the last solution would tell the hosts the same
// as a new one, they can wait for good, and so cost only their part in the running sums.
Time LinkModel::stale_at() const {
  const bool holds = uncrowded_ && detailed_.tors.empty() && !rotors_->has_drifted();
  return holds ? kNever : solved_at_ + stale_after_;
}

// Solves the shortest stretch, unless the last solution will do, and carries on for as long as nothing
// changes.
void LinkModel::run_stretch(Duration shortest, Time horizon) {
  scratch_.clear();
  averaged_.drain([&](TorId src) { scratch_.push_back(src); });
  for_each_ahead<4>(
      scratch_, [&](TorId src) { prefetch(std::span(&sources_[src], 1)); },
      [&](TorId src) { note(src, sources_[src].end_averaging(*rotors_)); });
  const Time next_change = take_changes(shortest);
  Time end = averaged_.empty() ? std::min(next_change, horizon) : clock_;
  for (const TorId src : watched_.ids()) changed_ |= sources_[src].review(shortest, *rotors_, short_of_room_);
  const bool will_do = uncrowded_ && rotors_->far_from_full() && clock_ < stale_at();
  if ((changed_ && !will_do) || losses_change_within(shortest)) solve(shortest);
  if (changed_) end = std::min(end, stale_at());
  for (const TorId src : watched_.ids()) end = std::min(end, sources_[src].plan_service(clock_, uncrowded_));
  Duration span = end - clock_;
  while (span > shortest && losses_change_within(span)) span /= 2;
  pass(std::max(span, shortest));
}

Time LinkModel::take_changes(Duration span) {
  constexpr std::size_t kAhead = 4;
  const Time end = clock_ + span;
  Time next = kNever;
  for (Changes& host : changes_) {
    while (host.next < end) {
      const std::vector<LoadChange>& report = host.reports.front();
      if (host.taken + kAhead < report.size())
        prefetch(std::span(&sources_[report[host.taken + kAhead].src], 1));
      const LoadChange& change = report[host.taken];
      note(change.src, sources_[change.src].take(change, clock_, span, *rotors_));
      changed_ |=
          short_of_room_ && (change.same_rate || change.circuits > 0 || !circuits_.involved().empty());
      if (++host.taken == report.size()) {
        host.reports.pop_front();
        host.taken = 0;
      }
      host.next = host.reports.empty() ? kNever : host.reports.front()[host.taken].at;
    }
    next = std::min(next, host.next);
  }
  return next;
}

void LinkModel::note(TorId src, SourceQueues::Effect effect) {
  using enum SourceQueues::Effect;
  if (effect == kToReview) watched_.add(src);
  if (effect == kAveraged) averaged_.add(src);
  changed_ |= effect == kChanged || effect == kAveraged;
}

void LinkModel::pass(Duration span) {
  constexpr std::size_t kWorkForQueue = 16;
  relay_waiting_ +=
      rotors_->queues().pass(span) + statics_.queues().pass(span) + (flows_queued_ * in_us(span));
  for (const auto& [dst, rate] : rotors_->unshared_losses()) news_.add_loss(dst, rate, clock_, clock_ + span);
  scratch_.clear();
  std::size_t queues = 0;
  watched_.drain([&](TorId src) {
    if (!sources_[src].pass(span, news_.transit_queued(src))) return;
    scratch_.push_back(src);
    if (sources_[src].crowded()) queues += demands_[src].size();
  });
  for (const TorId src : scratch_) watched_.add(src);
  spend(queues * kWorkForQueue);
  clock_ += span;
}

void LinkModel::solve(Duration span) {
  scratch_.clear();
  detailed_.tors.drain([&](TorId src) { scratch_.push_back(src); });
  for (const TorId src : watched_.ids()) {
    if (sources_[src].crowded()) detailed_.add(src);
  }
  any_flows_ = false;
  for (const TorId src : detailed_.ids()) any_flows_ |= sources_[src].offer_flows();
  if (any_flows_) limit_flows_to_receivers();
  const std::size_t work =
      site_.fabric.relays_over_circuits() ? solve_with_circuits(span) : solve_within_servers(span);
  if (any_flows_) hold_back_flows();
  flows_queued_ = any_flows_ ? find_flows_queued() : 0;
  uncrowded_ = flows_queued_ == 0;
  for (const TorId src : detailed_.ids()) {
    uncrowded_ &= sources_[src].solved(rotors_->exact());
    if (sources_[src].crowded()) watched_.add(src);
  }
  for (const TorId src : scratch_) {
    if (!rotors_->exact() && !detailed_.tors.contains(src) && !averaged_.contains(src)) sources_[src].fold();
  }
  changed_ = statics_.unfinished();
  solved_at_ = clock_;
  spend(work + news_.add_solution(clock_, *rotors_, statics_, circuits_, detailed_.ids(), sources_));
}

std::size_t LinkModel::solve_always_on(Duration span) {
  std::size_t work = 0;
  for (int attempt = 0; attempt == 0 || (attempt < kMostAttempts && redivide(attempt == 1)); ++attempt) {
    work += rotors_->solve(demands_, span, detailed_, excesses_);
    if (detail_lossy_sources()) work += rotors_->solve(demands_, span, detailed_, excesses_);
    work += statics_.solve(detailed_.ids(), excesses_, span);
    work += packets_.solve(detailed_.ids(), rotors_->left_out(), demands_);
  }
  work += packets_.take_losses(detailed_.ids(), demands_, rotors_->unshared_losses());
  for (const TorId src : rotors_->exact() ? std::span(detailed_.ids()) : std::span<const TorId>()) {
    for (PairRates& demand : demands_[src]) {
      demand.static_room = 1;
      demand.static_turns = 0;
    }
  }
  return work;
}

void LinkModel::detail_senders_to(const IdVector<TorId, bool>& receivers) {
  for (const TorId src : sources_.ids()) {
    if (sources_[src].sends_to_any([&](TorId dst) { return dst != kAllTors && receivers[dst]; }))
      detailed_.add(src);
  }
}

// The packet network can relieve a receiver's relays only of the demands that a solution looks at.
bool LinkModel::detail_lossy_sources() {
  if (!site_.fabric.packet.exists() || rotors_->unshared_losses().empty()) return false;
  IdVector<TorId, bool> lossy(site_.fabric.tors);
  for (const TorId dst : rotors_->unshared_losses() | std::views::keys) lossy[dst] = true;
  const std::size_t before = detailed_.ids().size();
  detail_senders_to(lossy);
  return detailed_.ids().size() > before;
}

std::size_t LinkModel::solve_within_servers(Duration span) {
  const std::size_t work = solve_always_on(span);
  if (!any_flows_ || site_.fabric.servers_keep_up()) return work;
  bool any_cut = false;
  for (const TorId src : detailed_.ids()) any_cut |= sources_[src].fit_flows_to_servers();
  return work + (any_cut ? solve_always_on(span) : 0);
}

// Circuits take what the other paths would lose once their relays' queues were full. Going by what those lose
// in this stretch would keep them full.
std::size_t LinkModel::solve_with_circuits(Duration span) {
  Duration ahead = circuits_.involved().empty() ? span : kUntilQueuesAreFull;
  circuits_.forget();
  std::size_t work = solve_within_servers(ahead);
  const std::size_t first = work;
  const bool needed = circuits_.needed();
  short_of_room_ = needed || losses_change_within(kUntilQueuesAreFull);
  const bool relays = short_of_room_ && circuits_.gather();
  if (relays) {
    if (!needed && ahead == span) work += solve_always_on(ahead = kUntilQueuesAreFull);
    for (int round = 0; round < kMostDiversions && circuits_.divert(round); ++round)
      work += solve_always_on(ahead = kUntilQueuesAreFull);
    for (const TorId src : rotors_->exact() ? std::span(detailed_.ids()) : std::span<const TorId>())
      sources_[src].note_losses_ahead();
  }
  if (ahead != span && (rotors_->queues().change_within(span, 0) || statics_.queues().change_within(span, 0)))
    work += solve_always_on(span);
  work += (relays ? circuits_.finish() : 0);
  const std::size_t charged = std::max(first, work / kMostWorkWithCircuits);
  work_in_slice_ += work - charged;
  return charged;
}

void LinkModel::spend(std::size_t work) {
  work_in_slice_ += work;
  const Time paid = std::max(paid_until_, clock_ - kBurst) + Duration(work * kNanosForEachUnit);
  paid_until_ = std::min(paid, clock_ + kLongestStretch);
}

bool LinkModel::losses_change_within(Duration span) {
  const bool fresh = clock_ + span <= solved_at_ + site_.fabric.data_plane.longest_step();
  const float slack = fresh ? kLossSlack : 0;
  return rotors_->queues().change_within(span, slack) || statics_.queues().change_within(span, slack);
}

// The solvers take the rotors first. This corrects that where a ToR's queues meet both kinds of uplink at
// once, and returns whether it changed anything.
bool LinkModel::redivide(bool first) {
  const auto behind = [](const PairRates& demand) { return demand.sent() < demand.wanted * (1 - kRounding); };
  const float statics = static_uplinks(site_.fabric);
  if (statics == 0 || !rotors_->exact()) return false;
  bool any = false;
  for (const TorId src : detailed_.ids()) {
    if (std::ranges::none_of(demands_[src], behind)) continue;
    const float static_room = statics - statics_.transit()[src];
    float rotor_room = 0;
    float idle = static_room;
    float light = 0;
    float longest_turn = 0;
    for (const PairRates& demand : demands_[src]) {
      rotor_room += demand.relayed.sent;
      idle -= demand.statics.sent;
      if (demand.elastic && demand.dst != kAllTors)
        longest_turn = std::max(longest_turn, demand.relayed.sent);
      light += behind(demand) || demand.statics.sent > 0 ? 0 : demand.relayed.sent;
    }
    for (PairRates& demand : demands_[src]) {
      const float excess = demand.wanted - demand.direct;
      // A stream that the static spines have failed gets its full turn at the rotors, even if flows have
      // taken all that it left of them.
      const float owed = demand.elastic ? 0 : longest_turn - demand.relayed.sent;
      if (!behind(demand)) {
        if (!first || demand.relayed.sent == 0 || demand.statics.sent > 0) continue;
        demand.static_turns = std::clamp(idle / light, static_room / (static_room + rotor_room), 1.0F);
      } else if (demand.static_turns > 0) {
        demand.static_turns = std::min(demand.static_turns, demand.statics.sent / excess);
      } else if (std::max(demand.relayed.spare, owed) > demand.wanted * kRounding && demand.static_room > 0) {
        demand.static_room = first ? demand.statics.sent / (excess - demand.relayed.sent) : 0;
      } else {
        continue;
      }
      any = true;
    }
  }
  return any;
}

// A receiver lets its sources' flows share what streams leave of its downlinks.
void LinkModel::limit_flows_to_receivers() {
  const Fabric& fabric = site_.fabric;
  std::vector<PairRates*> flows;
  for (const TorId src : detailed_.ids()) {
    for (PairRates& demand : demands_[src]) {
      if (demand.elastic && demand.dst != kAllTors) flows.push_back(&demand);
    }
  }
  std::ranges::stable_sort(flows, {}, &PairRates::dst);
  for (auto first = flows.begin(); first != flows.end();) {
    const TorId dst = (*first)->dst;
    const Rate downlinks = fabric.fallback_rate(dst);
    const std::span together(first, std::ranges::upper_bound(flows, dst, {}, &PairRates::dst));
    const float streams = std::min(rotors_->streams_to(dst), in_mbps(downlinks));
    const auto level_within = [&](Rate links) {
      return water_level(together, &PairRates::wanted,
                         std::max(in_mbps(links) - streams, in_mbps(fabric.link)));
    };
    const float level = level_within(std::min(downlinks, fabric.servers));
    room_for_flows_[dst] = in_mbps(std::min(downlinks, fabric.servers)) - rotors_->streams_to(dst);
    const float for_servers = level_within(fabric.servers);
    for (PairRates* demand : together) {
      demand->beyond_receiver = std::max(std::min(demand->wanted, for_servers) - level, 0.0F);
      demand->held_back = demand->wanted > level;
      demand->wanted = std::min(demand->wanted, level);
    }
    first += std::ssize(together);
  }
}

// Sources that ran ahead would report no demand while their receiver was still at work.
void LinkModel::hold_back_flows() {
  for (const TorId src : detailed_.ids()) {
    for (const PairRates& demand : demands_[src]) {
      if (demand.elastic && demand.dst != kAllTors)
        room_for_flows_[demand.dst] -= demand.sent() - demand.statics.lost;
    }
  }
  for (const TorId src : detailed_.ids()) sources_[src].hold_back_flows(room_for_flows_);
}

// Flows yield to a relay only once a slot's worth waits there, so that much stays at each link that is too
// small for them. A receiver that several sources fill counts its links itself.
double LinkModel::find_flows_queued() const {
  const Fabric& fabric = site_.fabric;
  struct Receiver {
    float rate = 0;
    int sources = 0;
  };
  boost::container::flat_map<TorId, Receiver> receivers;
  for (const TorId src : detailed_.ids()) {
    for (const PairRates& demand : demands_[src]) {
      if (!demand.elastic || demand.dst == kAllTors || demand.wanted == 0) continue;
      receivers[demand.dst].rate += demand.sent();
      ++receivers[demand.dst].sources;
    }
  }
  const double at_static = in_bits(fabric.link * fabric.rotors.slot);
  const auto is_full = [&](TorId dst) {
    const auto found = receivers.find(dst);
    return found != receivers.end() && found->second.sources > 1 &&
           found->second.rate + rotors_->streams_to(dst) >= in_mbps(fabric.fallback_rate(dst)) * kNearlyFull;
  };
  double bits = 0;
  for (const TorId dst : receivers | std::views::keys)
    bits += is_full(dst) ? 0 : rotors_->flows_queued()[dst];
  for (const std::size_t link : statics_.full_of_flows()) {
    const TorId to =
        site_.topology.static_dst(SpineId(link % fabric.statics.spines), TorId(link / fabric.statics.spines));
    if (!is_full(to)) bits += at_static;
  }
  return bits;
}

}  // namespace heliostat
