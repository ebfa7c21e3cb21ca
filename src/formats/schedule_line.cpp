#include "formats/schedule_line.h"

#include <set>

#include "formats/schedule_file.h"
#include "formats/text/fields.h"

namespace heliostat {
namespace {

using simdjson::dom::element;

enum class HeaderKey : std::uint8_t { kVersion, kStaged, kPlannerShards };
constexpr auto enum_names(HeaderKey) {
  return std::to_array<std::string_view>({"version", "staged", "planner_shards"});
}

enum class LineKey : std::uint8_t { kAt, kSpine, kConnect, kDisconnect, kStage, kBlackout };
constexpr auto enum_names(LineKey) {
  return std::to_array<std::string_view>({"at_us", "spine", "connect", "disconnect", "stage", "blackout"});
}

template <NamedEnum K>
using ValuesByKey = EnumArray<K, std::optional<element>>;

template <NamedEnum K>
Result<ValuesByKey<K>> values_by_key(simdjson::dom::object object) {
  ValuesByKey<K> values;
  for (const auto [name, value] : object) {
    const Result<K> key = parse_enum<K>(name);
    if (!key)
      return bad_input("unknown key {}; the keys are {}", in_quotes(name), fmt::join(enum_names(K{}), ", "));
    if (values[*key]) return bad_input("the key {} stands twice", in_quotes(name));
    values[*key] = value;
  }
  return values;
}

Result<std::int64_t> whole_number(element value, std::string_view what, std::int64_t highest) {
  Result<std::int64_t> number = json_whole(value, highest);
  if (!number) return bad_input("{}: {}", what, number.error().message);
  return number;
}

Result<bool> flag(const std::optional<element>& value, std::string_view key) {
  bool set = false;
  if (value && value->get(set) != simdjson::SUCCESS) return bad_input("{} must be true or false", key);
  return set;
}

Result<SpineId> demand_aware_spine(element value, const Fabric& fabric) {
  const auto spine = static_cast<std::size_t>(HELIO_TRY(whole_number(value, "spine", INT32_MAX)));
  const std::size_t first = fabric.first_spine(SpineKind::kDemandAware);
  if (spine >= first && spine < fabric.spine_count()) return SpineId(spine);
  if (fabric.demand_aware.spines == 0) return bad_input("the fabric has no demand-aware spines");
  return bad_input("spine {} is not demand-aware; those are {} to {}", spine, first,
                   fabric.spine_count() - 1);
}

Result<std::vector<ScheduleLine::Pair>> pairs(const std::optional<element>& value, std::string_view key,
                                              std::size_t tors) {
  std::vector<ScheduleLine::Pair> found;
  if (!value) return found;
  const auto misshapen = [&] { return bad_input("{} must be a list of [src, dst] pairs", key); };
  simdjson::dom::array list;
  if (value->get(list) != simdjson::SUCCESS) return misshapen();
  found.reserve(list.size());
  const auto last_tor = static_cast<std::int64_t>(tors) - 1;
  for (const element item : list) {
    simdjson::dom::array ends;
    if (item.get(ends) != simdjson::SUCCESS || ends.size() != 2) return misshapen();
    const TorId src(HELIO_TRY(whole_number(ends.at(0).value_unsafe(), "ToR", last_tor)));
    const TorId dst(HELIO_TRY(whole_number(ends.at(1).value_unsafe(), "ToR", last_tor)));
    found.push_back({src, dst});
  }
  return found;
}

}  // namespace

Result<ScheduleHeader> parse_schedule_header(simdjson::dom::object object) {
  element version;
  if (object["version"].get(version) != simdjson::SUCCESS) {
    return bad_input(R"(the first line must be a header, such as {{"version": 1, "staged": false}})");
  }
  if (const auto number = HELIO_TRY(whole_number(version, "version", INT32_MAX));
      number != kScheduleVersion) {
    return bad_input("the file has version {}, and this program reads version {}", number, kScheduleVersion);
  }
  const auto values = HELIO_TRY(values_by_key<HeaderKey>(object));
  const bool staged = HELIO_TRY(flag(values[HeaderKey::kStaged], "staged"));
  HELIO_TRY(
      flag(values[HeaderKey::kPlannerShards], "planner_shards"));  // Written by 0.4.0, and of no effect.
  return ScheduleHeader{staged};
}

Result<ScheduleLine> parse_schedule_line(simdjson::dom::object object, const Fabric& fabric) {
  const auto values = HELIO_TRY(values_by_key<LineKey>(object));
  if (!values[LineKey::kAt]) return bad_input("at_us is missing");
  if (!values[LineKey::kSpine] &&
      (values[LineKey::kConnect] || values[LineKey::kDisconnect] || !values[LineKey::kStage])) {
    return bad_input("spine is missing");
  }
  ScheduleLine line;
  line.at = 1us * HELIO_TRY(whole_number(*values[LineKey::kAt], "at_us", whole_us(kMaxScheduleLength)));
  if (values[LineKey::kStage])
    line.stage = HELIO_TRY(whole_number(*values[LineKey::kStage], "stage", INT64_MAX));
  if (values[LineKey::kSpine]) line.spine = HELIO_TRY(demand_aware_spine(*values[LineKey::kSpine], fabric));
  line.blackout = HELIO_TRY(flag(values[LineKey::kBlackout], "blackout"));
  line.connect = HELIO_TRY(pairs(values[LineKey::kConnect], "connect", fabric.tors));
  line.disconnect = HELIO_TRY(pairs(values[LineKey::kDisconnect], "disconnect", fabric.tors));
  return line;
}

Result<Schedule> parse_shown_wiring(simdjson::dom::array spines, const Fabric& fabric) {
  Schedule schedule{.steps = std::vector<ScheduleStep>(1)};
  std::set<SpineId> seen;
  for (const element item : spines) {
    element number;
    element committed;
    if (item["spine"].get(number) != simdjson::SUCCESS ||
        item["committed"].get(committed) != simdjson::SUCCESS)
      return bad_input("each of the spines needs the keys spine and committed");
    const SpineId spine = HELIO_TRY(demand_aware_spine(number, fabric));
    if (!seen.insert(spine).second) return bad_input("spine {} stands twice", spine);
    if (committed.is_null()) return bad_input("no leader could say what was committed when this was shown");
    Matching matching(fabric.tors);
    const std::vector<ScheduleLine::Pair> circuits = HELIO_TRY(pairs(committed, "committed", fabric.tors));
    for (const auto& [src, dst] : circuits) {
      if (src == dst) return bad_input("spine {}: ToR {} cannot be joined to itself", spine, src);
      if (matching.dst_of(src) != kNoTor || matching.connect(src, dst) != kNoTor)
        return bad_input("spine {}: [{}, {}] shares a port with an earlier circuit", spine, src, dst);
    }
    for (const TorId src : matching.tors())
      schedule.steps.front().stage.changes.push_back({spine, src, matching.dst_of(src)});
  }
  return schedule;
}

}  // namespace heliostat
