// Demand, on its way from ToR hosts through collectors to the replicas.
#pragma once

#include <optional>
#include <vector>

#include "base/enum_names.h"
#include "base/prefetch.h"
#include "fabric/demand.h"
#include "fabric/overflow.h"
#include "fabric/ration.h"
#include "protocol/host_orders.h"
#include "protocol/peer_clock.h"
#include "protocol/resume.h"

namespace heliostat {

// Orders what one incarnation of a host says.
struct ReportStamp {
  Incarnation incarnation;
  std::uint64_t sequence = 0;
  Time sent_at;  // By the host's clock.

  [[nodiscard]] bool well_formed() const { return is_plausible(sent_at); }
};

// Which of the two copies of an urgent report this is, if it goes through two collectors.
enum class Twin : std::uint8_t {
  kNone,
  kFirst,   // To the host's own collector, which must pass on every row, so that its next change fits either.
  kSecond,  // To another, which hands the rows to the leader and keeps nothing.
};
constexpr auto enum_names(Twin) { return std::to_array<std::string_view>({"none", "first", "second"}); }

// Host to collector, or first to the leader: see report_routes.h. Any may be lost.
struct Reports {
  ReportStamp stamp;
  // A collector that has not heard this sequence number, or a later one, may have missed rows that reached a
  // replica some other way. Other gaps are mere losses, which the next period mends.
  std::uint64_t told_others = 0;
  bool urgent = false;  // Sent because a need changed, not because a period passed.
  bool copied = false;  // The leader has been sent it too.
  bool burst = false;   // It is urgent, and many of the host's ToRs changed at once.
  Twin twin = Twin::kNone;
  DemandRows rows;
  std::optional<OrderProgress> progress;  // Unless it is urgent, or the host has had no orders.
  std::optional<Time> dated;  // When it was sent, by the collector's clock, once that has answered.
  Overflow overflow;          // Of this boot.
};

// Collector to host, about once a period, to show that it is alive.
struct ReportsHeard {
  std::optional<ReplicaId> leader;  // The replica that last told the collector that it leads.
  bool cut_off = false;  // No leader has lately said that it hears this collector, or the report was stale.
  std::optional<HostOrders> orders;  // If the host has others.
  bool has_orders = false;           // A leader has given the collector orders, which may be the empty ones.
  std::optional<ClockReading> clock;
  bool old_orders = false;   // No leader is known to have given them lately, so they may lack a drain.
  bool unconfirmed = false;  // These two are as in DemandInterest.
  std::optional<Ration> ration;
};

// A row as a collector or a replica keeps it.
struct StampedRow {
  ReportStamp stamp;
  DemandRow row;

  // Starts to load a row of usual length.
  void prefetch() const { heliostat::prefetch(std::as_bytes(std::span(this, 1)).first<160>()); }
};

struct HostStamp {
  HostId host;
  ReportStamp stamp;
};

struct HostAge {
  HostId host;
  ReportStamp stamp;  // Of the host's newest report.
  Duration age{};     // Of the host's oldest row, by the collector's clock.
  std::optional<OrderProgress> progress;
  Overflow overflow;  // As in that report.

  [[nodiscard]] bool well_formed() const { return age >= 0s && age <= 24h; }
};

// The age of a host whose boot, progress and overflow are as in its last HostAge to that replica.
struct AgeRenewal {
  HostId host;
  std::uint64_t sequence = 0;  // These two are of its newest report.
  Time sent_at;
  Duration age{};

  [[nodiscard]] bool well_formed() const { return is_plausible(sent_at) && age >= 0s && age <= 24h; }
};

// Collector to replica: the rows that have changed since its last update to that replica.
struct DemandUpdate {
  Incarnation collector;
  std::uint64_t sequence = 0;
  bool whole = false;   // Holds every row that is not stale, and so mends any gap before it.
  std::string changes;  // See row_changes.h.
  // The newest report of each host that has a change here, in rising order of host. The changes are of that
  // boot.
  std::vector<HostStamp> stamps;
  // Once a period, or twice for the leader, these two name the hosts that have reported since. A whole update
  // has a HostAge for every host that is not stale. See host_ages.h.
  std::vector<HostAge> ages;
  std::vector<AgeRenewal> renewals;
  Time sent_at;               // By the collector's clock.
  std::optional<Time> dated;  // The same by the replica's.
  Duration distance{};        // From the collector's hosts to it.
  AcceptedResume resume;      // The latest that the collector knows of.

  [[nodiscard]] bool well_formed() const {
    return std::ranges::is_sorted(stamps, {}, &HostStamp::host) && is_plausible(sent_at) && distance >= 0s &&
           distance <= 24h;
  }
};

// Replica to collector, repeated as a heartbeat. A collector sends only to replicas that ask.
struct DemandInterest {
  bool leading = false;  // The leader gets changes at once, and the others once a period.
  bool wants_whole = false;
  bool unheard = false;              // The collector's updates are not arriving.
  std::optional<HostOrders> orders;  // From a leader.
  std::optional<ClockReading> clock;
  bool exact = false;            // The leader is judging a restart, so even small changes of rate matter.
  bool unconfirmed = false;      // Too few switches answer the leader to show that it has not been given up.
  AcceptedResume resume;         // The latest that the replica knows of.
  std::optional<Ration> ration;  // From a leader that is late.
};

}  // namespace heliostat
