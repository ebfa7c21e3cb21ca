#include "control/controller/reservations/reservations.h"

namespace heliostat {

std::vector<Circuit> Reservation::held() const {
  if (moving_to.empty()) return circuits;
  std::vector<Circuit> kept;
  std::ranges::set_difference(circuits, displaces, std::back_inserter(kept));
  std::vector<Circuit> all;
  std::ranges::set_union(kept, moving_to, std::back_inserter(all));
  return all;
}

bool Reservation::is_rearranging() const {
  return !moving_to.empty() && std::ranges::any_of(displaces, [&](const Circuit& old) {
    return std::ranges::binary_search(circuits, old);
  });
}

std::vector<Circuit> Reservation::swapped() const {
  std::vector<Circuit> old;
  if (!moving_to.empty()) std::ranges::set_intersection(circuits, displaces, std::back_inserter(old));
  return old;
}

Reservation Reservation::arrived() const {
  Reservation after = *this;
  if (!moving_to.empty()) after.circuits = std::exchange(after.moving_to, {});
  return after;
}

Reservation Reservation::at_rest() const {
  if (is_rearranging()) return arrived();
  Reservation before = *this;
  before.moving_to.clear();
  before.goal.clear();
  return before;
}

void Reservation::take_circuits_of(Reservation other) {
  circuits = std::move(other.circuits);
  moving_to = std::move(other.moving_to);
  displaces = std::move(other.displaces);
  lacks = other.lacks;
  moved_from = std::move(other.moved_from);
  goal = std::move(other.goal);
}

void Reservations::apply(const ReservationBook& change) {
  book_.clock = change.clock;
  if (change.empty()) return;
  const auto forget = [&](const Reservation& named) {
    std::erase_if(book_.ended, [&](const Reservation& old) { return old.job == named.job; });
    const auto old = std::ranges::find(book_.standing, named.job, &Reservation::job);
    if (old == book_.standing.end()) return;
    for (const Circuit& circuit : old->held()) wiring_.apply({circuit.spine, circuit.src, kNoTor});
    book_.standing.erase(old);
  };
  std::ranges::for_each(change.standing, forget);
  std::ranges::for_each(change.ended, forget);
  std::ranges::copy(change.standing, std::back_inserter(book_.standing));
  std::ranges::copy(change.ended, std::back_inserter(book_.ended));
  if (book_.ended.size() > kMostReservations)
    book_.ended.erase(book_.ended.begin(), book_.ended.end() - kMostReservations);
  for (const Reservation& made : change.standing) {
    for (const auto& [spine, src, dst] : made.held()) wiring_.apply({spine, src, dst});
  }
  holders_.resize(wiring_.spines().size() * tors_);
  for (std::uint16_t place = 0; const Reservation& each : book_.standing) {
    for (const Circuit& circuit : each.held()) holders_[index_of(circuit)] = place;
    ++place;
  }
}

const Reservation* Reservations::find_standing(std::string_view job) const {
  const Reservation* found = find(job);
  return found != nullptr && found->ended.empty() ? found : nullptr;
}

const Reservation* Reservations::find(std::string_view job) const {
  for (const std::vector<Reservation>* list : {&book_.standing, &book_.ended}) {
    if (const auto found = std::ranges::find(*list, job, &Reservation::job); found != list->end())
      return &*found;
  }
  return nullptr;
}

}  // namespace heliostat
