#include "control/controller/state/stored_form.h"

#include "base/codec.h"
#include "base/widen.h"
#include "control/controller/earlier/earlier_payloads.h"
#include "control/controller/state/tagged_codec.h"

namespace heliostat {

// As a vector of steps.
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

// As a vector of notices.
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

namespace {

constexpr char kVersion = 4;

struct StoredState {
  CommittedFacts facts;
  std::vector<Circuit> circuits;
  std::vector<Change> target;
  StoredNotices notices;
};

struct StoredStateAndTail {
  StoredStateAndTail() = default;
  explicit StoredStateAndTail(StoredState alone) : state(std::move(alone)) {}

  StoredState state;
  CommittedTail tail;
};

void load(Decoder& in, StoredStateAndTail& stored) {
  in(stored.state);
  tagged::load_message(in, stored.tail);
}

struct StateOfVersion3 : StoredStateAndTail {
  using StoredStateAndTail::StoredStateAndTail;
};

void load(Decoder& in, StateOfVersion3& stored) {
  in(stored.state);
  version3::CommittedTail tail;
  if (in.left() > 0) in(tail);
  widen(tail, stored.tail);
}

template <class T>
std::string encode_versioned(const T& value) {
  std::string bytes(1, kVersion);
  encode_to(bytes, value);
  return bytes;
}

template <class T>
Result<T> decode_body(std::string_view bytes, const IdLimits& limits) {
  Result<T> value = decode<T>(bytes.substr(1), limits);
  if (!value) return bad_input("the log does not fit this fabric: {}", value.error().message);
  return value;
}

template <class T, class Version2, class Version1>
Result<T> decode_versioned(std::string_view bytes, const IdLimits& limits) {
  if (bytes.starts_with(kVersion) || bytes.starts_with(version3::kVersion))
    return decode_body<T>(bytes, limits);
  if (bytes.starts_with(version2::kVersion))
    return widened<T>(HELIO_TRY(decode_body<Version2>(bytes, limits)));
  if (bytes.starts_with(version1::kVersion))
    return widened<T>(version1::upgrade(HELIO_TRY(decode_body<Version1>(bytes, limits))));
  return bad_input("the log was written in a format that this version cannot read");
}

Result<StoredStateAndTail> decode_snapshot(std::string_view bytes, const IdLimits& limits) {
  if (bytes.starts_with(kVersion)) return decode_body<StoredStateAndTail>(bytes, limits);
  if (bytes.starts_with(version3::kVersion)) return decode_body<StateOfVersion3>(bytes, limits);
  return StoredStateAndTail(
      HELIO_TRY(decode_versioned<StoredState, version2::State, version1::State>(bytes, limits)));
}

}  // namespace

std::string encode_entry(const Entry& entry) { return encode_versioned(entry); }

Result<Entry> decode_entry(std::string_view bytes, const IdLimits& limits) {
  Result<Entry> entry = decode_versioned<Entry, version2::Entry, version1::Entry>(bytes, limits);
  if (entry || !bytes.starts_with(version3::kVersion)) return entry;
  // The first restores of version 3 end before their growths.
  Result<Entry> whole = decode_body<Entry>(std::string(bytes) + encode(std::vector<Growth>()), limits);
  const auto* restore = whole ? std::get_if<RestoreEntry>(&*whole) : nullptr;
  return restore != nullptr && restore->growths.empty() ? whole : entry;
}

bool is_notice_entry(std::string_view bytes) {
  static const std::string index = encode_entry(NoticeEntry{}).substr(1, sizeof(std::uint32_t));
  return !bytes.empty() && bytes.front() >= version3::kVersion && bytes.substr(1).starts_with(index);
}

Result<> check_readable(const Entry& entry, const IdLimits& limits) {
  const Result<Entry> again = decode<Entry>(encode(entry), limits);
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
  return (facts.shape.tors * facts.shape.spines + state.target_size() + followed_ports) * sizeof(Change) +
         (facts.history.points.size() + (facts.restated ? 1 : 0)) * facts.shape.tors * facts.shape.spines *
             sizeof(TorId) +
         state.notices().held() * sizeof(Notice) +
         state.notices().stored().calls.size() * sizeof(StoredNotices::Call) +
         facts.older_requests.size() * sizeof(RequestId) + bytes_of(facts.partial.steps) +
         (facts.schedule ? bytes_of(facts.schedule->schedule.steps) : 0);
}

FrozenState freeze(const CommittedState& state) {
  struct Copy {
    CommittedFacts facts;
    Wiring wiring;
    std::vector<Change> target;
    StoredNotices notices;
    CommittedTail tail;
  };
  const auto copy = std::make_shared<const Copy>(
      state.facts(), state.wiring(), state.target(), state.notices().stored(),
      CommittedTail{state.footings().ended(), state.faults(), state.followed(), state.member_changes()});
  return {snapshot_bytes_of(state), [copy] {
            std::string bytes = encode_versioned(
                StoredState{copy->facts, copy->wiring.circuits(), copy->target, copy->notices});
            encode_to(bytes, tagged::encode(copy->tail));
            return bytes;
          }};
}

Result<> restore_snapshot(std::string_view bytes, const IdLimits& limits, CommittedState& state) {
  auto [snapshot, tail] = HELIO_TRY(decode_snapshot(bytes, limits));
  if (bytes.starts_with(version2::kVersion)) recover_start_date(snapshot.facts);
  if (!bytes.starts_with(kVersion)) tail.member_changes = version3::open_member_changes(snapshot.facts);
  HELIO_TRY(state.restore_notices(std::move(snapshot.notices)));
  HELIO_TRY(state.restore(std::move(snapshot.facts), snapshot.circuits, snapshot.target));
  return state.restore_tail(std::move(tail));
}

}  // namespace heliostat
