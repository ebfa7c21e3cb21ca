#pragma once

#include <boost/dynamic_bitset.hpp>
#include <span>

#include "emulation/link_model/pair_rates.h"
#include "fabric/topology.h"

namespace heliostat {

// Which pairs a fabric's rotors still join, and by way of which relays. A generated rotor joins each ToR to
// one run of neighbours, so an outage can leave one pair nearly all its relays, and another pair none.
class WorkingRotors {
 public:
  // The topology outlives this.
  WorkingRotors(const Topology& topology, const Outages& outages);

  [[nodiscard]] const Outages& outages() const { return outages_; }
  [[nodiscard]] bool down(TorId tor) const { return tor != kAllTors && outages_.down(tor); }
  // A drained ToR still sends and receives, but relays for nobody.
  [[nodiscard]] bool relays(TorId tor) const { return relays_[tor.value]; }
  [[nodiscard]] float relay_count() const { return relay_count_; }
  [[nodiscard]] float drained_count() const { return drained_count_; }  // Of the ToRs that are up.
  // These three go by the spines and ports alone, whether or not the ToRs are up.
  [[nodiscard]] bool joins(TorId src, TorId dst) const { return from_.empty() || from_[src][dst.value]; }
  [[nodiscard]] float mean_slots() const { return mean_slots_; }
  [[nodiscard]] float mean_peers() const { return mean_peers_; }

  // The share of all relays to which the ToR has a link, and from which it has one.
  [[nodiscard]] float share_from(TorId src) const { return from_.empty() ? 1 : shares_[src].from; }
  [[nodiscard]] float share_into(TorId dst) const { return from_.empty() ? 1 : shares_[dst].into; }
  // How wide its links to those are, where 1 is the mean of all links. Generated rotors give their spare
  // slots to a ToR's next neighbours, which are often out of service together.
  [[nodiscard]] float width_from(TorId src) const { return widths_.empty() ? 1 : widths_[src]; }
  // The share of the source's relays that lead on to any of these demands' receivers.
  float share_leading_on(TorId src, std::span<const PairRates> demands);
  // The share of the room on its links to relays that one of them can use. A wide link to a relay seldom has
  // a wide one onward.
  float share_for(TorId src, const PairRates& demand) {
    return share_leading_on(src, {&demand, 1}) / slots_for_link(src);
  }
  // That share is at least this for every receiver that is up.
  [[nodiscard]] float least_leading_on(TorId src) const;
  // Every pair has at least this share of all relays between its ends.
  [[nodiscard]] float least_between() const { return std::max(least_.from + least_.into - 1, 0.0F); }
  // A measure of the work that share_leading_on() takes for each demand.
  [[nodiscard]] std::size_t work_for_demand() const { return from_.empty() ? 0 : relays_.num_blocks(); }

 private:
  using TorSet = boost::dynamic_bitset<>;
  struct Shares {
    float from = 1;
    float into = 1;
  };

  [[nodiscard]] float slots_for_link(TorId src) const {
    return from_.empty() ? 1 : mean_width_ * width_from(src);
  }
  void join_generated();
  void join_listed();
  void part_if_barred(TorId src, TorId dst);
  void find_widths(const TorSet& peers, const TorSet& wide);
  void find_shares();

  const Topology* topology_;
  Outages outages_;
  TorSet relays_;
  float relay_count_ = 0;
  float drained_count_ = 0;
  float mean_slots_ = 0;
  float mean_peers_ = 0;
  float mean_width_ = 1;  // Of generated links, in slots.
  // These three are empty while every pair has a link, or none has.
  IdVector<TorId, TorSet> from_;
  IdVector<TorId, TorSet> into_;
  IdVector<TorId, Shares> shares_;
  Shares least_;
  IdVector<TorId, float> widths_;  // Empty if all are 1.
  TorSet scratch_;
};

}  // namespace heliostat
