#pragma once

#include "agents/switch/device_view.h"
#include "agents/switch/spine_cabling.h"

namespace heliostat {

// The view of a spine of several devices. A circuit is one cross-connect, or two and a fibre between them,
// which this picks. spec/fibres.pml has the model. Its invariants:
//
// - A fibre belongs to at most one circuit, and a circuit's cross-connects change only through this.
// - A circuit is lit only while each of its devices vouches for its own part. So the loss of a device darkens
//   the circuits on it, and no others.
// - The choice of fibres is kept nowhere but in the devices. A cross-connect whose fibre leads to a device
//   that has yet to be read may be half of a circuit under an earlier boot's lease. It stays until that
//   device has been read, or the caller connects its ToR's port.
class CabledView final : public SpineView {
 public:
  // The arguments outlive this.
  CabledView(const Site& site, SpineId spine, const SwitchDrivers& drivers, WorkList<TorId>& changed);

  void poll(Time now) override;
  bool flush(Time now, Authority authority) override;
  [[nodiscard]] Time due() const override;

  [[nodiscard]] Way way(TorId src, TorId dst) const override;
  [[nodiscard]] std::vector<TorId> fibre_holders(TorId src, TorId dst) const override;
  void connect(TorId src, TorId dst, bool blocked) override;
  void disconnect(TorId src) override;
  void set_blocked(TorId src, bool blocked) override;

  [[nodiscard]] const Matching& matching() const override { return matching_; }
  void prefetch(TorId src) const override { prefetch_port(fibre_of_, src); }
  [[nodiscard]] bool blocked(TorId src) const override;
  [[nodiscard]] bool lit(Time now, TorId src) const override;
  [[nodiscard]] bool can_light(TorId src) const override;
  [[nodiscard]] bool on_failed_fibre(TorId src) const override;
  [[nodiscard]] bool clearing(TorId src) const override;
  [[nodiscard]] const std::vector<TorId>& cleared() const override { return cleared_; }

  [[nodiscard]] bool in_contact() const override { return in_contact_ > 0; }
  [[nodiscard]] Time silent_since() const override;
  [[nodiscard]] const std::vector<SwitchPort>& failed() const override { return failed_; }
  void list_losses(SwitchStatus& status) const override;
  [[nodiscard]] std::vector<MovePace> paces(Time now) const override;
  [[nodiscard]] bool has_slow_moves() const override;
  bool take_failures_changed() override { return std::exchange(failures_changed_, false); }
  void list_troubles(Time now, Record& record) const override;
  void note_loss(Time now, TorId src) override;
  [[nodiscard]] std::vector<BadPort> bad_ports() const override;
  [[nodiscard]] std::uint64_t repeated_moves() const override;
  std::vector<std::string> take_notes() override;

 private:
  using Place = SpineCabling::Place;
  using FibreId = SpineCabling::FibreId;
  using End = SpineCabling::End;
  static constexpr FibreId kNoFibre = SpineCabling::kNoFibre;

  struct Device {
    Device(const Fabric& fabric, const SpineCabling::Device& cabled, SwitchDriver& driver)
        : changed(cabled.inputs.size()), view(fabric, cabled.inputs.size(), driver, changed, &cabled) {}

    WorkList<TorId> changed;
    DeviceView view;
    bool lost = true;  // It is out of contact, or has been silent for `quiet_after`.
  };
  struct FibreUse {
    TorId holder = kNoTor;  // The sender of its circuit.
    bool failed = false;
  };

  [[nodiscard]] DeviceView& view(Place place) { return devices_[place]->view; }
  [[nodiscard]] const DeviceView& view(Place place) const { return devices_[place]->view; }
  // Whether the sender has a circuit, and `holds(input)` for the input of each cross-connect on it.
  [[nodiscard]] bool all_hops(TorId src, auto&& holds) const;
  [[nodiscard]] FibreId find_fibre(TorId src, TorId dst) const;
  void record(TorId src, TorId dst, FibreId fibre);
  [[nodiscard]] TorId sender_at(End input) const;
  void pass_on_news(Place place);
  void find_circuits();
  void trace(TorId src);
  [[nodiscard]] bool may_be_half_of_a_circuit(End input) const;
  void sort_failures();

  SpineCabling cabling_;
  WorkList<TorId>& changed_;
  IdVector<Place, std::unique_ptr<Device>> devices_;
  Matching matching_;
  IdVector<TorId, FibreId> fibre_of_;  // By sender.
  IdVector<FibreId, FibreUse> fibres_;
  // By bundle, the last one taken. Fibres are taken in turn, as a port that has just been changed may have to
  // wait for its device to show that.
  std::vector<FibreId> last_taken_;
  std::vector<SwitchPort> failed_;
  std::vector<FailedFibres> failed_fibres_;
  std::vector<TorId> cleared_;
  std::size_t in_contact_ = 0;
  bool failures_changed_ = false;
};

}  // namespace heliostat
