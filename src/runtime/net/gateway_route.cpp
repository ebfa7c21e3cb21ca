#include "runtime/net/gateway_route.h"

#include <algorithm>
#include <cstring>

namespace heliostat {
namespace {

// A relayed payload is a StreamHeader, the sender's GatewayPair, and the message if there is one.
constexpr std::size_t kRelayedHeadBytes = sizeof(StreamHeader) + sizeof(GatewayPair);

Stream::Haste haste_of(const Message& message) {
  if (!is_urgent(message)) return Stream::Haste::kNone;
  return is_bulk(message) ? Stream::Haste::kUrgent : Stream::Haste::kByEveryRoute;
}

}  // namespace

// After a lease of silence, the session and the emulated link have closed, and nothing older is of use.
GatewayRoute::GatewayRoute(RoutingPorts& ports, BeatBundles& beats, const ControlSettings& control,
                           NodeId far_end)
    : ports_(&ports),
      beats_(&beats),
      control_(&control),
      far_end_(far_end),
      stream_(ports.random(), control.lease) {}

void GatewayRoute::send(const Message& message) {
  const Time now = ports_->now();
  has_sent_ = true;
  if (std::holds_alternative<LinkBeat>(message)) {
    beat_at_ = now;
    if (const std::optional<NodeId> first = gateways_.first()) beats_->add(*first, far_end_.index);
    return;
  }
  beat_at_ = kLongAgo;
  std::string bytes;
  encode_message(message, bytes, ports_->version());
  stream_.send(now, std::move(bytes), haste_of(message));
  flush(now);
}

void GatewayRoute::use(GatewayPair gateways) {
  if (gateways == gateways_) return;
  const std::optional<NodeId> first = gateways.first();
  if (first && std::ranges::count(reporters_, *first) > 0) lose_far_end();
  change_to(gateways);
  flush(ports_->now());
}

void GatewayRoute::lose_gateway(NodeId gateway) {
  use(gateways_.only([&](NodeId each) { return each != gateway; }));
}

void GatewayRoute::change_to(GatewayPair gateways) {
  if (gateways == gateways_) return;
  decltype(cursors_) cursors{};
  for (std::size_t place = 0; place < GatewayPair::kSize; ++place) {
    for (std::size_t before = 0; before < GatewayPair::kSize; ++before) {
      if (gateways.at(place) == gateways_.at(before)) cursors.at(place) = cursors_.at(before);
    }
  }
  cursors_ = cursors;
  const std::optional<NodeId> first = gateways.first();
  const bool first_changed = std::exchange(gateways_, gateways).first() != first;
  // A new second gateway can wait for the next frame, but the switch must soon leave a first that has
  // stalled.
  if (chooses()) stream_.supersede(first_changed && has_sent_);
  if (!first_changed) return;
  doubt_far_end();
  // The last beat may be held in the old gateway, and the next would come too late to keep the link in use.
  if (first && ports_->now() < beat_at_ + 2 * control_->heartbeat()) beats_->add(*first, far_end_.index);
}

void GatewayRoute::take(NodeId gateway, const Frame& frame) {
  if (frame.header.kind == FrameKind::kRelayed) take_relayed(gateway, frame);
  if (frame.header.kind == FrameKind::kPeerGone) take_death(gateway);
  if (frame.header.kind == FrameKind::kWitness && checks_in_doubt_) hear_far_end(gateway);
}

void GatewayRoute::take_relayed(NodeId gateway, const Frame& frame) {
  if (frame.header.version != kFrameVersion || frame.payload.size() < kRelayedHeadBytes)
    return ports_->refuse(Refusal::kMalformed);
  StreamHeader header;
  GatewayPair chosen;
  std::memcpy(&header, frame.payload.data(), sizeof header);
  std::memcpy(&chosen, frame.payload.data() + sizeof header, sizeof chosen);
  const std::string_view message = frame.payload.substr(kRelayedHeadBytes);
  const Stream::Arrival arrival = stream_.take(header, !message.empty());
  if (arrival.is_outlived) return;
  if (!chooses() && arrival.is_latest && chosen != gateways_) follow(chosen, gateway);
  flush(ports_->now());
  // A copy may trail the report of its sender's death, and must not bring the sender back.
  if (arrival.is_next || life_ != Life::kDead) hear_far_end(gateway);
  if (arrival.is_next) ports_->deliver(far_end_, message);
}

void GatewayRoute::follow(GatewayPair chosen, NodeId came_by) {
  GatewayPair usable = chosen.only([this](NodeId gateway) { return ports_->connected(gateway); });
  if (!usable.first()) usable.add(came_by);
  change_to(usable);
}

void GatewayRoute::take_beat(NodeId gateway) {
  if (!chooses() && !gateways_.first()) {
    follow({}, gateway);
    flush(ports_->now());
  }
  hear_far_end(gateway);
  ports_->deliver_beat(far_end_);
}

// A gateway that is not the first may only have been hung up on, or cut off.
void GatewayRoute::take_death(NodeId gateway) {
  if (gateway == gateways_.first()) return lose_far_end();
  doubt_far_end();
  if (checks_in_doubt_ && std::ranges::count(reporters_, gateway) == 0) reporters_.push_back(gateway);
}

void GatewayRoute::check() {
  if (!checks_in_doubt_) return;
  if (++*checks_in_doubt_ > control_->lease / control_->heartbeat()) return lose_far_end();
  // A far end that runs is mostly heard before the question is needed.
  constexpr std::int64_t kChecksBeforeAsking = 2;
  const std::optional<NodeId> first = gateways_.first();
  if (first && *checks_in_doubt_ > kChecksBeforeAsking)
    ports_->send(*first, header_of(FrameKind::kWitness, false), {}, {});
}

void GatewayRoute::doubt_far_end() {
  if (life_ == Life::kAlive && !checks_in_doubt_) checks_in_doubt_ = 0;
}

void GatewayRoute::hear_far_end(NodeId gateway) {
  const bool is_news = std::exchange(life_, Life::kAlive) != Life::kAlive;
  if (gateway != gateways_.first()) {
    if (is_news) doubt_far_end();
    std::erase(reporters_, gateway);
    return;
  }
  checks_in_doubt_.reset();
  reporters_.clear();
}

void GatewayRoute::lose_far_end() {
  checks_in_doubt_.reset();
  reporters_.clear();
  if (std::exchange(life_, Life::kDead) == Life::kDead) return;
  stream_.give_up();
  beat_at_ = kLongAgo;
  if (!chooses()) gateways_ = {};
  ports_->disconnected(far_end_);
}

FrameHeader GatewayRoute::header_of(FrameKind kind, bool urgent) const {
  return {.kind = kind, .urgent = urgent, .far_end = static_cast<std::uint16_t>(far_end_.index)};
}

void GatewayRoute::flush(Time now) {
  for (std::size_t place = 0; place < GatewayPair::kSize; ++place) {
    const std::optional<NodeId> gateway = gateways_.at(place);
    if (!gateway) return;
    const auto emit = [this, to = *gateway](const StreamHeader& header, std::string_view message,
                                            bool urgent) {
      std::array<char, kRelayedHeadBytes> head{};
      std::memcpy(head.data(), &header, sizeof header);
      std::memcpy(head.data() + sizeof header, &gateways_, sizeof gateways_);
      ports_->send(to, header_of(FrameKind::kRelayed, urgent), {head.data(), head.size()}, message);
    };
    place == 0 ? stream_.flush(now, cursors_[0], emit) : stream_.flush_copies(cursors_[1], emit);
  }
}

}  // namespace heliostat
