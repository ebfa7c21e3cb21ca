#pragma once

#include <functional>
#include <map>
#include <set>

#include "control/controller/state/entries.h"
#include "protocol/node.h"

namespace heliostat::faults {

// The part of the history that is about reservations. Each job holds exactly the circuits that its client's
// rates call for, on ports of its own. Only a release or a higher priority ends one for a request's sake. And
// once a job has been told that it is done, no stage takes a circuit that it holds. The one exception is a
// swap: a circuit that is in the way of a new one, if the check's own search finds no order that lights each
// new circuit first. That must be built or undone within three seconds.
class ReservationCheck {
 public:
  // What else limits a job's moves.
  struct Limits {
    const Wiring& wiring;
    std::set<Circuit> pins;
    bool paused = false;
    std::function<bool(const Circuit&)> is_open;  // Whether the leader certainly had no reason to avoid it.
  };

  explicit ReservationCheck(const Site& site) : site_(site), fabric_(site.fabric), cabling_(site.cabling) {}

  // `asked` is null for an entry of the leader's own.
  void commit(const ReservationBook& change, const Reserve* asked, const Limits& limits);
  void told_done(const ReservationView& view);
  void require_kept_by(const Wiring& wiring) const;

  [[nodiscard]] std::vector<Circuit> circuits() const;
  [[nodiscard]] std::vector<Circuit> awaited() const;  // By planned moves.
  [[nodiscard]] std::size_t displaced() const { return displaced_; }
  [[nodiscard]] std::size_t moved() const { return moved_; }

 private:
  struct Job {
    Reserve asked;
    std::vector<Circuit> circuits;
    std::vector<Circuit> awaited;
    std::set<Circuit> promised;
    std::vector<Circuit> goal;
    std::vector<Circuit> swapped;
    Time swapped_at;  // By the book's clock.

    [[nodiscard]] bool has(const Circuit& circuit) const { return std::ranges::count(circuits, circuit) > 0; }
    [[nodiscard]] bool keeps(const Circuit& circuit) const {
      return has(circuit) && std::ranges::count(swapped, circuit) == 0;
    }
  };

  void excuse_swap(const Reservation& made, const std::map<std::string, Job>& before, const Limits& limits);
  [[nodiscard]] bool is_in_way(const Circuit& old, const Circuit& fresh) const;
  [[nodiscard]] bool must_swap(const Reservation& made, const std::map<std::string, Job>& before,
                               const Limits& limits) const;
  void require_whole(const Job& job) const;

  const Site& site_;
  const Fabric& fabric_;
  const Cabling& cabling_;
  std::map<std::string, Job> jobs_;
  Time clock_;
  std::size_t displaced_ = 0;
  std::size_t moved_ = 0;
};

}  // namespace heliostat::faults
