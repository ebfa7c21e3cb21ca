#include "emulation/link_model/static_solver.h"

#include <algorithm>

namespace heliostat {
namespace {

constexpr float kLinkTolerance = 0.002F;  // Of a link.
constexpr float kQueueHops = 8;           // A relay's queue, in the time of one hop.
constexpr std::size_t kMostWorkForMean = 1'200'000'000;
constexpr int kMostYields = 3;
constexpr std::size_t kMostWorkForYields = 1'000'000;  // About a millisecond.

}  // namespace

StaticSolver::StaticSolver(const Fabric& fabric, const Topology& topology)
    : routes_(topology),
      spines_(fabric.statics.spines),
      link_(in_mbps(fabric.link)),
      relay_queues_(fabric.tors * spines_, fabric.relay_queue()),
      last_transit_(2 * fabric.tors * spines_),
      tor_transit_(fabric.tors),
      tor_queued_(fabric.tors),
      free_(spines_) {}

std::size_t StaticSolver::solve(std::span<const TorId> tors, const Excesses& excesses, Duration span) {
  const bool was_idle = routes_.in_fabric().empty();
  const std::vector<StaticRoutes::Link> last_links = routes_.in_fabric();
  std::erase_if(with_queues_, [&](std::size_t link) { return !relay_queues_.holds_any(link); });
  const std::size_t layout_work = routes_.lay_out(tors, excesses, with_queues_);
  full_of_flows_.clear();
  if (was_idle && routes_.in_fabric().empty()) return 0;
  work_ = 0;
  start_from_last_solution();
  for (const std::size_t link : last_links) last_transit_[2 * link] = last_transit_[(2 * link) + 1] = 0;
  turns_taken_.clear();
  const bool settled = search_transit();
  for (int round = 0; settled && round < kMostYields && work_ < kMostWorkForYields && yield_turns();
       ++round) {
    if (!search_transit()) break;
  }
  if (!settled && average_over_time()) {
    relay_queues_.forget_loads();
  } else if (!settled && routes_.mean_relays(0) > kQueueHops) {
    scale_to_fullest_link();
    relay_queues_.forget_loads();
  } else if (fill_queues(span)) {
    send_all(true);
    tell_demands();
  }
  sum_up();
  return layout_work + work_;
}

bool StaticSolver::search_transit() {
  FixedPoint search;
  do {
    send_all();
  } while (search.improve(transit_, arriving_, errors_, kLinkTolerance * link_, work_));
  tell_demands();
  return search.settled();
}

void StaticSolver::start_from_last_solution() {
  links_ = routes_.in_fabric().size() + 1;
  for (auto* links : {&transit_, &arriving_, &errors_, &passing_, &kept_}) links->assign(2 * links_, 0);
  found_.clear();
  for (const Excess& queue : routes_.queues())
    found_.push_back({.hops = routes_.hops_of(found_.size()), .elastic = queue.demand->elastic});
  if (routes_.sources().empty()) return;
  for (std::size_t kind = 0; kind < 2; ++kind) {
    for (std::size_t link = 0; link + 1 < links_; ++link) {
      transit_[(kind * links_) + link] =
          std::max(last_transit_[(std::size_t{2} * routes_.in_fabric()[link]) + kind],
                   on_each_link_[kind] * routes_.shared()[link]);
    }
    transit_[(kind * links_) + links_ - 1] = on_each_link_[kind];
  }
}

void StaticSolver::sum_up() {
  const auto carried = [&](std::size_t link) {
    return std::min(transit_[link] + transit_[links_ + link], link_);
  };
  const float on_others = carried(links_ - 1);
  std::ranges::transform(routes_.shared_uplinks(), tor_transit_.begin(),
                         [&](float links) { return on_others * links; });
  for (std::size_t link = 0; link + 1 < links_; ++link) {
    const std::size_t in_fabric = routes_.in_fabric()[link];
    last_transit_[2 * in_fabric] = transit_[link];
    last_transit_[(2 * in_fabric) + 1] = transit_[links_ + link];
    if (transit_[links_ + link] > 0 && passing_[links_ + link] < 1)
      full_of_flows_.push_back(routes_.in_fabric()[link]);
    float& total = tor_transit_[TorId(in_fabric / spines_)];
    total = std::max(total + carried(link) - (on_others * routes_.shared()[link]), 0.0F);
  }
  std::ranges::sort(full_of_flows_);
  full_of_flows_.erase(std::ranges::unique(full_of_flows_).begin(), full_of_flows_.end());
  std::ranges::fill(tor_queued_, 0.0F);
  for (const std::size_t link : with_queues_)
    tor_queued_[TorId(link / spines_)] += relay_queues_.queued(link);
  work_ += tor_transit_.size() + (links_ * 8);
}

// Elastic demands yield to streams.
void StaticSolver::share_links(std::span<const float> waiting) {
  const float speed = link_;  // The loops could change a member, for all that the compiler knows.
  const auto share = [speed](float room, float wanted) {
    return wanted <= room + (speed * kRounding) ? 1 : room / wanted;
  };
  for (std::size_t link = 0; link < links_; ++link) passing_[link] = share(speed, waiting[link]);
  for (std::size_t link = 0; link < links_; ++link)
    passing_[links_ + link] = share(std::max(speed - waiting[link], 0.0F), waiting[links_ + link]);
  const std::vector<float>& shared = routes_.shared();
  const float all = routes_.shared_links();
  const float in_use = sum_of(links_ - 1, [&](std::size_t link) { return shared[link]; });
  for (std::size_t kind = 0; kind < 2; ++kind) {
    const std::span passing = std::span(passing_).subspan(kind * links_, links_);
    const float refused =
        sum_of(links_ - 1, [&](std::size_t link) { return (1 - passing[link]) * shared[link]; });
    mean_passing_[kind] = 1 - ((refused + ((all - in_use) * (1 - passing.back()))) / std::max(all, 1.0F));
  }
  on_each_link_ = {};
  std::ranges::fill(arriving_, 0.0F);
  work_ += links_ * 8;
}

std::span<const float> StaticSolver::turns_of(std::size_t queue) const {
  return turns_taken_.empty() ? routes_.usable(queue)
                              : std::span(turns_taken_).subspan(queue * spines_, spines_);
}

void StaticSolver::fill_uplinks(std::size_t source, bool follows_routes) {
  const std::size_t first = routes_.sources()[source].first;
  const std::span queues = std::span(queues_).subspan(first, routes_.sources()[source].count);
  sent_.assign(queues.size() * spines_, 0);
  for (std::size_t spine = 0; spine < spines_; ++spine) {
    const std::size_t link = (source * spines_) + spine;
    free_[spine] = std::max(link_ - transit_[link] - transit_[links_ + link], 0.0F);
  }
  const auto number = [&](const Excess& queue) { return static_cast<std::size_t>(&queue - queues_.data()); };
  const auto leads = [&](const Excess& queue) { return turns_of(number(queue)); };
  work_ += turns_.share(free_, queues, leads, [&](const Excess& queue, std::span<const float> rates) {
    const std::span sent = std::span(sent_).subspan((number(queue) - first) * spines_, spines_);
    const std::span relays = routes_.relays(number(queue));
    std::int32_t hops = 0;
    for (std::size_t spine = 0; spine < sent.size(); ++spine) {
      sent[spine] += rates[spine];
      hops += relays[spine] * std::int32_t{rates[spine] > 0};
    }
    work_ += (4 * spines_) + (follows_routes ? 2 * hops : 0);
  });
}

void StaticSolver::send_all(bool queues_fill) {
  share_links(transit_);
  queues_ = routes_.queues();
  for (std::size_t index = 0; index < routes_.sources().size(); ++index) {
    const StaticRoutes::Source& source = routes_.sources()[index];
    fill_uplinks(index, true);
    for (std::size_t queue = source.first; queue < source.first + source.count; ++queue) {
      const std::span rates = std::span(sent_).subspan((queue - source.first) * spines_, spines_);
      const float all = sum_of(spines_, [&](std::size_t spine) { return rates[spine]; });
      found_[queue].rates = {.sent = all};
      if (all == 0) continue;
      routes_.routed(queue) ? send_routed(queue, rates, queues_fill) : send_unrouted(queue, all);
    }
    note_spare_room(source);
  }
  if (on_each_link_[0] + on_each_link_[1] == 0) return;
  for (std::size_t kind = 0; kind < 2; ++kind) {
    for (std::size_t link = 0; link < links_; ++link)
      arriving_[(kind * links_) + link] += on_each_link_[kind] * routes_.shared()[link];
  }
}

// Routes differ in length at random, so one loop over all their hops is far quicker than one for each.
void StaticSolver::send_routed(std::size_t queue, std::span<float> rates, bool queues_fill) {
  const std::size_t kind = found_[queue].elastic ? links_ : 0;
  float lost = 0;
  for (const auto [link, uplink] : found_[queue].hops) {
    const float left = rates[uplink];
    const float passing = passing_[kind + link];
    const float refused = left * (1 - passing);
    lost += queues_fill ? refused * (1 - kept_[kind + link]) : refused;
    arriving_[kind + link] += left;
    rates[uplink] = left * passing;
  }
  found_[queue].rates.lost = lost;
}

void StaticSolver::tell_demands() {
  for (const Excess& queue : queues_) queue.demand->statics = {};
  for (std::size_t queue = 0; queue < queues_.size(); ++queue) {
    PairRates& demand = *queues_[queue].demand;
    const RelayedRates& rates = found_[queue].rates;
    demand.statics = {demand.statics.sent + rates.sent, demand.statics.lost + rates.lost,
                      std::max(demand.statics.spare, rates.spare)};
    demand.has_path = demand.has_path ||
                      std::ranges::any_of(routes_.usable(queue), [](float usable) { return usable > 0; });
  }
}

// Flows leave their turns at an uplink to other queues while a relay on its route is full.
bool StaticSolver::yield_turns() {
  const std::vector<Excess>& queues = routes_.queues();
  bool any = false;
  for (std::size_t queue = 0; queue < queues.size(); ++queue) {
    const PairRates& demand = *queues[queue].demand;
    if (!demand.elastic || !routes_.routed(queue) || demand.statics.lost <= link_ * kLinkTolerance) continue;
    for (std::size_t each = turns_taken_.size() / spines_; each < queues.size(); ++each)
      std::ranges::copy(routes_.usable(each), std::back_inserter(turns_taken_));
    for (std::size_t spine = 0; spine < spines_; ++spine) {
      for (const auto [link, uplink] : routes_.hops_of(routes_.route(queue, spine))) {
        turns_taken_[(queue * spines_) + spine] *= passing_[links_ + link];
        if (passing_[links_ + link] < 1) full_of_flows_.push_back(routes_.in_fabric()[link]);
      }
    }
    any = true;
  }
  return any;
}

// Each relay passes on the mean share of what it gets.
void StaticSolver::send_unrouted(std::size_t queue, float rate) {
  Found& found = found_[queue];
  const float passing = mean_passing_[found.elastic];
  const float relays = routes_.mean_relays(queue);
  float through = 1;
  float factor = passing;
  for (auto whole = static_cast<unsigned>(relays); whole > 0; whole /= 2, factor *= factor)
    through *= whole % 2 == 1 ? factor : 1;
  through *= 1 - ((relays - std::floor(relays)) * (1 - passing));
  const float hops = relays * (1 - passing) > kRounding ? (1 - through) / (1 - passing) : relays;
  on_each_link_[found.elastic] += rate * hops / std::max(routes_.shared_links(), 1.0F);
  found.rates.lost = rate * (1 - through);
}

bool StaticSolver::fill_queues(Duration span) {
  relay_queues_.forget_loads();
  with_queues_.clear();
  bool any = false;
  for (std::size_t link = 0; link + 1 < links_; ++link) {
    const StaticRoutes::Link in_fabric = routes_.in_fabric()[link];
    const float dropped = relay_queues_.set_load(in_fabric, transit_[link], link_, span);
    const bool over = transit_[link] > link_ * (1 + kRounding);
    if (over || relay_queues_.holds_any(in_fabric)) with_queues_.push_back(in_fabric);
    if (!over) continue;
    kept_[link] = 1 - (dropped / (transit_[link] - link_));
    any |= kept_[link] > 0;
  }
  return any;
}

void StaticSolver::note_spare_room(const StaticRoutes::Source& source) {
  for (std::size_t queue = source.first; queue < source.first + source.count; ++queue) {
    const std::span<const float> turns = turns_of(queue);
    found_[queue].rates.spare =
        sum_of(spines_, [&](std::size_t spine) { return free_[spine] * (turns[spine] == 1 ? 1.0F : 0); });
  }
}

// Where routes are long and close a ring, sources crowd each other out in waves, and no rates are steady. So
// this moves the traffic hop by hop, and takes the mean once the routes have filled.
bool StaticSolver::average_over_time() {
  const std::vector<Excess>& excesses = routes_.queues();
  std::vector<float> waiting(routes_.hops());
  std::vector<Pipe> pipes;  // By queue, then uplink.
  std::size_t longest = 0;
  for (std::size_t queue = 0; queue < excesses.size(); ++queue) {
    if (!routes_.routed(queue)) return false;
    for (std::size_t spine = 0; spine < spines_; ++spine) {
      const StaticRoutes::Route route = routes_.route(queue, spine);
      const auto links = routes_.hops_of(route);
      pipes.push_back({excesses[queue].demand, links, std::span(waiting).subspan(route.place, links.size())});
      longest = std::max(longest, links.size());
    }
  }
  const std::size_t hops = (8 * longest) + 32;
  const std::size_t each_hop = (4 * waiting.size()) + (8 * (pipes.size() + links_));
  if (2 * hops * each_hop > kMostWorkForMean * std::min<std::size_t>(longest, 64) / 64) return false;
  queues_ = excesses;
  for (const Excess& queue : queues_) queue.demand->statics = {};
  std::vector<float> mean(transit_.size());
  std::ranges::fill(transit_, 0.0F);
  for (std::size_t hop = 0; hop < 2 * hops; ++hop) {
    // Tapered, so that it does not matter where in a wave the mean begins and ends.
    const float part = ((static_cast<float>(hop) + 0.5F) / static_cast<float>(hops)) - 1;
    const float weight = std::max(6 * part * (1 - part), 0.0F) / static_cast<float>(hops);
    for (std::size_t link = 0; link < transit_.size(); ++link) {
      kept_[link] = transit_[link] > link_ * kQueueHops ? link_ * kQueueHops / transit_[link] : 1;
      transit_[link] *= kept_[link];
    }
    share_links(transit_);
    for (std::size_t index = 0; index < routes_.sources().size(); ++index) {
      const StaticRoutes::Source& source = routes_.sources()[index];
      fill_uplinks(index, false);
      for (std::size_t each = 0; each < sent_.size(); ++each)
        pipes[(source.first * spines_) + each].entering = sent_[each];
    }
    for (std::size_t queue = 0; queue < queues_.size(); ++queue)
      queues_[queue].wanted += excesses[queue].wanted;
    for (Pipe& pipe : pipes) move_one_hop(pipe, weight);
    for (std::size_t link = 0; link < mean.size(); ++link)
      mean[link] += transit_[link] * passing_[link] * weight;
    transit_.swap(arriving_);
  }
  transit_ = mean;
  return true;
}

// For such routes when they are too many to follow. The search may have stopped where transit fills every
// link and no source sends, which would last for ever. So all sources are slowed alike, until their bytes
// fit.
void StaticSolver::scale_to_fullest_link() {
  std::ranges::fill(transit_, 0.0F);
  send_all();
  tell_demands();
  const float most_transit =
      -least_of(links_, [&](std::size_t link) { return -arriving_[link] - arriving_[links_ + link]; });
  const float part = link_ / (link_ + most_transit);
  for (const Excess& queue : queues_) queue.demand->statics = {.sent = queue.demand->statics.sent * part};
  for (std::size_t link = 0; link < transit_.size(); ++link) transit_[link] = arriving_[link] * part;
  on_each_link_ = {};
}

void StaticSolver::move_one_hop(Pipe& pipe, float weight) {
  const std::size_t kind = pipe.demand->elastic ? links_ : 0;
  float moving = std::exchange(pipe.entering, 0);
  pipe.demand->statics.sent += moving * weight;
  for (std::size_t relay = 0; relay < pipe.links.size(); ++relay) {
    const std::size_t link = kind + pipe.links[relay].link;
    const float kept = pipe.waiting[relay] * kept_[link];
    pipe.demand->statics.lost += (pipe.waiting[relay] - kept) * weight;
    const float leaving = kept * passing_[link];
    pipe.waiting[relay] = kept - leaving + std::exchange(moving, leaving);
    arriving_[link] += pipe.waiting[relay];
  }
  work_ += 4 * pipe.links.size();
}

}  // namespace heliostat
