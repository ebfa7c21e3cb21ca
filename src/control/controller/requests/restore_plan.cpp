#include "control/controller/requests/restore_plan.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <ranges>
#include <set>

#include "control/controller/requests/backup_format.h"
#include "control/controller/requests/fabric_requests.h"
#include "control/controller/requests/restore_circuits.h"
#include "fabric/recabling.h"

namespace heliostat {
namespace {

bool same_wiring(const Backup& one, const Backup& other, const Fabric& fabric) {
  return schedule_for(one.ports, fabric).steps.front().stage.changes ==
         schedule_for(other.ports, fabric).steps.front().stage.changes;
}

// Whether the backup has seen the end of the schedule that runs in this log, as after a return to copies.
bool has_seen_it_end(const Backup& backup, const Backup& present) {
  return present.running != RequestId() && backup.origin && backup.running != present.running &&
         follows(backup, present);
}

// `present` is a backup of this log as it is now.
Result<> check_nothing_later(const CommittedState& state, const Backup& present, const Backup& backup) {
  const CommittedFacts& facts = state.facts();
  std::set<RequestId> later;
  for (const RememberedRequest& request : present.requests) {
    if (backup.find_request(request.id) == nullptr) later.insert(request.id);
  }
  // The newest batch of renewals is enough to tell whether there are later ones.
  for (const RememberedRequest& renewal :
       present.trail.renewals.batches | std::views::reverse | std::views::take(1) | std::views::join) {
    if (backup.find_request(renewal.id) == nullptr) later.insert(renewal.id);
  }
  // 0.5.0 did not say whether a schedule was running. While planning is paused, nothing else moves circuits.
  const bool ran_since = backup.origin ? backup.running == facts.last_schedule
                                       : facts.paused && !same_wiring(present, backup, state.fabric());
  const bool runs_on = present.running != RequestId() && !has_seen_it_end(backup, present);
  if (facts.last_schedule != RequestId() && (runs_on || ran_since)) later.insert(facts.last_schedule);
  if (later.empty()) return {};
  std::string last;
  for (const StoredRequest& record : present.history) {
    if (later.contains(record.request))
      last = fmt::format(", the last being `{}` by {}", record.what, record.by);
  }
  return bad_input(
      "the backup lacks the effect of {} of the requests that the cluster has acknowledged{}. See `heliostat "
      "history`, and give --undo-later to restore it all the same",
      later.size(), last);
}

bool shares_a_request(const Backup& backup, const Backup& present) {
  return std::ranges::any_of(present.history,
                             [&](const StoredRequest& record) { return backup.lists(record); });
}

bool has_whole_history(const Backup& log) { return log.history.empty() || log.history.front().number == 1; }

using RequestFilter = std::function<bool(const Asked&)>;

RequestFilter same_as(const OperatorRequest& request) {
  return [asked = asked_by(request)](Asked other) {
    // A request for a range of ToRs stands for one for each.
    if (other.tor <= asked.tor && asked.tor <= std::exchange(other.last_tor, {})) other.tor = asked.tor;
    return other == asked;
  };
}

// Null if the history has none.
const StoredRequest* last_record(const Backup& log, const RequestFilter& matches) {
  for (const StoredRequest& record : log.history | std::views::reverse) {
    if (matches(record.asked)) return &record;
  }
  return nullptr;
}

// Whether `one` is known to come after the last request of `other` that `matches`.
bool has_seen(const Backup& one, const Backup& other, const RequestFilter& matches) {
  const StoredRequest* record = last_record(other, matches);
  // Without a record, it is older than all that the history still has.
  return record != nullptr ? one.lists(*record) : shares_a_request(one, other);
}

// Whether the log had that request so long ago that its history has dropped it.
bool had_long_ago(const Backup& log, const StoredRequest* record) {
  return record != nullptr && !has_whole_history(log) && record->at < log.history.front().at &&
         log.find_request(record->request) != nullptr;
}

// When a log last drained a part, or last undrained it.
struct DrainChange {
  const StoredRequest* record = nullptr;
  // Without a record, it came before the oldest one. If none was dropped, it dates from the log's start, as
  // does the drain of an absent ToR.
  Time earliest = kLongAgo;
  Time latest = kLongAgo;

