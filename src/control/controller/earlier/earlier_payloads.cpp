#include "control/controller/earlier/earlier_payloads.h"

#include "base/widen.h"

namespace heliostat::version1 {
namespace {

constexpr Duration kLease = 1s;  // They logged none. This was the default.

}  // namespace

version2::Entry upgrade(Entry old) {
  auto entry = widened<version2::Entry>(std::move(old));
  if (auto* admit = std::get_if<AdmitEntry>(&entry)) admit->lease = kLease;
  return entry;
}

version2::State upgrade(State old) {
  version2::CommittedFacts facts{old.shape,
                                 old.epoch,
                                 {},
                                 std::move(old.term_starts),
                                 std::move(old.requests),
                                 {},
                                 old.last_schedule,
                                 std::move(old.pins),
                                 old.paused,
                                 std::move(old.halted)};
  for (const NamedCredential& original : original_credentials())
    facts.keyring.credentials.push_back({original.name, {original.holder.kind}});
  for (const auto& [boot, last, previous] : old.spines)
    facts.spines.push_back({boot, last, previous, boot == Incarnation() ? 0s : kLease});
  if (old.schedule) {
    auto& [request, start, schedule, proposed_at, next_step] = *old.schedule;
    const Duration elapsed = next_step > 0 ? schedule.steps[next_step - 1].at : proposed_at - start;
    facts.schedule = {request, {schedule.staged, {std::move(schedule.steps)}}, elapsed, next_step};
  }
  return {std::move(facts), std::move(old.circuits), std::move(old.target)};
}

}  // namespace heliostat::version1
