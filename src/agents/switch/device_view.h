#pragma once

#include "agents/switch/port_timers.h"
#include "agents/switch/switch_driver.h"
#include "base/work_list.h"
#include "fabric/fabric.h"
#include "fabric/matching.h"

namespace heliostat {

// What a switch agent has asked of its device, and which of those circuits the device vouches for. It starts
// from the circuits that the device holds. From then on it makes the device hold what was asked: it repeats a
// move that failed, and restores what a reboot or a failed port took.
class DeviceView {
 public:
  // A port is added to `changed` when its circuit becomes lit, or stops being. The arguments outlive this.
  DeviceView(const Fabric& fabric, SwitchDriver& driver, WorkList<TorId>& changed);

  // Takes in the device's news, and returns when there may be more.
  Time poll(Time now);
  // Sends what has been asked since the last call. Returns false if there was nothing to send.
  bool flush(Time now, Authority authority);

  // These four need contact. The first breaks whatever held either port. The last two leave the mirror alone.
  void connect(Time now, TorId src, TorId dst, bool blocked);
  void disconnect(TorId src);
  void block(TorId src) { set_blocked(src, true); }
  void unblock(TorId src) { set_blocked(src, false); }

  void prefetch(TorId src) const { prefetch_port(ports_, src); }
  [[nodiscard]] bool in_contact() const { return in_contact_; }
  [[nodiscard]] Time silent_since() const { return in_contact_ ? news_.silent_since : kNever; }
  [[nodiscard]] const std::string& trouble() const { return news_.trouble; }
  // Without overlapping moves, a move may start only together with the others of its batch.
  [[nodiscard]] bool can_move(Time now) const { return now == last_start_ || now >= idle_at(); }
  [[nodiscard]] bool moves_overlap() const { return spines_.overlapping_moves; }
  // When can_move() next holds.
  [[nodiscard]] Time idle_at() const {
    return moves_overlap() ? kLongAgo : last_start_ + spines_.reconfiguration + spines_.move_jitter;
  }

  [[nodiscard]] const Matching& matching() const { return matching_; }
  [[nodiscard]] bool blocked(TorId src) const {
    return matching_.dst_of(src) != kNoTor && ports_[src].blocked;
  }
  // The device has said that light passes, and the transceivers have had their time to lock.
  [[nodiscard]] bool lit(Time now, TorId src) const { return now >= ports_[src].lit_at; }
  // The device has yet to show that the port's earlier circuit has ended.
  [[nodiscard]] bool clearing(TorId src) const { return ports_[src].clearing; }
  // The ports that stopped clearing in the last poll, and that no report of light will follow.
  [[nodiscard]] const std::vector<TorId>& cleared() const { return cleared_; }
  // Whether its circuit is on no failed port.
  [[nodiscard]] bool can_light(TorId src) const;
  // Sorted.
  [[nodiscard]] const std::vector<SwitchPort>& failed() const { return failed_; }
  // Whether that list has changed since the last call.
  bool take_failures_changed() { return std::exchange(failures_changed_, false); }
  [[nodiscard]] std::uint64_t repeated_moves() const { return repeated_moves_; }
  std::vector<std::string> take_notes() { return std::exchange(news_.notes, {}); }

 private:
  struct Port {
    Time lit_at = kNever;
    bool blocked = false;
    bool unsent = false;  // So any report is of an earlier setting.
    bool clearing = false;
  };

  void set_blocked(TorId src, bool blocked);
  void send(TorId src);
  void send_setting(const PortSetting& setting);
  void take_contents(Time now, std::span<const PortSetting> contents);
  void take_failed(std::vector<SwitchPort> failed);
  void take_report(Time now, PortReport report);
  void darken(TorId src);
  void find_cleared();

  const DemandAwareSpines& spines_;
  SwitchDriver& driver_;
  WorkList<TorId>& changed_;
  Matching matching_;
  IdVector<TorId, Port> ports_;
  std::vector<SwitchPort> failed_;
  PortTimers locking_;
  std::vector<TorId> clearing_;
  std::vector<TorId> cleared_;
  std::vector<PortSetting> batch_;
  DeviceNews news_;
  Authority authority_;
  Time last_start_ = kLongAgo;
  bool in_contact_ = false;
  bool adopted_ = false;
  bool failures_changed_ = false;
  std::uint64_t repeated_moves_ = 0;
};

}  // namespace heliostat
