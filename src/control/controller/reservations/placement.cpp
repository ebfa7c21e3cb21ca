#include "control/controller/reservations/placement.h"

#include <boost/container/static_vector.hpp>

namespace heliostat {
namespace {

constexpr std::size_t kStepsForEachLink = 1000;
// An alternating path passes each link at most once, so a walk that takes longer is going round in circles.
constexpr std::size_t kStuckAfterStepsForEachLink = 2;
constexpr std::size_t kForgetAfterStepsForEachLink = 20;
constexpr std::size_t kMostFibresWeighed = 8;  // A larger bundle is taken to hold a link that moves easily.
constexpr SearchWork kWorkToWeigh = 12;        // To judge or price one circuit.

}  // namespace

Placement::Placement(const LeaderView& view, DrainSet closed, const PortsUsed& scheduled,
                     bool spares_schedule)
    : view_(view),
      duplex_(view.site.fabric.demand_aware.duplex),
      closed_(std::move(closed)),
      scheduled_(&scheduled),
      spares_schedule_(spares_schedule),
      fixed_(view.on_working_fibres(FibreCount(view.site))),
      operators_(fixed_),
      all_(fixed_),
      wired_(fixed_) {
  const CommittedState& state = view.state;
  const auto add_operators = [&](const std::vector<Circuit>& circuits) {
    for (const auto& [spine, src, dst] : first_halves(view.site.fabric, circuits)) {
      if (state.is_locked({spine, src, dst})) continue;
      operators_.apply({spine, src, dst});
      if (fixed_.has_ports_for({spine, src, dst})) fixed_.apply({spine, src, dst});
    }
  };
  const std::vector<Circuit> wiring = state.wiring().circuits();
  fixed_.add(state.locked());
  for (const Reservation& job : state.reservations().standing()) spare_ports_of(job.swapped());
  if (state.facts().paused) add_operators(wiring);
  if (state.schedule_runs()) add_operators(state.intents().circuits().circuits());
  all_ = fixed_;
  wired_.add(wiring);
  wired_.add(state.locked());
}

SearchWork Placement::size() const {
  return static_cast<SearchWork>(view_.site.fabric.tors * view_.site.fabric.demand_aware.spines);
}

void Placement::unfix(std::span<const Circuit> circuits) {
  for (const Circuit& circuit : circuits) {
    if (view_.state.is_pinned(circuit)) continue;
    fixed_.remove({&circuit, 1});
    all_.remove({&circuit, 1});
  }
}

void Placement::fix(std::span<const Circuit> circuits) {
  fixed_.add(circuits);
  all_.add(circuits);
  operators_.remove(circuits);
}

bool Placement::fix_if_all_fit(std::span<const Circuit> circuits) {
  fixed_.begin_trial();
  const bool fit = std::ranges::all_of(circuits, [&](const Circuit& circuit) {
    if ((duplex_ && circuit.dst < circuit.src) || view_.state.is_pinned(circuit)) return true;
    if (!fixed_.has_room_for(circuit)) return false;
    fixed_.apply({circuit.spine, circuit.src, circuit.dst});
    return true;
  });
  fixed_.undo_trial();
  if (fit) fix(circuits);
  return fit;
}

std::vector<Circuit> Placement::fix_those_that_fit(std::span<const Circuit> circuits) {
  std::vector<std::pair<Rate, Circuit>> links;
  for (const Circuit& link : first_halves(view_.site.fabric, circuits)) {
    if (!fixed_.wiring().has(link)) links.emplace_back(view_.load_of(link), link);
  }
  std::ranges::sort(links, std::greater());
  std::vector<Circuit> rest;
  for (const Circuit& link : links | std::views::values)
    fixed_.has_room_for(link) ? fix(both_halves(view_.site.fabric, {link})) : rest.push_back(link);
  return both_halves(view_.site.fabric, std::move(rest));
}

void Placement::begin(Task task) {
  all_or_none_ = task.all_or_none;
  // Until its own turn, a circuit that may have to stay keeps its ports.
  if (!all_or_none_) fix(both_halves(view_.site.fabric, task.leaving));
  untried_ = std::move(task.leaving);
  for (const auto& [src, dst] : task.missing) untried_.push_back({kNowhere, src, dst});
  links_ = untried_.size() + task.kept.size();
  steps_ = 0;
  walk_ends_at_ = most_steps_ = std::min(kStepsForEachLink * links_, task.most_steps);
  headway_ = {};
  settled_.clear();
  open_.clear();
  senders_.clear();
  for (const Circuit& link : untried_) senders_.push_back(link.src);
  for (const auto& [spine, src, dst] : task.kept) {
    senders_.push_back(src);
    if (fixed_.wiring().has({spine, src, dst})) settled_.insert({spine, src, dst});
    all_.apply({spine, src, dst});
  }
  spent_ += kWorkToWeigh * static_cast<SearchWork>(links_);
}

std::optional<Checked<std::vector<Circuit>>> Placement::advance(SearchWork& work) {
  while ((work -= std::exchange(spent_, 0)) > 0) {
    spent_ += kWorkToWeigh + static_cast<SearchWork>(view_.site.fabric.demand_aware.spines);
    if (!untried_.empty() && (all_or_none_ || homeless_.empty())) {
      const Circuit next = untried_.back();
      untried_.pop_back();
      if (!all_or_none_) {
        begin_walk(next);
      } else if (const Checked<> fits = survey({next.src, next.dst}); !fits) {
        return std::unexpected(fits.error());
      }
    } else if (homeless_.empty()) {
      return finish();
    } else if (!take_step()) {
      if (all_or_none_) {
        return because(
            view_.site.cabling.plain() ? Reason::kNoPort : Reason::kNoFibre,
            failed("no choice of spines was found on which its circuits all have ports and fibres, "
                   "such as that from ToR {} to ToR {}",
                   homeless_.back().src, homeless_.back().dst));
      }
      give_up_walk();
    }
  }
  return std::nullopt;
}

std::vector<Circuit> Placement::finish() {
  all_.keep_trial();
  std::ranges::sort(senders_);
  senders_.erase(std::ranges::unique(senders_).begin(), senders_.end());
  std::vector<Circuit> placed(settled_.begin(), settled_.end());
  for (const SpineId spine : all_.wiring().spines()) {
    for (const TorId src : senders_) {
      const Circuit circuit{spine, src, all_.wiring()[spine].dst_of(src)};
      if (!fixed_.wiring().has(circuit) && (!duplex_ || src < circuit.dst)) placed.push_back(circuit);
    }
  }
  placed = both_halves(view_.site.fabric, std::move(placed));
  fix(placed);
  return placed;
}

std::optional<std::vector<Circuit>> Placement::lit_goal(std::span<const Circuit> own,
                                                        std::span<const Circuit> goal, SearchWork& work) {
  const Fabric& fabric = view_.site.fabric;
  const CommittedState& state = view_.state;
  LitOrderTask task{.price = [&](const Circuit& fresh) -> std::optional<Rate> {
    if (!is_usable(fresh) || !operators_.has_ports_for(fresh)) return std::nullopt;
    Rate load;
    for_each_displaced(state.wiring(), {fresh.spine, fresh.src, fresh.dst}, [&](const Circuit& old) {
      if (!state.is_locked(old)) load += view_.load_of(old);
    });
    return load;
  }};
  std::vector<Circuit> pinned;
  for (const Circuit& link : first_halves(fabric, own)) {
    (state.is_pinned(link) ? pinned : task.movable).push_back(link);
    if (!is_usable(link) && !std::ranges::binary_search(goal, link)) task.leaving.push_back(link);
  }
  // A circuit that the goal has adopted would no longer be known for the operator's.
  const auto is_adopted = [&](const Circuit& link) {
    return (state.facts().paused && state.wiring().has(link)) || state.intents().asks_for(link);
  };
  if (task.leaving.empty() || std::ranges::any_of(links_only_in(fabric, goal, own), is_adopted))
    return std::nullopt;
  std::vector<Circuit> in_way;
  std::ranges::copy_if(own, std::back_inserter(in_way), [&](auto& old) { return !fixed_.wiring().has(old); });
  unfix(goal);
  fix(own);
  std::optional<std::vector<Circuit>> found = find_lit_order(view_.site, fixed_, task, work);
  if (!found) {
    unfix(in_way);
    fix(goal);
    return std::nullopt;
  }
  std::ranges::copy(pinned, std::back_inserter(*found));
  found = both_halves(fabric, *std::move(found));
  unfix(own);
  fix(*found);
  return found;
}

std::size_t Placement::most_circuits_at(SwitchPort port) const {
  return std::ranges::count_if(fixed_.wiring().spines(), [&](SpineId spine) {
    if (!view_.site.cabling.has_port(spine, port.tor)) return false;
    const Matching& matching = fixed_.wiring()[spine];
    const TorId peer = port.receives ? matching.src_of(port.tor) : matching.dst_of(port.tor);
    return peer == kNoTor || operators_.wiring().has(port.receives ? Circuit{spine, peer, port.tor}
                                                                   : Circuit{spine, port.tor, peer});
  });
}

bool Placement::is_usable(const Circuit& circuit) const {
  return view_.can_light(circuit) && !closed_.covering(view_.site.cabling, circuit) &&
         !(spares_schedule_ && scheduled_->disturbs(circuit));
}

// Where the link could be had, if none of the job's others were in its way.
const Placement::Spines& Placement::open_to(JobLink link) {
  const auto [known, is_new] = open_.try_emplace(link);
  if (!is_new) return known->second;
  for (const SpineId spine : all_.wiring().spines()) {
    const Circuit circuit{spine, link.first, link.second};
    known->second[spine.value] =
        fixed_.has_room_for(circuit) && operators_.has_ports_for(circuit) && is_usable(circuit);
    spent_ += kWorkToWeigh;
  }
  return known->second;
}

// A pin or a job may be waiting for the fibre of one of the operator's circuits, as it may for its ports.
bool Placement::would_keep_its_fibres(const Circuit& adopted) const {
  const std::optional<BundleId> bundle = fixed_.overfull_bundle(adopted);
  if (!bundle || view_.site.cabling.plain()) return true;
  const auto is_adopted = [&](const Circuit& link) { return link == adopted || settled_.contains(link); };
  const auto stays = [&](const Circuit& each) {
    return !operators_.wiring().has(each) || is_adopted(each) ||
           (duplex_ && is_adopted({each.spine, each.dst, each.src}));
  };
  return std::cmp_less_equal(std::ranges::count_if(fixed_.circuits_in(*bundle), stays),
                             view_.site.cabling.capacity(*bundle));
}

// Gives the link a circuit that is there already, if there is one.
bool Placement::take_wired(JobLink link) {
  return std::ranges::any_of(all_.wiring().spines(), [&](SpineId spine) {
    const Circuit circuit{spine, link.first, link.second};
    if (operators_.wiring().has(circuit))
      return fixed_.wiring().has(circuit) && is_usable(circuit) && would_keep_its_fibres(circuit) &&
             settled_.insert(circuit).second;
    if (!view_.state.wiring().has(circuit) || !all_.has_room_for(circuit) || !open_to(link)[spine.value])
      return false;
    put(circuit);
    return true;
  });
}

// Those that the wiring has already go first, so that no other takes their ports. For the rest, counting
// finds nearly every request that cannot fit, at once, and can say why.
Checked<> Placement::survey(JobLink link) {
  const auto [src, dst] = link;
  const std::size_t settled_before = settled_.size();
  if (!take_wired(link)) homeless_.push_back({kNowhere, src, dst});
  if (settled_.size() == settled_before) {
    const Spines& open = open_to(link);
    if (open.none()) {
      const bool has_ports = std::ranges::any_of(all_.wiring().spines(), [&](SpineId spine) {
        const Circuit circuit{spine, link.first, link.second};
        return fixed_.has_ports_for(circuit) && !fixed_.has_room_for(circuit);
      });
      return because(has_ports ? Reason::kNoFibre : Reason::kNoPort,
                     failed("no spine that works has free ports{} from ToR {} to ToR {}",
                            has_ports ? " and a free fibre" : "", src, dst));
    }
    for (const SwitchPort port : {SwitchPort{src, false}, SwitchPort{dst, !duplex_}}) {
      ++needs_[port].ports;
      needs_[port].open |= open;
    }
  }
  if (!untried_.empty()) return {};
  HELIO_TRY(check_needs());
  needs_.clear();
  return {};
}

Checked<> Placement::check_needs() const {
  for (const auto& [port, need] : needs_) {
    if (need.ports <= need.open.count()) continue;
    const char* kind = port.receives ? "receive " : "transmit ";
    return because(Reason::kNoPort, failed("ToR {} needs {} {}ports, and has {} free that lead to its peers",
                                           port.tor, need.ports, duplex_ ? "" : kind, need.open.count()));
  }
  return {};
}

// Rearranging a job frees no port, so each end needs a spare one on some spine.
bool Placement::has_spare_ports(JobLink link) const {
  bool sends = false;
  bool receives = false;
  for (const SpineId spine : all_.wiring().spines()) {
    if (!view_.switches.usable(spine) || closed_.has({.spine = spine})) continue;
    sends |=
        view_.site.cabling.has_port(spine, link.first) && all_.wiring()[spine].dst_of(link.first) == kNoTor;
    receives |=
        view_.site.cabling.has_port(spine, link.second) && all_.wiring()[spine].src_of(link.second) == kNoTor;
  }
  return sends && receives;
}

// Where links are placed one by one, each has a walk of its own, which is undone if it leads nowhere.
void Placement::begin_walk(const Circuit& from) {
  all_.keep_trial();
  walk_from_ = from;
  headway_ = {};
  if (from.spine != kNowhere) {
    unfix(both_halves(view_.site.fabric, {from}));
    open_.clear();
    // Until it is built, staying where it is displaces something too.
    for (const auto& [spine, src, dst] : both_halves(view_.site.fabric, {from})) {
      if (!view_.state.wiring().has({spine, src, dst})) wired_.remove(std::array{Circuit{spine, src, dst}});
      for_each_displaced(view_.state.wiring(), {spine, src, dst}, [&](const Circuit& old) {
        if (all_.has_ports_for(old)) wired_.apply({old.spine, old.src, old.dst});
      });
    }
  }
  all_.begin_trial();
  // It may take half of the steps that are left, so that one hopeless link leaves the others some.
  walk_ends_at_ = steps_ + (most_steps_ - steps_) / (untried_.empty() ? 1 : 2);
  const JobLink link{from.src, from.dst};
  if (take_wired(link)) return;
  open_to(link).any() && has_spare_ports(link) ? homeless_.push_back(from) : give_up_walk();
}

void Placement::give_up_walk() {
  all_.undo_trial();
  homeless_.clear();
  if (walk_from_.spine == kNowhere) return;
  settled_.insert(walk_from_);
  fix(both_halves(view_.site.fabric, {walk_from_}));
}

// Returns false if the walk can go no further.
bool Placement::take_step() {
  const Circuit from = homeless_.back();
  const std::optional<Circuit> free = cheapest_free({from.src, from.dst});
  if (!free && (steps_ >= walk_ends_at_ || open_to({from.src, from.dst}).none())) return false;
  homeless_.pop_back();
  if (free) std::ignore = wired_.make(std::array{Change{free->spine, free->src, free->dst}}, fibre_price());
  if (!free) ++steps_;
  if (!free) note_failure({from.src, from.dst});
  put(free ? *free : headway_.is_stuck ? choose_easiest(from) : choose_taken(from));
  return true;
}

void Placement::note_failure(JobLink link) {
  if (homeless_.size() < headway_.fewest_homeless) {
    headway_.fewest_homeless = homeless_.size();
    headway_.since = steps_;
  }
  headway_.is_stuck |= steps_ > headway_.since + (kStuckAfterStepsForEachLink * links_);
  if (!headway_.is_stuck) return;
  ++headway_.failures[key_of(link.first, link.second)];
  if (steps_ % (kForgetAfterStepsForEachLink * links_) != 0) return;
  for (auto& [key, failures] : headway_.failures) failures /= 2;
}

std::uint64_t Placement::key_of(TorId src, TorId dst) const {
  if (duplex_ && dst < src) std::swap(src, dst);
  return (std::uint64_t{src.value} * kMaxTors) + dst.value;
}

// How hard it will be to find the link another spine.
std::int64_t Placement::weight_of(const Circuit& circuit) const {
  const auto found = headway_.failures.find(key_of(circuit.src, circuit.dst));
  return 1 + (found != headway_.failures.end() ? found->second : 0);
}

// Of the job's links that it would displace.
std::int64_t Placement::weight_in_way_of(const Circuit& circuit) {
  std::int64_t sum = 0;
  for_each_displaced(all_.wiring(), {circuit.spine, circuit.src, circuit.dst},
                     [&](const Circuit& old) { sum += weight_of(old); });
  const std::optional<BundleId> full = all_.bundle_in_way_of(circuit);
  if (!full) return sum;
  if (view_.site.cabling.capacity(*full) > kMostFibresWeighed) return sum + 1;
  std::optional<std::int64_t> least;
  for (const Circuit& old : all_.circuits_in(*full)) {
    if (!fixed_.wiring().has(old)) least = std::min(least.value_or(weight_of(old)), weight_of(old));
    ++spent_;
  }
  return sum + least.value_or(1);
}

// The link goes straight back only if it has no other spine.
Circuit Placement::choose_easiest(const Circuit& from) {
  constexpr std::int64_t kNoProgress = std::int64_t{1} << 40;
  const Spines& open = open_to({from.src, from.dst});
  boost::container::static_vector<SpineId, kMaxSpines> best;
  std::int64_t least = std::numeric_limits<std::int64_t>::max();
  for (const SpineId spine : all_.wiring().spines()) {
    if (!open[spine.value]) continue;
    const Circuit circuit{spine, from.src, from.dst};
    const std::int64_t weight =
        spine == from.spine || all_.wiring().has(circuit) ? kNoProgress : weight_in_way_of(circuit);
    if (weight < least) best.clear();
    least = std::min(least, weight);
    if (weight == least) best.push_back(spine);
  }
  return {best[random_.below(best.size())], from.src, from.dst};
}

FibrePrice Placement::fibre_price() {
  return [this](const Circuit& old) {
    spent_ += kWorkToWeigh;
    return all_.wiring().has(old) ? std::nullopt : std::optional(view_.load_of(old));
  };
}

// An idle circuit costs more than a free port, and holding up a schedule more than any traffic.
std::int64_t Placement::cost(const Circuit& circuit) {
  constexpr std::int64_t kLastResort = std::int64_t{1} << 60;
  spent_ += kWorkToWeigh;
  const FibreCount::Displaced displaced =
      wired_.displaced_by(std::array{Change{circuit.spine, circuit.src, circuit.dst}}, fibre_price());
  if (!displaced) return kLastResort;
  std::int64_t sum = scheduled_->disturbs(circuit) ? kLastResort : 0;
  for (const Circuit& old : *displaced) sum += 1 + view_.load_of(old).value;
  return sum;
}

std::optional<Circuit> Placement::cheapest_free(JobLink link) {
  const Spines& open = open_to(link);
  std::optional<Circuit> best;
  std::int64_t least = std::numeric_limits<std::int64_t>::max();
  for (const SpineId spine : all_.wiring().spines()) {
    const Circuit circuit{spine, link.first, link.second};
    if (least == 0 || !open[spine.value] || !all_.has_room_for(circuit)) continue;
    if (const std::int64_t own = cost(circuit); own < least) {
      least = own;
      best = circuit;
    }
  }
  return best;
}

// Displacing two, or going back, is seldom progress. But nothing else gets a walk out of a dead end.
Circuit Placement::choose_taken(const Circuit& from) {
  const Spines& open = open_to({from.src, from.dst});
  const auto spines = all_.wiring().spines();
  // A walk may pass every link, and must seldom start another on its way, or they would multiply.
  const std::uint64_t odds_of_progress = std::max<std::size_t>(links_, 1000) * spines.size();
  const auto odds_of = [&](SpineId spine) -> std::uint64_t {
    if (!open[spine.value]) return 0;
    const Matching& matching = all_.wiring()[spine];
    const bool displaces_two = matching.dst_of(from.src) != kNoTor && matching.src_of(from.dst) != kNoTor;
    return displaces_two || spine == from.spine ? 1 : odds_of_progress;
  };
  std::uint64_t total = 0;
  for (const SpineId spine : spines) total += odds_of(spine);
  SpineId chosen = spines.front();
  for (std::uint64_t draw = random_.below(total); draw >= odds_of(chosen); chosen = chosen.next())
    draw -= odds_of(chosen);
  return {chosen, from.src, from.dst};
}

// The job's links that it displaces become homeless.
void Placement::put(const Circuit& circuit) {
  const auto [spine, src, dst] = circuit;
  if (all_.wiring().has(circuit)) homeless_.push_back(circuit);  // It is another of the same pair's.
  for_each_displaced(all_.wiring(), {spine, src, dst}, [&](const Circuit& old) { homeless_.push_back(old); });
  all_.apply({spine, src, dst});
  // The fixed circuits leave it a fibre, so a bundle that is now overfull holds another that can move.
  while (const std::optional<BundleId> full = all_.overfull_bundle(circuit)) {
    std::vector<Circuit> others = all_.circuits_in(*full);
    spent_ += std::ssize(others);
    std::erase_if(others, [&](const Circuit& other) {
      return other.src == circuit.src || (duplex_ && other.src == circuit.dst) || fixed_.wiring().has(other);
    });
    const auto weight = [&](const Circuit& other) { return weight_of(other); };
    const std::int64_t least = weight(std::ranges::min(others, {}, weight));
    std::erase_if(others, [&](const Circuit& other) { return weight(other) > least; });
    all_.apply({spine, homeless_.emplace_back(others[random_.below(others.size())]).src, kNoTor});
  }
}

}  // namespace heliostat
