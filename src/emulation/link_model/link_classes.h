#pragma once

#include <array>
#include <span>
#include <vector>

#include "emulation/link_model/relay_queues.h"
#include "emulation/link_model/working_rotors.h"
#include "fabric/installed_tors.h"

namespace heliostat {

// Sums over all the links of a ToR, with the ToRs at their other ends gathered into a few classes of like
// load. Where slots do not divide evenly among the peers, a link is narrow or wide by one slot. Every rate
// here is as if all of a ToR's links were like the one in question.
class LinkClasses {
 public:
  // One place for each ToR, or for several that are alike.
  struct Tors {
    std::vector<float> count;      // Of those that are up.
    std::vector<float> relays;     // 1 if it does, and else 0.
    std::vector<float> installed;  // The share of them that is.
    std::vector<float> open;  // The share of all first hops whose sources have not filled their links to it.
    std::vector<float> to_relays;  // How many links it has to those, where 1 is usual.
    std::vector<float> own;        // What it would send straight to its destinations.
    std::vector<float> spread;     // The part of that which is for all alike.
    std::vector<float> served;     // The share of what finds no room there that it sends to relays.
    std::vector<float> sent;       // To relays.
    std::vector<float> relayed_to;
    std::vector<float> direct_to;  // By named pairs.
    // What share_links() works out.
    std::vector<float> weight;  // Its part of all transit, where 1 is the mean. Also the first guess.
    std::vector<float> transit;
    std::vector<float> direct;
    std::vector<float> pool;  // What is left for first hops.

    void reset(std::size_t places);
  };
  // Some of the links of one width into a ToR.
  struct Links {
    float share = 0;
    float load = 0;  // Of transit, at a relay of weight 1.
  };
  // What comes to one ToR by relays.
  struct Inflow {
    std::array<std::vector<Links>, 2> links;  // The narrow ones, and the wide.
    float weight = 1;                         // Of the ToR itself.
    float from_relays = 1;                    // How many links it has from those, where 1 is usual.
  };
  // The links into a ToR that have too much transit, in groups from the most overloaded down.
  using Overload = std::array<RelayQueues::Overloaded, 10>;

  LinkClasses(const Fabric& fabric, const Topology& topology, const WorkingRotors& working,
              const InstalledTors& installed);

  [[nodiscard]] float rotors() const { return rotors_; }
  [[nodiscard]] float narrowest() const { return widths_[0].capacity; }
  [[nodiscard]] float narrow_share() const { return widths_[0].share; }
  // The share of pairs that have a link.
  [[nodiscard]] float linked_share() const { return narrowest() > 0 ? 1 : widths_[1].share; }
  // What so much transit and spread traffic at a ToR leave of its link to one peer.
  [[nodiscard]] float pair_room(float transit, float spread) const;
  // By how much each link into a ToR is fuller than usual, if it has so many `from_relays`.
  [[nodiscard]] float crowding(float from_relays) const {
    return mean_to_relays_ / std::max(from_relays, kRounding);
  }
  [[nodiscard]] float unevenness() const { return widths_[1].share > 0 ? 2 : 1; }
  // So much relayed to a ToR fills every link into it that has any transit to speak of.
  [[nodiscard]] float flooded() const { return 8 * rotors_; }
  // Whether every pair has a link, and the wide ones, or even a single one, are enough of them to matter.
  [[nodiscard]] bool uneven() const;
  [[nodiscard]] float capacity(bool wide) const { return widths_[wide].capacity; }
  // What a narrow and a wide one take of a source's first hops, where 1 is the mean.
  [[nodiscard]] std::pair<float, float> first_hop_weights() const {
    if (widths_[1].share == 0) return {1, 1};
    return {(1 - wide_first_hops_) / widths_[0].share, wide_first_hops_ / widths_[1].share};
  }

  // Forms the classes, which the rest then use. Like the next, it returns a measure of the work.
  std::size_t share_links(Tors& tors);
  // Transit takes the place of spread traffic, part of which then comes by relays too.
  std::size_t add_displaced(std::span<float> relayed_to, const Tors& tors) const;
  [[nodiscard]] float with_displaced(float relayed_to, float weight) const;
  [[nodiscard]] Overload overload(const Inflow& inflow) const;
  // Of the spread traffic that so much transit displaces, what is too much for the ToR's static downlinks.
  [[nodiscard]] float lost_on_statics(float relayed_to, float weight) const;
  // So much relayed to a ToR overloads no link, and displaces nothing.
  [[nodiscard]] float always_carried() const { return std::min(never_full_, never_displaces_); }
  [[nodiscard]] std::size_t size() const { return terms_.size(); }

 private:
  struct Width {
    float share = 0;
    float capacity = 0;
  };
  struct Class {
    float count = 0;
    float own = 0;
    float spread = 0;
    float served = 0;
    float sent = 0;
    float relayed_to = 0;
    float weight = 0;
    float as_relays = 0;  // The count, with each by its links to other relays.
    float open = 0;
    float installed = 0;  // The share that is.
    bool drained = false;
  };
  // The links of one width to or from one class.
  struct Term {
    float share = 0;
    float capacity = 0;
    float own = 0;
    float spread = 0;
    float served = 0;
    float relayed_to = 0;
    float weight = 0;
    float pull = 0;  // The part of all first hops that leave by them, for each unit of room.
    bool wide = false;
    float on_statics = 0;  // The share of displaced traffic, which takes them if no rotor is free.
    bool drained = false;
    float installed = 1;

    // For first hops on such a link to a ToR.
    [[nodiscard]] float room(float relayed_to_end) const {
      return std::max(capacity - own - (relayed_to_end * weight), 0.0F);
    }
    [[nodiscard]] float displaced(float relayed_to_end) const {
      return share * served * std::max(spread - std::max(capacity - (relayed_to_end * weight), 0.0F), 0.0F);
    }
  };

  // A ToR is no relay for itself, so the others' parts are of what its own weight leaves.
  [[nodiscard]] float without_own(float weight) const {
    return static_cast<float>(tors_ - 1) / std::max(static_cast<float>(tors_) - weight, 1.0F);
  }
  // Scales one of the relays' weights, whose sum is `all`.
  [[nodiscard]] float scaled_weight(float weight, float all) const;
  void find_weights(Tors& tors) const;
  void classify(const Tors& tors);
  void place_named_pairs(const Tors& tors);
  void balance();
  void make_terms(std::span<const float> weights);
  [[nodiscard]] float weight_of(float relayed_to) const;

  std::int64_t tors_;
  // The shares of all ToRs that relay, and that are up but drained.
  float relaying_ = 1;
  float drained_ = 0;
  float mean_to_relays_ = 1;
  // Named pairs load only some of a ToR's links, and those so many times as much. This is for the links to
  // relays, and for those to drained ToRs.
  std::array<float, 2> named_density_{1, 1};
  // Likewise, spread traffic loads only the links to installed ToRs.
  float spread_density_ = 1;
  float installed_down_ = 0;  // The share of all ToRs.
  float statics_ = 0;
  float rotors_ = 0;
  std::array<Width, 2> widths_;
  std::vector<Class> classes_;
  std::vector<Term> terms_;
  float wide_first_hops_ = 0;  // The share of all.
  float never_displaces_ = 0;
  float never_full_ = 0;
};

}  // namespace heliostat
