// A planner between ideal ToRs and ideal switches.
#pragma once

#include <deque>
#include <initializer_list>

#include "control/controller/state/intents.h"
#include "control/planner/planner.h"

namespace heliostat {

// The default fabric, with another number of ToRs and of demand-aware spines.
Fabric fabric_of(std::size_t tors, std::size_t spines);
// For tests that count the circuits which demand earns.
Fabric without_fillers(Fabric fabric);

// Calls plan() only after news or when it was asked to, as a leader does, and lights each staged circuit one
// dark time later. Spines are numbered from the first demand-aware one. After each stage it checks that every
// circuit has a fibre, and on a duplex fabric its reverse.
class Rig {
 public:
  struct Link {
    int spine = 0;
    int src = 0;
    int dst = 0;
  };
  struct TimedStage {
    Time at;
    Stage stage;
  };

  static constexpr Time kStart = Time(1000s);

  explicit Rig(Fabric fabric, const std::vector<Link>& lit = {}, Judging judging = {});

  // Sets one pair's demand, and reports the sender's row.
  void demand(int src, int dst, Rate rate);
  void report(const DemandRow& row) { report(std::span(&row, 1)); }
  // In one message.
  void report(std::span<const DemandRow> rows);
  // Each of these gives the planner a new table of claims. The first adds a step, as the log would.
  void target(const std::vector<Link>& links);
  void withhold_steps(bool withheld);
  void cancel_steps();
  void pin(const std::vector<Link>& links, bool inherited = false);
  void pause(bool paused = true);
  void drain(DrainSet drains);
  void restart(SpineId spine);
  void let_go(const std::vector<Link>& links);
  // Counts as news.
  Planner& planner();
  // Replaces the planner, as a new leader would. It has no claims at first.
  void fail_over();

  void run(Duration span);
  // From now on a move takes so long, whatever the fabric says.
  void set_dark_time(Duration time) { dark_time_ = time; }
  // The circuits that are staged, but not yet lit, never will be.
  void keep_dark() { lighting_.clear(); }

  [[nodiscard]] const Fabric& fabric() const { return fabric_; }
  [[nodiscard]] const Cabling& cabling() const { return cabling_; }
  [[nodiscard]] Time now() const { return now_; }
  [[nodiscard]] const std::vector<DemandRow>& rows() const { return rows_; }
  [[nodiscard]] const Wiring& wiring() const { return wiring_; }
  [[nodiscard]] const std::vector<TimedStage>& stages() const { return stages_; }
  [[nodiscard]] std::size_t changes() const;
  [[nodiscard]] std::size_t plans() const { return plans_; }
  // The changes that are not disconnections.
  [[nodiscard]] std::size_t connections() const { return connections_; }
  [[nodiscard]] SpineId spine(int index) const;
  [[nodiscard]] Circuit circuit(Link link) const {
    return {spine(link.spine), TorId(link.src), TorId(link.dst)};
  }
  // Static, rotor or packet switches, by their own numbers.
  [[nodiscard]] LinkFaults dead_spines(std::initializer_list<int> spines) const;
  [[nodiscard]] bool has(Link link) const { return wiring_.has(circuit(link)); }
  [[nodiscard]] std::int64_t circuits(int src, int dst) const;
  [[nodiscard]] std::string explain(int src, int dst) const {
    return planner_->explain(now_, TorId(src), TorId(dst)).text;
  }

 private:
  [[nodiscard]] std::vector<Circuit> circuits_of_links(const std::vector<Link>& links) const;
  void give_claims();
  void step();
  void check_equipment() const;

  Fabric fabric_;
  Judging judging_;
  Cabling cabling_{fabric_};
  Duration dark_time_ = fabric_.demand_aware.reconfiguration;
  Time now_ = kStart;
  Time next_plan_ = kStart;
  std::vector<DemandRow> rows_;
  Wiring wiring_;
  Intents intents_{fabric_, wiring_};
  Claims claims_;
  std::unique_ptr<Planner> planner_;
  std::vector<TimedStage> stages_;
  std::size_t connections_ = 0;
  std::size_t plans_ = 0;
  std::deque<std::pair<Time, Circuit>> lighting_;
};

}  // namespace heliostat
