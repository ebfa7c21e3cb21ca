#include "control/controller/state/stored_form.h"

#include <ranges>

#include "base/codec.h"
#include "control/controller/earlier/earlier_forms.h"
#include "control/controller/state/stored_parts.h"
#include "control/controller/state/tagged_codec.h"

namespace heliostat {

void save(Encoder& out, const StepList& steps) {
  out(cereal::make_size_tag(steps.size()));
  for (std::size_t i = 0; i < steps.size(); ++i) out(steps[i]);
}
void load(Decoder& in, StepList& steps) {
  Schedule schedule;
  in(schedule.steps);
  check_decoded(schedule, in.limits());
  steps = StepList(std::move(schedule.steps));
}

void save(Encoder& out, const NoticeRun& run) {
  out(std::vector(run.notices().begin(), run.notices().end()));
}
void load(Decoder& in, NoticeRun& run) {
  std::vector<Notice> notices;
  in(notices);
  run = NoticeRun(std::move(notices));
}

void save(Encoder& out, const KeptPorts& ports) { out(ports.table()); }
void load(Decoder& in, KeptPorts& ports) {
  PortTable table;
  in(table);
  ports = KeptPorts(std::move(table));
}

// What an entry or a snapshot gains from now on goes into a tagged part, and needs no new version.
void serialize(Encoder& out, StoredState& state) {
  out(state.facts, state.circuits, state.notices);
  tagged::save_message(out, state.tail);
}
void serialize(Decoder& in, StoredState& state) {
  in(state.facts, state.circuits, state.notices);
  tagged::load_message(in, state.tail);
}

void serialize(Encoder& out, ReservationBook& book) { tagged::save_message(out, book); }
void serialize(Decoder& in, ReservationBook& book) { tagged::load_message(in, book); }

void serialize(Encoder& out, RequestTrail& trail) {
  if (!trail.runs.empty()) tagged::save_message(out, trail);
}
void serialize(Decoder& in, RequestTrail& trail) {
  if (in.left() > 0) tagged::load_message(in, trail);
}

void serialize(Encoder& out, SavedUnheld& unheld) {
  if (!unheld.requests.empty()) tagged::save_message(out, unheld);
}
void serialize(Decoder& in, SavedUnheld& unheld) {
  if (in.left() > 0) tagged::load_message(in, unheld);
}

void serialize(Encoder& out, DrainEntry& entry) {
  out(entry.request, entry.change, entry.checked_at);
  if (entry.awaits_room) out(entry.awaits_room);
}
void serialize(Decoder& in, DrainEntry& entry) {
  in(entry.request, entry.change, entry.checked_at);
  if (in.left() > 0) in(entry.awaits_room);
}

// An empty trail is left out only at the very end.
void serialize(Encoder& out, RestoreEntry& entry) {
  out(entry.wiring, entry.pins, entry.keyring, entry.history, entry.orders, entry.requests,
      entry.keyring_is_later, entry.growths, entry.reservations);
  if (entry.awaiting_room.empty() && entry.unheld.requests.empty()) return serialize(out, entry.trail);
  tagged::save_message(out, entry.trail);
  out(entry.awaiting_room, entry.unheld);
}
void serialize(Decoder& in, RestoreEntry& entry) {
  in(entry.wiring, entry.pins, entry.keyring, entry.history, entry.orders, entry.requests,
     entry.keyring_is_later, entry.growths, entry.reservations, entry.trail);
  if (in.left() > 0) in(entry.awaiting_room, entry.unheld);
}

namespace {

// Of 0.8.0, whose fields are those that need no cluster version.
constexpr ClusterVersion kFormatOf08 = 4;

bool has_present_fields(std::string_view bytes) {
  return version_of(bytes) == kFormatOf08 || version_of(bytes) >= kFirstClusterVersion;
}

template <class T>
Result<T> decode_stored(std::string_view bytes, const IdLimits& limits) {
  HELIO_TRY(check_log_version(version_of(bytes)));
  return decode_body<T>(bytes, limits);
}

Result<StoredState> decode_snapshot(std::string_view bytes, const IdLimits& limits) {
  return has_present_fields(bytes) ? decode_stored<StoredState>(bytes, limits)
                                   : decode_earlier_snapshot(bytes, limits);
}

}  // namespace

std::string encode_entry(const Entry& entry, ClusterVersion version) {
  return encode_versioned(entry, version);
}

Result<Entry> decode_entry(std::string_view bytes, const IdLimits& limits) {
  return has_present_fields(bytes) ? decode_stored<Entry>(bytes, limits)
                                   : decode_earlier_entry(bytes, limits);
}

Result<Entry> decode_next_entry(std::string_view bytes, const IdLimits& limits, const CommittedState& state) {
  Result<Entry> entry = decode_entry(bytes, limits);
  if (entry) return entry;
  const Result<Entry> unbounded = decode_entry(bytes, {});
  if (!unbounded) return entry;
  const FabricShape& ours = state.facts().shape;
  if (const auto* admit = std::get_if<AdmitEntry>(&*unbounded))
    HELIO_TRY(check_shape("log", admit->shape, ours));
  // A growth's absent ToRs are drained before any switch is admitted with its size.
  for (const Growth& growth : acknowledged_growths(state.facts()) | std::views::reverse)
    HELIO_TRY(check_shape("log", {growth.tors, ours.first_spine, growth.spines_or(ours.spines)}, ours));
  return entry;
}

// Every version that has them gives them the same index.
bool is_notice_entry(std::string_view bytes) {
  static const std::string index =
      std::string(without_version(encode_entry(NoticeEntry{})).substr(0, sizeof(std::uint32_t)));
  return without_version(bytes).starts_with(index);
}

Result<> check_readable(const Entry& entry, const IdLimits& limits) {
  const Result<Entry> again = decode_versioned<Entry>(encode_entry(entry, newest_version()), limits);
  if (!again) return bad_input("it holds what no log can store ({})", again.error().message);
  return {};
}

std::size_t snapshot_bytes_of(const CommittedState& state) {
  const auto bytes_of = [](const StepList& steps) {
    return steps.changes() * sizeof(Change) + steps.size() * 2 * sizeof(Duration);
  };
  const CommittedFacts& facts = state.facts();
  std::size_t followed_ports = 0;
  for (const UnheldRequest& request : state.followed()) followed_ports += request.ports.size();
  return (facts.shape.tors * facts.shape.spines + followed_ports) * sizeof(Change) +
         state.locked().size() * (sizeof(Circuit) + sizeof(ReservedPair)) +
         state.intents().size() * sizeof(Intent) +
         (facts.history.points.size() + (facts.restated ? 1 : 0)) * facts.shape.tors * facts.shape.spines *
             sizeof(TorId) +
         state.notices().held() * sizeof(Notice) +
         state.notices().stored().calls.size() * sizeof(StoredNotices::Call) +
         (facts.older_requests.size() + state.trail().renewals.size()) * sizeof(RequestId) +
         bytes_of(facts.partial.steps) + (facts.schedule ? bytes_of(facts.schedule->schedule.steps) : 0);
}

FrozenState freeze(const CommittedState& state) {
  const auto copy = std::make_shared<const std::pair<StoredState, Wiring>>(
      StoredState{.facts = state.facts(),
                  .notices = state.notices().stored(),
                  .tail = {state.intents().all(), state.faults(), state.followed(), state.member_changes(),
                           state.reservations().book(), state.trail(), state.lasting(), state.date(),
                           state.room_waits()}},
      state.wiring());
  return {snapshot_bytes_of(state), [copy, version = state.version()] {
            StoredState whole = copy->first;
            whole.circuits = copy->second.circuits();
            return encode_versioned(whole, version);
          }};
}

std::string encode_outline(const CommittedState& state) {
  const CommittedFacts& facts = state.facts();
  StoredState outline{
      .facts = {.shape = facts.shape,
                .epoch = facts.epoch,
                .spines = facts.spines,
                .pins = facts.pins,
                .paused = facts.paused,
                .halted = facts.halted,
                .drains = facts.drains,
                .settings = facts.settings,
                .orders_id = facts.orders_id,
                .orders_count = facts.orders_count,
                .tors_applied = facts.tors_applied,
                .emptied = facts.emptied,
                .growths = facts.growths,
                .cleared = facts.cleared},
      .circuits = state.wiring().circuits(),
      .tail = {.reservations = state.reservations().book(), .room_waits = state.room_waits()}};
  if (state.schedule_runs())
    outline.facts.schedule.emplace().schedule.steps.append({{.at = kMaxScheduleLength}});
  return encode_versioned(outline, state.version());
}

Result<> restore_snapshot(std::string_view bytes, const IdLimits& limits, CommittedState& state) {
  Result<StoredState> read = decode_snapshot(bytes, limits);
  if (!read) {
    if (const Result<StoredState> unbounded = decode_snapshot(bytes, {}))
      HELIO_TRY(check_shape("log", unbounded->facts.shape, state.facts().shape));
  }
  StoredState stored = HELIO_TRY(std::move(read));
  state.restore_version(version_of(bytes));
  HELIO_TRY(state.restore_notices(std::move(stored.notices)));
  return state.restore(std::move(stored.facts), stored.circuits, std::move(stored.tail));
}

}  // namespace heliostat
