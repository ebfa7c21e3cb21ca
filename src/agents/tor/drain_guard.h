#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "agents/tor/circuit_table.h"
#include "agents/tor/order_keeper.h"

namespace heliostat {

// Keeps a host off what is drained, and knows when its last circuit there has stopped. A switch that has not
// heard of a drain goes on confirming its circuits, so once the log holds none there, those are withheld from
// the ToRs.
class DrainGuard {
 public:
  // The arguments outlive this.
  DrainGuard(const Site& site, HostId host, CircuitTable& circuits, TorDriver& driver,
             const OrderKeeper& keeper)
      : site_(site), host_(host), circuits_(circuits), driver_(driver), keeper_(keeper) {}

  // Call when the keeper has new orders.
  void follow(Time now);
  // A switch without a leader may have missed a drain, so a host whose folder is blank takes no circuit from
  // it. Returns whether the switch has just found one, in which case install_withheld() is due.
  bool note_leaderless(SpineId spine, bool leaderless);
  void install_withheld(Time now);
  // As in CircuitTable.
  void install(Time now, SpineId spine, const Confirmation& confirmation);
  void remove(Time at, SpineId spine, TorId src);
  void remove_all(Time at, SpineId spine);

  // For the last orders that the driver has followed, if any. A drain is in use until it is closed on disk.
  std::optional<OrderProgress> progress();
  [[nodiscard]] const DrainSet& drains() const { return keeper_.orders().drains; }

 private:
  void find_users(const DrainSet& added);

  const Site& site_;
  HostId host_;
  CircuitTable& circuits_;
  TorDriver& driver_;
  const OrderKeeper& keeper_;
  DrainSet closed_;  // As it was last followed.
  std::map<std::pair<SpineId, TorId>, Confirmation>
      withheld_;  // Still granted, and so good after an undrain.
  // What may still send through each part. A port that was already stopping has kNoTor as its destination.
  std::vector<std::pair<Drain, Circuit>> users_;
  std::set<SpineId> leaderless_;  // Kept only while the folder is blank.
  std::optional<OrderProgress> progress_;
};

}  // namespace heliostat
