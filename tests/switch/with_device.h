// The switch of handshake.h, with optics that the test can reach, and that outlive their agent.
#pragma once

#include "emulation/switch/cabled_light.h"
#include "emulation/switch/optics.h"
#include "switch/handshake.h"

namespace heliostat::handshake {

class WithDevice : public Handshake {
 protected:
  explicit WithDevice(Fabric fabric = tiny_fabric()) : Handshake(std::move(fabric)) { boot(); }

  void boot() {
    const Time now = switch_.now;
    switch_ = Driver(make_switch(site_, kSpine, {now, kSwitchBoot}, devices_));
    switch_.now = now;
  }
  void restart(const std::vector<Pair>& committed) {
    boot();
    last_frames_ = {};
    open(0);
    open(1);
    command(committed, true);
  }
  void run(Duration span) {
    for (; span > 0s; span -= 10ms) {
      send(1, {});
      keep_alive(0, 10ms);
    }
  }
  [[nodiscard]] bool shines(int src, int dst) const {
    std::vector<Light*> lights;
    for (const auto& device : devices_) lights.push_back(device.get());
    return CabledLight(site_.cabling, site_.fabric.tors, kSpine, lights)
        .carried(TorId(src), TorId(dst), switch_.now);
  }
  void prepare(const std::vector<Pair>& pairs) {
    SwitchPrepare message{Token(1), epoch_};
    for (const auto& [src, dst] : pairs) message.circuits.push_back({kSpine, TorId(src), TorId(dst)});
    switch_.deliver(kLeader, message);
  }
  // The ToRs that have been asked for their circuits, and have yet to answer.
  std::vector<int> recalled() {
    read_downlinks();
    std::vector<int> tors;
    for (const PortGrant& request : recalls_ | std::views::join) tors.push_back(request.src.value);
    std::ranges::sort(tors);
    return tors;
  }
  SwitchStatus status() { return take_sent<SwitchStatus>(switch_.out, kLeader).back(); }

  SpineOptics devices_ = make_optics(site_, kSpine, 0);
  std::shared_ptr<Optics> optics_ = devices_.front();
};

}  // namespace heliostat::handshake
