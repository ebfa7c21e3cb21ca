#include "runtime/cluster/budget_fit.h"

#include "fabric/toml_file.h"
#include "protocol/report_routes.h"
#include "protocol/row_life.h"

namespace heliostat {
namespace {

struct BudgetShortfall {
  std::int64_t needed = 0;
  std::optional<Duration> stale_after;  // The least with which the budget would do.
};

std::optional<BudgetShortfall> shortfall_of(const Fabric& fabric, std::int64_t packet_budget) {
  if (packet_budget == 0) return std::nullopt;
  const std::int64_t needed = budget_for_rows(fabric, fabric.control.stale_after);
  if (needed <= packet_budget) return std::nullopt;
  return BudgetShortfall{needed, least_row_life(fabric, packet_budget)};
}

// Whether hosts still hear their collectors and switches in time when every connection is at its slowest.
bool peers_seem_alive(const Fabric& fabric, const PacketBudget& budget) {
  using enum Role;
  const auto wait = [&](Role one, Role other) { return Pace(budget, fabric, one, other).longest_gap(); };
  const Duration to_switch =
      budget.gateways > 0 ? wait(kTor, kGateway) + wait(kGateway, kSwitch) : wait(kTor, kSwitch);
  return wait(kTor, kCollector) <= longest_silence(fabric.control) &&
         2 * to_switch <= fabric.control.quiet_after;
}

std::optional<BudgetShortfall> shortfall_of_any_role(const Fabric& fabric, PacketBudget budget) {
  const std::optional<BudgetShortfall> of_leader = shortfall_of(fabric, budget.per_second);
  if (peers_seem_alive(fabric, budget)) return of_leader;
  // Hosts are more patient with their collectors once rows may grow older.
  Fabric patient = fabric;
  std::optional<Duration> enough = of_leader ? of_leader->stale_after : std::nullopt;
  patient.control.stale_after = enough.value_or(fabric.control.stale_after);
  if (!peers_seem_alive(patient, budget)) enough.reset();
  if (of_leader) budget.per_second = of_leader->needed;
  while (!peers_seem_alive(fabric, budget)) budget.per_second += 1 + (budget.per_second / 100);
  return BudgetShortfall{budget.per_second, enough};
}

std::string explain_shortfall(const BudgetShortfall& shortfall, const Fabric& fabric,
                              std::int64_t packet_budget, std::string_view remedy) {
  const std::optional<Duration> enough = shortfall.stale_after;
  return fmt::format(
      "{} packets a second are too few for this cluster's heartbeats and the demand of {} ToRs. {} {} or "
      "more{}",
      packet_budget, fabric.tors, remedy, shortfall.needed,
      enough ? fmt::format(", or set control.stale_after_ms to {} or more", *enough / 1ms) : "");
}

}  // namespace

Result<> fit_to_budget(Fabric& fabric, const std::filesystem::path& fabric_file, const PacketBudget& budget) {
  const std::optional<BudgetShortfall> shortfall = shortfall_of_any_role(fabric, budget);
  if (!shortfall) return {};
  const TomlFile file =
      HELIO_TRY(fabric_file.empty() ? TomlFile::parse("", "") : TomlFile::load(fabric_file));
  if (!shortfall->stale_after || file.root()["control"]["stale_after_ms"].present())
    return bad_input("{}", explain_shortfall(*shortfall, fabric, budget.per_second, "Give --packet-budget"));
  fabric.control.stale_after = *shortfall->stale_after;
  return {};
}

Result<> check_budget(const Fabric& fabric, const PacketBudget& budget) {
  const std::optional<BudgetShortfall> shortfall = shortfall_of_any_role(fabric, budget);
  if (!shortfall) return {};
  return bad_input(
      "{}", explain_shortfall(*shortfall, fabric, budget.per_second, "Set packet_budget in cluster.toml to"));
}

Result<> check_budget_after_growth(const Fabric& present, const Fabric& next, std::int64_t packet_budget) {
  const std::optional<BudgetShortfall> shortfall = shortfall_of(next, packet_budget);
  if (!shortfall || shortfall_of(present, packet_budget)) return {};
  return bad_input(
      "nothing was applied: {}, and run `heliostat cluster restart` first",
      explain_shortfall(*shortfall, next, packet_budget, "Set packet_budget in cluster.toml to"));
}

}  // namespace heliostat
