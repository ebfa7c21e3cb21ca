#pragma once

#include <algorithm>

#include "drivers/linux/netlink.h"
#include "drivers/tors_file.h"
#include "protocol/intake.h"

namespace heliostat {

// One reading of a Linux ToR's interfaces, and what follows from it for circuits. Uplinks are numbered as in
// RealTor::circuit_interfaces.
class TorLinks {
 public:
  TorLinks() = default;
  // An interface that `links` lacks is missing.
  TorLinks(const RealTor& tor, TorId self, const std::map<std::string, LinkState>& links);

  [[nodiscard]] const LinkState& uplink(std::uint32_t index) const { return uplinks_[index].state; }
  // The indexes of the static interfaces, and then those of the uplinks. 0 stands for a missing one.
  [[nodiscard]] const std::vector<unsigned>& indexes() const { return indexes_; }
  // Whether the same rules serve both.
  [[nodiscard]] bool same_interfaces(const TorLinks& other) const {
    return indexes_ == other.indexes_ && names_ == other.names_;
  }
  [[nodiscard]] std::span<const unsigned> static_indexes() const {
    return std::span(indexes_).first(indexes_.size() - uplinks_.size());
  }

  // Whether what is routed to this interface passes a static one.
  [[nodiscard]] bool leads_to_static(unsigned index) const {
    return index != 0 && std::ranges::count(over_statics_, index) > 0;
  }
  [[nodiscard]] bool can_send(std::uint32_t index) const {
    return uplink(index).carrier && uplink(index).ethernet;
  }

  // What the kernel would take from the uplink, given the rules.
  [[nodiscard]] Intake intake(std::uint32_t index) const { return uplinks_[index].intake; }
  // What may be sent on the uplink to such a receiver. It limits the size only if a larger packet can occur.
  [[nodiscard]] Intake sendable(std::uint32_t index, Intake receiver) const;
  // These are clauses for `status`. A port with no circuit may well have no carrier.
  [[nodiscard]] const std::vector<std::string>& limits() const { return limits_; }
  [[nodiscard]] const std::vector<std::string>& missing_statics() const { return missing_statics_; }
  [[nodiscard]] std::optional<std::string> fault(std::uint32_t index, bool has_circuit) const;

 private:
  struct Link {
    std::string title;
    LinkState state;
    Intake intake;
  };

  Intake judge(const RealTor& tor, const Link& link);

  std::vector<Link> uplinks_;
  std::vector<unsigned> indexes_;
  std::vector<std::string> names_;
  std::vector<unsigned> over_statics_;  // The static interfaces, and the bonds and bridges that they are in.
  std::uint32_t static_mtu_ = 0;        // The largest.
  bool forwards_ipv4_ = false;          // From some static interface.
  std::vector<std::string> missing_statics_;
  std::vector<std::string> limits_;
};

}  // namespace heliostat
