#include "control/operator/drop_view.h"

#include "control/operator/health.h"
#include "control/operator/views.h"

namespace heliostat {
namespace {

double gbps_in_window(Bytes bytes) {
  return 8 * static_cast<double>(bytes.value) / static_cast<double>(kDropWindow / 1ns);
}

std::string unheard_sentence(const nlohmann::ordered_json& drops) {
  if (drops.at("unheard_tors") == 0) return "";
  return fmt::format("The drops of {} are unknown: a host does not answer, or does not remember that time.",
                     counted(drops.at("unheard_tors"), "ToR"));
}

}  // namespace

std::vector<RackDrops> dropping_racks(const Survey& survey) {
  std::vector<RackDrops> racks;
  for (const Message& answer : survey.answers() | std::views::values) {
    const auto* record = std::get_if<Record>(&answer);
    if (record != nullptr && record->host && record->host->drops)
      std::ranges::copy(*record->host->drops, std::back_inserter(racks));
  }
  std::ranges::stable_sort(racks, std::greater(), &RackDrops::bytes);
  return racks;
}

double dropped_gbps(std::span<const RackDrops> racks) {
  double gbps = 0;
  for (const RackDrops& rack : racks) gbps += gbps_in_window(rack.bytes);
  return gbps;
}

nlohmann::ordered_json racks_json(std::span<const RackDrops> racks, std::size_t top) {
  auto all = nlohmann::ordered_json::array();
  for (const auto& [tor, bytes, as_receiver] : racks | std::views::take(top)) {
    all.push_back({{"tor", tor.value},
                   {"bytes", bytes.value},
                   {"gbps", gbps_in_window(bytes)},
                   {"incoming_gbps", gbps_in_window(as_receiver)}});
  }
  return all;
}

Result<nlohmann::ordered_json> read_drops(const Site& site, const std::set<TorId>& tors, Duration ago,
                                          std::size_t top, const Conductor& conduct) {
  const auto host_of = [&](TorId tor) { return node_of(site.layout.host_of(tor)); };
  std::vector<NodeId> hosts;
  std::ranges::unique_copy(tors | std::views::transform(host_of), std::back_inserter(hosts));
  Survey survey = status_survey(hosts, false, ago);
  if (!hosts.empty()) HELIO_TRY(conduct(survey));
  std::vector<RackDrops> racks = dropping_racks(survey);
  std::erase_if(racks, [&](const RackDrops& rack) { return !tors.contains(rack.tor); });
  const auto unheard = std::ranges::count_if(tors, [&](TorId tor) {
    const auto* record = survey.answer<Record>(host_of(tor));
    return record == nullptr || !record->host || !record->host->drops;
  });
  return nlohmann::ordered_json{{"racks", racks_json(racks, top)},
                                {"racks_dropping", racks.size()},
                                {"gbps", dropped_gbps(racks)},
                                {"window_s", kDropWindow / 1s},
                                {"tors", tors.size()},
                                {"unheard_tors", unheard}};
}

std::string drops_table(const nlohmann::ordered_json& drops) {
  constexpr auto kRow = "{:>6} {:>13} {:>15}\n";
  const auto rate = [](const nlohmann::ordered_json& gbps) {
    return fmt::format("{:.4g}", gbps.get<double>());
  };
  std::string text =
      drops.at("racks").empty() ? "" : fmt::format(kRow, "ToR", "dropped Gb/s", "of it incoming");
  for (const auto& rack : drops.at("racks"))
    text += fmt::format(kRow, rack.at("tor").dump(), rate(rack.at("gbps")), rate(rack.at("incoming_gbps")));
  if (drops.at("unheard_tors") != drops.at("tors")) {
    text += fmt::format("Dropped in all: {} Gb/s over {} s, at {}.\n", rate(drops.at("gbps")),
                        drops.at("window_s").dump(), counted(drops.at("racks_dropping"), "ToR"));
  }
  if (const std::string unheard = unheard_sentence(drops); !unheard.empty()) text += unheard + "\n";
  return text;
}

std::string drops_sentences(const nlohmann::ordered_json& drops) {
  std::vector<std::string> sentences;
  for (const auto& rack : drops.at("racks")) {
    const double incoming = rack.at("incoming_gbps");
    sentences.push_back(fmt::format("ToR {} dropped {:.4g} Gb/s over {} s{}.", rack.at("tor").dump(),
                                    rack.at("gbps").get<double>(), drops.at("window_s").dump(),
                                    incoming > 0 ? fmt::format(", {:.4g} of it incoming", incoming) : ""));
  }
  if (std::string unheard = unheard_sentence(drops); !unheard.empty())
    sentences.push_back(std::move(unheard));
  return fmt::to_string(fmt::join(sentences, " "));
}

// The leader's answer stands whatever becomes of this question.
void add_pair_drops(const Site& site, const Explain& pair, Time date, const Conductor& conduct,
                    nlohmann::ordered_json& outcome) {
  const auto drops = read_drops(site, {pair.src, pair.dst}, date - pair.at.value_or(date), 2, conduct);
  outcome["drops"] = drops.value_or(nullptr);
  if (const std::string words = drops ? drops_sentences(*drops) : ""; !words.empty())
    outcome["text"] = outcome.at("text").get<std::string>() + " " + words;
}

}  // namespace heliostat
