#pragma once

#include <memory>
#include <string>
#include <vector>

#include "agents/switch/move_timer.h"
#include "agents/switch/switch_driver.h"
#include "base/work_list.h"
#include "fabric/matching.h"
#include "protocol/node.h"

namespace heliostat {

// One driver for each device of a spine, in the order of Cabling::devices().
using SwitchDrivers = std::vector<std::shared_ptr<SwitchDriver>>;

// The two halves of a clause for an operator.
struct BadPort {
  std::string name;
  std::string why;
};

// The circuits that a switch agent has asked of its spine's optics, and which of them the optics vouch for.
// It starts from the circuits that they hold. From then on it makes them hold what was asked: it repeats a
// move that failed, and restores what a reboot or a failed port took.
//
// It knows nothing of grants or of duplex links. The caller asks for a change only once nobody can be sending
// on the circuits that the change would break.
class SpineView {
 public:
  // Whether a circuit could be made now, given both of its ToRs' ports.
  enum class Way : std::uint8_t { kOpen, kNoContact, kNoFibre };

  virtual ~SpineView() = default;

  // Takes in the devices' news.
  virtual void poll(Time now) = 0;
  // Sends what has been asked, to the devices that can take it. Returns false if it sent nothing.
  virtual bool flush(Time now, Authority authority) = 0;
  // When to call those two again.
  [[nodiscard]] virtual Time due() const = 0;

  [[nodiscard]] virtual Way way(TorId src, TorId dst) const = 0;
  // The senders whose circuits have the working fibres that this circuit could use.
  [[nodiscard]] virtual std::vector<TorId> fibre_holders(TorId src, TorId dst) const = 0;
  // The way must be open. Breaks whatever held either port.
  virtual void connect(TorId src, TorId dst, bool blocked) = 0;
  virtual void disconnect(TorId src) = 0;
  // Leaves the mirrors alone.
  virtual void set_blocked(TorId src, bool blocked) = 0;

  [[nodiscard]] virtual const Matching& matching() const = 0;
  virtual void prefetch(TorId src) const = 0;
  [[nodiscard]] virtual bool blocked(TorId src) const = 0;
  // Every device on the circuit has said that light passes, and the transceivers have had their time to lock.
  [[nodiscard]] virtual bool lit(Time now, TorId src) const = 0;
  // Whether its circuit is on no failed port or fibre, and on no device that has been lost by itself.
  [[nodiscard]] virtual bool can_light(TorId src) const = 0;
  // Whether its circuit is on a failed fibre, which connecting it again would avoid.
  [[nodiscard]] virtual bool on_failed_fibre(TorId src) const = 0;
  // The device has yet to show that the port's earlier circuit has ended.
  [[nodiscard]] virtual bool clearing(TorId src) const = 0;
  // The ports that stopped clearing in the last poll, and that no report of light will follow.
  [[nodiscard]] virtual const std::vector<TorId>& cleared() const = 0;

  // With at least one device.
  [[nodiscard]] virtual bool in_contact() const = 0;
  // Since when every device in contact has owed an answer, if that is longer than it should take.
  [[nodiscard]] virtual Time silent_since() const = 0;
  // The ToRs' ports that have failed, sorted.
  [[nodiscard]] virtual const std::vector<SwitchPort>& failed() const = 0;
  // Sets `lost_devices` and `failed_fibres`.
  virtual void list_losses(SwitchStatus& status) const = 0;
  // One for each device, in the order of Cabling::devices().
  [[nodiscard]] virtual std::vector<MovePace> paces(Time now) const = 0;
  [[nodiscard]] virtual bool has_slow_moves() const = 0;
  // Whether any of those three lists, or has_slow_moves(), has changed since the last call.
  virtual bool take_failures_changed() = 0;
  // Adds a clause for each device that does not answer, with the cause if it is known, or is slow. Also sets
  // `has_slow_device`.
  virtual void list_troubles(Time now, Record& record) const = 0;
  // The sender's circuit is lit, and loses packets. Any port on it may be the cause.
  virtual void note_loss(Time now, TorId src) = 0;
  // Those that flap, or may be losing packets. While one is set aside, it counts as failed.
  [[nodiscard]] virtual std::vector<BadPort> bad_ports() const = 0;
  [[nodiscard]] virtual std::uint64_t repeated_moves() const = 0;
  virtual std::vector<std::string> take_notes() = 0;
};

// A sender is added to `changed` when its circuit becomes lit or stops being, and when a device that it waits
// for has come back. The site, the drivers and `changed` outlive the view.
std::unique_ptr<SpineView> make_spine_view(const Site& site, SpineId spine, const SwitchDrivers& drivers,
                                           WorkList<TorId>& changed);

}  // namespace heliostat
