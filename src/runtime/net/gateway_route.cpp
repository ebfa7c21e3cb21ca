#include "runtime/net/gateway_route.h"

#include <algorithm>
#include <random>

#include "runtime/system/clock.h"

namespace heliostat {
namespace {

std::uint64_t random_first_number() {
  std::random_device entropy;
  return std::uniform_int_distribution<std::uint64_t>()(entropy);
}

}  // namespace

// After a lease of silence, the session and the emulated link have closed, and nothing older is of use.
GatewayRoute::GatewayRoute(const Routing::Ports& ports, const ControlSettings& control, NodeId far_end,
                           std::optional<NodeId> gateway)
    : ports_(&ports),
      far_end_(far_end),
      gateway_(gateway),
      stream_(random_first_number(), control.lease),
      checks_per_lease_(control.lease / control.heartbeat()) {}

void GatewayRoute::send(const Message& message) {
  if (std::holds_alternative<LinkBeat>(message)) {
    if (gateway_) ports_->beats.add(*gateway_, far_end_.index);
    return;
  }
  std::string bytes;
  encode_message(message, bytes, ports_->mesh.version());
  const Time now = clock_now();
  stream_.send(now, std::move(bytes), is_urgent(message));
  flush(now);
}

void GatewayRoute::move_to(NodeId gateway) {
  gateway_ = gateway;
  stream_.repeat();
  flush(clock_now());
}

void GatewayRoute::lose_far_end() {
  heard_ = false;
  checks_in_doubt_.reset();
  stream_.give_up();
  ports_->disconnected(far_end_);
}

void GatewayRoute::doubt_far_end() {
  if (heard_ && !checks_in_doubt_) checks_in_doubt_ = 0;
}

void GatewayRoute::hear_far_end(NodeId gateway) {
  heard_ = true;
  if (gateway == gateway_) checks_in_doubt_.reset();
}

void GatewayRoute::check() {
  if (!checks_in_doubt_) return;
  // With no gateway at all, the living are as silent as the dead.
  if (std::ranges::count(ports_->mesh.connected_processes(), Role::kGateway, &NodeId::role) == 0) return;
  if (++*checks_in_doubt_ > checks_per_lease_) lose_far_end();
}

void GatewayRoute::take(NodeId gateway, const Frame& frame, bool follows) {
  StreamHeader header;
  if (frame.header.version != kFrameVersion || frame.payload.size() < sizeof header)
    return ports_->mesh.refuse(Refusal::kMalformed);
  std::memcpy(&header, frame.payload.data(), sizeof header);
  const std::string_view message = frame.payload.substr(sizeof header);
  const Stream::Arrival arrival = stream_.take(header, !message.empty());
  if (follows && arrival.is_latest && gateway != gateway_) {
    move_to(gateway);
  } else {
    flush(clock_now());
  }
  hear_far_end(gateway);
  if (arrival.is_next) ports_->deliver(far_end_, message);
}

void GatewayRoute::flush(Time now) {
  if (!gateway_) return;
  const NodeId to = *gateway_;
  stream_.flush(now, [this, to](const StreamHeader& header, std::string_view message, bool urgent) {
    const FrameHeader outer{
        .kind = FrameKind::kRelayed, .urgent = urgent, .far_end = static_cast<std::uint16_t>(far_end_.index)};
    ports_->mesh.send(to, outer, [&](std::string& out) {
      const auto bytes = std::bit_cast<std::array<char, sizeof header>>(header);
      out.append(bytes.data(), bytes.size()).append(message);
    });
  });
}

}  // namespace heliostat
