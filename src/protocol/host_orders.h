// What the log asks of the ToR hosts. It reaches them from the leader through their collectors, and their
// periodic reports say how far they have come.
#pragma once

#include <optional>

#include "fabric/drain.h"
#include "protocol/drain_bits.h"

namespace heliostat {

struct HostOrders {
  RequestId id;  // A checksum of the drains, the settings and `count`. 0 if they have never changed.
  Token term;    // Of the leader that sends them. With `count`, it tells which orders are the later.
  std::uint64_t count = 0;
  DrainSet drains;
  std::optional<bool> in_rounds;  // Whether the policy plans in rounds, if the log has a policy.
  // The drains whose circuits the log may still hold, and which the ToRs therefore go on using. Under one
  // `id` it only shrinks.
  DrainSet waiting;
  // The drains that are only being tried. A host keeps none of them on its disk, and follows them only while
  // a leader goes on giving these orders. See spec/orders.pml.
  DrainSet on_trial;

  // The drains on which no circuit may be installed.
  [[nodiscard]] DrainSet closed() const { return drains.without(waiting); }

  // The id that a host reports once the trial of those orders has lapsed there. A leader's ids are odd.
  static RequestId lapsed(RequestId id) { return RequestId(id.value & ~std::uint64_t{1}); }
  // What is left of them once their trial has lapsed.
  [[nodiscard]] HostOrders without_trial() const {
    if (on_trial.empty()) return *this;
    return {lapsed(id), term, count, drains.without(on_trial), in_rounds, waiting.without(on_trial)};
  }
};

// As in HostOrders.
struct DrainsVersion {
  Token term;
  std::uint64_t count = 0;

  friend auto operator<=>(const DrainsVersion&, const DrainsVersion&) = default;
};

// What one end of an emulated link knows of the drains.
struct DrainNews {
  DrainsVersion version;
  bool asks = false;  // For newer ones.
  std::optional<DrainSet> drains;

  friend bool operator==(const DrainNews&, const DrainNews&) = default;
};

struct OrderProgress {
  RequestId orders;
  DrainBits drains_in_use;        // Those through which traffic has lately come.
  std::vector<HostId> hosts_off;  // Those with a drained first ToR that no spine hears. Sorted.
  bool circuits_only = false;     // The host has no static or rotor links, and so no `hosts_off`.
  std::uint32_t waiting = 0;      // How many its orders have.
  bool unwritten = false;         // Its disk lacks a drain that it follows, which so counts as in use.
  // The spines that the host does not hear. The leader needs this word to tell a dead demand-aware switch
  // from a broken link of its own, and has no other of static and rotor ones.
  std::vector<SpineId> lost_spines;
  bool unmetered = false;  // It cannot read its counters, so its rows count as stale.
  // The drained ToRs from or to which its servers have lately sent, with kAllTors for spread traffic that may
  // reach any of them. Sorted.
  std::vector<TorId> busy_tors;

  friend bool operator==(const OrderProgress&, const OrderProgress&) = default;
};

}  // namespace heliostat
