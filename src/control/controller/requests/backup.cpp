#include "control/controller/requests/backup.h"

#include <algorithm>
#include <ranges>

#include "control/controller/requests/fabric_requests.h"

namespace heliostat {
namespace {

// 0.5.0 forgot all but its newest ids. A log that had the backup's requests has since numbered every other
// one that it remembers. A log that was only sent some of them again has too few numbers for that.
bool has_forgotten_the_rest(const Backup& later, const Backup& earlier, std::size_t shared) {
  if (earlier.origin || later.find_request(earlier.requests.back().id) == nullptr) return false;
  const std::size_t others = later.requests.size() + later.older_requests.size() - shared;
  return earlier.history.back().number + others <= later.history.back().number;
}

// Whether the backup has no trail, and its log has gone on for so long that it may have forgotten the
// backup's ids. That proves nothing: a log that was put back from a copy has the same origin, and uses the
// same numbers.
bool has_outgrown(const Backup& later, const Backup& earlier) {
  return earlier.trail.last_with_requests() == nullptr && earlier.origin && earlier.origin == later.origin &&
         !earlier.history.empty() && !later.history.empty() &&
         later.history.back().number + earlier.requests.size() >
             earlier.history.back().number + RequestArchive::kLeastKept;
}

bool is_shown_to_follow(const Backup& later, const Backup& earlier) {
  if (const RequestRun* last = earlier.trail.last_with_requests()) return later.trail.has_had(*last);
  // Its requests are from before there were trails, so only their ids and records can tell.
  if (earlier.requests.empty()) return true;
  // Clients may repeat some of them in a log that never had the rest.
  const std::size_t shared = std::ranges::count_if(earlier.requests, [&](const RememberedRequest& request) {
    return later.find_request(request.id) != nullptr;
  });
  if (earlier.history.empty()) return shared == earlier.requests.size();  // The log of 0.4.0 had none.
  const StoredRequest& last = earlier.history.back();
  // Renewals have no record, so the history does not vouch for those after the last.
  if (later.lists(last))
    return later.find_request(earlier.requests.back().id) != nullptr ||
           later.older_requests.size() >= RequestArchive::kLeastKept;
  // A full history drops its oldest records, and has no room for those of a restore.
  if (later.history.size() < RequestHistory::kMostRecords) return false;
  return shared == earlier.requests.size() || has_forgotten_the_rest(later, earlier, shared);
}

// The newest first, as far as there is room for their ports. The others are judged only at their repeat.
SavedUnheld unheld_in(const CommittedState& state, const Backup& backup) {
  using enum UnheldRequest::Kind;
  constexpr std::size_t kMostPorts = 100'000;
  const CommittedFacts& facts = state.facts();
  SavedUnheld saved;
  if (backup.trail.runs.empty()) return saved;
  std::size_t room = kMostPorts;
  for (UnheldRequest request : state.followed() | std::views::reverse) {
    // No other log knows what an earlier wiring was, so it is saved as a schedule that names every port.
    if (request.kind == kEarlierWiring) {
      if (request.id != facts.last_schedule) continue;
      request.kind = kSchedule;
      const PortTable& ports = facts.restated ? facts.restated->table() : backup.ports;
      request.ports = std::move(schedule_for(ports, state.fabric()).steps.front().stage.changes);
      // It leaves the circuits of jobs and pins alone, and so does not wait for their ports to be empty.
      std::erase_if(request.ports, [&](const Change& port) {
        return port.dst == kNoTor &&
               backup.ports[port.spine.value - backup.shape.first_spine][port.src.value] != kNoTor;
      });
    }
    if (request.ports.size() > room) continue;
    room -= request.ports.size();
    saved.requests.insert(saved.requests.begin(), std::move(request));
  }
  return saved;
}

}  // namespace

bool Backup::lists(const StoredRequest& record) const { return is_among(history, record); }

Backup back_up(const CommittedState& state, const BackupOrigin& origin) {
  const CommittedFacts& facts = state.facts();
  Wiring wanted = state.wiring();
  bool lacks_steps = facts.schedule.has_value();
  std::vector<Circuit> scheduled;
  const auto make = [&](const Change& change) {
    const std::optional<Change> other = other_half(wanted[change.spine], change);
    wanted.apply(change);
    if (other && state.fabric().demand_aware.duplex) wanted.apply(*other);
  };
  for (const auto& [change, step, progress] : state.intents().open()) {
    // A restore would make the removal whether or not the circuits that it counts on are lit.
    const bool may_be_withheld =
        state.intents().has_circuits_before(step) && removes_a_circuit(state.wiring(), change);
    lacks_steps |= may_be_withheld;
    if (may_be_withheld) continue;
    make(change);
    if (change.dst != kNoTor) scheduled.push_back({change.spine, change.src, change.dst});
  }
  for (const Circuit& pin : facts.pins) wanted.apply({pin.spine, pin.src, pin.dst});
  // A job's planned move may still be called off, so it displaces nothing here. But a swap has given up the
  // old circuits already.
  ReservationBook book = state.reservations().book();
  for (Reservation& job : book.standing) {
    if (job.is_rearranging()) job = job.arrived();
    for (const Reservation rested = job.at_rest(); const auto& [spine, src, dst] : rested.circuits)
      wanted.apply({spine, src, dst});
  }
  Backup backup{.shape = facts.shape,
                .ports = port_table(wanted),
                .pins = facts.pins,
                .paused = facts.paused,
                .keyring = facts.keyring,
                .history = facts.history.records,
                .requests = facts.requests,
                .orders = {facts.drains, facts.settings},
                .origin = origin,
                .running = lacks_steps ? facts.last_schedule : RequestId(),
                .older_requests = facts.older_requests,
                .growths = growths_ahead(facts),
                .reservations = std::move(book),
                .scheduled = std::move(scheduled),
                .trail = state.trail()};
  backup.unheld = unheld_in(state, backup);
  // Wherever this is restored, that schedule has been cut short.
  for (auto& [id, end] : backup.requests) {
    if (id == backup.running) end = RequestEnd::kUnfinished;
  }
  return backup;
}

bool follows(const Backup& later, const Backup& earlier) {
  return is_shown_to_follow(later, earlier) || has_outgrown(later, earlier);
}

bool has_lost_steps(const Backup& later, const Backup& earlier) {
  // Earlier releases called open requests done, which their own log may have cut short since.
  if (!earlier.origin || (earlier.origin == later.origin && earlier.trail.runs.empty())) return false;
  return std::ranges::any_of(earlier.requests, [&](const RememberedRequest& request) {
    const RememberedRequest* since = later.find_request(request.id);
    const auto is_another_run = [&](const StoredRequest& record) {
      return record.request == request.id && !earlier.lists(record);
    };
    // No restore can finish a change of members, so keeping the backup for that would not help.
    const auto changes_members = [&](const StoredRequest& record) {
      return record.request == request.id && record.asked.is_about_replicas();
    };
    return request.end == RequestEnd::kDone && since != nullptr && since->unfinished() &&
           std::ranges::none_of(later.history, is_another_run) &&
           std::ranges::none_of(later.history, changes_members) &&
           std::ranges::none_of(earlier.history, changes_members);
  });
}

Result<> check_replacement(const Backup& old, const Backup& replacement) {
  const bool other_cluster =
      old.origin && replacement.origin && old.origin->cluster != replacement.origin->cluster;
  if (other_cluster) return bad_input("is a backup of another cluster. Name a new file");
  if (is_shown_to_follow(replacement, old) && !has_lost_steps(replacement, old)) return {};
  if (has_outgrown(replacement, old))
    return bad_input("is too old for the cluster to tell whether it has had its requests. Name a new file");
  const std::string last = old.history.empty() ? "" : fmt::format(", up to `{}`", old.history.back().what);
  return bad_input("holds requests that the cluster may have lost{}. Restore it, or name a new file", last);
}

}  // namespace heliostat
