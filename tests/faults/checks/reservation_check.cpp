#include "faults/checks/reservation_check.h"

#include "faults/violation.h"

namespace heliostat::faults {

void ReservationCheck::commit(const ReservationBook& change, const Reserve* asked) {
  for (const Reservation& ended : change.ended) {
    require(jobs_.contains(ended.job), Check::kRequests, "job {} ended, but had no reservation", ended.job);
    if (asked != nullptr && asked->job != ended.job) {
      require(asked->priority > jobs_[ended.job].asked.priority, Check::kRequests,
              "job {} ended job {} without a higher priority", asked->job, ended.job);
      ++displaced_;
    }
    jobs_.erase(ended.job);
  }
  for (const Reservation& made : change.standing) {
    require(asked != nullptr || jobs_.contains(made.job), Check::kRequests, "job {} came back by itself",
            made.job);
    Job& job = jobs_[made.job];
    asked != nullptr ? void(job.asked = *asked) : void(++moved_);
    job.circuits = made.circuits;
    job.awaited = made.moving_to;
    job.swapped = must_swap(made) ? made.displaces : std::vector<Circuit>();
    std::erase_if(job.promised, [&](const Circuit& old) { return !job.keeps(old); });
    require_whole(job);
  }
  std::set<std::tuple<SpineId, bool, TorId>> ports;
  for (const auto& [spine, src, dst] : circuits()) {
    require(ports.insert({spine, false, src}).second && ports.insert({spine, true, dst}).second,
            Check::kRequests, "a port of {}->{} on spine {} is reserved twice", src, dst, spine);
  }
}

// Whether every new circuit of a planned move shares a port or a bundle with an old one.
bool ReservationCheck::must_swap(const Reservation& job) const {
  const auto is_in_way = [&](const Circuit& old, const Circuit& fresh) {
    return old.spine == fresh.spine &&
           (old.src == fresh.src || old.dst == fresh.dst ||
            (!cabling_.plain() && cabling_.bundle(old) == cabling_.bundle(fresh)));
  };
  return !job.moving_to.empty() && std::ranges::all_of(job.moving_to, [&](const Circuit& fresh) {
    return std::ranges::any_of(job.circuits, [&](const Circuit& old) { return is_in_way(old, fresh); });
  });
}

void ReservationCheck::require_whole(const Job& job) const {
  std::map<std::pair<TorId, TorId>, Rate> wanted;
  for (const auto& [src, dst, rate] : job.asked.pairs) {
    wanted[{src, dst}] = std::max(wanted[{src, dst}], rate);
    if (fabric_.demand_aware.duplex) wanted[{dst, src}] = std::max(wanted[{dst, src}], rate);
  }
  for (const Circuit& circuit : job.circuits) wanted[{circuit.src, circuit.dst}] -= fabric_.link;
  for (const auto& [pair, left] : wanted) {
    require(left <= Rate() && left + fabric_.link > Rate(), Check::kRequests,
            "job {} has the wrong number of circuits for {}->{}", job.asked.job, pair.first, pair.second);
  }
}

// The answer may be a deposed leader's, and so of circuits that the job has since lost.
void ReservationCheck::told_done(const ReservationView& view) {
  const auto job = jobs_.find(view.job);
  if (job == jobs_.end() || job->second.circuits != view.placed) return;
  for (const Circuit& circuit : view.placed) {
    if (job->second.keeps(circuit)) job->second.promised.insert(circuit);
  }
}

void ReservationCheck::require_kept_by(const Wiring& wiring) const {
  for (const auto& [name, job] : jobs_) {
    for (const Circuit& circuit : job.promised)
      require(wiring.has(circuit), Check::kRequests, "job {} has lost {}->{} on spine {}", name, circuit.src,
              circuit.dst, circuit.spine);
  }
}

std::vector<Circuit> ReservationCheck::circuits() const {
  std::vector<Circuit> all;
  for (const Job& job : jobs_ | std::views::values) std::ranges::copy(job.circuits, std::back_inserter(all));
  return all;
}

std::vector<Circuit> ReservationCheck::awaited() const {
  std::vector<Circuit> all;
  for (const Job& job : jobs_ | std::views::values) std::ranges::copy(job.awaited, std::back_inserter(all));
  return all;
}

}  // namespace heliostat::faults
