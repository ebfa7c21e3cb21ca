#include "faults/checks/reservation_check.h"

#include "faults/violation.h"
#include "support/lit_order.h"

namespace heliostat::faults {

void ReservationCheck::commit(const ReservationBook& change, const Reserve* asked, const Limits& limits) {
  const std::map<std::string, Job> before = jobs_;
  clock_ = change.clock;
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
    job.goal = made.goal;
    require_whole(job);
  }
  for (const Reservation& made : change.standing) excuse_swap(made, before, limits);
  for (const auto& [name, job] : jobs_) {
    const auto is_built = [&](const Circuit& fresh) { return limits.wiring.has(fresh); };
    require(job.swapped.empty() || clock_ < job.swapped_at + 3s || std::ranges::all_of(job.awaited, is_built),
            Check::kRequests, "the swap of job {} is neither built nor undone", name);
  }
  std::set<std::tuple<SpineId, bool, TorId>> ports;
  for (const auto& [spine, src, dst] : circuits()) {
    require(ports.insert({spine, false, src}).second && ports.insert({spine, true, dst}).second,
            Check::kRequests, "a port of {}->{} on spine {} is reserved twice", src, dst, spine);
  }
}

// A swap that has begun stays excused, even if its new circuits are chosen anew.
void ReservationCheck::excuse_swap(const Reservation& made, const std::map<std::string, Job>& before,
                                   const Limits& limits) {
  Job& job = jobs_.at(made.job);
  const std::vector<Circuit> earlier = std::exchange(job.swapped, {});
  for (const Circuit& old : made.moving_to.empty() ? std::vector<Circuit>() : made.displaces) {
    const auto needs_it = [&](const Circuit& fresh) { return !job.has(fresh) && is_in_way(old, fresh); };
    if (job.has(old) &&
        (std::ranges::count(earlier, old) > 0 || std::ranges::any_of(made.moving_to, needs_it)))
      job.swapped.push_back(old);
  }
  if (earlier.empty() && !job.swapped.empty()) {
    require(must_swap(made, before, limits), Check::kRequests, "job {} swaps ports, though it need not",
            made.job);
    job.swapped_at = clock_;
  }
  std::erase_if(job.promised, [&](const Circuit& old) { return !job.keeps(old); });
}

bool ReservationCheck::is_in_way(const Circuit& old, const Circuit& fresh) const {
  return old.spine == fresh.spine && (old.src == fresh.src || old.dst == fresh.dst ||
                                      (!cabling_.plain() && cabling_.bundle(old) == cabling_.bundle(fresh)));
}

bool ReservationCheck::must_swap(const Reservation& made, const std::map<std::string, Job>& before,
                                 const Limits& limits) const {
  const auto is_blocked = [&](const Circuit& fresh) {
    return std::ranges::any_of(made.circuits, [&](const Circuit& old) { return is_in_way(old, fresh); });
  };
  if (!std::ranges::all_of(made.moving_to, is_blocked)) return false;
  LitOrderCase given{{made.circuits.begin(), made.circuits.end()}, limits.pins, {}, limits.is_open};
  for (const auto* jobs : {&before, &jobs_}) {
    for (const auto& [name, other] : *jobs) {
      if (name == made.job) continue;
      for (const auto* circuits : {&other.circuits, &other.awaited, &other.goal})
        given.others.insert(circuits->begin(), circuits->end());
    }
  }
  for (const Circuit& wired : limits.wiring.circuits()) {
    if (limits.paused && !given.own.contains(wired)) given.others.insert(wired);
  }
  for (const Circuit& old : made.circuits) {
    if (!limits.is_open(old) && std::ranges::count(made.moving_to, old) == 0) given.leaving.insert(old);
  }
  return !has_lit_order(site_, given);
}

void ReservationCheck::require_whole(const Job& job) const {
  std::map<std::pair<TorId, TorId>, Rate> wanted;
  for (const auto& [src, dst, rate] : job.asked.pairs) {
    wanted[{src, dst}] = std::max(wanted[{src, dst}], rate);
    if (fabric_.demand_aware.duplex) wanted[{dst, src}] = std::max(wanted[{dst, src}], rate);
  }
  for (const Circuit& circuit : job.circuits)
    wanted[{circuit.src, circuit.dst}] -= fabric_.circuit_rate(circuit.src, circuit.dst);
  for (const auto& [pair, left] : wanted) {
    require(left <= Rate() && left + fabric_.circuit_rate(pair.first, pair.second) > Rate(), Check::kRequests,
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
