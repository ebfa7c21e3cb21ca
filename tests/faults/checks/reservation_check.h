#pragma once

#include <map>
#include <set>

#include "control/controller/state/entries.h"
#include "protocol/node.h"

namespace heliostat::faults {

// The part of the history that is about reservations. Each job holds exactly the circuits that its client's
// rates call for, on ports of its own. Only a release or a higher priority ends one for a request's sake. And
// once a job has been told that it is done, no stage takes a circuit that it holds, unless a planned move
// has no new circuit that fits beside the old ones. Whether a better move existed is not judged.
class ReservationCheck {
 public:
  explicit ReservationCheck(const Site& site) : fabric_(site.fabric), cabling_(site.cabling) {}

  // `asked` is null for an entry of the leader's own.
  void commit(const ReservationBook& change, const Reserve* asked);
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
    std::vector<Circuit> swapped;

    [[nodiscard]] bool keeps(const Circuit& circuit) const {
      return std::ranges::count(circuits, circuit) > 0 && std::ranges::count(swapped, circuit) == 0;
    }
  };

  [[nodiscard]] bool must_swap(const Reservation& job) const;
  void require_whole(const Job& job) const;

  const Fabric& fabric_;
  const Cabling& cabling_;
  std::map<std::string, Job> jobs_;
  std::size_t displaced_ = 0;
  std::size_t moved_ = 0;
};

}  // namespace heliostat::faults
