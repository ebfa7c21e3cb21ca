#pragma once

#include <algorithm>

#include "drivers/linux/static_exits.h"
#include "protocol/intake.h"

namespace heliostat {

// A circuit that brings anything counts as lit, and so may replace one that works. So a ToR takes nothing
// unless it takes IPv4, or has only IPv6 networks and takes that.
Intake unless_useless(const RealTor& tor, Intake intake);

// One reading of a Linux ToR's interfaces, and what follows from it for circuits. Uplinks are numbered as in
// RealTor::circuit_interfaces.
class TorLinks {
 public:
  // The names of the interfaces that have rules.
  struct Hooks {
    std::vector<std::string> circuits;
    std::vector<std::string> entrances;  // The static interfaces.
    std::vector<std::string> exits;
    std::vector<std::string> guarded_exits;

    friend bool operator==(const Hooks&, const Hooks&) = default;
  };

  TorLinks() = default;
  // An interface that `links` lacks is missing.
  TorLinks(const RealTor& tor, TorId self, LinkStates links, StaticExits exits);

  [[nodiscard]] const Hooks& hooks() const { return hooks_; }
  // Any interface of the machine, or null.
  [[nodiscard]] const LinkState* find(unsigned index) const { return find_link(links_, index); }

  [[nodiscard]] std::size_t uplink_count() const { return uplinks_.size(); }
  [[nodiscard]] const LinkState& uplink(std::uint32_t index) const { return uplinks_[index].state; }
  // The indexes of the static interfaces, and then those of the uplinks. 0 stands for a missing one.
  [[nodiscard]] const std::vector<unsigned>& indexes() const { return indexes_; }
  // Whether the same rules serve both.
  [[nodiscard]] bool same_interfaces(const TorLinks& other) const {
    return indexes_ == other.indexes_ && hooks_ == other.hooks_;
  }
  [[nodiscard]] std::span<const unsigned> static_indexes() const {
    return std::span(indexes_).first(indexes_.size() - uplinks_.size());
  }

  // The interfaces in whose queues packets may wait or be dropped. A VLAN or a bridge has no queue of its
  // own, so these include all that lie beneath.
  [[nodiscard]] const std::set<unsigned>& static_queues() const { return static_queues_; }
  [[nodiscard]] const std::set<unsigned>& uplink_queues(std::uint32_t index) const {
    return uplinks_[index].queues;
  }
  // Whether the uplink's card is not among those: it is in another namespace, or a tunnel names none.
  [[nodiscard]] bool hides_a_queue(std::uint32_t index) const;
  // All of those. A tunnel need not say which card it uses, so then every interface is among them.
  [[nodiscard]] const std::set<unsigned>& dropping_queues() const { return dropping_queues_; }

  // Whether what is routed to this interface passes a static one.
  [[nodiscard]] bool leads_to_static(unsigned index) const {
    return index != 0 && std::ranges::count(over_statics_, index) > 0;
  }
  // The interfaces that routes to other racks name: the static ones, or the bonds and bridges that they are
  // in.
  [[nodiscard]] std::vector<const LinkState*> routed_statics() const;
  // Whether all that one of those sends reaches rules that may divert it, whatever its link address.
  [[nodiscard]] bool diverts_from(const LinkState& routed) const;
  [[nodiscard]] bool can_send(std::uint32_t index) const {
    return uplink(index).carrier && uplink(index).ethernet;
  }

  // What the kernel would take from the uplink, given the rules.
  [[nodiscard]] Intake intake(std::uint32_t index) const { return uplinks_[index].intake; }
  // What may be sent on the uplink to such a receiver. It limits the size only if a larger packet can occur.
  [[nodiscard]] Intake sendable(std::uint32_t index, Intake receiver) const;
  [[nodiscard]] const std::string& title(std::uint32_t index) const { return uplinks_[index].title; }
  // These are clauses for `status`. A port with no circuit may well have no carrier.
  [[nodiscard]] const std::vector<std::string>& limits() const { return limits_; }
  [[nodiscard]] const std::vector<std::string>& missing_statics() const { return missing_statics_; }
  [[nodiscard]] const std::vector<std::string>& dead_statics() const { return dead_statics_; }
  [[nodiscard]] bool any_static_works() const {
    return missing_statics_.size() + dead_statics_.size() < static_indexes().size();
  }
  [[nodiscard]] std::optional<std::string> fault(std::uint32_t index, bool has_circuit) const;

 private:
  struct Link {
    std::string title;
    LinkState state;
    Intake intake;
    std::set<unsigned> queues;
  };

  std::set<unsigned> find_queues(const LinkState& link);
  Intake judge(const RealTor& tor, const Link& link);

  LinkStates links_;
  Hooks hooks_;
  std::vector<Link> uplinks_;
  std::vector<unsigned> indexes_;

  std::vector<unsigned> over_statics_;  // The static interfaces, and the bonds and bridges that they are in.
  std::set<unsigned> routed_statics_;
  std::set<unsigned> static_queues_;
  std::set<unsigned> dropping_queues_;
  std::uint32_t static_mtu_ = 0;  // The largest.
  bool forwards_ipv4_ = false;    // These two are from some static interface.
  bool forwards_ipv6_ = false;
  std::vector<std::string> dead_statics_;
  std::vector<std::string> missing_statics_;
  std::vector<std::string> limits_;
};

}  // namespace heliostat
