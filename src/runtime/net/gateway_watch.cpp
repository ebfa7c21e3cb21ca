#include "runtime/net/gateway_watch.h"

#include <algorithm>

#include "protocol/link.h"

namespace heliostat {
namespace {

// With a third of all machines slow, one host in nine has no calm gateway among two, and one in 81 among
// four. Emulated frames need only one that has not stopped.
std::size_t standing_gateways(Connections connections) {
  return connections == Connections::kWithoutControl ? 3 : 4;
}

// A network whose trips are long may be short of packets, so rounds are then this many trips apart.
constexpr int kTripsPerRound = 16;
// There a connection that is in use also waits for its turn to write, and an idle one does not.
constexpr int kHarmlessTrips = 4;
// A delay is remembered for so many of the usual rounds, which is enough to see a stall in one of them.
constexpr int kRoundsRemembered = 8;

}  // namespace

GatewayWatch::GatewayWatch(RoutingPorts& ports, const ControlSettings& control, HostId host,
                           Connections connections, GatewayRange range, std::vector<SpineId> spines)
    : ports_(ports),
      control_(control),
      spines_(std::move(spines)),
      standing_(std::min(range.count, standing_gateways(connections))),
      margin_(control.heartbeat() / (connections == Connections::kWithoutControl ? 2 : 8)),
      round_period_(control.heartbeat() * (connections == Connections::kWithoutControl ? 8 : 4)),
      usual_silence_((connections == Connections::kOnlyControl ? renewal_period(control.lease, control)
                                                               : control.heartbeat()) +
                     (control.heartbeat() / 4)),
      ranking_(standing_, margin_, kRoundsRemembered * round_period_),
      search_(host, range, standing_, control.heartbeat()) {
  for (std::size_t preference = 0; preference < standing_; ++preference) {
    gateways_.push_back({.id = range.preferred(host, preference)});
    ports_.keep_connected(gateways_.back().id);
  }
}

GatewayWatch::Gateway* GatewayWatch::find(NodeId id) {
  const auto found = std::ranges::find(gateways_, id, &Gateway::id);
  return found != gateways_.end() ? &*found : nullptr;
}

void GatewayWatch::connected(NodeId id) {
  Gateway* gateway = find(id);
  if (gateway == nullptr) return;
  gateway->connected = has_news_ = true;
  ask(ports_.now(), *gateway);
}

void GatewayWatch::lost(NodeId id) {
  Gateway* gateway = find(id);
  if (gateway == nullptr) return;
  *gateway = {.id = id, .missed = gateway->missed || gateway->connected, .needed_at = gateway->needed_at};
  search_.found_useless(id);
  has_news_ = true;
}

void GatewayWatch::take(NodeId id, const Frame& frame) {
  Gateway* gateway = find(id);
  if (gateway == nullptr) return;
  const Time now = gateway->heard_at = ports_.now();
  if (frame.header.kind == FrameKind::kPeerGone &&
      std::ranges::count(spines_, SpineId(frame.header.far_end))) {
    gateway->hearing.disconnect(SpineId(frame.header.far_end));
    has_news_ = true;
  }
  if (frame.header.kind != FrameKind::kHeartbeat) return;
  gateway->hearing = Hearing(frame.payload);
  gateway->told_at = now;
  has_news_ = true;
  const auto hears = [&](SpineId spine) { return gateway->hearing.hears(spine); };
  const bool hears_all = std::ranges::all_of(spines_, hears);
  if (hears_all && std::exchange(gateway->missed, false))
    ports_.log(fmt::format("reaches every switch by {} again", id.name()));
  std::ranges::any_of(spines_, hears) ? search_.found_working(id) : search_.found_useless(id);
  if (frame.header.far_end == kAnswer) {
    take_answer(now, *gateway);
  } else if (!hears_all) {
    wants_round_ = true;  // Another may have heard the switch since.
  }
}

void GatewayWatch::take_answer(Time now, Gateway& gateway) {
  if (gateway.asked_at == kNever) return;
  judge(now);
  if (gateway.beaten_at == kNever) {
    trip_ = std::min({now - gateway.asked_at, last_trip_, control_.lease / 2});
    last_trip_ = now - gateway.asked_at;
  }
  for (Gateway& other : gateways_) {
    if (other.asked_at <= gateway.asked_at) other.beaten_at = std::min(other.beaten_at, now);
  }
  gateway.asked_at = gateway.beaten_at = kNever;
  gateway.usable = true;
}

void GatewayWatch::ask(Time now, Gateway& gateway) {
  if (gateway.connected) gateway.asked_at = std::min(gateway.asked_at, now);
  gateway.repeat_at = now + control_.lease;
  ports_.send(gateway.id, {.kind = FrameKind::kHeartbeat}, {}, {});
}

bool GatewayWatch::tick(Time now) {
  if (now < due_ && !has_news_) return false;
  due_ = std::min({ask_all_if_due(now), judge(now), search(now)});
  const bool changed = put_in_order();
  if (!std::exchange(has_news_, false) && !changed) return false;
  for (Gateway& gateway : gateways_) gateway.leads = false;
  for (const SpineId spine : spines_) {
    if (const std::optional<NodeId> first = choice_for(spine).first()) find(*first)->leads = true;
  }
  due_ = std::min(due_, ask_all_if_due(now));
  return true;
}

// Returns when the next round may be due.
Time GatewayWatch::ask_all_if_due(Time now) {
  const auto next_round = [&] {
    const Time soonest = round_at_ + control_.heartbeat() + (kHarmlessTrips * trip_);
    Time due = round_at_ + std::max(kTripsPerRound * trip_, round_period_);
    if (wants_round_) due = std::min(due, soonest);
    for (const Gateway& gateway : gateways_) {
      if (gateway.leads && gateway.asked_at == kNever)
        due = std::min(due, gateway.heard_at + usual_silence_ + 2 * trip_);
    }
    return due;
  };
  if (now < next_round()) return next_round();
  watched_ += std::min(now - round_at_, round_period_);
  round_at_ = now;
  wants_round_ = false;
  for (Gateway& gateway : gateways_) {
    // A question is lost only if a process was isolated, so one that is open is seldom repeated.
    const bool waits = gateway.asked_at != kNever && now < gateway.repeat_at;
    if (gateway.connected && !waits) ask(now, gateway);
  }
  return next_round();
}

// Counts the wait for each answer that is behind another. Returns when to look again.
Time GatewayWatch::judge(Time now) {
  Time due = kNever;
  for (std::size_t place = 0; place < gateways_.size(); ++place) {
    Gateway& gateway = gateways_[place];
    if (gateway.beaten_at == kNever) continue;
    const Duration delay = now - gateway.beaten_at;
    if (place < standing_ && delay > kHarmlessTrips * trip_) ranking_.note(place, delay);
    if (!gateway.usable) continue;
    // However slow the others have been, they are better than one that may have stopped.
    if (std::min(delay, now - gateway.heard_at) > control_.heartbeat() + 2 * trip_) {
      gateway.usable = false;
      has_news_ = true;
    } else {
      due = now + (margin_ / 2);
    }
  }
  return due;
}

Time GatewayWatch::search(Time now) {
  if (!search_.has_others()) return kNever;
  const bool all_heard = std::ranges::all_of(spines_, [this](SpineId spine) { return is_heard(spine); });
  const bool any_usable = std::ranges::any_of(gateways_, &Gateway::usable);
  const GatewaySearch::Step step = search_.step(now, all_heard, any_usable);
  if (step.next && find(*step.next) == nullptr) gateways_.push_back({.id = *step.next});
  for (std::size_t place = standing_; place < gateways_.size();) {
    Gateway& gateway = gateways_[place];
    if (gateway.id == step.next) ask(now, gateway);
    if (gateway.id == search_.on_trial() || is_needed(gateway)) gateway.needed_at = now;
    // A switch takes a hang-up for a death until it has learnt that the gateway was left.
    if (now < gateway.needed_at + control_.lease) {
      ++place;
      continue;
    }
    ports_.hang_up(gateway.id);
    gateways_.erase(gateways_.begin() + static_cast<std::ptrdiff_t>(place));
    has_news_ = true;
  }
  return step.due;
}

bool GatewayWatch::put_in_order() {
  for (std::size_t place = 0; place < standing_; ++place) ranking_.set_usable(place, gateways_[place].usable);
  ranking_.rank(Time(watched_));
  std::vector<std::size_t> order(ranking_.order().begin(), ranking_.order().end());
  for (std::size_t place = standing_; place < gateways_.size(); ++place) order.push_back(place);
  std::erase_if(order, [this](std::size_t place) { return !gateways_[place].connected; });
  std::ranges::stable_partition(order, [this](std::size_t place) { return gateways_[place].usable; });
  return std::exchange(order_, order) != order;
}

GatewayPair GatewayWatch::choice_for(SpineId spine) const {
  GatewayPair pair;
  for (const std::size_t place : order_) {
    if (!is_passed_over(gateways_[place], spine)) pair.add(gateways_[place].id);
  }
  return pair;
}

// A switch that stalls falls silent at all gateways, at about the same time. That is no reason to change.
bool GatewayWatch::is_passed_over(const Gateway& gateway, SpineId spine) const {
  if (gateway.hearing.hears(spine)) return false;
  const Duration beat = Hearing::beat(control_);
  const auto last_heard = [&](const Gateway& each) {
    return each.told_at - (each.hearing.silent_beats(spine) * beat);
  };
  return std::ranges::any_of(gateways_, [&](const Gateway& other) {
    if (!other.usable || !other.hearing.is_connected(spine)) return false;
    return !gateway.hearing.is_connected(spine) ||
           (other.hearing.hears(spine) && last_heard(other) > last_heard(gateway) + 2 * (beat + trip_));
  });
}

bool GatewayWatch::is_needed(const Gateway& gateway) const {
  return gateway.leads && std::ranges::any_of(spines_, [&](SpineId spine) {
           return gateway.hearing.is_connected(spine) && choice_for(spine).first() == gateway.id;
         });
}

bool GatewayWatch::is_heard(SpineId spine) const {
  return std::ranges::any_of(gateways_,
                             [&](const Gateway& each) { return each.usable && each.hearing.hears(spine); });
}

std::vector<SpineId> GatewayWatch::short_of_routes() const {
  std::vector<SpineId> spines;
  std::ranges::copy_if(spines_, std::back_inserter(spines), [this](SpineId spine) {
    return std::ranges::any_of(std::span(gateways_).first(standing_), [&](const Gateway& each) {
      return !each.usable || (!each.hearing.hears(spine) && is_heard(spine));
    });
  });
  return spines;
}

}  // namespace heliostat
