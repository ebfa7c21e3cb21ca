// A drain ends the same way in a whole cluster, in that cluster's dry run, and in the fast engine.
#include "control/dry_run/dry_run.h"
#include "emulation/link_model/steady_losses.h"
#include "experiment/fast/engine.h"
#include "protocol/request_kinds.h"
#include "sim/carrying.h"

namespace heliostat::operating {
namespace {

enum class Equipment : std::uint8_t { kPlain, kDuplex, kCabled };

Fabric fabric_of(Equipment equipment) {
  Fabric fabric = two_of_each_kind();
  fabric.demand_aware.spines = 3;
  fabric.demand_aware.duplex = equipment == Equipment::kDuplex;
  if (equipment == Equipment::kCabled) fabric.demand_aware.ports = 6;
  return fabric;
}

// The parameters are the equipment, whether the drain is forced, and the seed.
class OneOutcome : public Carrying, public testing::WithParamInterface<std::tuple<Equipment, bool, int>> {
 protected:
  static constexpr Duration kJobAt = 300ms;
  static constexpr Duration kDrainAt = 700ms;
  static constexpr Duration kWatchedFor = 2500ms;
  static constexpr Duration kTrafficLasts = kDrainAt + kWatchedFor + 100ms;

  OneOutcome() : Carrying(fabric_of(std::get<0>(GetParam()))) {
    // A pair fits anywhere, or needs a circuit, or needs every spine. Between those, the engines may differ.
    constexpr std::array kGbps{20, 90, 900};
    const std::uint64_t kinds = random_.chance(0.5) ? 2 : 3;
    for (int src = 0; src < 8; src += 3)
      streams_.push_back({src, src + 8, gbps(kGbps.at(random_.below(kinds)))});
    if (random_.chance(0.4)) {
      const ReservedPair there{TorId(1), TorId(10), gbps(random_.chance(0.5) ? 100 : 300)};
      job_ = Reserve{"job", {there, {there.dst, there.src, there.rate}}, 0, 60s};
    }
    const SpineId steered(site_.fabric.spine_count() - 1 - random_.below(3));
    const std::array<Drain, 4> parts{{{.spine = steered},
                                      {.spine = steered, .tor = TorId(3 * random_.below(3))},
                                      {.spine = SpineId(random_.below(4))},
                                      {.tor = TorId(random_.below(16))}}};
    part_ = parts.at(static_cast<std::size_t>(std::get<2>(GetParam())) % parts.size());
  }

  [[nodiscard]] static bool forced() { return std::get<1>(GetParam()); }

  // It starts from the cluster's circuits, as its planner might choose other spines for the same pairs.
  [[nodiscard]] std::string in_fast_engine(const std::vector<Circuit>& circuits) const {
    std::vector<TraceRow> rows;
    rows.reserve(streams_.size());
    for (const auto& [src, dst, rate] : streams_)
      rows.push_back({0s, kTrafficLasts, rate * kTrafficLasts, rows.size() + 2, TorId(src), TorId(dst)});
    Experiment experiment{.fabric = site_.fabric,
                          .layout = site_.layout,
                          .trace = Trace::from_rows(rows, site_.fabric.tors).value(),
                          .controllers = replicas_,
                          .from = FabricState{.circuits = circuits}};
    if (job_) {
      experiment.faults.push_back(
          {.at = kJobAt, .action = FaultAction::kReserve, .reservation = std::make_shared<Reserve>(*job_)});
    }
    experiment.faults.push_back(
        {.at = kDrainAt, .action = FaultAction::kDrain, .part = part_, .force = forced()});
    const Json drain = fast::rehearse(experiment, 1, 1, [](Duration, const ByteTotals&) { return false; })
                           .value()
                           .at("drains")
                           .at(0);
    const bool is_late =
        drain.at("done_ms").is_number() && drain.at("done_ms") > in_ms(kDrainAt + kWatchedFor);
    return is_late ? std::string(name_of(Outcome::kCommitted)) : drain.at("outcome").get<std::string>();
  }

  Outcome in_dry_run(const OperatorRequest& request) {
    const Checked<DryRun> run =
        dry_run(site_, end(begin(ShowSituation{})).situation.value(), request, steady_losses);
    if (!run) return refusal_for(run.error()).outcome;
    return run->end == DryRun::End::kDone ? Outcome::kDone : Outcome::kCommitted;
  }

  Random random_{static_cast<std::uint64_t>(std::get<2>(GetParam()))};
  std::vector<Stream> streams_;
  std::optional<Reserve> job_;
  Drain part_;
};

INSTANTIATE_TEST_SUITE_P(Seeds, OneOutcome,
                         testing::Combine(testing::Values(Equipment::kPlain, Equipment::kDuplex,
                                                          Equipment::kCabled),
                                          testing::Bool(), testing::Range(0, 16)));

TEST_P(OneOutcome, BothEnginesAndADryRunAgree) {
  send(streams_, kTrafficLasts + 1s);
  wait(kJobAt);
  const std::vector<Circuit> circuits = end(begin(ShowWiring{})).wiring.value().committed;
  if (job_) begin(*job_);
  wait(kDrainAt - kJobAt);
  const OperatorRequest request{.id = RequestId(901), .body = SetDrained{part_, true}, .force = forced()};
  const Outcome foreseen = in_dry_run(request);
  const OperatorReply reply = end(start(OperatorCall(replicas_, request, kWatchedFor)));
  RecordProperty("outcome", std::string(name_of(reply.outcome)));
  SCOPED_TRACE(part_.name() + ": " + reply.text);
  EXPECT_EQ(name_of(foreseen), name_of(reply.outcome));
  EXPECT_EQ(in_fast_engine(circuits), name_of(reply.outcome));
}

}  // namespace
}  // namespace heliostat::operating
