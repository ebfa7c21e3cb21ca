#include "runtime/net/gateway_route.h"

#include "base/codec.h"
#include "runtime/net/gateway_choice.h"

namespace heliostat {
namespace {

// A handover is given up once the old way falls silent, and not while its answer may only be queued there.
constexpr int kMostChecksPerHandover = 16;
constexpr int kMoveNumbers = 128;  // As many as a frame's header holds.

}  // namespace

void GatewayRoute::send_handover() const {
  ports_->mesh.send(in_,
                    {.kind = FrameKind::kHandover, .far_end = static_cast<std::uint16_t>(far_end_.index)},
                    encode(target().index));
}

void GatewayRoute::hand_over(NodeId gateway) {
  next_ = gateway;
  checks_left_ = kMostChecksPerHandover;
  silent_checks_ = 0;
  send_handover();
}

void GatewayRoute::move_to(NodeId gateway) {
  if (!at_switch()) move_ = (move_ + 1) % kMoveNumbers;
  in_ = out_ = gateway;
  next_.reset();
  for (const std::string& payload : std::exchange(early_, {})) ports_->deliver(far_end_, payload);
}

// A host that has restarted counts its moves afresh, but then the way that it last used is gone or silent.
void GatewayRoute::follow_host(NodeId gateway, std::uint8_t move) {
  const bool is_older = (move + kMoveNumbers - move_) % kMoveNumbers > kMoveNumbers / 2;
  if (gateway != in_) {
    if (is_older && in_ != far_end_ && silent_checks_ < GatewayChoice::kSilentChecks) return;
    move_to(gateway);
  }
  move_ = move;
}

bool GatewayRoute::take(NodeId gateway, const Frame& frame) {
  if (frame.header.kind == FrameKind::kRelayed) {
    if (gateway == next_) {
      early_.emplace_back(frame.payload);
      return true;
    }
    if (at_switch()) follow_host(gateway, frame.header.move);
    if (gateway == in_) silent_checks_ = 0;
    ports_->deliver(far_end_, frame.payload);
    return true;
  }
  const Result<std::uint32_t> index = decode<std::uint32_t>(frame.payload);
  if (!index) return false;
  const NodeId named{Role::kGateway, *index};
  if (gateway != in_ || named == in_) return true;
  if (named == next_) {
    if (!at_switch()) send_handover();
    move_to(named);
  } else if (at_switch()) {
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
  silent_checks_ = std::min(silent_checks_ + 1, GatewayChoice::kSilentChecks);
  if (next_ && (--checks_left_ == 0 || silent_checks_ == GatewayChoice::kSilentChecks)) move_to(*next_);
}

}  // namespace heliostat
