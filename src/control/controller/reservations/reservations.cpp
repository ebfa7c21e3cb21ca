#include "control/controller/reservations/reservations.h"

namespace heliostat {

void Reservations::apply(const ReservationBook& change) {
  book_.clock = change.clock;
  if (change.empty()) return;
  const auto forget = [&](const Reservation& named) {
    std::erase_if(book_.ended, [&](const Reservation& old) { return old.job == named.job; });
    const auto old = std::ranges::find(book_.standing, named.job, &Reservation::job);
    if (old == book_.standing.end()) return;
    for (const Circuit& circuit : old->circuits) wiring_.apply({circuit.spine, circuit.src, kNoTor});
    book_.standing.erase(old);
  };
  std::ranges::for_each(change.standing, forget);
  std::ranges::for_each(change.ended, forget);
  std::ranges::copy(change.standing, std::back_inserter(book_.standing));
  std::ranges::copy(change.ended, std::back_inserter(book_.ended));
  if (book_.ended.size() > kMostReservations)
    book_.ended.erase(book_.ended.begin(), book_.ended.end() - kMostReservations);
  for (const Reservation& made : change.standing) {
    for (const auto& [spine, src, dst] : made.circuits) wiring_.apply({spine, src, dst});
  }
  holders_.resize(wiring_.spines().size() * tors_);
  for (std::uint16_t place = 0; const Reservation& each : book_.standing) {
    for (const Circuit& circuit : each.circuits) holders_[index_of(circuit)] = place;
    ++place;
  }
}

const Reservation* Reservations::find(std::string_view job) const {
  for (const std::vector<Reservation>* list : {&book_.standing, &book_.ended}) {
    if (const auto found = std::ranges::find(*list, job, &Reservation::job); found != list->end())
      return &*found;
  }
  return nullptr;
}

}  // namespace heliostat
