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
      waiting_(named_.size()),
      changed_at_((named_.size() + kPortsInBlock - 1) / kPortsInBlock) {}

void Intents::add(std::uint32_t step, std::span<const Change> changes, bool displaces_for_good) {
  for (const Change& change : changes) {
    const std::optional<Change> other = duplex_ ? other_half(peers_[change.spine], change) : std::nullopt;
    ask(step, change, displaces_for_good);
    if (!other) continue;
    // The far end of a link that goes is only displaced, as planning may have given it another by now.
    change.dst != kNoTor ? ask(step, *other, displaces_for_good) : set_peer(*other);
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
  set_peer(intent.change);
  size_ += named_.test_set(port) ? 0 : 1;
  last_step_ = std::max(last_step_, intent.step);
  open_count_ -= open_.test_set(port, open) ? 1 : 0;
  open_count_ += open ? 1 : 0;
  waiting_.set(port, intent.state == Intent::State::kWaiting);
  steps_.resize(named_.size());
  steps_[port] = intent.step;
  asked_at_.resize(named_.size());
  asked_at_[port] = changes_;
  if (intent.change.dst != kNoTor) first_to_connect_ = std::min(first_to_connect_, intent.step);
}

void Intents::set_peer(const Change& change) {
  const auto [spine, src, dst] = change;
  if (const TorId loser = dst != kNoTor ? peers_[spine].src_of(dst) : kNoTor; loser != kNoTor)
    note_change(index_of(spine, loser));
  note_change(index_of(spine, src));
  peers_.apply(change);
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
  for (std::size_t port = open_.find_first(); port < open_.size(); port = open_.find_next(port))
    note_change(port);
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
  const std::size_t port = index_of(spine, src);
  return named_.test(port) ? std::optional(named_at(port)) : std::nullopt;
}

Intent Intents::named_at(std::size_t port) const {
  using enum Intent::State;
  const SpineId spine(first_spine_ + (port / tors_));
  const TorId src(port % tors_);
  const Intent::State if_open = waiting_.test(port) ? kWaiting : kStaged;
  return {{spine, src, peers_[spine].dst_of(src)}, steps_[port], open_.test(port) ? if_open : kSettled};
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
  for (std::size_t port = ports.find_first(); port < ports.size(); port = ports.find_next(port))
    intents.push_back(named_at(port));
  return intents;
}

std::vector<Intent> Intents::open_in(std::size_t block) const {
  std::vector<Intent> intents;
  const std::size_t end = std::min((block + 1) * kPortsInBlock, open_.size());
  for (std::size_t port = block * kPortsInBlock; port < end; ++port) {
    if (open_.test(port)) intents.push_back(named_at(port));
  }
  return intents;
}

}  // namespace heliostat
