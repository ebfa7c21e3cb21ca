#include "control/controller/state/intents.h"

#include "protocol/final_ports.h"

namespace heliostat {

Intents::Intents(const Fabric& fabric, const Wiring& wiring)
    : wiring_(wiring),
      tors_(fabric.tors),
      first_spine_(fabric.first_spine(SpineKind::kDemandAware)),
      duplex_(fabric.demand_aware.duplex),
      peers_(fabric),
      named_(fabric.tors * fabric.demand_aware.spines),
      open_(named_.size()),
      waiting_(named_.size()) {}

void Intents::add(std::uint32_t step, std::span<const Change> changes, bool displaces_for_good) {
  for (const Change& change : changes) {
    const std::optional<Change> other = duplex_ ? other_half(peers_[change.spine], change) : std::nullopt;
    ask(step, change, displaces_for_good);
    if (!other) continue;
    // The far end of a link that goes is only displaced, as planning may have given it another by now.
    change.dst != kNoTor ? ask(step, *other, displaces_for_good) : peers_.apply(*other);
  }
}

// An open intent whose receiver a later one takes stays open, now to disconnect its port. And one that is
// replaced while it waits must still remove the circuit that holds its receiver. Both are what carrying out
// the steps one by one would have left.
void Intents::ask(std::uint32_t step, const Change& change, bool displaces_for_good) {
  const auto [spine, src, dst] = change;
  if (const std::optional<Intent> earlier = at(spine, src); earlier && earlier->change.dst == dst) {
    step = earlier->step;
  } else if (earlier && displaces_for_good && earlier->change.dst != kNoTor && waits(spine, src)) {
    const TorId holder = wiring_[spine].src_of(earlier->change.dst);
    if (holder != kNoTor && !is_open(spine, holder)) put({{spine, holder, kNoTor}, earlier->step});
  }
  put({change, step, wiring_[spine].dst_of(src) == dst ? Intent::State::kStaged : Intent::State::kWaiting});
}

void Intents::put(const Intent& intent) {
  const std::size_t port = index_of(intent.change.spine, intent.change.src);
  const bool open = intent.state != Intent::State::kSettled;
  peers_.apply(intent.change);
  size_ += named_.test_set(port) ? 0 : 1;
  last_step_ = std::max(last_step_, intent.step);
  open_count_ -= open_.test_set(port, open) ? 1 : 0;
  open_count_ += open ? 1 : 0;
  waiting_.set(port, intent.state == Intent::State::kWaiting);
  steps_.resize(named_.size());
  steps_[port] = intent.step;
  if (intent.change.dst != kNoTor) first_to_connect_ = std::min(first_to_connect_, intent.step);
}

// A port that is to be free has been, even if the stage gives it to a circuit of the planner's.
void Intents::staged(std::span<const Change> changes) {
  if (open_count_ == 0) return;
  for (const auto& [spine, src, dst] : changes) {
    const TorId wanted = peers_[spine].dst_of(src);
    if (wanted == dst || wanted == kNoTor) waiting_.reset(index_of(spine, src));
  }
}

void Intents::settle_all() {
  open_.reset();
  waiting_.reset();
  open_count_ = 0;
}

void Intents::clear() {
  for (const Intent& intent : all()) peers_.apply({intent.change.spine, intent.change.src, kNoTor});
  named_.reset();
  size_ = last_step_ = 0;
  first_to_connect_ = kNoStep;
  settle_all();
}

std::optional<Intent> Intents::at(SpineId spine, TorId src) const {
  using enum Intent::State;
  const std::size_t port = index_of(spine, src);
  if (!named_.test(port)) return std::nullopt;
  const Intent::State if_open = waiting_.test(port) ? kWaiting : kStaged;
  return Intent{{spine, src, peers_[spine].dst_of(src)}, steps_[port], open_.test(port) ? if_open : kSettled};
}

bool Intents::waits(SpineId spine, TorId src) const {
  return waiting_.test(index_of(spine, src)) && peers_[spine].dst_of(src) != wiring_[spine].dst_of(src);
}

bool Intents::displaces(const Circuit& circuit) const {
  const auto [spine, src, dst] = circuit;
  const TorId claimant = peers_[spine].src_of(dst);
  return claimant != src && (is_open(spine, src) || (claimant != kNoTor && is_open(spine, claimant)));
}

std::vector<Intent> Intents::list(const boost::dynamic_bitset<>& ports) const {
  std::vector<Intent> intents;
  for (std::size_t port = ports.find_first(); port < ports.size(); port = ports.find_next(port)) {
    if (const std::optional<Intent> intent = at(SpineId(first_spine_ + (port / tors_)), TorId(port % tors_)))
      intents.push_back(*intent);
  }
  return intents;
}

}  // namespace heliostat
