#pragma once

#include <boost/dynamic_bitset.hpp>
#include <optional>
#include <span>
#include <vector>

#include "emulation/link_model/link_classes.h"

namespace heliostat {

// A source that fills many of its own links has only the others for first hops. The members of a group all
// lack the same relays, so the rest get more for each member than sums for each ToR can show. They get it in
// only some slots, too, as rotor_phases.cpp explains. This finds the links that are then overfull.
class GroupLoads {
 public:
  // The topology outlives this.
  explicit GroupLoads(const Topology& topology) : topology_(topology) {}

  // Whether a source that fills so many of its links is worth a look.
  [[nodiscard]] bool is_member(float full_links) const {
    return full_links * kLinksForOneFull >= static_cast<float>(topology_.tors());
  }
  // Takes what such sources want, in place of those so far. Returns a measure of the work.
  std::size_t take(std::span<const TorId> members, const Demands& demands, const WorkingRotors& working,
                   const LinkClasses& classes);
  // Of all first hops, the share that may go to this relay, if the other sources have so many.
  [[nodiscard]] float open_share(TorId relay, float of_others) const {
    return receivers_.empty() ? 1 : 1 - (receivers_[relay].barred / std::max(first_hops_ + of_others, 1.0F));
  }
  // Of a receiver that is sent `all`. Empty unless that is mostly from members that keep up with it.
  [[nodiscard]] std::optional<LinkClasses::Overload> overload(TorId dst, float all,
                                                              const LinkClasses& classes) const;

 private:
  static constexpr float kLinksForOneFull = 20;

  // Of the streams that members send to one ToR, as far as relays keep up with them.
  struct Receiver {
    float relayed = 0;
    float direct = 0;
    float on_one_link = 0;  // What a link that has any of the relayed bytes has, typically.
    std::size_t last_source = 0;
    float barred = 0;  // The first hops of all members that have filled their links to it.
  };

  // Of the slots, the share in which none of a receiver's sources keeps its bytes back.
  [[nodiscard]] float share_unpaused(float pause) const;

  const Topology& topology_;
  IdVector<TorId, Receiver> receivers_;  // Empty if there are no members.
  float relays_ = 1;
  float first_hops_ = 0;  // Of all members.
};

}  // namespace heliostat
