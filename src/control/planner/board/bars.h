// The least that a circuit must carry to be wanted.
#pragma once

#include "control/planner/demand/loads.h"
#include "control/planner/demand/rows.h"
#include "control/planner/paths/packet_paths.h"
#include "control/planner/terms/effort.h"

namespace heliostat::planning {

// A circuit is worth the load that it takes off the rotors and static spines, at what that load costs there.
// So the bar starts at the threshold, and falls to almost nothing as those paths fill up, in the whole fabric
// or at one side. A pair is held to the lower bar of its two sides.
class Bars {
 public:
  // The arguments outlive this.
  Bars(const Fabric& fabric, const WorkingFabric& working);

  [[nodiscard]] Worth at(Side side) const { return bars_[side]; }
  [[nodiscard]] Worth of(TorPair pair) const {
    const Worth least = (expecting_[pair.src] | expecting_[pair.dst]) != 0 ? beside_guesses_ : 0;
    return std::max(std::min(at(sender(pair.src)), at(receiver(pair.dst))), least);
  }
  // Whether the pair's traffic must queue for lack of a circuit, by the rates alone.
  [[nodiscard]] bool overloaded(TorPair pair, const Loads& loads) const {
    return std::max(fill_by_rates(sender(pair.src), loads, 100),
                    fill_by_rates(receiver(pair.dst), loads, 100)) == kFull;
  }
  // Whether the side's own traffic fills its other paths, however much room the fabric has.
  [[nodiscard]] bool is_overfull(Side side, const Loads& loads) const;
  // By how much it would overfill them, if `more` of its traffic had no circuit.
  [[nodiscard]] Rate overflow(Side side, const Loads& loads, Rate more) const;
  // How full the other paths are at the side or in the whole fabric, whichever is more. Beside the loads,
  // they carry the traffic that waits for dark circuits `there` and `in_all`. Circuits that can relay so much
  // at each ToR count among them.
  [[nodiscard]] std::int64_t percent_full(Side side, const Loads& loads, Rate there, Rate in_all,
                                          Rate relays = {}) const;
  // Overfull sides whose load may have changed. The reader removes them.
  [[nodiscard]] WorkList<Side>& overfull() { return overfull_; }

  // How full the other paths of the whole fabric are, in percent of what they can be loaded to.
  [[nodiscard]] std::int64_t fabric_percent() const { return fabric_fill_ * 100 / kFull; }
  // Whether the side's other paths are so full that it should have circuits to relay over.
  [[nodiscard]] bool is_short(Side side) const { return any_short() && short_for_[side] != 0; }
  [[nodiscard]] bool is_short(TorPair pair) const {
    return is_short(sender(pair.src)) || is_short(receiver(pair.dst));
  }
  // On slow optics every side is, whatever its load. See advisers/slow_moves.h.
  [[nodiscard]] bool has_slow_optics() const { return has_slow_optics_; }
  // Optics that the fabric calls quick count as slow once most switches have found their devices slow, and
  // for as long as moves then take that long. The time alone would not do, as a busy controller adds to it.
  void note_slow_device(Spine spine, bool slow) { assign(slow_devices_, spine, slow); }
  void note_move_time(const Fabric& fabric, Duration move_time, const Loads& loads);
  [[nodiscard]] bool any_short() const { return short_sides_ > 0; }
  // So much traffic waits for circuits that have yet to light, at one sender or in all. If the other paths
  // cannot take it, they will not take that of the next such change either, and so count as short.
  void note_dark(TorId src, Rate dark, const Loads& loads);
  void note_dark(Rate dark, Effort& effort);
  // What a ToR sends to named pairs on average, with circuits or without. If all of those move at once, each
  // ToR relays as much for the others.
  void note_named(Rate mean) { mean_named_ = mean; }
  // Whether the fabric's other paths could not take so much traffic, in all, if no circuit were lit.
  [[nodiscard]] bool overflows_without_circuits(Rate named, Rate remainder) const;
  // Whether a sender's other paths could not take its traffic while `dark` of it waits for circuits.
  [[nodiscard]] bool overflows_while_dark(TorId src, Rate dark, Rate remainder) const;
  // The sides that have begun or ceased to be. The reader removes them.
  [[nodiscard]] WorkList<Side>& turned() { return turned_; }
  // When an update may change something even if no load has changed.
  [[nodiscard]] Time next_timer() const {
    if (version_ != working_.version()) return kLongAgo;
    return any_short() ? next_second_ : kNever;
  }

