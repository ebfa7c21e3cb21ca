#include "control/controller/reservations/placement.h"

#include <bitset>

namespace heliostat {
namespace {

// A search that has not ended by then is given up. The most takes the leader some tenths of a second.
constexpr std::size_t kStepsForEachLink = 1000;
constexpr std::size_t kMostSteps = 1'000'000;

}  // namespace

Placement::Placement(const LeaderView& view, DrainSet drains, FibreCount fixed, const Reservation* own)
    : view_(view),
      duplex_(view.site.fabric.demand_aware.duplex),
      drains_(std::move(drains)),
      fixed_(std::move(fixed)),
      all_(fixed_),
      ending_{own} {}

Checked<std::vector<Circuit>> Placement::place(std::span<const Link> links) {
  HELIO_TRY(check_ports(links));
  steps_ = 0;
  // Those that the wiring has already go first, so that no other takes their ports.
  std::vector<Circuit> homeless;
  for (const auto& [src, dst] : links | std::views::reverse) {
    const auto spines = all_.wiring().spines();
    const auto lit = std::ranges::find_if(spines, [&](SpineId spine) {
      const Reservation* holder = view_.state.reservations().holder_of({spine, src, dst});
      return (holder == nullptr || ending_.contains(holder)) && view_.state.wiring().has({spine, src, dst}) &&
             all_.has_room_for({spine, src, dst}) && is_open({spine, src, dst});
    });
    lit != spines.end() ? put({*lit, src, dst}, homeless) : homeless.push_back({SpineId(), src, dst});
  }
  for (; !homeless.empty(); ++steps_) {
    const Circuit from = homeless.back();
    homeless.pop_back();
    if (steps_ > std::min(kStepsForEachLink * links.size(), kMostSteps)) {
      all_ = fixed_;
      return because(view_.site.cabling.plain() ? Reason::kNoPort : Reason::kNoFibre,
                     failed("no choice of spines was found on which its circuits all have ports and fibres, "
                            "such as that from ToR {} to ToR {}",
                            from.src, from.dst));
    }
    const std::optional<Circuit> free = cheapest_free({from.src, from.dst});
    put(free ? *free : choose_taken(from, links.size()), homeless);
  }
  std::vector<Circuit> placed;
  for (const auto& [src, dst] : links) {
    for (const SpineId spine : all_.wiring().spines()) {
      if (!all_.wiring().has({spine, src, dst}) || fixed_.wiring().has({spine, src, dst})) continue;
      fixed_.apply({spine, src, dst});
      placed.push_back({spine, src, dst});
      if (duplex_) placed.push_back({spine, dst, src});
    }
  }
  std::ranges::sort(placed);
  return placed;
}

// Whether the circuit could be had, if none of the others that are being placed were in its way.
bool Placement::is_open(const Circuit& circuit) const {
  return view_.switches.usable(circuit.spine) && fixed_.has_room_for(circuit) &&
         !view_.switches.failed(circuit) && !drains_.covering(view_.site.cabling, circuit);
}

// Counting finds nearly every request that cannot fit, at once, and can say why.
Checked<> Placement::check_ports(std::span<const Link> links) const {
  struct Need {
    std::size_t ports = 0;
    std::bitset<kMaxSpines> open;
  };
  std::array<IdVector<TorId, Need>, 2> needs;
  needs.fill(IdVector<TorId, Need>(links.size() > 1 ? view_.site.fabric.tors : 0));
  for (const auto& [src, dst] : links) {
    std::bitset<kMaxSpines> open;
    bool has_ports = false;
    for (const SpineId spine : all_.wiring().spines()) {
      open[spine.value] = is_open({spine, src, dst});
      has_ports |= !removes_a_circuit(fixed_.wiring(), {spine, src, dst}) &&
                   !fixed_.wiring().has({spine, src, dst}) && !fixed_.has_room_for({spine, src, dst});
    }
    if (open.none()) {
      return because(has_ports ? Reason::kNoFibre : Reason::kNoPort,
                     failed("no spine that works has free ports{} from ToR {} to ToR {}",
                            has_ports ? " and a free fibre" : "", src, dst));
    }
    if (links.size() == 1) return {};
    for (Need* need : {&needs[0][src], &needs[duplex_ ? 0 : 1][dst]}) {
      ++need->ports;
      need->open |= open;
    }
  }
  for (const std::size_t side : {0U, 1U}) {
    for (const TorId tor : needs[side].ids()) {
      const auto& [ports, open] = needs[side][tor];
      if (ports <= open.count()) continue;
      const char* kind = side == 0 ? "transmit " : "receive ";
      return because(Reason::kNoPort,
                     failed("ToR {} needs {} {}ports, and has {} free that lead to its peers", tor, ports,
                            duplex_ ? "" : kind, open.count()));
    }
  }
  return {};
}

// An idle circuit costs more than a free port, and another job's reservation more than any traffic.
std::int64_t Placement::cost(const Circuit& circuit) const {
  const Change change{circuit.spine, circuit.src, circuit.dst};
  const Rate link = view_.site.fabric.link;
  std::int64_t sum = 0;
  for_each_displaced(view_.state.wiring(), change, [&](const Circuit& old) {
    sum += 1 + std::min(view_.demand.rate(old.src, old.dst), link).value;
    if (duplex_) sum += std::min(view_.demand.rate(old.dst, old.src), link).value;
  });
  const auto add_holder = [&](const Circuit& old) {
    const Reservation* holder = view_.state.reservations().holder_of(old);
    if (holder != nullptr && !ending_.contains(holder))
      sum += (link * 8).value * (1 + std::int64_t{holder->priority});
  };
  add_holder(circuit);
  for_each_displaced(view_.state.reservations().wiring(), change, add_holder);
  return sum;
}

std::optional<Circuit> Placement::cheapest_free(Link link) const {
  std::optional<Circuit> best;
  std::int64_t least = std::numeric_limits<std::int64_t>::max();
  for (const SpineId spine : all_.wiring().spines()) {
    const Circuit circuit{spine, link.first, link.second};
    if (least == 0 || !all_.has_room_for(circuit) || !is_open(circuit)) continue;
    if (const std::int64_t own = cost(circuit); own < least) {
      least = own;
      best = circuit;
    }
  }
  return best;
}

// Displacing two, or going back, is seldom progress. But nothing else gets a walk out of a dead end.
Circuit Placement::choose_taken(const Circuit& from, std::size_t links) {
  // A walk may pass every link, and must seldom start another on its way, or they would multiply.
  const std::uint64_t odds_of_progress = std::max<std::size_t>(links, 1000) * all_.wiring().spines().size();
  Circuit chosen = from;
  std::uint64_t total = 0;
  for (const SpineId spine : all_.wiring().spines()) {
    const Matching& matching = all_.wiring()[spine];
    const bool displaces_two = matching.dst_of(from.src) != kNoTor && matching.src_of(from.dst) != kNoTor;
    const std::uint64_t odds = displaces_two || spine == from.spine ? 1 : odds_of_progress;
    if (!is_open({spine, from.src, from.dst})) continue;
    total += odds;
    if (random_.below(total) < odds) chosen.spine = spine;
  }
  return chosen;
}

void Placement::put(const Circuit& circuit, std::vector<Circuit>& evicted) {
  const auto [spine, src, dst] = circuit;
  const auto note_holder = [&](const Circuit& old) {
    ending_.insert(view_.state.reservations().holder_of(old));
  };
  note_holder(circuit);
  for_each_displaced(view_.state.reservations().wiring(), {spine, src, dst}, note_holder);
  if (all_.wiring().has(circuit)) evicted.push_back(circuit);  // It is another of the same pair's.
  for_each_displaced(all_.wiring(), {spine, src, dst}, [&](const Circuit& old) { evicted.push_back(old); });
  all_.apply({spine, src, dst});
  // The fixed circuits leave it a fibre, so a bundle that is now overfull holds another that can move.
  const std::size_t tors = view_.site.fabric.tors;
  for (std::size_t next = random_.below(tors);
       const std::optional<BundleId> full = all_.overfull_bundle(circuit); ++next) {
    const Circuit other{spine, TorId(next % tors), all_.wiring()[spine].dst_of(TorId(next % tors))};
    steps_ += next % 16 == 0 ? 1 : 0;
    if (other.dst == kNoTor || other.src == src || (duplex_ && other.src == dst) ||
        view_.site.cabling.bundle(other) != full || fixed_.wiring().has(other))
      continue;
    all_.apply({spine, other.src, kNoTor});
    evicted.push_back(other);
  }
}

}  // namespace heliostat
