// The [[class]] tables of a fabric file: racks that differ from the rest.
//
// Code outside this folder asks Fabric about one ToR, and so need not know which keys a class has left out.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "fabric/port_set.h"
#include "fabric/settings/packet.h"
#include "fabric/tor_range.h"

namespace heliostat {

inline constexpr std::size_t kMaxClasses = 64;

// An empty field stands for the value of the whole fabric.
struct RackClass {
  std::string name;
  std::vector<TorRange> tors;    // Sorted.
  std::optional<PortSet> ports;  // The demand-aware spines that its racks are cabled to.
  std::optional<Rate> circuit;   // At least the fabric's link.
  std::optional<Rate> packet;    // Above 0, and only if the fabric has a packet network.
  std::optional<Factor> price;   // Of one uplink to a demand-aware spine or the packet network.
  std::optional<Factor> watts;

  [[nodiscard]] std::size_t size() const {
    std::size_t count = 0;
    for (const TorRange& range : tors) count += range.tors().size();
    return count;
  }
};

class RackClasses {
 public:
  // No ToR of `added` may have a class yet, and there may be at most kMaxClasses.
  void add(RackClass added) {
    for (const TorRange& range : added.tors) {
      numbers_.resize(std::max<std::size_t>(numbers_.size(), range.last.value + 1U));
      for (const TorId tor : range.tors()) numbers_[tor.value] = static_cast<std::uint8_t>(all_.size() + 1);
    }
    listed_ += added.size();
    all_.push_back(std::move(added));
  }

  [[nodiscard]] bool empty() const { return all_.empty(); }
  // In the order of the file.
  [[nodiscard]] std::span<const RackClass> all() const { return all_; }
  [[nodiscard]] bool lists(TorId tor) const { return tor.value < numbers_.size() && numbers_[tor.value] > 0; }
  // A ToR that no class lists gets one with no name, in which every field is empty.
  [[nodiscard]] const RackClass& of(TorId tor) const {
    return lists(tor) ? all_[numbers_[tor.value] - 1U] : unlisted_;
  }
  // Calls visit(class, number of racks) for each class, and for the unlisted among `tors` if there are any.
  void for_each(std::size_t tors, auto&& visit) const {
    if (tors > listed_) visit(unlisted_, tors - listed_);
    for (const RackClass& each : all_) visit(each, each.size());
  }

 private:
  std::vector<RackClass> all_;
  RackClass unlisted_;
  std::vector<std::uint8_t> numbers_;  // By ToR: 1 + its place in all_, or 0. It ends with the last listed.
  std::size_t listed_ = 0;
};

}  // namespace heliostat
