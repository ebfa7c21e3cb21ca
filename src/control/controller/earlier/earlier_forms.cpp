#include "control/controller/earlier/earlier_forms.h"

#include "control/controller/earlier/earlier_payloads.h"
#include "control/controller/state/stored_parts.h"

namespace heliostat {
namespace {

// What 0.5.0 wrote.
struct BackupVersion2 {
  FabricShape shape;
  PortTable ports;
  std::vector<Circuit> pins;
  bool paused = false;
  decltype(version2::CommittedFacts::keyring) keyring;
  std::vector<version2::RequestRecord> history;
  std::vector<RememberedRequest> requests;
  SavedOrders orders;
};

struct StateAndTail {
  StateAndTail() = default;
  explicit StateAndTail(version3::State alone) : state(std::move(alone)) {}

  version3::State state;
  version3::Tail tail;
};

void load(Decoder& in, StateAndTail& stored) {
  CommittedFacts& facts = stored.state.facts;
  std::vector<RequestId> open;  // That version listed them apart, ahead of `cleared`.
  boost::pfr::for_each_field(facts, [&](auto& field) {
    if (static_cast<void*>(&field) == &facts.cleared) in(open);
    in(field);
  });
  for (auto& [id, end] : facts.requests) {
    if (std::ranges::count(open, id) > 0)
      end = end == RequestEnd::kDone ? RequestEnd::kOpen : RequestEnd::kReplaced;
  }
  in(stored.state.circuits, stored.state.target, stored.state.notices);
  if (in.left() > 0) in(stored.tail);
}

template <class Version3, class Version2, class Version1>
Result<Version3> decode_before_version3(std::string_view bytes, const IdLimits& limits) {
  if (bytes.starts_with(version2::kVersion))
    return widened<Version3>(HELIO_TRY(decode_body<Version2>(bytes, limits)));
  if (bytes.starts_with(version1::kVersion))
    return widened<Version3>(version1::upgrade(HELIO_TRY(decode_body<Version1>(bytes, limits))));
  return bad_input("the log was written in a format that this version cannot read");
}

// Those versions kept only the open changes, with no steps, and apart from them the circuits that removals
// counted on. So the open ones become the last step so far, and those circuits the first.
std::vector<Intent> intents_of(const StateAndTail& stored) {
  using enum Intent::State;
  const std::optional<RunningSchedule>& running = stored.state.facts.schedule;
  std::vector<Intent> intents;
  // Beside a schedule that is staged or has not begun, they are left over from one that it has replaced.
  if (running && (running->schedule.staged || running->next_step == 0)) return intents;
  const auto last_step = static_cast<std::uint32_t>(running ? running->next_step - 1 : 1);
  for (const version3::Footing& footing : stored.tail.footings) {
    for (const auto& [spine, src, dst] : footing.circuits)
      intents.push_back({{spine, src, dst}, 0, kSettled});
  }
  for (std::uint32_t step = 0; running && step <= last_step; ++step) {
    for (const Change& change : running->schedule.steps[step].stage.changes)
      intents.push_back({change, step, kSettled});
  }
  for (const Change& change : stored.state.target) {
    const bool staged =
        std::ranges::binary_search(stored.state.circuits, Circuit{change.spine, change.src, change.dst});
    intents.push_back({change, staged ? 0 : last_step, staged ? kStaged : kWaiting});
  }
  return intents;
}

// They kept these only in the history.
std::vector<StoredRequest> open_member_changes(const CommittedFacts& facts) {
  std::vector<StoredRequest> open;
  for (const StoredRequest& record : facts.history.records) add_member_change(open, record);
  std::erase_if(open, [&](const StoredRequest& record) {
    const RememberedRequest* known = find_remembered(facts.requests, facts.older_requests, record.request);
    return known == nullptr || !known->unfinished();
  });
  return open;
}

}  // namespace

Result<Entry> decode_earlier_entry(std::string_view bytes, const IdLimits& limits) {
  if (!bytes.starts_with(version3::kVersion))
    return decode_before_version3<Entry, version2::Entry, version1::Entry>(bytes, limits);
  Result<Entry> entry = decode_body<Entry>(bytes, limits);
  if (entry) return entry;
  // A restore of version 3 ends before its reservations, and the first ones before their growths too.
  for (const std::string& growths : {std::string(), encode(std::vector<Growth>())}) {
    Result<Entry> whole =
        decode_body<Entry>(std::string(bytes) + growths + encode(ReservationBook()), limits);
    const auto* restore = whole ? std::get_if<RestoreEntry>(&*whole) : nullptr;
    if (restore != nullptr && (growths.empty() || restore->growths.empty())) return whole;
  }
  return entry;
}

Result<StoredState> decode_earlier_snapshot(std::string_view bytes, const IdLimits& limits) {
  StateAndTail stored;
  if (bytes.starts_with(version3::kVersion)) {
    stored = HELIO_TRY(decode_body<StateAndTail>(bytes, limits));
  } else {
    stored.state =
        HELIO_TRY(decode_before_version3<version3::State, version2::State, version1::State>(bytes, limits));
  }
  version3::State& state = stored.state;
  if (bytes.starts_with(version2::kVersion)) recover_start_date(state.facts);
  CommittedTail tail{intents_of(stored), std::move(stored.tail.faults), std::move(stored.tail.followed),
                     open_member_changes(state.facts)};
  return StoredState{std::move(state.facts), std::move(state.circuits), std::move(state.notices),
                     std::move(tail)};
}

Result<Backup> decode_earlier_backup(std::string_view bytes) {
  // Version 6 lacks only the last field, which takes no bytes while it is empty.
  if (bytes.starts_with('\6')) return decode<Backup>(bytes.substr(1), {}, version_of(bytes));
  // Each of these versions ends one field before the next.
  std::string missing;
  for (const auto& [version, field] :
       {std::pair('\5', encode(std::vector<Circuit>())), std::pair('\4', encode(ReservationBook())),
        std::pair('\3', encode(std::vector<Growth>()))}) {
    missing.insert(0, field);
    if (bytes.starts_with(version))
      return decode<Backup>(std::string(bytes.substr(1)) + missing, {}, version_of(bytes));
  }
  if (bytes.starts_with(version2::kVersion))
    return widened<Backup>(HELIO_TRY(decode<BackupVersion2>(bytes.substr(1), {}, version_of(bytes))));
  return bad_input("this version does not know its format");
}

}  // namespace heliostat
