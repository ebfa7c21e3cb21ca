// What a move costs in a demand-aware switch with emulated optics, without sockets. Sixteen switches take
// turns, so each finds its state out of the nearest caches, as it does live. Every move evicts a circuit. The
// figure for a phase is the time until its messages can be written.
#include <benchmark/benchmark.h>

#include "base/random.h"
#include "emulation/switch/switch_node.h"

namespace heliostat {
namespace {

constexpr NodeId kLeader = node_of(ReplicaId(0));
constexpr Incarnation kBoot{1};
constexpr std::array kPhases{"prepare", "release", "command", "confirm"};

struct Cost {
  Duration until_written{};
  Duration in_all{};
};

class PlayedSwitch {
 public:
  PlayedSwitch(const Site& site, SpineId spine)
      : site_(site),
        spine_(spine),
        node_(make_switch(site, spine, {now_, kBoot})),
        random_(spine.value),
        dsts_(site.fabric.tors),
        sequences_(site.layout.hosts),
        recalls_(site.layout.hosts) {
    now_ += 2 * site.fabric.control.lease;
    SwitchCommand whole{Token(1), kBoot, {epoch_, Token(1)}, {}, true};
    for (const TorId src : dsts_.ids()) {
      dsts_[src] = TorId((src.value + 1) % dsts_.size());
      whole.changes.push_back({spine, src, dsts_[src]});
    }
    inputs_.push_back({kLeader, whole});
    for (const HostId host : site.layout.all_hosts())
      inputs_.push_back({node_of(host), Uplink{{kBoot, {}, 1, 0, now_}}});
    play();
    now_ += site.fabric.demand_aware.reconfiguration;
    play();
  }

  // Makes the inputs of one of kPhases.
  void set_up(std::size_t phase, std::size_t moves) {
    now_ += phase == 3 ? site_.fabric.demand_aware.reconfiguration : 100us;
    if (phase == 0) {
      draw_moves(moves);
      inputs_.push_back({kLeader, SwitchPrepare{Token(1), epoch_, circuits_}});
    } else if (phase == 1) {
      for (const HostId host : recalls_.ids()) {
        if (recalls_[host].empty()) continue;
        const LinkHeader header{kBoot, kBoot, 1, ++sequences_[host], now_};
        inputs_.push_back({node_of(host), Uplink{header, std::exchange(recalls_[host], {})}});
      }
    } else if (phase == 2) {
      SwitchCommand command{Token(1), kBoot, {epoch_.next(), Token(1)}, epoch_};
      for (const Circuit& each : circuits_) command.changes.push_back({spine_, each.src, each.dst});
      epoch_ = epoch_.next();
      inputs_.push_back({kLeader, command});
    }
  }

  Cost play() {
    const auto start = std::chrono::steady_clock::now();
    Cost took;
    out_.on_flush = [&] { took.until_written = std::chrono::steady_clock::now() - start; };
    for (Envelope& input : inputs_) node_->receive(now_, input.peer, std::move(input.message), out_);
    node_->tick(now_, out_);
    took.in_all = std::chrono::steady_clock::now() - start;
    for (const Envelope& sent : out_.messages) {
      const auto* downlink = std::get_if<Downlink>(&sent.message);
      if (downlink == nullptr) continue;
      confirmed += downlink->confirmations.size();
      std::ranges::copy(downlink->release_requests, std::back_inserter(recalls_[HostId(sent.peer.index)]));
    }
    inputs_.clear();
    out_.messages.clear();
    return took;
  }

  std::size_t confirmed = 0;

 private:
  // Pairs of senders swap their receivers.
  void draw_moves(std::size_t moves) {
    circuits_.clear();
    IdVector<TorId, bool> taken(dsts_.size(), false);
    while (circuits_.size() < moves) {
      const TorId one(random_.below(dsts_.size()));
      const TorId other(random_.below(dsts_.size()));
      if (one == other || taken[one] || taken[other] || dsts_[one] == other || dsts_[other] == one) continue;
      taken[one] = taken[other] = true;
      std::swap(dsts_[one], dsts_[other]);
      circuits_.insert(circuits_.end(), {{spine_, one, dsts_[one]}, {spine_, other, dsts_[other]}});
    }
  }

  const Site& site_;
  SpineId spine_;
  Time now_{1000s};
  std::unique_ptr<Node> node_;
  Random random_;
  Epoch epoch_{1};
  IdVector<TorId, TorId> dsts_;
  IdVector<HostId, std::uint64_t> sequences_;
  IdVector<HostId, std::vector<PortGrant>> recalls_;
  std::vector<Circuit> circuits_;
  std::vector<Envelope> inputs_;
  Outbox out_;
};

void move_circuits(benchmark::State& state) {
  Fabric fabric;
  fabric.tors = static_cast<std::size_t>(state.range(0));
  const Site site(fabric, {.tors = fabric.tors, .hosts = std::max<std::size_t>(8, fabric.tors / 1024)});
  const auto moves = static_cast<std::size_t>(state.range(1));
  std::vector<PlayedSwitch> switches;
  for (const SpineId spine : fabric.spines(SpineKind::kDemandAware))
    switches.emplace_back(site, spine).confirmed = 0;
  std::array<Duration, kPhases.size()> spent{};
  Duration in_all{};
  while (state.KeepRunning()) {
    for (std::size_t phase = 0; phase < kPhases.size(); ++phase) {
      for (PlayedSwitch& each : switches) each.set_up(phase, moves);
      for (PlayedSwitch& each : switches) {
        const Cost cost = each.play();
        spent[phase] += cost.until_written;
        in_all += cost.in_all;
      }
    }
  }
  std::size_t confirmed = 0;
  for (const PlayedSwitch& each : switches) confirmed += each.confirmed;
  if (confirmed < switches.size() * moves * state.iterations())
    state.SkipWithError("not every move was confirmed");
  const auto per_move = [&](Duration span) {
    return static_cast<double>(span.count()) / static_cast<double>(confirmed);
  };
  for (std::size_t phase = 0; phase < kPhases.size(); ++phase)
    state.counters[fmt::format("{}_ns", kPhases[phase])] = per_move(spent[phase]);
  state.counters["in_all_ns"] = per_move(in_all);
}
BENCHMARK(move_circuits)->Args({4096, 32})->Args({4096, 1500})->Args({16384, 6000})->Iterations(50);

}  // namespace
}  // namespace heliostat

BENCHMARK_MAIN();
