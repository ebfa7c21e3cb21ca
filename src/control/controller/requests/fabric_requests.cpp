#include "control/controller/requests/fabric_requests.h"

#include <algorithm>
#include <charconv>
#include <set>

#include "fabric/fabric_file.h"

namespace heliostat {

namespace {

constexpr std::size_t kMostGrowths = 8;
constexpr std::string_view kHowToCancel =
    "To withdraw the growth, apply the present fabric.toml with --cancel-growth";

std::uint64_t tors_of(const ApplyFabric& request) {
  const std::string text = value_of(request.settings, "tors");
  std::uint64_t tors = 0;
  std::ignore = std::from_chars(text.data(), text.data() + text.size(), tors);
  return tors;
}

// How many pairs the drains leave with no static or rotor path after the growth.
Result<std::uint64_t> pairs_stranded(const Site& site, PathCounts& counts, const Growth& growth,
                                     const DrainSet& drains) {
  if (growth.fabric_file.empty() &&
      std::ranges::none_of(drains.parts, [&](const Drain& part) { return takes_paths(site.fabric, part); }))
    return 0;
  return counts.cut_off_after(growth, drains);
}

// A host whose ToRs are all drained may be off, and a growth deals the ToRs out anew. Returns the layout that
// would give such a host a ToR that is not drained. The cluster may pass through any of the sizes ahead.
std::optional<Layout> layout_that_needs(HostId host, Layout layout, const std::vector<Growth>& ahead,
                                        const DrainSet& drains) {
  std::set<std::size_t> sizes{layout.tors};
  for (const Growth& growth : ahead) sizes.insert(growth.tors);
  bool may_be_off = false;
  for (const std::size_t tors : sizes) {
    layout.tors = tors;
    const bool drained =
        std::ranges::all_of(layout.tors_of(host), [&](TorId tor) { return drains.has({.tor = tor}); });
    if (std::exchange(may_be_off, drained) && !drained) return layout;
  }
  return std::nullopt;
}

std::string describe_share(HostId host, const Layout& layout) {
  return fmt::format("with {} ToRs it would serve ToRs {} to {}", layout.tors, layout.first_tor(host),
                     layout.end_tor(host).value - 1);
}

Result<> add_growth(const Site& site, PathCounts& counts, const DrainSet& drains, Growth growth,
                    std::vector<Growth>& ahead) {
  if (growth.tors > kMaxTors) return bad_input("a fabric has at most {} ToRs", kMaxTors);
  if (site.fabric.demand_aware.needs_cabling(growth.tors)) {
    return bad_input(
        "nothing was applied: {} ToRs would need another cabling, which the committed circuits may not fit",
        growth.tors);
  }
  if (const std::uint64_t pairs = HELIO_TRY(pairs_stranded(site, counts, growth, drains)); pairs > 0) {
    return bad_input(
        "nothing was applied: with {} ToRs the static and rotor wiring differs, and the drains would leave "
        "{} pairs "
        "with no path. Undrain first",
        growth.tors, pairs);
  }
  std::erase_if(ahead, [&](const Growth& other) { return other.tors == growth.tors; });
  if (ahead.size() == kMostGrowths)
    return bad_input(
        "the log is ready for {} other sizes. Restart the cluster with one of them first, or give "
        "--cancel-growth",
        kMostGrowths);
  std::vector<Growth> with = ahead;
  with.push_back(std::move(growth));
  for (const HostId host : site.layout.all_hosts()) {
    if (const std::optional<Layout> larger = layout_that_needs(host, site.layout, with, drains)) {
      return bad_input(
          "nothing was applied: {} is drained and may be off, but {}. Start it and undrain first",
          node_of(host).name(), describe_share(host, *larger));
    }
  }
  ahead = std::move(with);
  return {};
}

// Those that differ from the running ones, but for what a growth itself changes.
std::vector<Setting> changes_asked_for(const Fabric& running, const ApplyFabric& request) {
  std::vector<Setting> changes = settings_unlike(request.settings, list_settings(running));
  if (tors_of(request) > running.tors) {
    std::erase_if(changes, [](const Setting& each) {
      return each.name == "tors" || each.name == kClassSetting || each.name.ends_with(".matchings");
    });
  }
  return changes;
}

// No key can be made for a process that the cluster did not begin with.
bool needs_other_processes(const Site& site, const Setting& change) {
  if (change.name != "packet.gbps") return change.name.ends_with(".spines");
  return site.layout.emulated() && (!site.fabric.packet.exists() || change.value == "0");
}

Result<> check_fixed_keys(const Site& site, const Fabric& running, const ApplyFabric& request) {
  std::vector<std::string> fixed;
  std::string_view advice = "To change such a key, edit fabric.toml on every machine and restart the cluster";
  const std::vector<Setting> before = list_settings(running);
  for (const Setting& change : changes_asked_for(running, request)) {
    if (changes_live(change.name)) continue;
    fixed.push_back(
        fmt::format("{} from {} to {}", change.name, value_of(before, change.name), change.value));
    if (needs_other_processes(site, change))
      advice = "That would add or remove switch processes, so make a new cluster for it";
  }
  if (fixed.empty()) return {};
  return bad_input(
      "nothing was applied, as a running cluster cannot change {}. A key that the file leaves out has its "
      "default. {}",
      fmt::join(fixed, ", "), advice);
}

// Only a new log reads `absent_tors`, so a change of it would have no effect unless the drains agree already.
// The ToRs that a growth adds are new too.
Result<> check_absent_tors(const CommittedState& state, const ApplyFabric& request) {
  for (const auto [tor, absent] : request.absences) {
    if (tor >= state.fabric().tors || state.facts().drains.has({.tor = TorId(tor)}) == absent) continue;
    return bad_input(
        "nothing was applied: absent_tors {} has ToR {}, which is {}drained. That key counts only at the "
        "first start, so run `heliostat {}drain --tor {}` first",
        absent ? "now" : "no longer", tor, absent ? "not " : "", absent ? "" : "un", tor);
  }
  return {};
}

Result<> check_new_absences(DrainSet drains, const ApplyFabric& request) {
  for (const auto [tor, absent] : request.absences) drains.set({.tor = TorId(tor)}, absent);
  if (drains.parts.size() <= kMostDrains) return {};
  return bad_input("nothing was applied: with its absent ToRs, more than {} parts would be drained",
                   kMostDrains);
}

}  // namespace

std::vector<Growth> growths_ahead(const CommittedFacts& facts) {
  std::vector<Growth> ahead = facts.growths;
  // Earlier formats have only the size, of only the last.
  if (std::ranges::count(ahead, facts.tors_applied, &Growth::tors) == 0)
    ahead.push_back({facts.tors_applied});
  std::erase_if(ahead, [&](const Growth& growth) { return growth.tors <= facts.shape.tors; });
  return ahead;
}

Result<FabricEntry> fabric_entry(const Site& site, PathCounts& counts, const CommittedState& state,
                                 RequestId id, const ApplyFabric& request) {
  FabricEntry entry{.request = id, .tors = tors_of(request)};
  if (!request.cancels_growths) entry.growths = growths_ahead(state.facts());
  if (entry.tors < state.fabric().tors)
    return bad_input("it has {} ToRs, and the cluster {}. A cluster cannot shrink, but ToRs can be drained",
                     entry.tors, state.fabric().tors);
  const bool grows = entry.tors > state.fabric().tors;
  HELIO_TRY(check_fixed_keys(site, state.fabric(), request));
  HELIO_TRY(check_absent_tors(state, request));
  std::ranges::copy_if(request.settings, std::back_inserter(entry.settings), changes_live, &Setting::name);
  HELIO_TRY(with_settings(state.fabric(), entry.settings));
  if (!grows) return entry;
  const Growth growth{entry.tors, request.fabric_file};
  HELIO_TRY(add_growth(site, counts, state.facts().drains, growth, entry.growths));
  HELIO_TRY(check_new_absences(state.facts().drains, request));
  return entry;
}

RestoredGrowths restore_growths(const Site& site, PathCounts& counts, const CommittedFacts& facts,
                                const DrainSet& drains, const std::vector<Growth>& saved) {
  RestoredGrowths restored;
  std::vector<Growth> ahead = growths_ahead(facts);
  for (const Growth& growth : saved) {
    if (growth.tors <= site.fabric.tors || std::ranges::count(ahead, growth.tors, &Growth::tors) > 0)
      continue;
    if (add_growth(site, counts, drains, growth, ahead)) {
      restored.added.push_back(growth);
    } else {
      restored.left_out.push_back(growth.tors);
    }
  }
  return restored;
}

// The client saves the whole file once it is done, so all of the file must still hold.
OperatorReply fabric_outcome(const CommittedState& state, const ApplyFabric& request) {
  if (!changes_asked_for(state.fabric(), request).empty() || !check_absent_tors(state, request))
    return {.outcome = Outcome::kReplaced, .text = "a later request or restart has changed the fabric again"};
  const std::uint64_t tors = tors_of(request);
  const std::vector<Growth> ahead = growths_ahead(state.facts());
  const std::ptrdiff_t own = std::ranges::count(ahead, tors, &Growth::tors);
  if (request.cancels_growths && own < std::ssize(ahead))
    return {.outcome = Outcome::kReplaced, .text = "a later request has made the log ready for another size"};
  if (tors <= state.fabric().tors) return {};
  if (own == 0) {
    return {.outcome = Outcome::kReplaced,
            .text = fmt::format(
                "the log is no longer ready for {} ToRs. Apply the file under a new request id", tors)};
  }
  return {.text = fmt::format("to have {} ToRs, stop the whole cluster, make this file the "
                              "fabric.toml of every machine, and start it again",
                              tors)};
}

bool takes_paths(const Fabric& fabric, const Drain& part) {
  return !part.spine || fabric.kind_of(*part.spine) != SpineKind::kDemandAware;
}

Result<> check_growths_allow(const Site& site, PathCounts& counts, const CommittedFacts& facts,
                             const DrainSet& drains, const Drain& added) {
  if (!takes_paths(site.fabric, added)) return {};
  for (const Growth& growth : growths_ahead(facts)) {
    const std::uint64_t pairs = HELIO_TRY(pairs_stranded(site, counts, growth, drains));
    if (pairs == 0) continue;
    return bad_input(
        "the log is ready for {} ToRs, and without {}, {} pairs of those would have no static or rotor path. "
        "{}",
        growth.tors, added.name(), pairs, kHowToCancel);
  }
  return {};
}

Result<> check_hosts_fit_growths(const Site& site, const CommittedFacts& facts, const DrainSet& drains) {
  const std::vector<Growth> ahead = growths_ahead(facts);
  for (const HostId host : site.layout.all_hosts()) {
    const std::optional<Layout> larger = layout_that_needs(host, site.layout, ahead, drains);
    // An earlier release may have let a host get that way.
    if (!larger || layout_that_needs(host, site.layout, ahead, facts.drains)) continue;
    return bad_input(
        "{} would count as drained and may be off, but the log is ready to grow, and {}. Restart the cluster "
        "with that size first, or leave one of that host's present ToRs undrained. {}",
        node_of(host).name(), describe_share(host, *larger), kHowToCancel);
  }
  return {};
}

bool weighs_growth(const Site& site, const CommittedFacts& facts, const OperatorRequest& request) {
  if (const auto* apply = std::get_if<ApplyFabric>(&request.body))
    return tors_of(*apply) > site.fabric.tors && !(facts.drains.empty() && apply->fabric_file.empty());
  if (std::holds_alternative<Restore>(request.body)) return true;  // It may bring growths and drains.
  return std::holds_alternative<SetDrained>(request.body) && !growths_ahead(facts).empty();
}

}  // namespace heliostat
