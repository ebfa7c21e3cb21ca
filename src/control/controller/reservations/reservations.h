// The committed reservations. They hold circuits as pins do, but the leader chooses the spines, and they end.
#pragma once

#include "fabric/reservation.h"
#include "fabric/wiring.h"

namespace heliostat {

class Encoder;
class Decoder;

// Both structs are stored as in tagged_codec.h.
struct Reservation {
  std::string job;
  std::string owner;
  std::uint32_t priority = 0;
  RequestId request;                // The last that asked for it.
  Time ends_at;                     // By the clock of its book.
  std::vector<ReservedPair> pairs;  // Sorted.
  std::vector<Circuit> circuits;    // Sorted, with both halves of a duplex link.
  std::string ended;                // Why. One that has ended has no pairs or circuits.
  // During a planned move, as for a drain: all that `circuits` is to become. Sorted. The job keeps its old
  // circuits until the new ones are lit, and no traffic is forced off for those on its account.
  std::vector<Circuit> moving_to;
  // Its own earlier circuits, and those of the jobs that it ended, whose ports or fibres it needs. Sorted.
  std::vector<Circuit> displaces;
  std::uint64_t lacks =
      0;  // Circuits that its rates call for since a change of equipment, and that found no room.
  // Every circuit that it has been moved off since it asked for these pairs. Sorted.
  std::vector<Circuit> moved_from;
  // If some of its circuits must make way for others, `moving_to` is only the next step, and this is where
  // the steps lead. Sorted. Nothing is held for it, so each step checks that it still fits.
  std::vector<Circuit> goal;

  [[nodiscard]] const std::vector<Circuit>& wanted() const {
    return moving_to.empty() ? circuits : moving_to;
  }
  // All that nobody else may move or have. Sorted.
  [[nodiscard]] std::vector<Circuit> held() const;
  // Whether its move displaces circuits of its own, as no order would light each new one first.
  [[nodiscard]] bool is_rearranging() const;
  // Those circuits. It does not hold them, but goes back to them if the move is held up. Sorted.
  [[nodiscard]] std::vector<Circuit> swapped() const;
  // With its move completed; and with it called off instead, where that can be.
  [[nodiscard]] Reservation arrived() const;
  [[nodiscard]] Reservation at_rest() const;
  void take_circuits_of(Reservation other);
  [[nodiscard]] Reservation ending(std::string why) const {
    return {.job = job, .owner = owner, .priority = priority, .ended = std::move(why)};
  }
  [[nodiscard]] bool well_formed() const {
    return is_job_name(job) && priority <= kHighestPriority && is_plausible(ends_at) &&
           std::ranges::is_sorted(pairs) && std::ranges::is_sorted(circuits) &&
           std::ranges::is_sorted(moving_to) && std::ranges::is_sorted(displaces) &&
           std::ranges::is_sorted(moved_from) && std::ranges::is_sorted(goal);
  }
};

// All reservations, or a change to them.
//
// Replicas' clocks may differ by any amount, so the book has its own. It runs only while renewals are taken,
// and each leader goes on from the last reading in the log. A reservation can thus end late, but never early.
struct ReservationBook {
  Time clock;
  std::vector<Reservation> standing;
  std::vector<Reservation> ended;  // Oldest first.

  [[nodiscard]] bool empty() const { return standing.empty() && ended.empty(); }
  [[nodiscard]] bool well_formed() const {
    return is_plausible(clock) && standing.size() <= kMostReservations &&
           ended.size() <= 2 * kMostReservations;
  }
};
void serialize(Encoder& out, ReservationBook& book);
void serialize(Decoder& in, ReservationBook& book);

class Reservations {
 public:
  explicit Reservations(const Fabric& fabric) : tors_(fabric.tors), wiring_(fabric) {}

  // Each job that it names loses what it had. Every spine must be demand-aware.
  void apply(const ReservationBook& change);

  [[nodiscard]] const ReservationBook& book() const { return book_; }
  [[nodiscard]] const std::vector<Reservation>& standing() const { return book_.standing; }
  [[nodiscard]] const Wiring& wiring() const { return wiring_; }
  // Each gives null if there is none. The first also finds the last ones that have ended.
  [[nodiscard]] const Reservation* find(std::string_view job) const;
  [[nodiscard]] const Reservation* find_standing(std::string_view job) const;
  [[nodiscard]] const Reservation* holder_of(const Circuit& circuit) const {
    return circuit.well_formed() && wiring_.has(circuit) ? &book_.standing[holders_[index_of(circuit)]]
                                                         : nullptr;
  }
  [[nodiscard]] bool is_renewed_by(const Reserve& asked) const {
    const Reservation* own = find_standing(asked.job);
    return own != nullptr && own->pairs == asked.pairs && own->priority == asked.priority;
  }

 private:
  [[nodiscard]] std::size_t index_of(const Circuit& circuit) const {
    return ((circuit.spine.value - wiring_.spines().front().value) * tors_) + circuit.src.value;
  }

  std::size_t tors_;
  ReservationBook book_;
  Wiring wiring_;
  std::vector<std::uint16_t> holders_;  // By transmit port, a place among those that stand.
};

}  // namespace heliostat
