#pragma once

#include "agents/switch/spine_cabling.h"
#include "emulation/switch/light.h"

namespace heliostat {

// Where light goes in a spine of several devices. It follows the mirrors and the fibres, and never asks the
// agent which fibre it chose.
class CabledLight final : public Light {
 public:
  // The cabling and the devices outlive this. They are in the order of Cabling::devices().
  CabledLight(const Cabling& cabling, std::size_t tors, SpineId spine, std::vector<Light*> devices)
      : Light(tors), cabling_(cabling, tors, spine), devices_(std::move(devices)) {}

  [[nodiscard]] bool carried(TorId src, TorId dst, Time since) const override;
  [[nodiscard]] TorId dst_of(TorId src) const override;
  [[nodiscard]] TorId src_of(TorId dst) const override;
  void catch_up() override;

 private:
  using End = SpineCabling::End;
  using Plug = SpineCabling::Plug;

  [[nodiscard]] Light& device(End end) const { return *devices_[end.device.value]; }
  // What is cabled to the port that a mirror joins to this one.
  [[nodiscard]] Plug after(End input) const;
  [[nodiscard]] Plug before(End output) const;
  // The ToR whose light would come out of this fibre, or go into it.
  [[nodiscard]] TorId sender_behind(Plug plug) const;

  SpineCabling cabling_;
  std::vector<Light*> devices_;
};

}  // namespace heliostat
