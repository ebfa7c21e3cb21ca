#include "control/operator/demand_json.h"

#include <boost/unordered/unordered_flat_map.hpp>

#include "control/operator/requests.h"
#include "control/operator/views.h"
#include "fabric/key_units.h"

namespace heliostat {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::size_t kMostCellsAcross = 64;

// A host that has just moved is known to two collectors.
std::vector<RowView> one_row_each(const Site& site, const Survey& survey) {
  std::vector<RowView> rows(site.fabric.tors, {.src = kNoTor});
  for (std::uint32_t index = 0; index < site.layout.collectors; ++index) {
    const auto* view = survey.answer<DemandView>({Role::kCollector, index});
    if (view == nullptr) continue;
    for (const RowView row : view->rows.views()) rows[row.src.value] = row;
  }
  std::erase_if(rows, [](const RowView& row) { return row.src == kNoTor; });
  return rows;
}

Json heaviest_pairs(std::span<const RowView> rows, std::span<const Circuit> lit,
                    const DemandQuestion& question) {
  std::vector<std::tuple<Rate, TorId, TorId>> pairs;
  for (const RowView& row : rows) {
    for (const PairDemand& pair : row.pairs) {
      if (question.concerns(row.src, pair.dst))
        pairs.emplace_back(Rate() - pair.demand().mean(), row.src, pair.dst);
    }
  }
  const std::size_t count = std::min(question.top, pairs.size());
  std::ranges::partial_sort(pairs, pairs.begin() + static_cast<std::ptrdiff_t>(count));
  boost::unordered_flat_map<std::pair<std::uint32_t, std::uint32_t>, int> circuits;
  for (const Circuit& circuit : lit) ++circuits[{circuit.src.value, circuit.dst.value}];
  Json all = Json::array();
  for (const auto& [negated, src, dst] : std::span(pairs).first(count)) {
    all.push_back({{"src", src.value},
                   {"dst", dst.value},
                   {"gbps", in_gbps(Rate() - negated)},
                   {"circuits", circuits[{src.value, dst.value}]}});
  }
  return all;
}

Json circuit_map(std::size_t tors, std::span<const Circuit> lit) {
  const std::size_t tors_per_cell = (tors + kMostCellsAcross - 1) / kMostCellsAcross;
  const std::size_t side = (tors + tors_per_cell - 1) / tors_per_cell;
  std::vector<int> cells(side * side);
  for (const Circuit& circuit : lit)
    ++cells[(circuit.src.value / tors_per_cell * side) + (circuit.dst.value / tors_per_cell)];
  return {{"tors", tors}, {"side", side}, {"tors_per_cell", tors_per_cell}, {"circuits", cells}};
}

Json circuits_concerned(std::span<const Circuit> lit, const DemandQuestion& question) {
  Json all = Json::array();
  for (const auto [spine, src, dst] : lit) {
    if (question.concerns(src, dst))
      all.push_back({{"spine", spine.value}, {"src", src.value}, {"dst", dst.value}});
  }
  return all;
}

Survey demand_survey(const Site& site) {
  Survey survey;
  ask_for_optics(site, survey);
  for (std::uint32_t index = 0; index < site.layout.collectors; ++index)
    survey.ask({Role::kCollector, index}, ReadDemand{});
  return survey;
}

Json demand_json(const Site& site, const Survey& survey, const DemandQuestion& question) {
  const std::vector<RowView> rows = one_row_each(site, survey);
  Rate named;
  Rate spread;
  for (const RowView& row : rows) {
    if (row.src != question.tor.value_or(row.src)) continue;
    spread += row.remainder;
    for (const PairDemand& pair : row.pairs) named += pair.demand().mean();
  }
  std::vector<Circuit> lit;
  Json silent = Json::array();
  for (const SpineId spine : site.fabric.spines(SpineKind::kDemandAware)) {
    const auto* optics = survey.answer<OpticsView>(node_of(spine));
    optics != nullptr ? void(std::ranges::copy(optics->lit, std::back_inserter(lit)))
                      : silent.push_back(spine.value);
  }
  const bool heard =
      question.tor ? std::ranges::count(rows, *question.tor, &RowView::src) > 0 : !rows.empty();
  Json view = {{"pairs", heaviest_pairs(rows, lit, question)},
               {"sent_gbps", heard ? Json(in_gbps(named + spread)) : Json()},
               {"spread_gbps", heard ? Json(in_gbps(spread)) : Json()},
               {"unheard_tors", site.fabric.tors - rows.size()},
               {"unheard_spines", std::move(silent)}};
  if (question.tor) {
    view["circuits"] = circuits_concerned(lit, question);
  } else {
    view["map"] = circuit_map(site.fabric.tors, lit);
  }
  return view;
}

// A cluster may have thousands of hosts, so only those of the racks that are shown are asked.
std::set<TorId> racks_shown(const Json& view, const DemandQuestion& question) {
  std::set<TorId> tors;
  if (question.tor) tors.insert(*question.tor);
  for (const Json& pair : view.at("pairs")) {
    for (const char* end : {"src", "dst"}) tors.emplace(pair.at(end).get<std::uint32_t>());
  }
  return tors;
}

}  // namespace

