// Says which requests a log has had, however long ago, where the history and the ids say it only of the last
// ones. It also keeps the ids of renewals, which come so often that they would push all others out.
#pragma once

#include "base/units.h"
#include "control/controller/state/request_archive.h"

namespace heliostat {

class Encoder;
class Decoder;

// The requests of one leader's time in office. They commit in one order in every log that has any of them,
// so a count says which. A log that is put back from a copy goes on under a new leader, and so in a new run.
// Stored as in tagged_codec.h.
struct RequestRun {
  RequestId first;  // This and its date name the run, as a caller may use one id in two logs.
  Time at;
  std::uint64_t committed = 0;
};

// Stored as in tagged_codec.h. It is empty until a leader of 0.8.0 or later has taken a request.
struct RequestTrail {
  static constexpr std::size_t kMostRuns = 65'536;

  std::vector<RequestRun> runs;  // The present one is last.
  RequestArchive renewals;

  void begin_run(RequestId first, Time at);
  // For a restore, after which the log has had all that `other` has.
  void add(const RequestTrail& other);
  // Null if no request has committed in any.
  [[nodiscard]] const RequestRun* last_with_requests() const;
  [[nodiscard]] bool has_had(const RequestRun& run) const;
  [[nodiscard]] bool well_formed() const { return runs.size() <= kMostRuns; }
};

// For the last field of a backup or an entry. An empty trail takes no bytes, as in earlier formats.
void serialize(Encoder& out, RequestTrail& trail);
void serialize(Decoder& in, RequestTrail& trail);

}  // namespace heliostat
