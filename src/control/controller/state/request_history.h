// The last requests that operators have made, and the wiring before those that replaced it.
#pragma once

#include <memory>
#include <optional>

#include "control/controller/state/stored_request.h"
#include "fabric/schedule.h"
#include "fabric/wiring.h"

namespace heliostat {

// Each transmit port's receiver, for each demand-aware spine.
using PortTable = std::vector<std::vector<TorId>>;

PortTable port_table(const Wiring& wiring);
// One step that names every port, so that it ends in this wiring whatever the planner does meanwhile.
Schedule schedule_for(const PortTable& ports, const Fabric& fabric);
// Those of its changes that make circuits.
std::vector<Change> connections_in(const PortTable& ports, const Fabric& fabric);

// Shared, so that a snapshot need not copy it.
class KeptPorts {
 public:
  KeptPorts() = default;
  explicit KeptPorts(PortTable table) : table_(std::make_shared<const PortTable>(std::move(table))) {}
  [[nodiscard]] const PortTable& table() const { return *table_; }

 private:
  std::shared_ptr<const PortTable> table_;
};

struct RollbackPoint {
  std::uint64_t before = 0;  // A record's number.
  KeptPorts ports;
  bool passed_over = false;  // Of a rollback, a cancel, a repeat, or a schedule that never began.
};

// By id and time: a caller may use one id in two logs, but not at the same nanosecond.
bool is_among(const std::vector<StoredRequest>& records, const StoredRequest& record);

// The issue or rotation that gave a listed credential its token, or null. It passes over the tokens of that
// name that were revoked, as a restore may have brought back an earlier one since.
const StoredRequest* record_that_made(const NamedCredential& credential,
                                      std::span<const StoredRequest> history);

struct RequestHistory {
  static constexpr std::size_t kMostRecords = 512;
  static constexpr std::size_t kMostPoints = 8;

  // A record goes into the log ahead of its request, and counts only once that has followed. So no change of
  // leader can leave one without the other.
  std::optional<StoredRequest> announced;
  std::vector<StoredRequest> records;
  std::vector<RollbackPoint> points;

  [[nodiscard]] bool announces(RequestId request) const { return announced && announced->request == request; }
  void committed(RequestId request, Epoch epoch);
  // Does nothing unless this is the last request recorded.
  void keep_wiring_before(RequestId request, const Wiring& wiring, bool last_has_begun, bool pauses_planning);
  // Puts a move down to the last request that can have caused it. No schedule from before that request can be
  // repeated any more, except one that is `waiting` for its first step.
  void circuits_moved(bool by_schedule, RequestId waiting);
  [[nodiscard]] bool is_rollback(RequestId request) const;
  // Whether a later request has undrained any part of that drain. Empty if the drain has no record here.
  [[nodiscard]] std::optional<bool> was_undrained(RequestId drain) const;
  void renew_last_point(const Wiring& wiring);
  // Puts those of `earlier` that this lacks before its own, which get new numbers.
  void recover(const std::vector<StoredRequest>& earlier);
  // The latest rollback that no schedule or restore has followed, but for cancels and those that never began.
  [[nodiscard]] const StoredRequest* rollback_since_last_schedule() const;
  // Without a number, that of the last schedule that is not passed over.
  [[nodiscard]] Result<const RollbackPoint*> point_before(std::optional<std::uint64_t> number) const;
  [[nodiscard]] std::vector<std::uint64_t> point_numbers() const;
};

}  // namespace heliostat
