#include "control/controller/state/stored_request.h"

#include <xxhash.h>

#include "base/overloaded.h"
#include "control/controller/earlier/earlier_records.h"
#include "control/controller/requests/request_text.h"
#include "control/controller/state/tagged_codec.h"

namespace heliostat {
namespace {

// Stands where an earlier record has its number, so a record can be read without knowing what holds it.
constexpr std::uint64_t kTaggedRecord = ~std::uint64_t{0};
constexpr std::size_t kLongestNameKept = 64;

Asked asked_by_schedule(const ApplySchedule& apply) {
  if (apply.steps_ahead == 0 && apply.schedule.steps.empty()) return {RequestKind::kCancel};
  Asked asked{RequestKind::kSchedule, apply.checksum, !apply.pause_planning};
  if (apply.start && is_plausible(*apply.start))
    asked.start = std::chrono::round<std::chrono::milliseconds>(*apply.start);
  return asked;
}

Asked asked_of_credential(const ChangeCredential& change) {
  using enum ChangeCredential::Action;
  Asked asked{.kind = change.action == kRotate ? RequestKind::kRotate : RequestKind::kRevoke,
              .credential = change.name.substr(0, kLongestNameKept)};
  if (change.action != kIssue) return asked;
  asked.kind = RequestKind::kIssue;
  asked.issued_as = change.kind;
  return asked;
}

}  // namespace

Asked asked_by(const OperatorRequest& request) {
  using enum RequestKind;
  const auto number = [](const auto& id) {
    return id ? std::optional<std::uint64_t>(id->value) : std::nullopt;
  };
  return std::visit(Overloaded{
                        [](const ApplySchedule& apply) { return asked_by_schedule(apply); },
                        [](const ChangeCredential& change) { return asked_of_credential(change); },
                        [](const RollBack&) { return Asked{kRollback}; },
                        [](const Restore& restore) {
                          return Asked{kRestore, XXH3_64bits(restore.backup.data(), restore.backup.size())};
                        },
                        [](const SetPaused& set) { return Asked{set.paused ? kPause : kOther}; },
                        [&](const SetDrained& change) {
                          return Asked{.kind = change.drained ? kDrain : kUndrain,
                                       .spine = number(change.part.spine),
                                       .tor = number(change.part.tor),
                                       .device = number(change.part.device),
                                       .last_tor = number(change.last_tor)};
                        },
                        [](const ApplyFabric&) { return Asked{kSettings}; },
                        [](const ChangeMembers& change) {
                          return Asked{.kind = change.add ? kAddReplica : kRemoveReplica,
                                       .replica = change.replica.value};
                        },
                        [](const ClearHalt&) { return Asked{kClearHalt}; },
                        [](const Finalize&) { return Asked{kFinalize}; },
                        [](const auto&) { return Asked(); },
                    },
                    request.body);
}

StoredRequest record_of(const OperatorRequest& request, Time date, std::string by) {
  StoredRequest record{.request = request.id,
                       .at = date,
                       .by = std::move(by),
                       .what = describe(request) + (request.force ? " --force" : ""),
                       .asked = asked_by(request)};
  record.repeatable = record.asked.checksum != 0;
  return record;
}

void serialize(Encoder& out, StoredRequest& record) {
  out(kTaggedRecord);
  tagged::save_message(out, record);
}

void serialize(Decoder& in, StoredRequest& record) {
  std::uint64_t first = 0;
  in.peek(&first, sizeof first);
  if (first == kTaggedRecord) {
    in(first);
    return tagged::load_message(in, record);
  }
  version2::RequestRecord earlier;
  in(earlier);
  widen(earlier, record);
}

}  // namespace heliostat
