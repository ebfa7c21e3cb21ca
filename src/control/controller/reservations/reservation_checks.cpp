#include "control/controller/reservations/reservation_checks.h"

#include <map>

#include "control/controller/requests/request_text.h"

namespace heliostat {
namespace {

using Links = std::vector<Placement::Link>;

Placement::Link link_of(const Fabric& fabric, TorId src, TorId dst) {
  return fabric.demand_aware.duplex && dst < src ? std::pair(dst, src) : std::pair(src, dst);
}

Links links_of(const Fabric& fabric, const auto& circuits) {
  Links links;
  for (const auto& [spine, src, dst] : circuits) {
    if (link_of(fabric, src, dst).first == src) links.emplace_back(src, dst);
  }
  return links;
}

// Sorted, and each as often as it needs circuits. A duplex link serves both of its directions.
Checked<Links> links_for(const Fabric& fabric, std::span<const ReservedPair> pairs) {
  std::vector<std::pair<Placement::Link, std::int64_t>> numbered;
  for (const ReservedPair* last = nullptr; const ReservedPair& pair : pairs) {
    if (last != nullptr && last->src == pair.src && last->dst == pair.dst)
      return bad_input("it names the pair from ToR {} to ToR {} twice", pair.src, pair.dst);
    last = &pair;
    const std::int64_t circuits = (pair.rate.value + fabric.link.value - 1) / fabric.link.value;
    if (std::cmp_greater(circuits, fabric.demand_aware.spines)) {
      return because(
          Reason::kNoPort,
          bad_input(
              "the rate from ToR {} to ToR {} takes {} circuits, and the fabric has {} demand-aware spines",
              pair.src, pair.dst, circuits, fabric.demand_aware.spines));
    }
    for (std::int64_t each = 0; each < circuits; ++each)
      numbered.emplace_back(link_of(fabric, pair.src, pair.dst), each);
    if (numbered.size() > kMostReservedPairs)
      return because(Reason::kLimit, bad_input("a job can reserve at most {} circuits", kMostReservedPairs));
  }
  std::ranges::sort(numbered);
  numbered.erase(std::ranges::unique(numbered).begin(), numbered.end());
  const auto links = numbered | std::views::keys;
  return Links(links.begin(), links.end());
}

// The pins, and the reservations that do not yield. While planning is paused the rest of the wiring is the
// operator's too, though a circuit of it may serve one of `links`.
FibreCount fixed_circuits(const LeaderView& view,
                          const std::function<bool(const Reservation&, const Circuit&)>& yields,
                          const Links& links = {}) {
  const Reservations& reservations = view.state.reservations();
  FibreCount fixed(view.site);
  fixed.add(view.state.facts().pins);
  for (const Reservation& each : reservations.standing()) {
    for (const auto& [spine, src, dst] : each.circuits) {
      if (!yields(each, {spine, src, dst})) fixed.apply_half({spine, src, dst});
    }
  }
  if (!view.state.facts().paused) return fixed;
  std::multiset<Placement::Link> wanted(links.begin(), links.end());
  for (const Circuit& circuit : view.state.wiring().circuits()) {
    const auto [spine, src, dst] = circuit;
    if (link_of(view.site.fabric, src, dst).first != src || reservations.holder_of(circuit) != nullptr ||
        !fixed.has_room_for(circuit))
      continue;
    if (!wanted.extract({src, dst})) fixed.apply({spine, src, dst});
  }
  return fixed;
}

// Of those that had to yield, each stays if it still fits whole. The higher and the older have the first
// turn.
std::vector<Reservation> displaced_by(const LeaderView& view, const Reservation& made) {
  std::vector<const Reservation*> lower;
  FibreCount kept(view.site);
  kept.add(view.state.facts().pins);
  kept.add(made.circuits);
  for (const Reservation& each : view.state.reservations().standing()) {
    if (each.job != made.job)
      each.priority < made.priority ? lower.push_back(&each) : kept.add(each.circuits);
  }
  std::ranges::stable_sort(lower, std::greater(), &Reservation::priority);
  std::vector<Reservation> ended;
  for (const Reservation* each : lower) {
    std::vector<Change> undo;
    const bool fits = std::ranges::all_of(each->circuits, [&](const Circuit& circuit) {
      const auto [spine, src, dst] = circuit;
      if (link_of(view.site.fabric, src, dst).first != src ||
          std::ranges::binary_search(view.state.facts().pins, circuit))
        return true;
      if (!kept.has_room_for(circuit)) return false;
      kept.apply({spine, src, dst});
      undo.push_back({spine, src, kNoTor});
      return true;
    });
    if (fits) continue;
    for (const Change& change : undo) kept.apply(change);
    ended.push_back(
        each->ending(fmt::format("job {}, of priority {}, took its place", made.job, made.priority)));
  }
  return ended;
}

Checked<> find_circuits(const LeaderView& view, Reservation& made, std::vector<Reservation>& ended) {
  const Links links = HELIO_TRY(links_for(view.site.fabric, made.pairs));
  for (const auto& [src, dst] : links) {
    for (const TorId tor : {src, dst}) {
      if (view.state.facts().drains.has({.tor = tor}))
        return because(Reason::kDrained, failed("ToR {} is drained or absent; undrain it first", tor));
    }
  }
  if (view.state.schedule_runs())
    return because(Reason::kScheduleRunning,
                   failed("a schedule is running, and could displace its circuits"));
  const auto place_above = [&](std::uint32_t priority) {
    const auto yields = [&](const Reservation& other, const Circuit&) {
      return other.priority < priority || other.job == made.job;
    };
    return Placement(view, view.state.facts().drains, fixed_circuits(view, yields, links),
                     view.state.reservations().find(made.job))
        .place(links);
  };
  Checked<std::vector<Circuit>> circuits = place_above(0);
  const bool displaces = !circuits;
  // The more that yield, the easier it fits, so halving finds the lowest priority that has to.
  std::set<std::uint32_t> lower;
  for (const Reservation& other : view.state.reservations().standing()) {
    if (displaces && other.priority < made.priority) lower.insert(other.priority);
  }
  if (!lower.empty()) circuits = place_above(made.priority);
  if (!lower.empty() && circuits) {
    std::ignore =
        std::ranges::partition_point(lower.begin(), std::prev(lower.end()), [&](std::uint32_t priority) {
          Checked<std::vector<Circuit>> milder = place_above(priority + 1);
          if (milder) circuits = milder;
          return !milder;
        });
  }
  if (!circuits && view.state.facts().paused)
    circuits.error().message += ". Planning is paused, so no other circuit makes way";
  made.circuits = HELIO_TRY(std::move(circuits));
  if (displaces) ended = displaced_by(view, made);
  return {};
}

// Some circuits of one reservation, of which `from` names each duplex link once, and those that replace them.
struct Relocation {
  std::set<Circuit> from;
  std::vector<Circuit> to;

