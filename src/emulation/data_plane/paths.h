#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "emulation/data_plane/allotment.h"
#include "emulation/data_plane/pair_cache.h"
#include "fabric/installed_tors.h"
#include "fabric/static_router.h"
#include "protocol/node.h"

namespace heliostat {

// The rotor, static and packet paths that one host's ToRs can use, around whatever is down. Where there is a
// choice, successive calls choose differently, so that a few frames stand for packets sprayed over all paths.
class Paths {
 public:
  // What one ToR's working uplinks offer.
  struct Uplinks {
    RotorReach reach;
    RotorReach spread_reach;       // The part of that which leads to installed ToRs.
    std::int64_t spread_over = 1;  // How many others of those there are.
    Rate rotor;
    Rate statics;
    Rate pair_relayed;  // What an average pair can get of each.
    Rate pair_statics;
    Rate packet;
    bool dead = false;  // It has none, and cannot reach a relay's circuit either.

    [[nodiscard]] bool any() const { return rotor + statics + packet > Rate(); }
  };
  struct Downlinks {
    Rate rotors;
    Rate statics;
    Rate packet;

    void add(const Downlinks& more) {
      rotors += more.rotors;
      statics += more.statics;
      packet += more.packet;
    }
  };
  struct Detour {
    SpineId first;
    TorId relay;
    SpineId second;
  };

  Paths(const Site& site, HostId host);

  void set_outages(const Outages& outages);
  [[nodiscard]] const Outages& outages() const { return outages_; }
  [[nodiscard]] const InstalledTors& installed() const { return installed_; }
  [[nodiscard]] bool is_dead(TorId tor) const {
    return std::ranges::binary_search(site_.dead_tors, tor) && outages_.drains.has({.tor = tor});
  }
  [[nodiscard]] const Uplinks& uplinks(TorId tor) const { return uplinks_[tor.value - first_.value]; }
  [[nodiscard]] Downlinks downlinks(TorId tor) const;
  // The part of those that comes straight from `src`.
  [[nodiscard]] Downlinks downlinks_from(TorId src, TorId tor) const;
  // The part that comes from ToRs or ports that are out of service, and so brings no other ToR's bytes.
  [[nodiscard]] Downlinks downlinks_without_transit(TorId tor) const;
  // The mean length of a static route, in thousandths of hops.
  [[nodiscard]] std::int64_t static_hops() const { return static_hops_; }
  // Working rotor slots a cycle from `src` straight to `dst`.
  [[nodiscard]] std::int64_t rotor_slots(TorId src, TorId dst) const;

  // A pair's routes leave by different uplinks, but many arrive by the same downlink, and so share it.
  struct StaticFan {
    std::int64_t routes = 0;
    std::int64_t downlinks = 0;
    std::int64_t hops = 0;  // Of all routes.
  };
  StaticFan static_fan(TorId src, TorId dst) {
    return fans_.get(src, dst, [&] { return find_static_fan(src, dst); });
  }
  // As wait_at_relay().
  Duration relay_wait(TorId src, TorId dst);

  std::optional<SpineId> rotor_spine(TorId src, TorId dst);
  [[nodiscard]] std::optional<SpineId> packet_switch(TorId dst) const {
    return reaching(SpineKind::kPacket, dst);
  }
  std::optional<Detour> rotor_detour(TorId src, TorId dst);
  // By all calls of that.
  [[nodiscard]] std::int64_t relays_tried() const { return relays_tried_; }
  StaticRoute shortest_route(TorId src, TorId dst) { return router_.route(src, dst); }
  StaticRoute sprayed_route(TorId src, TorId dst);
  std::optional<SpineId> any_spine(SpineKind kind);
  // Of any kind, whether or not it joins the two ToRs now. It is always the same, so notes keep their order.
  // With `other_than`, another one.
  [[nodiscard]] std::optional<SpineId> spine_that_reaches(TorId dst,
                                                          std::optional<SpineId> other_than = {}) const;
  // Whether some working static or rotor spine, or the packet network, has a link to the ToR.
  [[nodiscard]] bool attached(TorId tor) const;
  // The switch beside which the link model runs. It is empty only if no always-on switch works.
  [[nodiscard]] std::optional<SpineId> model_spine() const { return model_spine_; }
  // A rotor spine or packet switch for evenly spread traffic, which uses all of its ports.
  std::optional<SpineId> spread_spine(SpineKind kind);
  // An installed one.
  TorId any_tor_but(TorId tor);
  // One to which it has a working rotor slot, unless hardly any ToR is such.
  TorId any_rotor_peer(TorId tor);

 private:
  static constexpr std::array kAlwaysOn{SpineKind::kStatic, SpineKind::kRotor, SpineKind::kPacket};

  [[nodiscard]] std::optional<SpineId> reaching(SpineKind kind, TorId dst,
                                                std::optional<SpineId> other_than = {}) const;
  // Working slots a cycle, by how much higher the number of the ToR is that they lead to, going round.
  [[nodiscard]] std::vector<std::int64_t> survey_rotors(TorId tor, bool with_barred) const;
  // The same for a ToR that may have other slots than `usual`, and otherwise empty. `with_outages` lists the
  // ToRs that have a rotor port out.
  [[nodiscard]] std::vector<std::int64_t> slots_unlike(const std::vector<std::int64_t>& usual, TorId tor,
                                                       std::span<const TorId> with_outages) const;
  StaticFan find_static_fan(TorId src, TorId dst);
  void sample_static_routes();
  [[nodiscard]] bool on_some_rotor(TorId tor) const;
  [[nodiscard]] bool has_own_outage(TorId tor) const;
  void choose_model_spine();
  void survey_uplinks();
  void mark_barred_ports();
  [[nodiscard]] bool is_barred(SpineId spine, TorId tor) const {
    return tor.value < barred_[spine].size() && barred_[spine][tor.value];
  }
  [[nodiscard]] bool works(SpineId spine, TorId src, TorId dst) const {
    return !outages_.down(spine) && !is_barred(spine, src) && !is_barred(spine, dst);
  }
  std::uint32_t draw(std::size_t choices);

  const Site& site_;
  TorId first_;
  Outages outages_;
  // By ToR, the ports that are broken or drained. Empty for a spine that has none. Overload breaks thousands,
  // and searching the outages for each would add to it.
  IdVector<SpineId, std::vector<bool>> barred_;
  InstalledTors installed_;
  StaticRouter router_;
  PairCache<StaticFan> fans_;
  PairCache<Duration> relay_waits_;
  std::optional<Duration> common_relay_wait_;
  EnumArray<SpineKind, std::vector<SpineId>> working_;
  EnumArray<SpineKind, std::vector<SpineId>> whole_;  // Those that work, and have no drained or broken port.
  std::optional<SpineId> model_spine_;
  std::vector<Uplinks> uplinks_;
  std::int64_t pair_share_percent_ = 100;
  std::int64_t static_hops_ = 1000;
  std::uint32_t turn_;
  std::size_t detour_stride_ = 1;
  std::int64_t relays_tried_ = 0;
};

}  // namespace heliostat
