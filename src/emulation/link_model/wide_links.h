#pragma once

#include <algorithm>
#include <array>
#include <vector>

#include "emulation/link_model/link_classes.h"

namespace heliostat {

// Where rotor slots do not divide evenly among the peers, some links are wide by one slot. A source sends a
// relay more over a wide link, and the relay may have only a narrow one onward. Sources with close numbers
// have their wide links to the same relays, so sums for each receiver cannot tell how uneven its links' loads
// are. This keeps each receiver's sources, and works the loads out for the few receivers that may be too
// full.
class WideLinks {
 public:
  // With no `uneven` links it keeps nothing, and finds all of a receiver's links loaded alike.
  WideLinks(const Topology& topology, bool uneven);

  void set_outages(const Outages& outages);
  void set_offer(TorId src, TorId dst, float rate);
  // The pair sends only so much on rotors, until forget_limits().
  void limit(TorId src, TorId dst, float rate);
  void forget_limits() { ++solution_; }

  // The transit on the links into `dst`, which is sent `all`. What is not from its sources comes evenly.
  // Returns a measure of the work.
  std::size_t find_loads(TorId dst, float all, const LinkClasses& classes, LinkClasses::Inflow& inflow);

 private:
  // Of ToRs, counted on from the one whose links they end.
  struct Run {
    std::size_t first = 0;
    std::size_t count = 0;
  };
  struct Source {
    TorId src;
    float offered = 0;
    float limit = 0;
    std::uint64_t limited_in = 0;  // A solution's number.
  };
  // A source, while its receiver is looked at.
  struct Spraying {
    TorId src;
    float sent = 0;
    float own_link = 0;  // Its capacity.
    float scale = 0;     // Turns what it relays into the load on a relay of weight 1.
    float direct = 0;
  };
  // Changes of load that reach only some relays, as a share of them times the change, summed.
  struct Ripple {
    float mean = 0;
    float squares = 0;

    void add(float share, float change);
    // Two kinds of relay stand for all, with the right variance and a mean of nothing.
    [[nodiscard]] std::array<LinkClasses::Links, 2> kinds() const;
  };
  // Going round the relays from the receiver on, a place at which their load changes.
  struct Edge {
    enum class Kind : std::uint8_t { kWideFromSource, kSourceItself, kWideOnward };

    std::size_t place = 0;
    Kind kind{};
    float sign = 0;
    std::size_t source = 0;
  };

  [[nodiscard]] std::size_t row(TorId tor) const { return topology_.rotors_generated() ? 0 : tor.value; }
  // Returns whether the run has the receiver in it.
  bool add_edges(std::size_t origin, Run run, Edge edge);
  void list_edges(TorId dst, const LinkClasses& classes);
  // What the source's own link takes of it, beside so much transit.
  [[nodiscard]] float direct_beside(const Spraying& source, float load) const {
    return std::clamp((source.own_link - load) / static_cast<float>(tors_ - 1), 0.0F, source.sent);
  }
  void guess_direct_rates(float even, float all);
  // Calls `visit(relays, wide_onward, load)` for each stretch of like relays, and finds each source's direct
  // rate anew.
  void sweep(float even, const LinkClasses& classes, auto&& visit);
  // Returns the bursts, and the pauses.
  std::pair<Ripple, Ripple> find_ripples(TorId dst, const LinkClasses& classes);

  const Topology& topology_;
  std::size_t tors_;
  std::vector<std::vector<Run>> wide_from_;  // By row().
  std::vector<std::vector<Run>> wide_to_;
  IdVector<TorId, std::vector<Source>> sources_;  // In order.
  std::uint64_t solution_ = 1;
  std::vector<Spraying> spraying_;
  std::vector<Spraying> before_;  // The last sweep.
  std::vector<Spraying> heavy_;
  std::vector<Edge> edges_;
};

}  // namespace heliostat
