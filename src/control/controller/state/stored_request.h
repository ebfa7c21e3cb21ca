// An operator's request as the history keeps it. Decisions rest on `asked`; `what` is only ever shown.
#pragma once

#include "base/enum_names.h"
#include "protocol/operator.h"

namespace heliostat {

class Encoder;
class Decoder;

enum class RequestKind : std::uint8_t {
  kOther,
  kSchedule,
  kCancel,
  kRollback,
  kRestore,
  kPause,
  kDrain,
  kUndrain,
  kSettings,
  kAddReplica,
  kRemoveReplica,
  kClearHalt,
  kIssue,
  kRotate,
  kRevoke,
  kFinalize,
};
constexpr auto enum_names(RequestKind) {
  return std::to_array<std::string_view>({"other", "schedule", "cancel", "rollback", "restore", "pause",
                                          "drain", "undrain", "settings", "add replica", "remove replica",
                                          "clear halt", "issue", "rotate", "revoke", "finalize"});
}

// What a request asked for, as far as later requests depend on it. A field that its kind lacks has its
// default. The numbers are not ids, as a restored history may speak of parts that this cluster lacks.
struct Asked {
  RequestKind kind = RequestKind::kOther;
  std::uint64_t checksum = 0;  // Of a schedule's steps, or of a backup. 0 if it is not known.
  bool keeps_planning = false;
  std::optional<Time> start;  // To the millisecond.
  std::optional<std::uint64_t> spine;
  std::optional<std::uint64_t> tor;
  std::optional<std::uint64_t> replica;
  std::string credential;
  std::optional<Credential> issued_as;
  std::optional<std::uint64_t> device;
  std::optional<std::uint64_t> last_tor;

  [[nodiscard]] bool is_about_replicas() const { return replica.has_value(); }
  [[nodiscard]] bool is_about_credentials() const {
    return kind == RequestKind::kIssue || kind == RequestKind::kRotate || kind == RequestKind::kRevoke;
  }
  friend bool operator==(const Asked&, const Asked&) = default;
};

Asked asked_by(const OperatorRequest& request);

// Both structs are stored as in tagged_codec.h.
struct StoredRequest {
  std::uint64_t number = 0;  // From 1.
  RequestId request;
  Time at;  // By the leader's date.
  std::string by;
  std::string what;
  Epoch epoch;  // The last one before it.
  Asked asked;
  // Whether the same schedule or restore would now be a repeat of this one, which a rollback passes over.
  bool repeatable = false;
  bool never_began = false;  // A schedule that another replaced while it waited for its first step.
  std::string note;          // What a restore changed or left out, for the answer to a repeat.

  [[nodiscard]] RequestRecord shown() const { return {number, request, at, by, what, epoch}; }
};

// The history gives it its number and epoch when the request commits.
StoredRequest record_of(const OperatorRequest& request, Time date, std::string by);

void serialize(Encoder& out, StoredRequest& record);
void serialize(Decoder& in, StoredRequest& record);

}  // namespace heliostat
