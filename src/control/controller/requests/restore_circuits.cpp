#include "control/controller/requests/restore_circuits.h"

#include <algorithm>
#include <set>

#include "control/controller/requests/fibre_count.h"

namespace heliostat {
namespace {

std::string in_words(const Circuit& circuit) {
  return fmt::format("ToR {} to ToR {} on spine {}", circuit.src, circuit.dst, circuit.spine);
}

// Sorted.
std::vector<Circuit> saved_circuits(const Backup& backup) {
  std::vector<Circuit> circuits;
  for (SpineId spine(backup.shape.first_spine); const std::vector<TorId>& receivers : backup.ports) {
    for (const TorId src : id_range<TorId>(0, receivers.size())) {
      if (receivers[src.value] != kNoTor) circuits.push_back({spine, src, receivers[src.value]});
    }
    spine = spine.next();
  }
  return circuits;
}

class RestoredWiring {
 public:
  RestoredWiring(const Site& site, const CommittedState& state, const DrainSet& drains)
      : site_(site), state_(state), drains_(drains), count_(site) {}

  [[nodiscard]] const Wiring& wiring() const { return count_.wiring(); }
  [[nodiscard]] std::optional<Drain> drain_of(const Circuit& circuit) const {
    return drains_.covering(site_.cabling, circuit);
  }
  // A drained part may be off by now, unless its drain still waits for a job to leave this circuit.
  [[nodiscard]] bool is_closed(const Circuit& circuit) const {
    return drain_of(circuit) &&
           !(state_.facts().drains.covering(site_.cabling, circuit) && state_.wiring().has(circuit) &&
             state_.reservations().holder_of(circuit) != nullptr);
  }

  // Returns whether the wiring has it. A duplex link needs both halves to be `among` the same sorted
  // circuits.
  bool add(const Circuit& circuit, std::span<const Circuit> among) {
    const auto [spine, src, dst] = circuit;
    if (wiring().has(circuit)) return true;
    if (site_.fabric.demand_aware.duplex && !std::ranges::binary_search(among, Circuit{spine, dst, src}))
      return false;
    if (!site_.cabling.joins(spine, src, dst) || !count_.has_room_for(circuit)) return false;
    count_.apply({spine, src, dst});
    return true;
  }

  // Adds all of the sorted circuits, or none.
  bool add_all(std::span<const Circuit> circuits) {
    std::vector<Circuit> added;
    for (const Circuit& circuit : circuits) {
      if (wiring().has(circuit)) continue;
      if (!add(circuit, circuits)) {
        for (const Circuit& own : added) count_.apply({own.spine, own.src, kNoTor});
        return false;
      }
      added.push_back(circuit);
    }
    return true;
  }

 private:
  const Site& site_;
  const CommittedState& state_;
  const DrainSet& drains_;
  FibreCount count_;
};

Checked<> restore_pins(const Backup& present, const Backup& backup, RestoredWiring& restored,
                       RestorePlan& plan) {
  std::vector<Circuit> left_out;
  std::vector<Circuit> drained;
  for (const Circuit& pin : backup.pins) {
    if (const std::optional<Drain> part = restored.drain_of(pin)) {
      if (present.orders.drains.has(*part)) {
        return because(
            Reason::kDrained,
            bad_input("the backup pins a circuit on {}, which is drained; undrain it first", part->name()));
      }
      // Other cabling has put the backup's own drain over it, and nobody can undrain that beforehand.
      drained.push_back(pin);
      continue;
    }
    (restored.add(pin, backup.pins) ? plan.entry.pins : left_out).push_back(pin);
  }
  plan.note("with this cabling some pins are on the backup's drained devices, and are left out", drained,
            in_words);
  plan.note("this equipment cannot carry some pins, which are left out", left_out, in_words);
  std::vector<Circuit> ended;
  std::ranges::set_difference(present.pins, backup.pins, std::back_inserter(ended));
  plan.note("pins that the backup lacks are removed", ended, in_words);
  return {};
}

void restore_reservations(const Backup& present, const Backup& backup, RestoredWiring& restored,
                          RestorePlan& plan) {
  ReservationBook& book = plan.entry.reservations;
  book = backup.reservations;
  std::vector<std::string> ended;
  const auto end = [&](const Reservation& job, const std::string& why) {
    std::erase_if(book.ended, [&](const Reservation& old) { return old.job == job.job; });
    book.ended.push_back(job.ending(why));
    ended.push_back(job.job);
  };
  std::set<std::string> saved;
  const auto is_drained = [&](const Circuit& own) { return restored.is_closed(own); };
  for (const Reservation& stored : std::exchange(book.standing, {})) {
    // A move that waited is made only if the old circuits cannot come back.
    Reservation job = stored.at_rest();
    if (std::ranges::any_of(stored.circuits, is_drained))
      job.circuits = stored.goal.empty() ? stored.wanted() : stored.goal;
    saved.insert(job.job);
    if (std::ranges::any_of(job.circuits, is_drained)) {
      end(job, "the backup has it on a part that is drained now");
    } else if (!restored.add_all(job.circuits)) {
      end(job, "the backup has it on circuits that this equipment cannot carry");
    } else {
      book.standing.push_back(job);
    }
  }
  std::vector<std::string> set_back;
  for (const Reservation& job : present.reservations.standing) {
    if (!saved.contains(job.job)) end(job, "a backup that lacks it was restored");
    const auto own = std::ranges::find(book.standing, job.job, &Reservation::job);
    if (own != book.standing.end() && own->request != job.request) set_back.push_back(job.job);
  }
  plan.note("some jobs get the pairs and the time that they had in the backup", set_back);
  if (book.ended.size() > kMostReservations)
    book.ended.erase(book.ended.begin(), book.ended.end() - kMostReservations);
  plan.note("the reservations of some jobs end, and `heliostat reservation list` says why", ended);
}

}  // namespace

Checked<> restore_circuits(const Site& site, const CommittedState& state, const Backup& present,
                           const Backup& backup, const DrainSet& drains, RestorePlan& plan) {
  RestoredWiring restored(site, state, drains);
  HELIO_TRY(restore_pins(present, backup, restored, plan));
  restore_reservations(present, backup, restored, plan);
  const std::vector<Circuit> saved = saved_circuits(backup);
  for (const Circuit& circuit : backup.scheduled) {
    if (std::ranges::binary_search(saved, circuit) && !restored.drain_of(circuit))
      restored.add(circuit, saved);
  }
  std::vector<Circuit> drained;
  std::vector<Circuit> misfits;
  for (const Circuit& circuit : saved) {
    if (restored.wiring().has(circuit)) continue;
    if (restored.drain_of(circuit)) {
      drained.push_back(circuit);
    } else if (!restored.add(circuit, saved)) {
      misfits.push_back(circuit);
    }
  }
  plan.note(
      "circuits on drained parts are left out, as those may be off by now, so undrain any that "
      "traffic needs, and restore again before the next backup",
      drained, in_words);
  plan.note("circuits for which this equipment has no fibre or no link are left out", misfits, in_words);
  plan.entry.wiring.schedule = schedule_for(port_table(restored.wiring()), site.fabric);
  return {};
}

}  // namespace heliostat
