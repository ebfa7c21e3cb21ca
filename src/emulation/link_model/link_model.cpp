#include "emulation/link_model/link_model.h"

#include "protocol/load_news.h"

namespace heliostat {
namespace {

constexpr Duration kPatience = 100ms;  // With a ToR whose next step does not come.
constexpr Duration kFarthestAhead = 1s;
constexpr std::int64_t kStretchesInRead = 8;
constexpr int kMostAttempts = 3;

// Relays' queues fill one by one. Losses that have moved by less than this share wait for up to a step.
constexpr float kLossSlack = 0.02F;

// A unit of the solvers' work takes about a nanosecond. Beyond a burst, stretches grow so that it takes at
// most this share of the time that it covers.
constexpr std::int64_t kNanosForEachUnit = 16;
constexpr Duration kBurst = 400ms;
// A host that is short of processor time solves longer stretches from here on, or it would never catch up.
constexpr std::int64_t kStepsBehind = 4;

// From a change of load until every host has heard of it, but for the network.
Duration news_lag(const Site& site) {
  return site.fabric.data_plane.arrival_notice + 2 * LoadNews::gap(site);
}

}  // namespace

Duration LinkModel::usual_lag(const Site& site) {
  return 2 * site.fabric.data_plane.longest_step() + news_lag(site);
}

LinkModel::LinkModel(const Site& site, HostId host)
    : site_(site),
      host_(host),
      demands_(site.fabric.tors),
      excesses_(site.fabric.tors),
      rotors_(site.fabric, site.topology),
      statics_(site.fabric, site.topology),
      changes_{.rise_to = IdVector<TorId, float>(site.fabric.tors)},
      solutions_{{kLongAgo, std::vector<TorRates>(site.layout.tors_of(host).size())}} {
  for (const TorId tor : demands_.ids()) sources_.emplace_back(site.fabric, tor, demands_[tor]);
}

void LinkModel::set_outages(const Outages& outages) {
  rotors_.set_outages(outages);
  statics_.set_outages(outages);
  changes_.any = true;
  uncrowded_ = false;
}

void LinkModel::hear(Time now, std::vector<LoadStep> steps, bool own) {
  Time newest = kLongAgo;
  for (LoadStep& step : steps) {
    if (step.end > now + kFarthestAhead) continue;
    newest = std::max(newest, step.end);
    // If the first news after a quiet spell is late, so may the rest be.
    if (std::exchange(idle_, false)) resume_at_ = now + news_lag(site_) + news_delay_;
    sources_[step.src].hear(std::move(step));
  }
  constexpr std::int64_t kMemory = 16;  // In messages.
  if (!own && newest != kLongAgo)
    news_delay_ +=
        (std::clamp(now - newest - LoadNews::gap(site_), 0ns, kPatience / 2) - news_delay_) / kMemory;
}

void LinkModel::advance(Time now) {
  const Time until = horizon(now);
  while (!idle_ && now >= resume_at_) {
    if (std::ranges::all_of(demands_, &std::vector<PairRates>::empty)) {
      const Time next = std::ranges::min(sources_ | std::views::transform(&SourceQueues::steady_until));
      clock_ = std::max(clock_, std::min(next, until));
    }
    if (clock_ + shortest_stretch() > until) break;
    const Duration behind = until - clock_;
    const bool late = behind > kStepsBehind * site_.fabric.data_plane.longest_step();
    run_stretch(std::max(shortest_stretch(), late ? std::min(behind / 2, kPatience / 2) : 0ns), until);
    idle_ = std::ranges::all_of(sources_, &SourceQueues::idle) && !changes_.any;
  }
  known_until_ = idle_ ? until : clock_;
}

Time LinkModel::when_known(Time now, Time time) const {
  const Time needed = std::max(time, clock_) + shortest_stretch();
  const Time in_time = std::max(needed + news_lag(site_) + news_delay_, resume_at_);
  return in_time > now ? in_time : std::max(horizon(now) + kPatience, now) + 1us;
}

LinkModel::Stretch LinkModel::rates_at(std::size_t index, Time time) const {
  const auto next = std::ranges::upper_bound(solutions_ | std::views::drop(1), time, {}, &Solution::start);
  return {&std::prev(next)->tors[index], next == solutions_.end() ? kNever : next->start};
}

Time LinkModel::horizon(Time now) const {
  Time until = now - news_lag(site_) - news_delay_;
  for (const SourceQueues& source : sources_) {
    if (source.told_until() >= now - kPatience) until = std::min(until, source.told_until());
  }
  return until;
}

Duration LinkModel::shortest_stretch() const {
  const DataPlaneSettings& settings = site_.fabric.data_plane;
  return std::clamp(paid_until_ - clock_, settings.counter_period() / kStretchesInRead,
                    settings.longest_step());
}

// Solves the shortest stretch, unless the last solution will do, and carries on for as long as nothing
// changes.
void LinkModel::run_stretch(Duration shortest, Time horizon) {
  const Duration stale_after = site_.fabric.data_plane.longest_step();
  for (SourceQueues& source : sources_) source.review(clock_, clock_ + shortest, changes_);
  const bool far_from_full = uncrowded_ && 3 * changes_.most_rise < rotors_.headroom();
  if ((changes_.any && (!far_from_full || clock_ - solved_at_ >= stale_after)) ||
      losses_change_within(shortest)) {
    solve(shortest);
  }
  Time end = changes_.any ? std::min(horizon, solved_at_ + stale_after) : horizon;
  for (SourceQueues& source : sources_) {
    source.plan_service(clock_, uncrowded_);
    end = std::min(end, source.steady_until());
  }
  Duration span = end - clock_;
  while (span > shortest && losses_change_within(span)) span /= 2;
  span = std::max(span, shortest);
  rotors_.queues().pass(span);
  statics_.queues().pass(span);
  for (SourceQueues& source : sources_) source.pass(span);
  clock_ += span;
}

void LinkModel::solve(Duration span) {
  for (SourceQueues& source : sources_) source.offer();
  limit_flows_to_receivers();
  for (PairRates& demand : demands_ | std::views::join) {
    demand.static_room = site_.fabric.statics.spines > 0 ? 1 : 0;
    demand.static_turns = 0;
  }
  std::size_t work = 0;
  for (int attempt = 0; attempt == 0 || (attempt < kMostAttempts && redivide(attempt == 1)); ++attempt) {
    work += rotors_.solve(demands_, span, excesses_);
    work += statics_.solve(excesses_, span);
  }
  uncrowded_ = true;
  for (SourceQueues& source : sources_) uncrowded_ &= source.solved();
  changes_.any = false;
  changes_.most_rise = 0;
  std::ranges::fill(changes_.rise_to, 0.0F);
  solved_at_ = clock_;
  paid_until_ = std::max(paid_until_, clock_ - kBurst) + Duration(work * kNanosForEachUnit);
  publish();
}

bool LinkModel::losses_change_within(Duration span) {
  const bool fresh = clock_ + span - solved_at_ <= site_.fabric.data_plane.longest_step();
  const float slack = fresh ? kLossSlack : 0;
  return rotors_.queues().change_within(span, slack) || statics_.queues().change_within(span, slack);
}

// The solvers take the rotors first. This corrects that where a ToR's queues meet both kinds of uplink at
// once, and returns whether it changed anything.
bool LinkModel::redivide(bool first) {
  const auto behind = [](const PairRates& demand) { return demand.sent() < demand.wanted * (1 - kRounding); };
  const float statics = in_mbps(site_.fabric.link * static_cast<std::int64_t>(site_.fabric.statics.spines));
  bool any = false;
  for (const TorId src : demands_.ids()) {
    if (statics == 0 || std::ranges::none_of(demands_[src], behind)) continue;
    const float static_room = statics - statics_.transit(src);
    float rotor_room = 0;
    for (const PairRates& demand : demands_[src]) rotor_room += demand.relayed.sent;
    for (PairRates& demand : demands_[src]) {
      const float excess = demand.wanted - demand.direct;
      if (!behind(demand)) {
        if (!first || demand.relayed.sent == 0 || demand.statics.sent > 0) continue;
        demand.static_turns = static_room / (static_room + rotor_room);
      } else if (demand.static_turns > 0) {
        demand.static_turns = std::min(demand.static_turns, demand.statics.sent / excess);
      } else if (demand.relayed.spare > demand.wanted * kRounding && demand.static_room > 0) {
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
  const Rate downlinks = fabric.rotor_link() * static_cast<std::int64_t>(fabric.rotors.spines) +
                         fabric.link * static_cast<std::int64_t>(fabric.statics.spines);
  IdVector<TorId, float> room(fabric.tors, in_mbps(std::min(downlinks, fabric.servers)));
  IdVector<TorId, std::vector<PairRates*>> flows(fabric.tors);
  for (PairRates& demand : demands_ | std::views::join) {
    if (demand.dst == kAllTors) continue;
    if (demand.elastic) {
      flows[demand.dst].push_back(&demand);
    } else {
      room[demand.dst] -= demand.wanted;
    }
  }
  for (const TorId dst : flows.ids()) {
    const float level =
        water_level(flows[dst], &PairRates::wanted, std::max(room[dst], in_mbps(fabric.link)));
    for (PairRates* demand : flows[dst]) demand->wanted = std::min(demand->wanted, level);
  }
}

void LinkModel::publish() {
  const Time oldest_needed = clock_ - kPatience - usual_lag(site_);
  std::vector<TorRates> tors;
  for (; solutions_.size() > 1 && solutions_[1].start < oldest_needed; solutions_.pop_front())
    tors = std::move(solutions_.front().tors);
  tors.resize(solutions_.back().tors.size());
  auto next = solutions_.emplace_back(clock_, std::move(tors)).tors.begin();
  for (const TorId tor : site_.layout.tors_of(host_)) {
    TorRates& rates = *next++;
    rates.slot_transit.resize(site_.fabric.tors);
    rotors_.transit(tor, rates.slot_transit);
    rates.rotor_transit =
        std::accumulate(rates.slot_transit.begin(), rates.slot_transit.end(), Rate(), std::plus<Rate>());
    rates.static_transit = Rate(static_cast<std::int64_t>(statics_.transit(tor)));
    rates.shares = sources_[tor].shares();
  }
}

}  // namespace heliostat
