#include "planner/support/rig.h"

#include <boost/range/algorithm_ext/erase.hpp>
#include "base/check.h"
#include "planner/support/exact_bound.h"

namespace heliostat {

Fabric fabric_of(std::size_t tors, std::size_t spines) {
  Fabric fabric;
  fabric.tors = tors;
  fabric.demand_aware.spines = spines;
  return fabric;
}

Fabric without_fillers(Fabric fabric) {
  fabric.data_plane.relay_over_circuits = false;
  return fabric;
}

Rig::Rig(Fabric fabric, const std::vector<Link>& lit, Judging judging)
    : fabric_(std::move(fabric)), judging_(std::move(judging)), wiring_(fabric_) {
  for (const TorId src : id_range<TorId>(0, fabric_.tors)) rows_.push_back({src, Rate(), fabric_.buffer});
  for (const Link& link : lit) {
    wiring_.apply({spine(link.spine), TorId(link.src), TorId(link.dst)});
    if (fabric_.demand_aware.duplex) wiring_.apply({spine(link.spine), TorId(link.dst), TorId(link.src)});
  }
  planner_ = prepare_planner(fabric_, judging_)(wiring_, now_);
}

void Rig::demand(int src, int dst, Rate rate) {
  DemandRow row = rows_[static_cast<std::size_t>(src)];
  boost::remove_erase_if(row.pairs, [&](const PairDemand& pair) { return pair.dst == TorId(dst); });
  if (rate > Rate()) row.pairs.push_back({TorId(dst), rate});
  std::ranges::sort(row.pairs, {}, &PairDemand::dst);
  report(row);
}

void Rig::report(std::span<const DemandRow> rows) {
  std::vector<RowView> views;
  for (const DemandRow& row : rows) {
    HELIO_CHECK(row.view().well_formed());
    rows_[row.src.value] = row;
    views.push_back(row.view());
  }
  planner().set_demand(now_, views);
}

void Rig::target(const std::vector<Link>& links) {
  std::vector<Change> changes;
  changes.reserve(links.size());
  for (const Link& link : links) changes.push_back({spine(link.spine), TorId(link.src), TorId(link.dst)});
  intents_.add(0, changes, true);
  withhold_steps(false);
}

void Rig::withhold_steps(bool withheld) {
  std::vector<StepClaim> steps;
  for (const auto& [change, step, state] : intents_.open()) {
    steps.push_back({change, intents_.asked_at(change.spine, change.src),
                     withheld && intents_.waits(change.spine, change.src)});
  }
  claims_.steps = {std::make_shared<const std::vector<StepClaim>>(std::move(steps))};
  give_claims();
}

void Rig::cancel_steps() {
  intents_.clear();
  ++claims_.schedule;
  withhold_steps(false);
}

void Rig::pin(const std::vector<Link>& links, bool inherited) {
  claims_.locks = std::make_shared<const Locks>(Locks{circuits_of_links(links)});
  claims_.inherited = inherited;
  give_claims();
}

void Rig::pause(bool paused) {
  claims_.paused = paused;
  give_claims();
}

void Rig::drain(DrainSet drains) {
  claims_.drains = std::move(drains);
  give_claims();
}

void Rig::restart(SpineId spine) {
  claims_.restart = {spine, now_};
  give_claims();
}

void Rig::let_go(const std::vector<Link>& links) {
  claims_.let_go = circuits_of_links(links);
  give_claims();
}

std::vector<Circuit> Rig::circuits_of_links(const std::vector<Link>& links) const {
  std::vector<Circuit> all;
  all.reserve(links.size());
  for (const Link& link : links) all.push_back(circuit(link));
  return all;
}

void Rig::give_claims() {
  ++claims_.version;
  claims_.at = now_;
  planner().claim(std::make_shared<const Claims>(claims_));
  claims_.inherited = false;
}

Planner& Rig::planner() {
  next_plan_ = now_;
  return *planner_;
}

void Rig::fail_over() {
  intents_.clear();
  claims_ = {};
  planner_ = prepare_planner(fabric_, judging_)(wiring_, now_);
  report(std::vector(rows_));
}

void Rig::run(Duration span) {
  for (const Time end = now_ + span; now_ < end; now_ += 100us) step();
}

std::size_t Rig::changes() const {
  std::size_t total = 0;
  for (const TimedStage& each : stages_) total += each.stage.changes.size();
  return total;
}

SpineId Rig::spine(int index) const {
  return SpineId(fabric_.first_spine(SpineKind::kDemandAware) + static_cast<std::size_t>(index));
}

LinkFaults Rig::dead_spines(std::initializer_list<int> spines) const {
  LinkFaults faults;
  for (const int spine : spines) faults.push_back({SpineId(spine), TorId(0), TorId(fabric_.tors - 1)});
  return faults;
}

std::int64_t Rig::circuits(int src, int dst) const { return circuits_of(wiring_, TorId(src), TorId(dst)); }

void Rig::step() {
  for (; !lighting_.empty() && lighting_.front().first <= now_; lighting_.pop_front()) {
    planner().observe(seen::Lit{{lighting_.front().second}});
  }
  if (now_ < next_plan_) return;
  Plan plan = planner_->plan(now_);
  ++plans_;
  next_plan_ = plan.next;
  if (plan.stage.changes.empty()) return;
  for (const Change& change : plan.stage.changes) {
    HELIO_CHECK(change.well_formed());
    wiring_.apply(change);
    if (change.dst == kNoTor) continue;
    ++connections_;
    lighting_.emplace_back(now_ + dark_time_, Circuit{change.spine, change.src, change.dst});
  }
  intents_.staged(plan.stage.changes);
  stages_.push_back({now_, std::move(plan.stage)});
  if (fabric_.demand_aware.duplex || !cabling_.plain()) check_equipment();
}

void Rig::check_equipment() const {
  IdVector<BundleId, std::size_t> used(cabling_.bundle_count());
  for (const Circuit& each : wiring_.circuits()) {
    HELIO_CHECK(!fabric_.demand_aware.duplex || wiring_.has({each.spine, each.dst, each.src}));
    HELIO_CHECK(++used[cabling_.bundle(each)] <= cabling_.capacity(cabling_.bundle(each)));
  }
}

}  // namespace heliostat
