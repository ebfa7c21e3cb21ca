#include "emulation/link_model/static_solver.h"

namespace heliostat {
namespace {

constexpr float kLinkTolerance = 0.002F;  // Of a link.
constexpr float kQueueHops = 8;           // A relay's queue, in the time of one hop.

}  // namespace

StaticSolver::StaticSolver(const Fabric& fabric, const Topology& topology)
    : routes_(topology),
      spines_(fabric.statics.spines),
      links_(fabric.tors * spines_),
      link_(in_mbps(fabric.link)),
      relay_queues_(links_, fabric.relay_queue()),
      free_(spines_) {
  for (auto* links : {&transit_, &arriving_, &errors_, &passing_, &kept_}) links->resize(2 * links_);
}

std::size_t StaticSolver::solve(const Excesses& excesses, Duration span) {
  work_ = 0;
  if (spines_ == 0 || std::ranges::all_of(excesses, &std::vector<Excess>::empty)) {
    std::ranges::fill(transit_, 0.0F);
    fill_queues(span);
    return 0;
  }
  std::ranges::fill(kept_, 0.0F);
  for (const TorId src : excesses.ids()) {
    for (const Excess& queue : excesses[src]) routes_.find(src, queue.dst);
  }
  FixedPoint search;
  do {
    send_all(excesses);
  } while (search.improve(transit_, arriving_, errors_, kLinkTolerance * link_));
  if (!search.settled()) {
    relay_queues_.forget_loads();
    average_over_time(excesses);
  } else if (fill_queues(span)) {
    send_all(excesses);
  }
  return work_;
}

float StaticSolver::transit(TorId tor) const {
  float total = 0;
  for (std::size_t link = tor.value * spines_; link < (tor.value + 1) * spines_; ++link)
    total += std::min(transit_[link] + transit_[links_ + link], link_);
  return total;
}

// Elastic demands yield to streams.
void StaticSolver::share_links(std::span<const float> waiting) {
  const auto share = [&](float room, float wanted) {
    return wanted <= room + link_ * kRounding ? 1 : room / wanted;
  };
  for (std::size_t link = 0; link < links_; ++link) {
    passing_[link] = share(link_, waiting[link]);
    passing_[links_ + link] = share(std::max(link_ - waiting[link], 0.0F), waiting[links_ + link]);
  }
  work_ += links_ * 8;
}

void StaticSolver::fill_uplinks(TorId src, std::span<Excess> queues, auto&& sent) {
  for (std::size_t spine = 0; spine < spines_; ++spine) {
    const std::size_t link = src.value * spines_ + spine;
    free_[spine] = std::max(link_ - transit_[link] - transit_[links_ + link], 0.0F);
  }
  const auto leads = [&](const Excess& queue, std::size_t spine) {
    return routes_.route(src, queue.dst, spine).exists();
  };
  turns_.share(free_, queues, leads, sent);
  work_ += queues.size() * spines_ * 8;
}

void StaticSolver::send_all(const Excesses& excesses) {
  share_links(transit_);
  std::ranges::fill(arriving_, 0.0F);
  for (const TorId src : excesses.ids()) {
    if (excesses[src].empty()) continue;
    queues_ = excesses[src];
    for (const Excess& queue : queues_) queue.demand->statics = {};
    fill_uplinks(src, queues_, [&](const Excess& queue, std::size_t spine, float rate) {
      const std::size_t kind = queue.demand->elastic ? links_ : 0;
      float left = rate;
      for (const std::size_t link : routes_.links(routes_.route(src, queue.dst, spine))) {
        arriving_[kind + link] += left;
        queue.demand->statics.lost += left * (1 - passing_[kind + link]) * (1 - kept_[kind + link]);
        left *= passing_[kind + link];
        work_ += 2;
      }
      queue.demand->statics.sent += rate;
    });
    note_spare_room(src, queues_);
  }
}

bool StaticSolver::fill_queues(Duration span) {
  relay_queues_.forget_loads();
  bool any = false;
  for (std::size_t link = 0; link < links_; ++link) {
    const float dropped = relay_queues_.set_load(link, transit_[link], link_, span);
    if (transit_[link] <= link_ * (1 + kRounding)) continue;
    kept_[link] = 1 - dropped / (transit_[link] - link_);
    any |= kept_[link] > 0;
  }
  return any;
}

void StaticSolver::note_spare_room(TorId src, std::span<const Excess> queues) {
  for (const Excess& queue : queues) {
    float spare = 0;
    for (std::size_t spine = 0; spine < spines_; ++spine) {
      if (!routes_.route(src, queue.dst, spine).exists()) continue;
      spare += free_[spine];
      queue.demand->has_path = true;
    }
    queue.demand->statics.spare = std::max(queue.demand->statics.spare, spare);
  }
}

// Where routes are long and close a ring, sources crowd each other out in waves, and no rates are steady. So
// this moves the traffic hop by hop, and takes the mean once the routes have filled.
void StaticSolver::average_over_time(const Excesses& excesses) {
  IdVector<TorId, std::vector<Pipe>> pipes(excesses.size());  // By queue, then uplink.
  std::size_t longest = 0;
  for (const TorId src : excesses.ids()) {
    for (const Excess& queue : excesses[src]) {
      queue.demand->statics = {};
      for (std::size_t spine = 0; spine < spines_; ++spine) {
        const auto links = routes_.links(routes_.route(src, queue.dst, spine));
        pipes[src].push_back({queue.demand, links, std::vector<float>(links.size())});
        longest = std::max(longest, links.size());
      }
    }
  }
  const std::size_t hops = 8 * longest + 32;
  Excesses backlogs = excesses;
  std::vector<float> mean(transit_.size());
  std::ranges::fill(transit_, 0.0F);
  for (std::size_t hop = 0; hop < 2 * hops; ++hop) {
    // Tapered, so that it does not matter where in a wave the mean begins and ends.
    const float part = (static_cast<float>(hop) + 0.5F) / static_cast<float>(hops) - 1;
    const float weight = std::max(6 * part * (1 - part), 0.0F) / static_cast<float>(hops);
    for (std::size_t link = 0; link < transit_.size(); ++link) {
      kept_[link] = transit_[link] > link_ * kQueueHops ? link_ * kQueueHops / transit_[link] : 1;
      transit_[link] *= kept_[link];
    }
    share_links(transit_);
    std::ranges::fill(arriving_, 0.0F);
    for (const TorId src : excesses.ids()) {
      std::vector<Excess>& queues = backlogs[src];
      fill_uplinks(src, queues, [&](const Excess& queue, std::size_t spine, float rate) {
        pipes[src][(&queue - queues.data()) * spines_ + spine].entering += rate;
      });
      for (std::size_t index = 0; index < queues.size(); ++index)
        queues[index].wanted += excesses[src][index].wanted;
      for (Pipe& pipe : pipes[src]) move_one_hop(pipe, weight);
    }
    for (std::size_t link = 0; link < mean.size(); ++link)
      mean[link] += transit_[link] * passing_[link] * weight;
    transit_.swap(arriving_);
  }
  transit_ = mean;
}

void StaticSolver::move_one_hop(Pipe& pipe, float weight) {
  const std::size_t kind = pipe.demand->elastic ? links_ : 0;
  float moving = std::exchange(pipe.entering, 0);
  pipe.demand->statics.sent += moving * weight;
  for (std::size_t relay = 0; relay < pipe.links.size(); ++relay) {
    const std::size_t link = kind + pipe.links[relay];
    const float kept = pipe.waiting[relay] * kept_[link];
    pipe.demand->statics.lost += (pipe.waiting[relay] - kept) * weight;
    const float leaving = kept * passing_[link];
    pipe.waiting[relay] = kept - leaving + std::exchange(moving, leaving);
    arriving_[link] += pipe.waiting[relay];
  }
  work_ += 4 * pipe.links.size();
}

}  // namespace heliostat
