#pragma once

#include <string>

#include "protocol/node.h"

namespace heliostat {

// Decides which orders a host follows, and keeps them on its disk, so that a restart does not undo a drain.
//
// Only a leader can tell that a trial drops traffic, and give the part back. So a trial lapses unless a
// leader keeps repeating it, and at a restart. That is final: the leader hears of it, and begins another.
class OrderKeeper {
 public:
  OrderKeeper(const Site& site, const Boot& boot);

  // Returns whether the collector's orders have replaced ours.
  bool take(Time now, const ReportsHeard& heard, Outbox& out);
  // Returns whether the trial has just lapsed, which changes the orders.
  bool expire(Time now);
  [[nodiscard]] Time lapses_at() const { return orders_.on_trial.empty() ? kNever : lapses_at_; }
  void kept(std::string_view bytes);

  [[nodiscard]] const HostOrders& orders() const { return orders_; }
  [[nodiscard]] const DrainSet& closed() const { return closed_; }  // As in HostOrders.
  // False if the orders on disk are unreadable, until a collector has said what they are.
  [[nodiscard]] bool known() const { return known_; }
  // Whether no leader has spoken to this folder yet. It may be new, or may have replaced one that held
  // drains.
  [[nodiscard]] bool blank() const { return blank_; }
  // The drains that are not closed, or would not be after a restart, as in OrderProgress.
  [[nodiscard]] DrainBits unkept() const;
  [[nodiscard]] bool unwritten() const { return durable_.parts.size() < lasting_.parts.size(); }
  [[nodiscard]] bool long_unkept(Time now) const;

 private:
  bool adopt(Time now, const ReportsHeard& heard, Outbox& out);
  bool insists(Time now);

  const ControlSettings& control_;
  HostOrders orders_;
  DrainSet closed_;
  DrainSet lasting_;  // Those of them that are not on trial.
  Time lapses_at_ = kNever;
  bool known_ = true;
  bool blank_ = true;
  std::string written_;
  DrainSet durable_;  // Closed, whatever becomes of the writes that are under way.
  Time taken_at_;
  Time offered_since_;  // These two are of earlier orders than ours.
  Time offered_at_ = kLongAgo;
};

}  // namespace heliostat
