#include "control/controller/requests/fabric_requests.h"

#include <algorithm>
#include <charconv>
#include <set>

#include "fabric/fabric_file.h"
#include "fabric/growth.h"

namespace heliostat {

namespace {

constexpr std::size_t kMostGrowths = 8;
constexpr std::string_view kHowToCancel =
    "To withdraw the growth, apply the present fabric.toml with --cancel-growth";

constexpr std::string_view kSpinesSetting = "demand_aware.spines";

std::uint64_t number_in(const ApplyFabric& request, std::string_view name, std::uint64_t if_absent) {
  const std::string text = value_of(request.settings, name);
  std::uint64_t number = if_absent;
  std::ignore = std::from_chars(text.data(), text.data() + text.size(), number);
  return number;
}

// The size that it asks for, which need not be larger.
Growth growth_of(const ApplyFabric& request, const Fabric& running) {
  return {number_in(request, "tors", 0), request.fabric_file,
          number_in(request, kSpinesSetting, running.demand_aware.spines)};
}

bool is_beyond(const Growth& growth, std::uint64_t tors, std::uint64_t spines) {
  const std::uint64_t own_spines = growth.spines_or(spines);
  return growth.tors >= tors && own_spines >= spines && (growth.tors > tors || own_spines > spines);
}

bool is_beyond(const Growth& growth, const Fabric& fabric) {
  return is_beyond(growth, fabric.tors, fabric.demand_aware.spines);
}

auto same_size_as(const Growth& growth, const Fabric& present) {
  return [&growth, spines = present.demand_aware.spines](const Growth& other) {
    return other.tors == growth.tors && other.spines_or(spines) == growth.spines_or(spines);
  };
}

// How many pairs the drains leave with no static or rotor path after the growth.
Result<std::uint64_t> pairs_stranded(const Site& site, PathCounts& counts, const Growth& growth,
                                     const DrainSet& drains) {
  if (growth.tors == site.fabric.tors) return 0;  // The always-on wiring stays as it is.
  if (growth.fabric_file.empty() &&
      std::ranges::none_of(drains.parts, [&](const Drain& part) { return takes_paths(site.fabric, part); }))
    return 0;
  return counts.cut_off_after(growth, drains);
}

// A host whose ToRs are all drained may be off, and a growth deals the ToRs out anew. Returns the layout that
// would give such a host a ToR that is not drained. The cluster may pass through any of the sizes ahead.
std::optional<Layout> layout_that_needs(HostId host, const Site& site, const std::vector<Growth>& ahead,
                                        const DrainSet& drains) {
  std::set<std::size_t> sizes{site.layout.tors};
  for (const Growth& growth : ahead) sizes.insert(growth.tors);
  bool may_be_off = false;
  for (const std::size_t tors : sizes) {
    const Layout layout = grown_layout(site.layout, site.real_tors, tors);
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
  if (*growth.spines > kMaxDemandAwareSpines)
    return bad_input("a fabric has at most {} demand-aware spines", kMaxDemandAwareSpines);
  if (const std::uint64_t pairs = HELIO_TRY(pairs_stranded(site, counts, growth, drains)); pairs > 0) {
    return bad_input(
        "nothing was applied: with {} ToRs the static and rotor wiring differs, and the drains would leave "
        "{} pairs "
        "with no path. Undrain first",
        growth.tors, pairs);
  }
  std::erase_if(ahead, same_size_as(growth, site.fabric));
  if (ahead.size() == kMostGrowths)
    return bad_input(
        "the log is ready for {} other sizes. Restart the cluster with one of them first, or give "
        "--cancel-growth",
        kMostGrowths);
  std::vector<Growth> with = ahead;
  with.push_back(std::move(growth));
  for (const HostId host : site.layout.all_hosts()) {
    if (const std::optional<Layout> larger = layout_that_needs(host, site, with, drains)) {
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
  const Growth growth = growth_of(request, running);
  if (!is_beyond(growth, running)) return changes;
  std::erase_if(changes, [&](const Setting& each) {
    return each.name == "tors" || each.name == kSpinesSetting ||
           (growth.tors > running.tors && each.name.ends_with(".matchings"));
  });
  return changes;
}

// Spines are numbered by kind, so only demand-aware ones can be added without giving others new numbers.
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

// An added switch counts only once more than half of those before it accept the leader.
Result<> check_switches_can_be_added(const Fabric& fabric, const DrainSet& drains) {
  const auto drained = static_cast<std::size_t>(std::ranges::count_if(
      fabric.spines(SpineKind::kDemandAware), [&](SpineId spine) { return drains.has({.spine = spine}); }));
  if (drained == 0 || 2 * drained < fabric.demand_aware.spines) return {};
  return bad_input(
      "nothing was applied: {} of the {} demand-aware spines are drained and may be off, but more than half "
      "must "
      "run for new ones to join. Undrain first",
      drained, fabric.demand_aware.spines);
}

}  // namespace

std::string size_in_words(const Growth& growth, const Fabric& present) {
  return *growth.spines > present.demand_aware.spines
             ? fmt::format("{} ToRs and {} demand-aware spines", growth.tors, *growth.spines)
             : fmt::format("{} ToRs", growth.tors);
}

std::vector<Growth> growths_ahead(const CommittedFacts& facts) {
  std::vector<Growth> ahead = acknowledged_growths(facts);
  std::erase_if(
      ahead, [&](const Growth& growth) { return !is_beyond(growth, facts.shape.tors, facts.shape.spines); });
  return ahead;
}

Result<FabricEntry> fabric_entry(const Site& site, PathCounts& counts, const CommittedState& state,
                                 RequestId id, const ApplyFabric& request) {
  const Growth growth = growth_of(request, state.fabric());
  const std::uint64_t spines = state.fabric().demand_aware.spines;
  FabricEntry entry{.request = id, .tors = growth.tors};
  if (!request.cancels_growths) entry.growths = growths_ahead(state.facts());
  if (entry.tors < state.fabric().tors)
    return bad_input("it has {} ToRs, and the cluster {}. A cluster cannot shrink, but ToRs can be drained",
                     entry.tors, state.fabric().tors);
  if (*growth.spines < spines) {
    return bad_input(
        "it has {} demand-aware spines, and the cluster {}. A cluster cannot shrink, but spines can be "
        "drained",
        *growth.spines, spines);
  }
  HELIO_TRY(check_fixed_keys(site, state.fabric(), request));
  HELIO_TRY(check_absent_tors(state, request));
  std::ranges::copy_if(request.settings, std::back_inserter(entry.settings), changes_live, &Setting::name);
  HELIO_TRY(with_settings(state.fabric(), entry.settings));
  if (!is_beyond(growth, state.fabric())) return entry;
  if (request.cancels_growths)
    return bad_input("nothing was applied, as the file is a growth. {}", kHowToCancel);
  if (state.version() < newest_version())
    return bad_input(
        "nothing was applied: a cluster cannot grow during an upgrade. Run `heliostat cluster finalize` "
        "first");
  if (*growth.spines > spines) HELIO_TRY(check_switches_can_be_added(site.fabric, state.facts().drains));
  HELIO_TRY(add_growth(site, counts, state.facts().drains, growth, entry.growths));
  HELIO_TRY(check_new_absences(state.facts().drains, request));
  return entry;
}

RestoredGrowths restore_growths(const Site& site, PathCounts& counts, const CommittedFacts& facts,
                                const DrainSet& drains, const std::vector<Growth>& saved) {
  RestoredGrowths restored;
  std::vector<Growth> ahead = growths_ahead(facts);
  for (const Growth& growth : saved) {
    if (!is_beyond(growth, site.fabric) || std::ranges::any_of(ahead, same_size_as(growth, site.fabric)))
      continue;
    if (add_growth(site, counts, drains, growth, ahead)) {
      restored.added.push_back(growth);
    } else {
      restored.left_out.push_back(growth);
    }
  }
  return restored;
}

// The client saves the whole file once it is done, so all of the file must still hold.
OperatorReply fabric_outcome(const CommittedState& state, const ApplyFabric& request) {
  if (!changes_asked_for(state.fabric(), request).empty() || !check_absent_tors(state, request))
    return {.outcome = Outcome::kReplaced, .text = "a later request or restart has changed the fabric again"};
  const Growth growth = growth_of(request, state.fabric());
  const std::vector<Growth> ahead = growths_ahead(state.facts());
  const std::ptrdiff_t own = std::ranges::count_if(ahead, same_size_as(growth, state.fabric()));
  if (request.cancels_growths && own < std::ssize(ahead))
    return {.outcome = Outcome::kReplaced, .text = "a later request has made the log ready for another size"};
  if (!is_beyond(growth, state.fabric())) return {};
  const std::string size = size_in_words(growth, state.fabric());
  if (own == 0) {
    return {.outcome = Outcome::kReplaced,
            .text = fmt::format("the log is no longer ready for {}. Apply the file under a new request id",
                                size)};
  }
  return {.text = fmt::format("to have {}, stop the whole cluster, make this file the fabric.toml of every "
                              "machine, and start it again",
                              size)};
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
    const std::optional<Layout> larger = layout_that_needs(host, site, ahead, drains);
    // An earlier release may have let a host get that way.
    if (!larger || layout_that_needs(host, site, ahead, facts.drains)) continue;
    return bad_input(
        "{} would count as drained and may be off, but the log is ready to grow, and {}. Restart the cluster "
        "with that size first, or leave one of that host's present ToRs undrained. {}",
        node_of(host).name(), describe_share(host, *larger), kHowToCancel);
  }
  return {};
}

bool weighs_growth(const Site& site, const CommittedFacts& facts, const OperatorRequest& request) {
  if (const auto* apply = std::get_if<ApplyFabric>(&request.body))
    return number_in(*apply, "tors", 0) > site.fabric.tors &&
           !(facts.drains.empty() && apply->fabric_file.empty());
  if (std::holds_alternative<Restore>(request.body)) return true;  // It may bring growths and drains.
  return std::holds_alternative<SetDrained>(request.body) && !growths_ahead(facts).empty();
}

}  // namespace heliostat
