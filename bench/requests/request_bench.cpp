// The processor time of dry runs and of reservations, on a fabric whose every port is in use.
#include <ctime>
#include <numeric>

#include "base/check.h"
#include "control/controller/live/rollout.h"
#include "control/controller/reservations/reservation_checks.h"
#include "control/dry_run/dry_run_view.h"
#include "emulation/link_model/steady_losses.h"
#include "fabric/fabric_file.h"

namespace heliostat {
namespace {

constexpr Time kNow{1h};

double cpu_ms() { return 1000.0 * static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

// As many circuits as go in, among the first so many ToRs and spines.
std::vector<Circuit> draw_wiring(const Site& site, Random& random, std::size_t tors, std::size_t spines) {
  FibreCount wiring(site);
  for (const SpineId spine : wiring.wiring().spines() | std::views::take(spines)) {
    for (const TorId src : id_range<TorId>(0, tors)) {
      for (std::size_t tried = 0, at = random.below(tors);
           tried < tors && wiring.wiring()[spine].dst_of(src) == kNoTor; ++tried) {
        const TorId dst((at + tried) % tors);
        if (dst != src && wiring.has_room_for({spine, src, dst})) wiring.apply({spine, src, dst});
      }
    }
  }
  return wiring.wiring().circuits();
}

Stage stage_of(const std::vector<Circuit>& circuits) {
  Stage stage;
  for (const auto& [spine, src, dst] : circuits) stage.changes.push_back({spine, src, dst});
  return stage;
}

std::vector<ReservedPair> pairs_of(const std::vector<Circuit>& circuits, Rate each) {
  std::map<std::pair<TorId, TorId>, Rate> rates;
  for (const Circuit& circuit : circuits) rates[{circuit.src, circuit.dst}] += each;
  std::vector<ReservedPair> pairs;
  pairs.reserve(rates.size());
  for (const auto& [pair, rate] : rates) pairs.push_back({pair.first, pair.second, rate});
  return pairs;
}

class FullFabric final : private Proposer {
 public:
  // Each circuit carries 80% of a link, and each ToR spreads this share of what it can send without circuits.
  FullFabric(const Site& site, std::int64_t spread_percent, bool ring = false,
             std::optional<Drain> drained = {})
      : site_(site) {
    for (const auto& [first, last] : site.fabric.absent) {
      const DrainEntry drain{.change = {{.tor = first}, true, last}, .checked_at = state_.facts().revision};
      std::ignore = state_.apply(Token(1), drain);
      present_ = std::min<std::size_t>(present_, first.value);
    }
    HELIO_CHECK(site.fabric.absent.empty() == state_.facts().drains.empty());
    if (drained)
      std::ignore = state_.apply(
          Token(1), DrainEntry{.change = {*drained, true}, .checked_at = state_.facts().revision});
    std::vector<Circuit> circuits = draw(present_);
    if (ring) {
      // Duplex links hold only rings of two.
      const auto next = [&](TorId tor) {
        return TorId(site.fabric.demand_aware.duplex ? tor.value ^ 1U : (tor.value + 1U) % present_);
      };
      FibreCount wiring(site);
      for (const auto& [spine, src, dst] : circuits) {
        if (next(src).value < present_ && wiring.has_room_for({spine, src, next(src)}))
          wiring.apply({spine, src, next(src)});
      }
      circuits = wiring.wiring().circuits();
    }
    std::ignore = state_.apply(Token(1), StageEntry{.stage = stage_of(circuits)});
    std::vector<DemandRow> rows(site.fabric.tors);
    for (const auto& [src, dst, rate] : pairs_of(circuits, site.fabric.link * 80 / 100))
      rows[src.value].pairs.push_back({dst, rate});
    for (const HostId host : site.layout.all_hosts()) {
      Reports reports{.stamp = {Incarnation(1), 1, kNow}};
      for (const TorId tor : site.layout.tors_of(host))
        reports.rows.add({tor,
                          tor.value < present_ ? site.fabric.fallback_rate() * spread_percent / 100 : Rate(),
                          site.fabric.buffer, rows[tor.value].view().pairs});
      demand_.take(kNow, host, reports);
    }
    for (const SpineId spine : state_.wiring().spines())
      switches_.take(kNow, spine, {.sequence = 1, .applied = state_.spine(spine).last, .serving = true});
  }

  std::vector<Circuit> draw(std::size_t tors, std::size_t spines = kMaxSpines) {
    return draw_wiring(site_, random_, std::min(tors, present_), spines);
  }

  void time_dry_run(std::string_view name, OperatorRequest request) {
    const PlannerMaker planners = make_planner;
    const Rollout rollout(site_, kNow, state_, demand_, switches_, *this, planners);
    const double began = cpu_ms();
    const Message shown = OperatorReply{.situation = rollout.situation()};
    std::string bytes;
    encode_message(shown, bytes);
    const double read = cpu_ms();
    const DryAnswer answer =
        answer_dry_run(site_, std::get<OperatorReply>(shown), std::move(request), steady_losses);
    bytes = answer.json().dump();
    const DryRun result = answer.result.value_or(DryRun());
    fmt::print(
        "{:<34} {:6.0f} ms, {:.1f} at the leader: {} after {:.0f} ms, {} dark, {} blocked, {} bytes dropped "
        "{}\n",
        name, cpu_ms() - began, read - began, name_of(result.end), in_ms(result.takes), result.dark.size(),
        result.blocked.size(), result.dropped.value, answer.reply.text);
  }

  void time_reservation(std::size_t tors, std::size_t spines) {
    const std::vector<Circuit> fits = draw(tors, spines);
    const OperatorRequest request{.body = Reserve{"job", pairs_of(fits, site_.fabric.link)}};
    const LeaderView view{site_, state_, demand_, switches_};
    const PortsUsed scheduled(site_.fabric);
    const double began = cpu_ms();
    HELIO_CHECK(check_reservation(view, request).has_value());
    const auto search = grant_search(view, scheduled, std::get<Reserve>(request.body));
    std::optional<Checked<ReservationBook>> change;
    while (!change) {
      SearchWork work = 1'000'000;
      change = search->advance(work);
    }
    fmt::print("reserve {:5} circuits of {:4} ToRs {:6.1f} ms: {}\n", fits.size(), tors, cpu_ms() - began,
               *change ? "placed" : change->error().message);
  }

 private:
  void propose(const Entry& /*entry*/) override {}

  const Site& site_;
  std::size_t present_ = site_.fabric.tors;  // Only the ToRs before the first absent one are used.
  Random random_{1};
  CommittedState state_{site_.fabric};
  DemandTable demand_{site_};
  SwitchLinks switches_{site_, kNow, Token(1), state_, *this};
};

void run(const Fabric& fabric, std::optional<Drain> drained) {
  const Site site(fabric, Layout::for_one_machine(fabric.tors));
  for (const auto& [spread_percent, ring] : {std::pair{10, false}, {10, true}, {50, false}, {95, false}}) {
    fmt::print("{}, and spread traffic takes {}% of the other spines.\n", ring ? "One ring" : "Random pairs",
               spread_percent);
    FullFabric full(site, spread_percent, ring, drained);
    const auto apply = [](const std::vector<Circuit>& circuits, bool staged = false) {
      return ApplySchedule{{staged, {{.stage = stage_of(circuits)}}}};
    };
    const SetDrained drain{{.spine = SpineId(fabric.spine_count() - 1)}, true};
    full.time_dry_run("drain a spine", {.body = drain});
    full.time_dry_run("the same, forced", {.body = drain, .force = true});
    full.time_dry_run("drain a ToR", {.body = SetDrained{{.tor = TorId(7)}, true}});
    full.time_dry_run("move 64 circuits", {.body = apply(full.draw(64, 1))});
    full.time_dry_run("move every circuit", {.body = apply(full.draw(fabric.tors))});
    full.time_dry_run("the same, forced", {.body = apply(full.draw(fabric.tors)), .force = true});
    full.time_dry_run("the same, staged", {.body = apply(full.draw(fabric.tors), true)});
    ApplySchedule day;
    for (int minute = 0; minute < 24 * 60; ++minute)
      day.schedule.steps.push_back({minute * 1min, stage_of(full.draw(64, 1))});
    full.time_dry_run("move 64 each minute for a day", {.body = std::move(day), .force = true});
  }
  FullFabric full(site, 10);
  for (const std::size_t tors : {std::size_t{64}, fabric.tors}) {
    for (const std::size_t spines :
         {fabric.demand_aware.spines / 2, fabric.demand_aware.spines - 1, fabric.demand_aware.spines})
      full.time_reservation(tors, spines);
  }
}

}  // namespace
}  // namespace heliostat

// The arguments are a fabric file, and a static or rotor spine that is drained. Both may be left out.
int main(int argc, char** argv) try {
  std::optional<heliostat::Drain> drained;
  if (argc > 2) drained = {.spine = heliostat::SpineId(std::stoul(argv[2]))};
  heliostat::run(heliostat::load_fabric(argc > 1 ? argv[1] : "").value(), drained);
} catch (const std::exception& error) {
  std::puts(error.what());
  return 1;
}
