#include "control/controller/state/committed_state.h"

#include <xxhash.h>

#include <algorithm>
#include <ranges>

#include "base/codec.h"
#include "base/prefetch.h"

namespace heliostat {
namespace {

constexpr std::size_t kTermsKept = 1024;
constexpr std::size_t kChangesAppliedAhead = 16;
constexpr std::size_t kMemberChangesKept = 4096;

template <class T>
void push_bounded(std::vector<T>& items, T item, std::size_t most) {
  if (items.size() >= most) items.erase(items.begin());
  items.push_back(std::move(item));
}

// Hosts tell orders apart by this alone. A log that replaces a lost one has the same counts again, and its
// clients may repeat their ids, so it goes by what the orders say. It is never 0.
RequestId id_of_orders(const CommittedFacts& facts, const DrainSet& drains) {
  const std::string bytes = encode(drains) + encode(facts.settings);
  return RequestId(XXH3_64bits_withSeed(bytes.data(), bytes.size(), facts.orders_count) | 1U);
}

}  // namespace

CommittedState::CommittedState(const Fabric& fabric)
    : file_(fabric),
      fabric_(fabric),
      facts_{.shape = {fabric.tors, fabric.first_spine(SpineKind::kDemandAware), fabric.demand_aware.spines},
             .spines = std::vector<SpineState>(fabric.demand_aware.spines)},
      wiring_(fabric),
      intents_(fabric, wiring_),
      partial_ports_(fabric),
      partial_ends_(fabric.tors, fabric.demand_aware.duplex) {}

bool CommittedState::admits(const Entry& entry) const {
  const CheckedAt* checked_at = checked_at_of(entry);
  return checked_at == nullptr || checked_at->value_or(facts_.revision) == facts_.revision;
}

Result<> CommittedState::apply(Token term, const Entry& entry) {
  std::erase_if(to_free_, [](const StepList& steps) { return steps.empty(); });
  if (!to_free_.empty()) to_free_.back().drop_last_part();
  if (!admits(entry)) return {};
  // Not for an earlier format's entries, as its snapshots did not count them.
  if (const CheckedAt* checked_at = checked_at_of(entry); checked_at != nullptr && *checked_at)
    ++facts_.revision;
  const std::uint64_t orders_before = facts_.orders_count;
  HELIO_TRY(std::visit([&](const auto& body) { return take(term, body); }, entry));
  if (facts_.orders_count != orders_before) facts_.orders_id = id_of_orders(facts_, ordered_drains());
  return {};
}

Result<> CommittedState::take(Token term, const StageEntry& entry) {
  if (entry.step) renew_rollback_point();
  note_moves(entry);
  next_epoch(term);
  std::optional<SpineId> last;
  for (const Change& change : entry.stage.changes) {
    if (std::exchange(last, change.spine) == change.spine) continue;
    HELIO_TRY(check_spine(change.spine));
    stamp(change.spine, term);
  }
  for_each_ahead<kChangesAppliedAhead>(
      entry.stage.changes,
      [&](const Change& change) { wiring_[change.spine].expect(change.src, change.dst); },
      [&](const Change& change) { wiring_.apply(change); });
  intents_.staged(entry.stage.changes);
  if (entry.step) note_staged_step(*entry.step);
  return {};
}

Result<> CommittedState::take(Token term, const AdmitEntry& entry) {
  HELIO_TRY(check_shape("log", entry.shape, facts_.shape));
  HELIO_TRY(check_spine(entry.spine));
  facts_.tors_admitted = entry.shape.tors;
  lasting_.spines_admitted = entry.shape.spines;
  if (lasting_.first_spines == 0) lasting_.first_spines = entry.shape.spines;
  next_epoch(term);
  stamp(entry.spine, term);
  SpineState& spine = facts_.spines[entry.spine.value - facts_.shape.first_spine];
  spine.earlier_lease = std::max(spine.lease, entry.served == spine.boot ? 0s : spine.earlier_lease);
  spine.lease = entry.lease;
  spine.boot = entry.boot;
  return {};
}

Result<> CommittedState::take(Token /*term*/, const SettingEntry& entry) {
  remember(entry.request);
  if (const auto* pause = std::get_if<SetPaused>(&entry.change)) {
    facts_.paused = pause->paused;
    if (entry.checked_at && pause->paused) await_holding({entry.request, UnheldRequest::Kind::kPause});
    return {};
  }
  const auto& pins = std::get<SetPins>(entry.change);
  std::vector<Change> ports;
  for (const Circuit& pin : pins.pin) {
    HELIO_TRY(check_spine(pin.spine));
    ports.push_back({pin.spine, pin.src, pin.dst});
    // In earlier formats, every pin and drain drops the parts.
    if (!entry.checked_at || partial_ports_.displaces(pin)) drop_partial();
  }
  if (entry.checked_at && !ports.empty())
    await_holding({entry.request, UnheldRequest::Kind::kPins, std::move(ports)});
  facts_.pins = pins_after(facts_.pins, pins);
  renew_locked();
  return {};
}

Result<> CommittedState::take(Token /*term*/, const ReservationEntry& entry) {
  if (entry.request != RequestId()) remember_reserving(entry.request);
  for (const Reservation& made : entry.change.standing) {
    for (const Circuit& circuit : made.circuits) {
      HELIO_TRY(check_spine(circuit.spine));
      if (partial_ports_.displaces(circuit)) drop_partial();
    }
  }
  reservations_.apply(entry.change);
  if (!entry.change.empty()) renew_locked();
  return {};
}

Result<> CommittedState::replace_reservations(ReservationBook book) {
  reservations_ = Reservations(file_);
  locked_ = facts_.pins;
  return take(Token(), ReservationEntry{.change = std::move(book)});
}

void CommittedState::renew_locked() {
  locked_.clear();
  std::ranges::set_union(facts_.pins, reservations_.wiring().circuits(), std::back_inserter(locked_));
}

Result<> CommittedState::take(Token /*term*/, const HaltEntry& entry) {
  facts_.halted = entry.reason;
  return {};
}

// Every switch then sees a gap, and asks for the whole matching.
Result<> CommittedState::take(Token term, const ClearHaltEntry& entry) {
  remember(entry.request);
  facts_.halted.clear();
  facts_.epoch = std::max(facts_.epoch, entry.above);
  facts_.term_starts.clear();
  next_epoch(term);
  // A replica that replays this after a growth must come to the same state as one that applied it before.
  const std::uint64_t spines = lasting_.spines_admitted != 0 ? lasting_.spines_admitted : facts_.shape.spines;
  for (const SpineId spine : wiring_.spines() | std::views::take(spines)) stamp(spine, term);
  return {};
}

Result<> CommittedState::take(Token /*term*/, const MembersEntry& entry) {
  remember(entry.request, entry.complete ? RequestEnd::kDone : RequestEnd::kUnfinished);
  std::erase_if(member_changes_, [&](const StoredRequest& open) { return open.request == entry.request; });
  const std::vector<StoredRequest>& records = facts_.history.records;
  if (!entry.complete && !records.empty() && records.back().request == entry.request)
    add_member_change(member_changes_, records.back());
  return {};
}

Result<> CommittedState::take(Token /*term*/, const NoticeEntry& entry) {
  notices_.apply(entry);
  return {};
}

Result<> CommittedState::take(Token /*term*/, const RecordEntry& entry) {
  facts_.history.announced = entry.record;
  return {};
}

Result<> CommittedState::take(Token term, const CredentialEntry& entry) {
  const std::optional<StoredRequest>& record = facts_.history.announced;
  facts_.keyring.apply(term, entry.change, record ? record->at : Time());
  remember(entry.request);
  lasting_.keep_token_records(facts_.keyring, facts_.history);
  return {};
}

Result<> CommittedState::take(Token term, const KeyringEntry& entry) {
  if (const ClusterId former = facts_.keyring.cluster;
      entry.start && former != ClusterId() && std::ranges::count(lasting_.former_clusters, former) == 0)
    lasting_.former_clusters.push_back(former);
  entry.apply_to(facts_.keyring, term);
  lasting_.keep_token_records(facts_.keyring, facts_.history);
  return {};
}

Result<> CommittedState::take(Token term, const DateEntry& entry) {
  date_ = {term, entry};
  return {};
}

Result<> CommittedState::take(Token /*term*/, const VersionEntry& entry) {
  HELIO_TRY(check_log_version(entry.version));
  version_ = std::max(version_, entry.version);
  if (entry.request != RequestId()) remember(entry.request);
  return {};
}

Result<> CommittedState::take(Token /*term*/, const FaultsEntry& entry) {
  HELIO_TRY(check_spine(entry.spine));
  std::erase_if(faults_, [&](const FaultsEntry& known) { return known.spine == entry.spine; });
  if (entry.faults != KnownFaults()) faults_.push_back(entry);
  return {};
}

Result<> CommittedState::take(Token /*term*/, const DrainEntry& entry) {
  change_orders(entry.request);
  for (const Drain& part : entry.change.parts().parts) {
    if (entry.change.drained && (!entry.checked_at || partial_ports_.uses(part))) drop_partial();
    if (!entry.awaits_room || !facts_.drains.has(part))
      room_waits_.set(part, entry.awaits_room ? RoomState::kAwaited : RoomState::kFound);
    facts_.drains.set(part, entry.change.drained);
  }
  forget_undrained();
  return {};
}

Result<> CommittedState::take(Token /*term*/, const RoomEntry& entry) {
  if (entry.orders_count != facts_.orders_count) return {};
  for (const Drain& part : entry.verdict.parts.parts) {
    if (room_waits_.has(part)) room_waits_.set(part, entry.verdict.state);
  }
  change_orders(RequestId());
  return {};
}

void CommittedState::forget_undrained() {
  for (DrainSet* known : {&facts_.emptied, &facts_.cleared, &room_waits_.awaited, &room_waits_.on_trial})
    std::erase_if(known->parts, [&](const Drain& part) { return !facts_.drains.has(part); });
}

Result<> CommittedState::take(Token /*term*/, const EmptiedEntry& entry) {
  if (entry.orders_count == facts_.orders_count && facts_.drains.has(entry.part))
    facts_.emptied.set(entry.part, true);
  return {};
}

Result<> CommittedState::take(Token /*term*/, const ClearedEntry& entry) {
  if (entry.orders_count == facts_.orders_count && facts_.drains.has(entry.part))
    facts_.cleared.set(entry.part, entry.cleared);
  return {};
}

Result<> CommittedState::take(Token /*term*/, const HeldEntry& entry) {
  close(entry.request, RequestEnd::kDone);
  if (entry.request == facts_.last_schedule) facts_.restated.reset();
  return {};
}

Result<> CommittedState::take(Token /*term*/, const UndoneEntry& entry) {
  close(entry.request, RequestEnd::kUnfinished);
  return {};
}

Result<> CommittedState::take(Token /*term*/, const FabricEntry& entry) {
  change_orders(entry.request);
  fabric_ = HELIO_TRY(with_settings(file_, entry.settings));
  facts_.settings = entry.settings;
  facts_.tors_applied = entry.tors;
  facts_.growths = entry.growths;
  return {};
}

void CommittedState::change_orders(RequestId request) {
  if (request != RequestId()) remember(request);  // Nobody asks for the drains of absent ToRs.
  ++facts_.orders_count;
}

void CommittedState::next_epoch(Token term) {
  facts_.epoch = facts_.epoch.next();
  if (facts_.term_starts.empty() || facts_.term_starts.back().term != term) {
    push_bounded(facts_.term_starts, {facts_.epoch, term}, kTermsKept);
  }
}

void CommittedState::stamp(SpineId id, Token term) {
  SpineState& spine = facts_.spines[id.value - facts_.shape.first_spine];
  if (spine.last.epoch == facts_.epoch) return;
  spine.previous = spine.last.epoch;
  spine.last = {facts_.epoch, term};
}

Result<> CommittedState::restore(CommittedFacts facts, std::span<const Circuit> circuits,
                                 CommittedTail tail) {
  if (facts.spines.size() != facts.shape.spines) return failed("the stored state does not cover every spine");
  // A replica that was started with too large a fabric by mistake may have written it.
  LastingFacts& lasting = tail.lasting;
  if (facts.tors_admitted != 0) facts.shape.tors = facts.tors_admitted;
  if (lasting.spines_admitted != 0) facts.shape.spines = lasting.spines_admitted;
  HELIO_TRY(check_shape("log", facts.shape, facts_.shape));
  if (facts.shape != facts_.shape) facts.tors_admitted = facts.shape.tors;
  if (facts.tors_admitted != 0 && lasting.spines_admitted == 0)
    lasting.first_spines = lasting.spines_admitted = facts.shape.spines;
  facts.spines.resize(facts_.shape.spines);
  fabric_ = HELIO_TRY(with_settings(file_, facts.settings));
  facts.shape = facts_.shape;
  facts_ = std::move(facts);
  wiring_ = Wiring(fabric_);
  partial_ports_.clear();
  partial_ends_.clear();
  for (std::size_t step = 0; step < facts_.partial.steps.size(); ++step)
    HELIO_TRY(note_partial_ports(facts_.partial.steps[step]));
  for (const Circuit& circuit : circuits) {
    HELIO_TRY(check_spine(circuit.spine));
    wiring_.apply({circuit.spine, circuit.src, circuit.dst});
  }
  return restore_tail(std::move(tail));
}

Result<> CommittedState::restore_tail(CommittedTail tail) {
  intents_.clear();
  for (const Intent& intent : tail.intents) {
    HELIO_TRY(check_spine(intent.change.spine));
    intents_.put(intent);
  }
  for (const UnheldRequest& request : tail.followed) {
    for (const Change& port : request.ports) HELIO_TRY(check_spine(port.spine));
  }
  trail_ = std::move(tail.trail);
  followed_ = std::move(tail.followed);
  member_changes_ = std::move(tail.member_changes);
  lasting_ = std::move(tail.lasting);
  lasting_.fill_in(facts_.keyring, facts_.history);
  date_ = tail.date;
  room_waits_ = std::move(tail.room_waits);
  forget_undrained();
  faults_.clear();
  for (const FaultsEntry& entry : tail.faults) HELIO_TRY(take(Token(), entry));
  return replace_reservations(std::move(tail.reservations));
}

std::size_t CommittedState::circuits_on(const Drain& part) const {
  std::size_t circuits = 0;
  for (const SpineId spine : wiring_.spines()) {
    if (part.spine.value_or(spine) != spine) continue;
    const Matching& matching = wiring_[spine];
    const auto is_on_part = [&](TorId src) {
      return src != kNoTor && matching.dst_of(src) != kNoTor &&
             part.covers(cabling_, {spine, src, matching.dst_of(src)});
    };
    circuits += part.tor
                    ? std::ranges::count_if(std::array{*part.tor, matching.src_of(*part.tor)}, is_on_part)
                    : std::ranges::count_if(matching.tors(), is_on_part);
  }
  return circuits;
}

bool CommittedState::drain_awaits_planner() const {
  return !room_waits_.empty() || std::ranges::any_of(facts_.drains.parts, [&](const Drain& part) {
    return (!part.spine || steers(*part.spine)) && !facts_.emptied.has(part);
  });
}

bool CommittedState::has_waiting_changes() const {
  return intents_.open_count() > 0 || drain_awaits_planner() ||
         !std::ranges::all_of(locked_, [&](const Circuit& circuit) { return wiring_.has(circuit); });
}

bool CommittedState::contains(EpochStamp stamp) const {
  if (stamp.epoch > facts_.epoch) return false;
  const auto after = std::ranges::upper_bound(facts_.term_starts, stamp.epoch, {}, &EpochStamp::epoch);
  return after == facts_.term_starts.begin() || std::prev(after)->term == stamp.term;
}

Result<> check_shape(std::string_view what, const FabricShape& stored, const FabricShape& ours) {
  // A fabric may grow: the ToRs and spines that it had keep their numbers.
  if (stored.tors <= ours.tors && stored.first_spine == ours.first_spine && stored.spines <= ours.spines)
    return {};
  return bad_input(
      "the {} is for {} ToRs and {} demand-aware spines from number {}, but the fabric has {} and {} from "
      "number {}",
      what, stored.tors, stored.spines, stored.first_spine, ours.tors, ours.spines, ours.first_spine);
}

Result<> CommittedState::check_growth() const {
  if (!has_just_grown()) return {};
  const std::uint64_t tors = facts_.shape.tors;
  const std::uint64_t spines = facts_.shape.spines;
  const std::uint64_t tors_admitted = facts_.tors_admitted;
  const std::uint64_t spines_admitted = lasting_.spines_admitted;
  for (const Growth& growth : acknowledged_growths(facts_)) {
    if (growth.tors == tors && growth.spines_or(spines_admitted) == spines) return {};
  }
  if (spines == spines_admitted) {
    return bad_input(
        "the log is for {0} ToRs, but the fabric has {1}. To grow, start with {0} and use `heliostat fabric "
        "apply`",
        tors_admitted, tors);
  }
  return bad_input(
      "the log is for {} ToRs and {} demand-aware spines, but the fabric has {} and {}. To grow, start with "
      "the "
      "earlier files and use `heliostat cluster grow`",
      tors_admitted, spines_admitted, tors, spines);
}

std::vector<Growth> acknowledged_growths(const CommittedFacts& facts) {
  std::vector<Growth> growths = facts.growths;
  // Earlier formats have only the size, of only the last.
  if (std::ranges::count(growths, facts.tors_applied, &Growth::tors) == 0)
    growths.push_back({facts.tors_applied});
  return growths;
}

Result<> CommittedState::check_spine(SpineId id) const {
  if (steers(id)) return {};
  return bad_input("the log moves spine {}, which is not demand-aware in this fabric", id);
}

Result<> check_log_version(ClusterVersion version) {
  if (version <= newest_version()) return {};
  return failed(
      "the log has been finalized at cluster version {}, and Heliostat {} reads only up to {}. Install the "
      "later release",
      version, release_name(), newest_version());
}

std::string halt_refusal(const std::string& reason) {
  return fmt::format(
      "the controller has halted because {}. Accept the loss, and rewire the switches to the log, with "
      "`heliostat replica clear-halt`",
      reason);
}

void add_member_change(std::vector<StoredRequest>& open, const StoredRequest& record) {
  if (!record.asked.is_about_replicas()) return;
  std::erase_if(open, [&](const StoredRequest& other) {
    return other.asked.replica == record.asked.replica && other.asked.kind != record.asked.kind;
  });
  push_bounded(open, record, kMemberChangesKept);
}

std::vector<Circuit> pins_after(const std::vector<Circuit>& pins, const SetPins& change) {
  std::set<Circuit> after(pins.begin(), pins.end());
  for (const Circuit& circuit : change.unpin) after.erase(circuit);
  after.insert(change.pin.begin(), change.pin.end());
  return {after.begin(), after.end()};
}

}  // namespace heliostat
