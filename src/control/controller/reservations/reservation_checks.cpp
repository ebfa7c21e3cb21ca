#include "control/controller/reservations/reservation_checks.h"

#include "control/controller/requests/equipment.h"
#include "control/controller/requests/request_text.h"
#include "fabric/rack_classes.h"

namespace heliostat {
namespace {

Checked<> check_pairs(const Fabric& fabric, std::span<const ReservedPair> pairs) {
  std::size_t total = 0;
  for (const ReservedPair* last = nullptr; const ReservedPair& pair : pairs) {
    if (last != nullptr && last->src == pair.src && last->dst == pair.dst)
      return bad_input("it names the pair from ToR {} to ToR {} twice", pair.src, pair.dst);
    last = &pair;
    const std::int64_t circuits = circuits_for(fabric, pair);
    if (const int spines = shared_spines(fabric, pair.src, pair.dst); circuits > spines) {
      return because(
          Reason::kNoPort,
          bad_input("the rate from ToR {} to ToR {} takes {} circuits, and {} {} demand-aware spines",
                    pair.src, pair.dst, circuits,
                    std::cmp_equal(spines, fabric.demand_aware.spines) ? "the fabric has" : "they share",
                    spines));
    }
    total += circuits;
    if (total > kMostReservedPairs)
      return because(Reason::kLimit, bad_input("a job can reserve at most {} circuits", kMostReservedPairs));
  }
  return {};
}

Checked<> check_limits(const LeaderView& view, const NamedCredential& credential, const Reserve& asked) {
  const auto& [most_priority, most_circuits] = *credential.limits;
  if (most_priority && asked.priority > *most_priority) {
    return because(Reason::kLimit, bad_input("the credential {} allows a priority of at most {}",
                                             credential.name, *most_priority));
  }
  // A job that stands is renewed even if its owner has since been given a lower limit.
  if (!most_circuits || !needs_spines(view.state.reservations(), asked)) return {};
  const std::uint64_t wanted = circuits_for(view.site.fabric, asked.pairs);
  std::uint64_t held = 0;
  for (const Reservation& other : view.state.reservations().standing()) {
    if (other.owner == credential.name && other.job != asked.job) held += other.circuits.size() + other.lacks;
  }
  if (wanted + held <= *most_circuits) return {};
  const std::string why =
      fmt::format("the credential {} allows {} circuits in all. The job takes {}, and its other jobs have {}",
                  credential.name, *most_circuits, wanted, held);
  return because(Reason::kLimit, wanted > *most_circuits ? bad_input("{}", why) : failed("{}", why));
}

}  // namespace

bool needs_spines(const Reservations& all, const Reserve& asked) {
  const Reservation* own = all.find_standing(asked.job);
  return !asked.pairs.empty() && (own == nullptr || own->pairs != asked.pairs);
}

Checked<> check_reservation(const LeaderView& view, const OperatorRequest& request) {
  const auto& asked = std::get<Reserve>(request.body);
  const Keyring& keyring = view.state.facts().keyring;
  const Reservations& all = view.state.reservations();
  const Reservation* own = all.find_standing(asked.job);
  const NamedCredential* credential = request.by ? keyring.find(*request.by) : nullptr;
  if (own != nullptr && own->owner != requester_name(keyring, request) && credential != nullptr &&
      credential->holder.kind != Credential::kOperator)
    return because(Reason::kCredential,
                   bad_input("job {} was reserved by {}, so only they or an operator may change it", own->job,
                             own->owner));
  if (credential != nullptr) HELIO_TRY(check_limits(view, *credential, asked));
  if (!needs_spines(all, asked)) return {};
  if (own == nullptr && all.standing().size() == kMostReservations)
    return because(Reason::kLimit, failed("at most {} reservations can stand at once", kMostReservations));
  HELIO_TRY(check_pairs(view.site.fabric, asked.pairs));
  for (const auto& [src, dst, rate] : asked.pairs) {
    for (const TorId tor : {src, dst}) {
      if (view.state.facts().drains.has({.tor = tor}))
        return because(Reason::kDrained, failed("ToR {} is drained or absent; undrain it first", tor));
    }
  }
  if (view.state.schedule_runs())
    return because(Reason::kScheduleRunning,
                   failed("a schedule is running, and could displace its circuits"));
  return {};
}

ReservationBook reservation_change(const CommittedState& state, Time clock, const OperatorRequest& request,
                                   ReservationBook found) {
  const auto& asked = std::get<Reserve>(request.body);
  const Reservation* own = state.reservations().find_standing(asked.job);
  const std::string name = requester_name(state.facts().keyring, request);
  ReservationBook change = brought_up_to_date(state.reservations(), {clock, {}, std::move(found.ended)});
  if (asked.pairs.empty()) {
    if (own != nullptr) change.ended.push_back(own->ending(name + " released it"));
    return change;
  }
  if (own != nullptr && found.standing.empty()) found.standing.push_back(*own);
  change.standing
      .emplace_back(asked.job, own != nullptr ? own->owner : name, asked.priority, request.id,
                    clock + asked.ttl, asked.pairs)
      .take_circuits_of(std::move(found.standing.front()));
  return change;
}

ReservationBook brought_up_to_date(const Reservations& all, ReservationBook found) {
  ReservationBook change{found.clock};
  for (Reservation& each : found.standing) {
    if (const Reservation* now = all.find_standing(each.job))
      change.standing.emplace_back(*now).take_circuits_of(std::move(each));
  }
  for (Reservation& each : found.ended) {
    if (all.find_standing(each.job) != nullptr) change.ended.push_back(std::move(each));
  }
  return change;
}

ReservationBook refitted(const LeaderView& view) {
  const Fabric& fabric = view.site.fabric;
  ReservationBook change;
  if (view.state.reservations().standing().empty()) return change;
  const std::vector<Misfit> misfits = locked_misfits(view.site, view.state);
  for (const Reservation& job : view.state.reservations().standing()) {
    const auto fits = [&](const Circuit& circuit) {
      return !std::ranges::binary_search(misfits, circuit, {}, &Misfit::circuit) &&
             (!fabric.demand_aware.duplex ||
              view.state.reservations().holder_of({circuit.spine, circuit.dst, circuit.src}) == &job);
    };
    const std::uint64_t needed = circuits_for(fabric, job.pairs);
    const std::vector<JobLink> links = links_for(fabric, job.pairs);
    std::multiset<JobLink> unserved(links.begin(), links.end());
    std::vector<Circuit> kept;
    for (const Circuit& link : first_halves(fabric, job.wanted())) {
      if (fits(link) && unserved.extract({link.src, link.dst})) kept.push_back(link);
    }
    kept = both_halves(fabric, std::move(kept));
    if (kept == job.wanted() && kept.size() + job.lacks == needed && std::ranges::all_of(job.held(), fits))
      continue;
    change.standing.emplace_back(job).take_circuits_of({.circuits = kept, .lacks = needed - kept.size()});
  }
  return change;
}

}  // namespace heliostat