Result<DemandQuestion> DemandQuestion::of(const Fabric& fabric, std::int64_t top,
                                          std::optional<std::int64_t> tor, bool drops, std::string_view at,
                                          Time date) {
  if (top < 1 || top > kMostPairs) return bad_input("top must be from 1 to {}", kMostPairs);
  if (!drops && !at.empty()) return bad_input("only drops are remembered, so `at` needs `drops`");
  DemandQuestion question{static_cast<std::size_t>(top)};
  if (tor) question.tor = HELIO_TRY(tor_id(fabric, *tor));
  if (drops) question.drops_ago = at.empty() ? 0s : date - HELIO_TRY(past_time(at, date));
  return question;
}

Result<Json> read_demand(const Site& site, const DemandQuestion& question, const Conductor& conduct) {
  if (question.drops_ago) {
    std::set<TorId> tors;
    for (const TorId tor : id_range<TorId>(0, site.fabric.tors)) tors.insert(question.tor.value_or(tor));
    Json drops = HELIO_TRY(read_drops(site, tors, *question.drops_ago, question.top, conduct));
    return Json{{"drops", std::move(drops)}};
  }
  Survey survey = demand_survey(site);
  HELIO_TRY(conduct(survey));
  Json view = demand_json(site, survey, question);
  view["drops"] = HELIO_TRY(read_drops(site, racks_shown(view, question), 0s, question.top, conduct));
  return view;
}

std::string demand_text(const Json& view) {
  if (!view.contains("pairs")) return drops_table(view.at("drops"));
  constexpr auto kRow = "{:>6} {:>6} {:>10} {:>9}\n";
  std::string text = view.at("pairs").empty() ? "" : fmt::format(kRow, "from", "to", "Gb/s", "circuits");
  for (const Json& pair : view.at("pairs")) {
    text += fmt::format(kRow, pair.at("src").dump(), pair.at("dst").dump(),
                        fmt::format("{:.1f}", pair.at("gbps").get<double>()), pair.at("circuits").dump());
  }
  if (!view.at("sent_gbps").is_null()) {
    text += fmt::format(
        "Sent {}: {:.1f} Gb/s, of which {:.1f} is evenly spread, or in pairs too light to name.\n",
        view.contains("circuits") ? "by this ToR" : "in all", view.at("sent_gbps").get<double>(),
        view.at("spread_gbps").get<double>());
  }
  if (view.at("unheard_tors") > 0)
    text += fmt::format("ToRs whose demand is unknown: {}.\n", view.at("unheard_tors").dump());
  if (!view.at("unheard_spines").empty())
    text += fmt::format("Spines whose circuits are unknown: {}.\n", view.at("unheard_spines").dump());
  const Json& drops = view.at("drops");
  if (drops.at("racks_dropping") > 0 || drops.at("unheard_tors") > 0)
    text += "\nOf these racks (--drops asks all):\n" + drops_table(drops);
  return text;
}

}  // namespace heliostat