  [[nodiscard]] Reservation applied_to(Reservation own, const Fabric& fabric) const {
    std::erase_if(own.circuits, [&](const Circuit& circuit) {
      const auto [src, dst] = link_of(fabric, circuit.src, circuit.dst);
      return from.contains({circuit.spine, src, dst});
    });
    std::ranges::copy(to, std::back_inserter(own.circuits));
    std::ranges::sort(own.circuits);
    return own;
  }
};

}  // namespace

Checked<ReservationBook> reservation_change(const LeaderView& view, Time clock,
                                            const OperatorRequest& request) {
  const auto& asked = std::get<Reserve>(request.body);
  const Keyring& keyring = view.state.facts().keyring;
  const Reservations& all = view.state.reservations();
  const Reservation* own = all.find(asked.job);
  if (own != nullptr && !own->ended.empty()) own = nullptr;
  const std::string name = requester_name(keyring, request);
  const NamedCredential* credential = request.by ? keyring.find(*request.by) : nullptr;
  if (own != nullptr && own->owner != name && credential != nullptr &&
      credential->holder.kind != Credential::kOperator)
    return because(Reason::kCredential,
                   bad_input("job {} was reserved by {}, so only they or an operator may change it", own->job,
                             own->owner));
  ReservationBook change{clock};
  if (asked.pairs.empty()) {
    if (own != nullptr) change.ended.push_back(own->ending(name + " released it"));
    return change;
  }
  if (own == nullptr && all.standing().size() == kMostReservations)
    return because(Reason::kLimit, failed("at most {} reservations can stand at once", kMostReservations));
  Reservation& made =
      change.standing.emplace_back(asked.job, own != nullptr ? own->owner : name, asked.priority, request.id,
                                   clock + asked.ttl, asked.pairs);
  if (own != nullptr && own->pairs == made.pairs) {
    made.circuits = own->circuits;
  } else {
    HELIO_TRY(find_circuits(view, made, change.ended));
  }
  return change;
}

Checked<ReservationBook> moved_off(const LeaderView& view, const DrainSet& drains) {
  const auto is_drained = [&](const Reservation&, const Circuit& circuit) {
    return drains.covering(view.site.cabling, circuit).has_value();
  };
  ReservationBook change;
  std::optional<Placement> placement;
  for (const Reservation& each : view.state.reservations().standing()) {
    Relocation move;
    std::ranges::copy_if(each.circuits, std::inserter(move.from, move.from.end()),
                         std::bind_front(is_drained, std::cref(each)));
    const Links links = links_of(view.site.fabric, move.from);
    if (links.empty()) continue;
    if (!placement) {
      std::vector<Circuit> all = view.state.reservations().wiring().circuits();
      std::erase_if(all, [&](const Circuit& circuit) { return !is_drained(each, circuit); });
      placement.emplace(view, drains, fixed_circuits(view, is_drained, links_of(view.site.fabric, all)));
    }
    Checked<std::vector<Circuit>> moved = placement->place(links);
    if (!moved) {
      return because(Reason::kReserved, bad_input("job {0} has reserved circuits there that cannot move, as "
                                                  "{1}. `heliostat reservation release {0}` frees them",
                                                  each.job, moved.error().message));
    }
    move.to = *std::move(moved);
    change.standing.push_back(move.applied_to(each, view.site.fabric));
  }
  return change;
}

ReservationBook moved_if_possible(const LeaderView& view, std::span<const Circuit> broken) {
  Placement placement(
      view, view.state.facts().drains,
      fixed_circuits(view, [](const auto&...) { return false; }, links_of(view.site.fabric, broken)));
  const Reservations& all = view.state.reservations();
  std::map<std::string_view, Relocation> moves;
  for (const Circuit& circuit : broken) {
    const Placement::Link link = link_of(view.site.fabric, circuit.src, circuit.dst);
    if (link.first != circuit.src) continue;
    const Checked<std::vector<Circuit>> placed = placement.place({&link, 1});
    if (!placed) continue;
    Relocation& move = moves[all.holder_of(circuit)->job];
    move.from.insert(circuit);
    std::ranges::copy(*placed, std::back_inserter(move.to));
  }
  ReservationBook change;
  for (const auto& [job, move] : moves)
    change.standing.push_back(move.applied_to(*all.find(job), view.site.fabric));
  return change;
}

}  // namespace heliostat
