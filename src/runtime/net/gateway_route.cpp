#include "runtime/net/gateway_route.h"

#include "base/codec.h"

namespace heliostat {
namespace {

constexpr int kChecksPerHandover = 4;

}  // namespace

void GatewayRoute::send_handover() const {
  ports_->mesh.send(in_,
                    {.kind = FrameKind::kHandover, .far_end = static_cast<std::uint16_t>(far_end_.index)},
                    encode(target().index));
}

void GatewayRoute::hand_over(NodeId gateway) {
  next_ = gateway;
  checks_left_ = kChecksPerHandover;
  send_handover();
}

void GatewayRoute::move_to(NodeId gateway) {
  in_ = out_ = gateway;
  next_.reset();
  for (const std::string& payload : std::exchange(early_, {})) ports_->deliver(far_end_, payload);
}

bool GatewayRoute::take(NodeId gateway, const Frame& frame) {
  const bool at_switch = far_end_.role == Role::kTor;
  if (frame.header.kind == FrameKind::kRelayed) {
    if (gateway == next_) {
      early_.emplace_back(frame.payload);
      return true;
    }
    if (at_switch && gateway != in_) move_to(gateway);  // A switch follows the host.
    ports_->deliver(far_end_, frame.payload);
    return true;
  }
  const Result<std::uint32_t> index = decode<std::uint32_t>(frame.payload);
  if (!index) return false;
  const NodeId named{Role::kGateway, *index};
  if (gateway != in_ || named == in_) return true;
  if (named == next_) {
    if (!at_switch) send_handover();
    move_to(named);
  } else if (at_switch) {
    hand_over(named);
    out_ = named;
  }
  return true;
}

bool GatewayRoute::lost(NodeId gateway) {
  if (!uses(gateway)) return false;
  if (next_) move_to(gateway == in_ ? *next_ : in_);
  return true;
}

void GatewayRoute::check() {
  if (next_ && --checks_left_ == 0) move_to(*next_);
}

}  // namespace heliostat
