#include "control/controller/backup.h"

#include <algorithm>
#include <set>

#include "control/controller/stored_form.h"

namespace heliostat {
namespace {

Result<> check_fit(const CommittedState& state, const Backup& backup) {
  const FabricShape& saved = backup.shape;
  const FabricShape& ours = state.facts().shape;
  if (saved.tors > ours.tors || saved.first_spine != ours.first_spine || saved.spines != ours.spines) {
    return bad_input(
        "the backup is for {} ToRs and {} demand-aware spines from number {}, but the fabric has {} and {} "
        "from number {}",
        saved.tors, saved.spines, saved.first_spine, ours.tors, ours.spines, ours.first_spine);
  }
  const auto is_receiver = [&](TorId dst) { return dst.value < saved.tors || dst == kNoTor; };
  const auto is_circuit = [&](const Circuit& pin) {
    return state.steers(pin.spine) && std::max(pin.src, pin.dst).value < saved.tors;
  };
  const bool sound =
      backup.ports.size() == ours.spines && std::ranges::is_sorted(backup.pins) &&
      backup.history.size() <= RequestHistory::kMostRecords &&
      std::ranges::all_of(backup.ports,
                          [&](const auto& row) { return std::ranges::all_of(row, is_receiver); }) &&
      std::ranges::all_of(backup.pins, is_circuit);
  if (!sound) return bad_input("the backup contradicts itself");
  return {};
}

Result<> check_orders(const Site& site, const SavedOrders& orders) {
  const auto exists = [&](const Drain& part) {
    return site.id_limits().allows(part.spine.value_or(SpineId())) &&
           site.id_limits().allows(part.tor.value_or(TorId()));
  };
  if (!std::ranges::all_of(orders.drains.parts, exists) || site.pairs_cut_off_by(orders.drains, {}) > 0 ||
      !std::ranges::all_of(orders.settings, changes_live, &Setting::name))
    return bad_input("the backup's drains or settings do not fit this fabric");
  HELIO_TRY(with_settings(site.fabric, orders.settings));
  return {};
}

// A backup that was taken in the middle of a drain has circuits on the drained part too.
Result<> keep_clear_of(const DrainSet& drains, RestoreEntry& entry) {
  for (const Circuit& pin : entry.pins) {
    if (const std::optional<Drain> part = drains.covering(pin))
      return bad_input("the backup pins a circuit on {}, which is drained; undrain it first", part->name());
  }
  for (Change& change : entry.wiring.schedule.steps.front().stage.changes) {
    if (change.dst != kNoTor && drains.covering({change.spine, change.src, change.dst})) change.dst = kNoTor;
  }
  return {};
}

Result<> check_nothing_later(const CommittedFacts& facts, const Backup& backup) {
  std::set<RequestId> later;
  for (const RememberedRequest& request : facts.requests) later.insert(request.id);
  for (const RememberedRequest& request : backup.requests) later.erase(request.id);
  if (later.empty()) return {};
  std::string last;
  for (const RequestRecord& record : facts.history.records) {
    if (later.contains(record.request))
      last = fmt::format(", the last being `{}` by {}", record.what, record.by);
  }
  return bad_input(
      "the backup lacks {} of the requests that the cluster has acknowledged{}. See `heliostat "
      "history`, and give --undo-later to restore it all the same",
      later.size(), last);
}

}  // namespace

Backup back_up(const CommittedState& state) {
  const CommittedFacts& facts = state.facts();
  Wiring wanted = state.wiring();
  for (const Change& change : state.target()) wanted.apply(change);
  for (const Circuit& pin : facts.pins) wanted.apply({pin.spine, pin.src, pin.dst});
  return {facts.shape,   port_table(wanted),    facts.pins,     facts.paused,
          facts.keyring, facts.history.records, facts.requests, {facts.drains, facts.settings}};
}

Result<RestoreEntry> restore_entry(const Site& site, const CommittedState& state, Time now, RequestId id,
                                   const Restore& request) {
  Backup backup = HELIO_TRY(decode_backup(request.backup));
  HELIO_TRY(check_fit(state, backup));
  if (!request.undo_later) HELIO_TRY(check_nothing_later(state.facts(), backup));
  RestoreEntry entry{{id, now, backup.paused, schedule_for(backup.ports, state.fabric()), now},
                     std::move(backup.pins),
                     std::move(backup.keyring),
                     std::move(backup.history)};
  // A drained part may be switched off by now, so a log that has drains or settings of its own keeps them.
  if (state.facts().orders_count == 0 && !(backup.orders.drains.empty() && backup.orders.settings.empty())) {
    HELIO_TRY(check_orders(site, backup.orders));
    entry.orders = std::move(backup.orders);
  }
  HELIO_TRY(keep_clear_of(entry.orders ? entry.orders->drains : state.facts().drains, entry));
  return entry;
}

}  // namespace heliostat