  DrainChange(const Backup& log, const Drain& part, bool drained)
      : record(last_record(log, same_as({.body = SetDrained{part, drained}}))) {
    if (record != nullptr) {
      earliest = latest = record->at;
    } else if (!has_whole_history(log) && part.tor.value_or(TorId()).value < log.shape.tors) {
      earliest = kLongAgo + 1ns;
      latest = log.history.front().at;
    } else if (part.spine) {
      latest = kNever;  // No log starts with such a drain, so a change of cabling made it.
    }
  }
};

// Whether `other`, in which the part is not drained, has the later word on a drain of `side`. It has if it
// has had the request for that drain. Only where no record of that is left do the dates decide.
bool has_ended(const Backup& other, const Backup& side, const Drain& part) {
  const DrainChange drain(side, part, true);
  const DrainChange undrain(other, part, false);
  if (undrain.record != nullptr && side.lists(*undrain.record)) return false;
  if (drain.record != nullptr) return other.lists(*drain.record) || had_long_ago(other, drain.record);
  const bool one_cluster = side.origin && other.origin && side.origin->cluster == other.origin->cluster;
  return undrain.earliest > drain.latest && (one_cluster || shares_a_request(other, side));
}

// A drained part may be switched off by now. So a drain of either side stays, unless the other side has ended
// it.
DrainSet merged_drains(const Backup& present, const Backup& backup) {
  DrainSet drains;
  for (const auto& [side, other] : {std::pair(&present, &backup), std::pair(&backup, &present)}) {
    for (const Drain& part : side->orders.drains.parts) {
      if (other->orders.drains.has(part) || !has_ended(*other, *side, part)) drains.set(part, true);
    }
  }
  return drains;
}

// The drains that the log has had from its start, and that the backup lacks.
DrainSet only_absent(const Backup& present, const Backup& backup) {
  DrainSet drains = present.orders.drains.without(backup.orders.drains);
  std::erase_if(drains.parts,
                [&](const Drain& part) { return DrainChange(present, part, true).latest != kLongAgo; });
  return drains;
}

std::vector<Setting> merged_settings(const Backup& present, const Backup& backup) {
  const auto applies = [](const Asked& asked) { return asked.kind == RequestKind::kSettings; };
  const StoredRequest* own = last_record(present, applies);
  const bool changed = had_long_ago(present, last_record(backup, applies)) ||
                       (own != nullptr && !backup.lists(*own) && has_seen(present, backup, applies));
  return backup.orders.settings.empty() || changed ? present.orders.settings : backup.orders.settings;
}

// Those of the backup's drains that must stay out of `drains`, so that every pair keeps a path. Fails if the
// operator can make room for them, by ending drains that were asked of this log.
Checked<DrainSet> drains_without_room(const Site& site, PathCounts& counts, const Backup& present,
                                      const Backup& backup, const DrainSet& drains) {
  const DrainSet& own = present.orders.drains;
  const DrainSet& saved = backup.orders.drains;
  // Drains that a cluster has held on this fabric come back as they were, even if edited matchings have made
  // them unsafe since. Hosts ignore a drain that leaves a pair no path.
  const auto stranded_by = [&](const DrainSet& some) -> std::uint64_t {
    const bool held = some == own || (some == saved && backup.shape == present.shape);
    return held ? 0 : counts.cut_off_by(some);
  };
  const std::uint64_t pairs = stranded_by(drains);
  if (pairs == 0) return DrainSet();
  const DrainSet asked = own.without(saved).without(only_absent(present, backup));
  if (!asked.empty() && stranded_by(drains.without(asked)) == 0) {
    return because(Reason::kNoPath,
                   bad_input("with the backup's drains and the cluster's own, {} pairs of ToRs would "
                             "have no static or rotor path",
                             pairs));
  }
  DrainSet left_out = drains.without(own);
  std::erase_if(left_out.parts, [&](const Drain& part) { return !takes_paths(site.fabric, part); });
  return left_out;
}

struct MergedOrders {
  SavedOrders orders;
  DrainSet left_out;
};

Checked<MergedOrders> merged_orders(const Site& site, PathCounts& counts, const CommittedFacts& facts,
                                    const Backup& present, const Backup& backup) {
  const auto exists = [&](const Drain& part) {
    return site.id_limits().allows(part.tor.value_or(TorId())) &&
           (!part.device || site.cabling.spine_of(*part.device) == part.spine) &&
           (!part.spine ||
            (part.spine->value >= site.layout.first_switch && part.spine->value < site.fabric.spine_count()));
  };
  const SavedOrders& saved = backup.orders;
  if (!std::ranges::all_of(saved.drains.parts, exists) ||
      !std::ranges::all_of(saved.settings, changes_live, &Setting::name))
    return bad_input("the backup's drains or settings do not fit this fabric");
  HELIO_TRY(with_settings(site.fabric, saved.settings));
  const bool is_later = !present.requests.empty() && follows(backup, present);
  SavedOrders orders =
      is_later ? saved : SavedOrders{merged_drains(present, backup), merged_settings(present, backup)};
  if (orders.drains.parts.size() > kMostDrains)
    return because(Reason::kLimit,
                   bad_input("with the backup's drains, more than {} parts would be drained", kMostDrains));
  const DrainSet left_out = HELIO_TRY(drains_without_room(site, counts, present, backup, orders.drains));
  orders.drains = orders.drains.without(left_out);
  const auto added = std::ranges::find_if(orders.drains.parts, [&](const Drain& part) {
    return !facts.drains.has(part) && takes_paths(site.fabric, part);
  });
  Result<> fits = check_hosts_fit_growths(site, facts, orders.drains);
  if (fits && added != orders.drains.parts.end())
    fits = check_growths_allow(site, counts, facts, orders.drains, *added);
  if (!fits) return bad_input("the backup's drains do not fit a growth: {}", fits.error().message);
  return MergedOrders{orders, left_out};
}

bool same_settings(const std::vector<Setting>& one, const std::vector<Setting>& other) {
  return one.size() == other.size() && settings_unlike(one, other).empty();
}

void note_orders(const Backup& log, const Backup& backup, const MergedOrders& outcome, RestorePlan& plan) {
  const SavedOrders& present = log.orders;
  const SavedOrders& saved = backup.orders;
  const SavedOrders& merged = outcome.orders;
  plan.note("some parts are NOT drained, as the fabric has changed and pairs would have no path",
            outcome.left_out.parts, &Drain::name);
  plan.note("the backup's drains come back", merged.drains.without(present.drains).parts, &Drain::name);
  plan.note("drains that had ended before the backup end", present.drains.without(merged.drains).parts,
            &Drain::name);
  const DrainSet asked = merged.drains.without(only_absent(log, backup));
  plan.note("the fabric file's absent ToRs stay drained", merged.drains.without(asked).parts, &Drain::name);
  std::vector<Drain> differing;
  std::ranges::set_symmetric_difference(asked.parts, saved.drains.without(outcome.left_out).parts,
                                        std::back_inserter(differing));
  plan.note("later changes of drains stay", differing, &Drain::name);
  if (!same_settings(merged.settings, saved.settings))
    plan.notes.emplace_back("the settings that were applied later stay");
  if (!same_settings(merged.settings, present.settings))
    plan.notes.emplace_back("the backup's settings replace the cluster's");
}

// A backup of 0.5.0 names no cluster. It is taken for ours unless a later release made this cluster, or this
// log has issued tokens of its own and shares no request with it.
bool may_be_ours(const Site& site, const Backup& present, const Backup& backup) {
  if (!site.may_have_run_0_5) return false;
  const auto issued = [](const NamedCredential& each) { return each.holder.key != PublicKey(); };
  return std::ranges::none_of(present.keyring.credentials, issued) || shares_a_request(backup, present);
}

// Whether the two logs may have had some requests in common, however long ago.
bool may_share_a_past(const Backup& present, const Backup& backup) {
  const auto in_backup = [&](const RememberedRequest& each) {
    return backup.find_request(each.id) != nullptr;
  };
  return std::max(present.older_requests.size(), backup.older_requests.size()) >=
             RequestArchive::kLeastKept ||
         std::ranges::any_of(present.requests, in_backup) ||
         std::ranges::any_of(present.older_requests.batches | std::views::join, in_backup);
}

// Whether the backup may have revoked a token of `present`, and forgotten that. `made` may be null.
bool may_have_forgotten(const Backup& backup, const Backup& present, const StoredRequest* made) {
  if (backup.keyring.forgotten == Time()) return false;
  if (made == nullptr) return may_share_a_past(present, backup);
  return made->at <= backup.keyring.forgotten || backup.find_request(made->request) != nullptr;
}

// Its list of revocations lacks those of 0.5.0, and the oldest of many. But a token that it has seen issued,
// and lacks, was revoked.
void take_credentials(const Backup& present, std::span<const StoredRequest> token_records,
                      const Backup& backup, RestorePlan& plan) {
  RestoreEntry& entry = plan.entry;
  std::vector<std::string> doubted;
  const auto saw_issued = [&](const StoredRequest& made) {
    return backup.lists(made) || (!present.lists(made) && backup.find_request(made.request) != nullptr);
  };
  entry.keyring = backup.keyring;
  entry.keyring_is_later = has_seen(backup, present, &Asked::is_about_credentials);
  for (const NamedCredential& own : present.keyring.credentials) {
    if (backup.keyring.find(own.holder) != nullptr || backup.keyring.has_revoked(own.holder)) continue;
    const StoredRequest* made = record_that_made(own, token_records);
    if (!(made != nullptr ? saw_issued(*made) : shares_a_request(backup, present))) {
      if (own.holder.key == PublicKey() || !may_have_forgotten(backup, present, made)) continue;
      doubted.push_back(own.name);
    }
    entry.keyring.revoked.push_back({own.holder});
  }
  if (doubted.empty()) return;
  plan.notes.push_back(fmt::format("older tokens that the backup no longer lists are revoked, of {}",
                                   fmt::join(doubted, ", ")));
}

// 0.5.0 kept no list of revocations, so no disk knows whether it revoked a token after it wrote the backup.
void withhold_old_tokens(const Backup& present, RestorePlan& plan) {
  std::vector<std::string> names;
  std::erase_if(plan.entry.keyring.credentials, [&](const NamedCredential& each) {
    if (present.keyring.find(each.holder) != nullptr || present.keyring.has_revoked(each.holder))
      return false;
    names.push_back(each.name);
    return true;
  });
  if (names.empty()) return;
  plan.notes.push_back(
      fmt::format("0.5.0 may have revoked tokens after it wrote this backup, so these are left out: {}. "
                  "Issue them again; or "
                  "restore with --old-tokens, and revoke those that should not work",
                  fmt::join(names, ", ")));
}

// The names about which the cluster has had a request that the backup lacks. The log knows its own requests,
// and has the revocations of lost logs from the other processes.
std::vector<std::string> names_changed_since(const Backup& present,
                                             std::span<const StoredRequest> token_records,
                                             const Backup& backup) {
  std::vector<std::string> names;
  for (const StoredRequest& record : token_records) {
    const bool backup_would_list = has_whole_history(backup) || record.at > backup.history.front().at;
    if (backup_would_list && !backup.lists(record)) names.push_back(record.asked.credential);
  }
  for (const Revocation& each : present.keyring.revoked) {
    if (!each.process && each.at > backup.keyring.forgotten && !backup.keyring.has_revoked(each.holder))
      names.push_back(each.name);
  }
  return names;
}

// The cluster has the later word on such a name. The backup's token is revoked, and not just left out, or a
// later restore could bring it in.
void revoke_superseded_tokens(const Backup& present, std::span<const StoredRequest> token_records,
                              const Backup& backup, RestorePlan& plan) {
  Keyring& saved = plan.entry.keyring;
  std::vector<std::string> names;
  for (const std::string& name : names_changed_since(present, token_records, backup)) {
    const NamedCredential* token = saved.find_name(name);
    if (token == nullptr || present.keyring.find(token->holder) != nullptr ||
        present.keyring.has_revoked(token->holder))
      continue;
    // It has no date, so it goes first: the last one tells how recent the backup's list is.
    saved.revoked.insert(saved.revoked.begin(), {token->holder});
    names.push_back(name);
    std::erase_if(saved.credentials, [&](const NamedCredential& each) { return each.name == name; });
  }
  if (names.empty()) return;
  plan.notes.push_back(fmt::format(
      "the backup's tokens of {} are revoked, as the cluster has issued or revoked those names itself",
      fmt::join(names, ", ")));
}

void note_credentials(const Backup& present, const Backup& backup, RestorePlan& plan) {
  Keyring after = present.keyring;
  plan.entry.apply_to(after, Token());
  if (!std::ranges::is_permutation(after.credentials, backup.keyring.credentials))
    plan.notes.emplace_back(
        "the cluster's own credentials and revocations stay: see `heliostat credential list`");
  if (std::ranges::count(after.credentials, Credential::kOperator,
                         [](const NamedCredential& each) { return each.holder.kind; }) == 0)
    plan.notes.emplace_back(
        "every operator has been revoked: issue one with `heliostat credential issue --as-replica`");
}

// The planner that judges a restored drain may start only after a halt, and cannot tell what was off before.
// A host that is gone is among the faults. One that is only stale may have stalled for a moment.
bool is_off(const LeaderView& view, const Drain& part) {
  const TorId first = part.tor.value_or(TorId(0));
  const TorId last = part.tor.value_or(TorId(view.site.fabric.tors - 1));
  return std::ranges::any_of(view.demand.faults(), [&](const LinkFault& fault) {
    return (!fault.spine || fault.spine == part.spine) && fault.first <= first && last <= fault.last;
  });
}

}  // namespace

Checked<RestorePlan> plan_restore(const Site& site, PathCounts& counts, const CommittedState& state,
                                  const BackupOrigin& here, Time now, RequestId id, const Restore& request) {
  Backup backup = HELIO_TRY(decode_backup(request.backup));
  backup.orders.drains = recabled(backup.orders.drains, site.cabling);
  const Backup present = back_up(state, here);
  HELIO_TRY(check_shape("backup", backup.shape, present.shape));
  const bool inherited = backup.origin && backup.origin->cluster != here.cluster &&
                         std::ranges::count(state.lasting().former_clusters, backup.origin->cluster) > 0;
  // The log has had all of it, and may have changed it since. That goes for a clone's log too.
  const bool earlier = (inherited || !backup.requests.empty()) && follows(present, backup);
  const bool foreign = request.other_cluster || (backup.origin && backup.origin->cluster != here.cluster);
  if (foreign && !earlier && !request.other_cluster) {
    return bad_input(
        "the backup is of another cluster. Give --other-cluster to restore all of it but the credentials");
  }
  if (!request.undo_later) HELIO_TRY(check_nothing_later(state, present, backup));

  RestorePlan plan{
      {.wiring = {.request = id, .start = now, .pause_planning = backup.paused, .proposed_at = now},
       .keyring = present.keyring,
       .history = backup.history}};
  if (!earlier) plan.entry.trail = backup.trail;
  if (!earlier || has_lost_steps(present, backup)) {
    plan.entry.requests = backup.older_requests;
    for (const RememberedRequest& each : backup.requests) plan.entry.requests.add(each);
  } else if (const RememberedRequest* ended = backup.find_request(present.running);
             ended != nullptr && has_seen_it_end(backup, present)) {
    plan.entry.requests.add(*ended);
  }
  // They show whose requests those are.
  if (!plan.entry.requests.batches.empty()) plan.entry.trail.runs = backup.trail.runs;
  if (!earlier && !foreign && (backup.origin || may_be_ours(site, present, backup)))
    take_credentials(present, state.lasting().token_records, backup, plan);
  // A log that has had its requests may lack its credentials, as after an adoption.
  if (earlier && !foreign && backup.origin) plan.entry.keyring = backup.keyring;
  if (!backup.origin && !request.old_tokens) withhold_old_tokens(present, plan);
  if (!backup.origin && request.old_tokens && earlier && may_be_ours(site, present, backup)) {
    plan.entry.keyring = backup.keyring;
    plan.entry.keyring_is_later = has_seen(backup, present, &Asked::is_about_credentials);
  }
  revoke_superseded_tokens(present, state.lasting().token_records, backup, plan);
  note_credentials(present, backup, plan);

  const MergedOrders merged = earlier
                                  ? MergedOrders{present.orders}
                                  : HELIO_TRY(merged_orders(site, counts, state.facts(), present, backup));
  const SavedOrders& orders = merged.orders;
  if (orders.drains != present.orders.drains || !same_settings(orders.settings, present.orders.settings))
    plan.entry.orders = orders;
  note_orders(present, backup, merged, plan);
  HELIO_TRY(restore_circuits(site, state, present, backup, orders.drains, plan));
  plan.entry.unheld = backup.unheld;
  RestoredGrowths growths = restore_growths(site, counts, state.facts(), orders.drains, backup.growths);
  if (earlier)
    plan.note("the log is ready again to grow to", growths.added,
              [&](const Growth& each) { return size_in_words(each, site.fabric); });
  plan.entry.growths = std::move(growths.added);
  for (const Growth& growth : growths.left_out) {
    plan.notes.push_back(
        fmt::format("the log is NOT ready for {}, as the backup's was: `heliostat fabric apply` under a "
                    "new request id says why",
                    size_in_words(growth, site.fabric)));
  }
  if (present.paused && !backup.paused) plan.notes.emplace_back("planning is resumed");
  if (backup.running != RequestId()) plan.notes.emplace_back(kLacksSteps);
  return plan;
}

void await_room(const LeaderView& view, RestorePlan& plan) {
  if (!plan.entry.orders) return;
  DrainSet& awaiting = plan.entry.awaiting_room;
  awaiting = plan.entry.orders->drains.without(view.state.facts().drains);
  std::erase_if(awaiting.parts,
                [&](const Drain& part) { return !is_routed_around(view.site, part) || is_off(view, part); });
  plan.note("these stay in use until `heliostat status` shows that their traffic has other room",
            awaiting.parts, &Drain::name);
}

}  // namespace heliostat