  // A light pair that takes a port between two phases of a job keeps the next phase from being lit ahead. So
  // for a second or two after a guess, the bar at its ToRs is no lower than what that costs.
  void expect_traffic(TorPair pair) { expecting_[pair.src] = expecting_[pair.dst] = 2; }
  [[nodiscard]] bool expects_traffic(TorId tor) const { return expecting_[tor] != 0; }

  // Follows the loads. Adds the senders that may now have a pair over its bar.
  void update(Effort& effort, Loads& loads, WorkList<TorId>& to_book);

 private:
  static constexpr std::int64_t kFull = 1024;
  static constexpr std::uint8_t kStillShort = 255;

  // What every ToR has, on average.
  struct Shared {
    Rate relayed;  // For others.
    Rate spread;   // With that.
    Rate named;
  };

  static std::int64_t fill_of(Rate load, Rate usable);
  [[nodiscard]] std::int64_t fill_at(Side side, const Loads& loads, std::int64_t usable_percent) const;
  [[nodiscard]] std::int64_t fill_by_rates(Side side, const Loads& loads, std::int64_t usable_percent) const;
  [[nodiscard]] Rate spread_at(Side side, const Loads& loads) const;
  [[nodiscard]] std::int64_t own_fill(Side side, const Loads& loads, std::int64_t usable_percent) const;
  [[nodiscard]] std::int64_t fabric_fill(std::int64_t usable_percent) const;
  [[nodiscard]] Rate count_rotor_hops() const;
  [[nodiscard]] Rate paths_at(TorId tor) const;
  [[nodiscard]] bool overfills_relays(const Loads::Sender& sender) const;
  [[nodiscard]] Worth bar_at_fill(std::int64_t fill) const;

  [[nodiscard]] bool is_always_short() const { return has_slow_optics_ || short_from_percent_ == 0; }

  void count_second(WorkList<TorId>& to_book);
  void judge_shortage(Side side, const Loads& loads, bool full);
  void set_short(Side side, std::uint8_t seconds);

  const WorkingFabric& working_;
  std::uint64_t version_;
  PacketPaths paths_;
  Rate rotor_hops_;
  Rate link_;
  WorthScale scale_;
  Rate threshold_;
  Rate lowest_;
  Worth beside_guesses_;
  IdVector<TorId, std::uint8_t> expecting_;  // For so many more seconds.
  Shared shared_;
  Rate mean_named_;
  Time next_second_ = kLongAgo;
  // The loads that all sides share, when every side was last looked at.
  std::int64_t fabric_fill_ = 0;
  std::int64_t shared_fill_ = 0;
  IdVector<Side, std::int16_t> bars_;
  IdVector<Side, std::int16_t> fills_;              // From which each bar was set, out of kFull.
  std::optional<std::int64_t> short_from_percent_;  // None if ToRs do not relay over circuits.
  bool has_slow_optics_;
  SpineSet slow_devices_ = 0;
  // A side stays short for a while after its load has fallen, as loads often come in phases.
  std::uint8_t seconds_short_;
  IdVector<Side, std::uint8_t> short_for_;  // So many more seconds, or kStillShort.
  std::int64_t short_sides_ = 0;
  WorkList<Side> turned_;
  WorkList<Side> overfull_;
};

}  // namespace heliostat::planning
