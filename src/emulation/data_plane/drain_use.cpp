#include "emulation/data_plane/drain_use.h"

#include "protocol/frame_batcher.h"

namespace heliostat {
namespace {

// A frame waits for a message at both ends of each hop.
constexpr std::int64_t kWaitsOfLongRoute = 24;

}  // namespace

DrainUse::DrainUse(const Site& site)
    : quiet_span_(std::max(site.fabric.control.quiet_after,
                           kWaitsOfLongRoute * message_period(site, SpineKind::kStatic))) {}

void DrainUse::set(Time now, const DrainSet& drains) {
  std::vector<Time> used_at;
  for (const Drain& part : drains.parts) {
    const std::optional<std::size_t> known = drains_.index_of(part);
    used_at.push_back(known ? used_at_[*known] : now);
  }
  drains_ = drains;
  used_at_ = std::move(used_at);
  expire(now);
}

void DrainUse::note(Time now, SpineId spine, const Traffic& traffic) {
  if (traffic.bytes() == Bytes()) return;
  use(now, {.spine = spine});
  const auto hop = [&](TorId from, TorId to, TorId dst) {
    use(now, {spine, from});
    use(now, {spine, to});
    if (to != dst) use(now, {.tor = to});
  };
  for (const CircuitFrame& frame : traffic.circuit_frames)
    hop(frame.src, frame.dst, frame.transit.exists() ? frame.transit.receiver : frame.dst);
  for (const RotorFrame& frame : traffic.rotor_frames) hop(frame.from, frame.to, frame.cargo.bound_for());
  for (const StaticFrame& frame : traffic.static_frames) hop(frame.from, frame.to, frame.cargo.bound_for());
  if (traffic.spread_frames.empty() || !drains_.has_any_port(spine)) return;
  for (const Drain& part : drains_.parts) {
    if (part.spine == spine) use(now, part);
  }
}

void DrainUse::use(Time now, const Drain& part) {
  const std::optional<std::size_t> index = drains_.index_of(part);
  if (!index) return;
  used_at_[*index] = now;
  in_use_.add(*index);
}

void DrainUse::expire(Time now) {
  in_use_.words.clear();
  for (std::size_t index = 0; index < used_at_.size(); ++index) {
    if (now < used_at_[index] + quiet_span_) in_use_.add(index);
  }
}

}  // namespace heliostat
