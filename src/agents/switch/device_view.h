#pragma once

#include "agents/switch/flap_watch.h"
#include "agents/switch/port_timers.h"
#include "agents/switch/spine_cabling.h"
#include "agents/switch/spine_view.h"

namespace heliostat {

// The view of one device, in which a TorId is the number of a port. With ToR n on port n, that is the view of
// a whole spine. Otherwise a CabledView has one for each device.
//
// Once it has read the device, it may be asked for changes without contact, and makes them when that returns.
// A device that takes one command at a time gets all that has gathered as soon as it has finished the last.
class DeviceView final : public SpineView {
 public:
  // The arguments outlive this. `cabled` is null if the device is the whole spine.
  DeviceView(const Fabric& fabric, std::size_t ports, SwitchDriver& driver, WorkList<TorId>& changed,
             const SpineCabling::Device* cabled = nullptr);

  void poll(Time now) override;
  bool flush(Time now, Authority authority) override;
  [[nodiscard]] Time due() const override {
    return std::min(poll_due_, batch_.empty() ? kNever : busy_until_);
  }

  [[nodiscard]] Way way(TorId /*src*/, TorId /*dst*/) const override {
    return in_contact_ ? Way::kOpen : Way::kNoContact;
  }
  [[nodiscard]] std::vector<TorId> fibre_holders(TorId /*src*/, TorId /*dst*/) const override { return {}; }
  void connect(TorId src, TorId dst, bool blocked) override;
  void disconnect(TorId src) override;
  void set_blocked(TorId src, bool blocked) override;

  [[nodiscard]] const Matching& matching() const override { return matching_; }
  void prefetch(TorId src) const override { prefetch_port(ports_, src); }
  [[nodiscard]] bool blocked(TorId src) const override {
    return matching_.dst_of(src) != kNoTor && ports_[src].blocked;
  }
  [[nodiscard]] bool lit(Time now, TorId src) const override {
    return now >= ports_[src].lit_at && !unheard_;
  }
  [[nodiscard]] bool can_light(TorId src) const override;
  [[nodiscard]] bool on_failed_fibre(TorId /*src*/) const override { return false; }
  [[nodiscard]] bool clearing(TorId src) const override { return ports_[src].clearing; }
  [[nodiscard]] const std::vector<TorId>& cleared() const override { return cleared_; }

  [[nodiscard]] bool in_contact() const override { return in_contact_; }
  // Whether it has ever had contact, so that matching() is known.
  [[nodiscard]] bool has_been_read() const { return adopted_; }
  [[nodiscard]] Time silent_since() const override { return in_contact_ ? news_.silent_since : kNever; }
  [[nodiscard]] bool quiet(Time now) const { return silent_since() <= now - fabric_.control.quiet_after; }
  [[nodiscard]] const std::vector<SwitchPort>& failed() const override { return failed_; }
  void list_losses(SwitchStatus& /*status*/) const override {}
  [[nodiscard]] std::vector<MovePace> paces(Time now) const override { return {timer_.pace(now)}; }
  [[nodiscard]] bool has_slow_moves() const override { return slow_; }
  bool take_failures_changed() override { return std::exchange(failures_changed_, false); }
  void list_troubles(Time now, Record& record) const override;
  void note_loss(Time now, TorId src) override;
  [[nodiscard]] std::vector<BadPort> bad_ports() const override;
  [[nodiscard]] std::uint64_t repeated_moves() const override { return repeated_moves_; }
  std::vector<std::string> take_notes() override;

 private:
  struct Port {
    Time lit_at = kNever;
    bool blocked = false;
    bool unsent = false;  // So any report is of an earlier setting.
    bool clearing = false;
    bool said_clearing = false;  // It is in `said_clearing_`.
  };

  void send(TorId src);
  void send_setting(const PortSetting& setting);
  void end_batch();
  bool busy(Time now);
  void start_moves(Time now);
  void lose_contact();
  // Returns when to call it again.
  Time watch_for_life(Time now);
  void take_contents(Time now, std::span<const PortSetting> contents);
  void take_failed(std::vector<SwitchPort> failed);
  [[nodiscard]] std::string port_name(SwitchPort port) const;
  void take_report(Time now, PortReport report);
  void darken(TorId src);
  void find_cleared();

  const Fabric& fabric_;
  const DemandAwareSpines& spines_;
  SwitchDriver& driver_;
  WorkList<TorId>& changed_;
  const SpineCabling::Device* cabled_;
  Matching matching_;
  IdVector<TorId, Port> ports_;
  FlapWatch flaps_{fabric_.control.lease};
  std::vector<SwitchPort> failed_;  // Or set aside.
  PortTimers locking_;
  MoveTimer timer_{fabric_};
  std::vector<TorId> clearing_;
  std::vector<TorId> said_clearing_;  // The driver's list, as find_cleared() last saw it.
  std::vector<TorId> cleared_;
  std::vector<PortSetting> batch_;
  DeviceNews news_;
  Authority authority_;
  Time poll_due_ = kNever;
  // Where moves cannot overlap: those of the last command that may be under way, and when they must be over.
  std::vector<TorId> under_way_;
  Time busy_until_ = kLongAgo;
  bool in_contact_ = false;
  bool unheard_ = false;  // For `quiet_after`, so it may have lost its power and its light.
  bool adopted_ = false;
  bool slow_ = false;  // As of the last poll.
  bool sent_since_poll_ = false;
  bool failures_changed_ = false;
  std::uint64_t repeated_moves_ = 0;
};

}  // namespace heliostat
