// A request ends the same way in a whole cluster, in that cluster's dry run, and in the fast engine.
#include "control/dry_run/dry_run.h"
#include "emulation/link_model/steady_losses.h"
#include "experiment/fast/cluster.h"
#include "protocol/request_kinds.h"
#include "sim/carrying.h"

namespace heliostat::operating {
namespace {

enum class Equipment : std::uint8_t { kPlain, kDuplex, kCabled };
enum class Asked : std::uint8_t {
  kDrain,
  kSchedule,
  kPin,
  kReserve,
  // These have no dry run.
  kRollback,
  kPause,
  kUndrain,
  kUnpin,
  kRelease
};

Fabric fabric_of(Equipment equipment) {
  Fabric fabric = two_of_each_kind();
  fabric.demand_aware.spines = 3;
  fabric.demand_aware.duplex = equipment == Equipment::kDuplex;
  if (equipment == Equipment::kCabled) fabric.demand_aware.ports = 6;
  return fabric;
}

// The parameters are the kind of request, the equipment, whether the request is forced, and the seed.
class OneOutcome : public Carrying,
                   public testing::WithParamInterface<std::tuple<Asked, Equipment, bool, int>> {
 protected:
  using Body = decltype(OperatorRequest::body);

  static constexpr Duration kEarlierAt = 300ms;
  static constexpr Duration kAskedAt = 700ms;
  static constexpr Duration kWatchedFor = 2500ms;
  static constexpr Duration kTrafficLasts = kAskedAt + kWatchedFor + 100ms;

  OneOutcome() : Carrying(fabric_of(std::get<1>(GetParam()))) {
    // A pair fits anywhere, or needs a circuit, or needs every spine. Between those, the engines may differ.
    constexpr std::array kGbps{20, 90, 900};
    const std::uint64_t kinds = random_.chance(0.5) ? 2 : 3;
    for (int src = 0; src < 8; src += 3)
      streams_.push_back({src, src + 8, gbps(kGbps.at(random_.below(kinds)))});
    if (random_.chance(0.4)) earlier_ = job("job", TorId(1));
    request_.body = draw();
  }

  [[nodiscard]] static Asked kind() { return std::get<0>(GetParam()); }
  [[nodiscard]] static int seed() { return std::get<3>(GetParam()); }

  SpineId any_steered() { return SpineId(site_.fabric.spine_count() - 1 - random_.below(3)); }
  TorId any_sender() { return TorId(3 * random_.below(3)); }
  // It takes a port that the traffic may want, and sometimes one of the job's.
  Circuit any_circuit() { return {any_steered(), any_sender(), TorId(9 + random_.below(2))}; }
  Reserve job(std::string name, TorId src) {
    const ReservedPair there{src, TorId(10), gbps(random_.chance(0.5) ? 100 : 300)};
    return {std::move(name), {there, {there.dst, there.src, there.rate}}, 0, 60s};
  }
  Drain any_part() {
    const SpineId steered = any_steered();
    const std::array<Drain, 4> parts{{{.spine = steered},
                                      {.spine = steered, .tor = any_sender()},
                                      {.spine = SpineId(random_.below(4))},
                                      {.tor = TorId(random_.below(16))}}};
    return parts.at(static_cast<std::size_t>(seed()) % parts.size());
  }
  ApplySchedule any_schedule() {
    ApplySchedule apply = connect(any_circuit(), seed() % 4 == 3);
    if (random_.chance(0.5))
      apply.schedule.steps.push_back({50ms, {{{any_steered(), any_sender(), kNoTor}}}});
    apply.pause_planning = seed() % 4 != 2;
    return apply;
  }

  // One that undoes another sets `earlier_` to that.
  Body draw() {
    switch (kind()) {
      case Asked::kDrain:
        return SetDrained{any_part(), true};
      case Asked::kSchedule:
        return any_schedule();
      case Asked::kPin:
        return SetPins{.pin = {any_circuit()}};
      case Asked::kRollback:
        earlier_ = connect(any_circuit(), true);
        return RollBack{};
      case Asked::kReserve:
        return job("other", any_sender());
      case Asked::kPause:
        return SetPaused{true};
      case Asked::kUndrain:
        earlier_ = SetDrained{any_part(), true};
        return SetDrained{std::get<SetDrained>(*earlier_).part, false};
      case Asked::kUnpin:
        earlier_ = SetPins{.pin = {any_circuit()}};
        return SetPins{.unpin = std::get<SetPins>(*earlier_).pin};
      case Asked::kRelease:
        break;
    }
    earlier_ = job("job", any_sender());
    return Reserve{"job"};
  }

  // It starts from the cluster's circuits, as its planner might choose other spines for the same pairs.
  [[nodiscard]] Outcome in_fast_engine(const std::vector<Circuit>& circuits) const {
    std::vector<TraceRow> rows;
    rows.reserve(streams_.size());
    for (const auto& [src, dst, rate] : streams_)
      rows.push_back({0s, kTrafficLasts, rate * kTrafficLasts, rows.size() + 2, TorId(src), TorId(dst)});
    const Experiment experiment{.fabric = site_.fabric,
                                .layout = site_.layout,
                                .trace = Trace::from_rows(rows, site_.fabric.tors).value(),
                                .controllers = replicas_,
                                .from = FabricState{.circuits = circuits}};
    std::vector<fast::TimedRequest> requests{{kAskedAt, request_}};
    if (earlier_) requests.push_back({kEarlierAt, {RequestId(900), *earlier_}});
    fast::Cluster cluster(site_, experiment, 1, 1, requests);
    for (const Time end = fast::kTraceStart + kAskedAt + kWatchedFor; cluster.now() < end;) {
      cluster.advance(std::max(fast::kTraceStart, std::min(end, cluster.now() + 20ms))).value();
      if (const std::optional<OperatorReply> reply = cluster.requests().reply_to(request_.id))
        return reply->outcome;
    }
    return Outcome::kCommitted;
  }

  Outcome in_dry_run() {
    if (kind() == Asked::kReserve) {
      OperatorRequest preview = request_;
      preview.id = RequestId(902);
      preview.dry_run = true;
      return end(start(OperatorCall(replicas_, preview, kWatchedFor))).outcome;
    }
    const Checked<DryRun> run =
        dry_run(site_, end(begin(ShowSituation{})).situation.value(), request_, steady_losses);
    if (!run) return refusal_for(run.error()).outcome;
    return run->end == DryRun::End::kDone ? Outcome::kDone : Outcome::kCommitted;
  }

  Random random_{static_cast<std::uint64_t>(seed())};
  std::vector<Stream> streams_;
  std::optional<Body> earlier_;
  OperatorRequest request_{.id = RequestId(901), .force = std::get<2>(GetParam())};
};

auto on_any_equipment(auto kinds, int seeds) {
  return testing::Combine(kinds, testing::Values(Equipment::kPlain, Equipment::kDuplex, Equipment::kCabled),
                          testing::Bool(), testing::Range(0, seeds));
}
INSTANTIATE_TEST_SUITE_P(Drains, OneOutcome, on_any_equipment(testing::Values(Asked::kDrain), 16));
INSTANTIATE_TEST_SUITE_P(
    Circuits, OneOutcome,
    on_any_equipment(testing::Values(Asked::kSchedule, Asked::kPin, Asked::kRollback, Asked::kReserve), 8));
INSTANTIATE_TEST_SUITE_P(
    NeverBlocked, OneOutcome,
    on_any_equipment(testing::Values(Asked::kPause, Asked::kUndrain, Asked::kUnpin, Asked::kRelease), 2));

TEST_P(OneOutcome, BothEnginesAndADryRunAgree) {
  send(streams_, kTrafficLasts + 1s);
  wait(kEarlierAt);
  const std::vector<Circuit> circuits = end(begin(ShowWiring{})).wiring.value().committed;
  if (earlier_) begin(*earlier_);
  wait(kAskedAt - kEarlierAt);
  const std::optional<Outcome> foreseen =
      kind() <= Asked::kReserve ? std::optional(in_dry_run()) : std::nullopt;
  const OperatorReply reply = end(start(OperatorCall(replicas_, request_, kWatchedFor)));
  RecordProperty("outcome", std::string(name_of(reply.outcome)));
  SCOPED_TRACE(reply.text);
  if (foreseen) {
    EXPECT_EQ(name_of(*foreseen), name_of(reply.outcome));
  }
  EXPECT_EQ(name_of(in_fast_engine(circuits)), name_of(reply.outcome));
}

}  // namespace
}  // namespace heliostat::operating
