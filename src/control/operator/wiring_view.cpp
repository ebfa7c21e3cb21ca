#include <fmt/format.h>

#include <algorithm>

#include "control/operator/reservation_view.h"
#include "control/operator/views.h"
#include "fabric/key_units.h"

namespace heliostat {
namespace {

using Json = nlohmann::ordered_json;

// The [src, dst] pairs on one spine. A port that is to be disconnected has a null `dst`.
Json pairs_on(SpineId spine, const auto& circuits) {
  Json pairs = Json::array();
  for (const auto& circuit : circuits) {
    if (circuit.spine != spine) continue;
    pairs.push_back({circuit.src.value, circuit.dst == kNoTor ? Json() : Json(circuit.dst.value)});
  }
  return pairs;
}

std::string count_of(const Json& pairs) { return pairs.is_null() ? "?" : std::to_string(pairs.size()); }

template <class T>
Json or_null(const std::optional<T>& value, const auto& shown) {
  return value ? Json(shown(*value)) : Json();
}

Json pair_json(const PairFacts& facts) {
  const auto unix_time = [](Time at) { return static_cast<double>(whole_us(at.time_since_epoch())) / 1e6; };
  Json circuits = Json::array();
  for (const PairCircuit& circuit : facts.circuits) {
    circuits.push_back({{"spine", circuit.spine.value},
                        {"lit", or_null(circuit.lit, std::identity())},
                        {"pinned", or_null(circuit.pinned, std::identity())},
                        {"since", or_null(circuit.since, unix_time)},
                        {"until", or_null(circuit.until, unix_time)}});
  }
  return {{"gbps", or_null(facts.demand, in_gbps)},
          {"threshold_gbps", or_null(facts.threshold, in_gbps)},
          {"circuits_wanted", or_null(facts.circuits_wanted, std::identity())},
          {"circuits", std::move(circuits)},
          {"history_since", or_null(facts.history_since, unix_time)}};
}

}  // namespace

void ask_for_optics(const Site& site, Survey& survey) {
  for (const SpineId spine : site.fabric.spines(SpineKind::kDemandAware))
    survey.ask(node_of(spine), ReadOptics{});
}

Json wiring_json(const Site& site, const OperatorReply& reply, const Survey& survey) {
  const std::optional<WiringView>& view = reply.wiring;
  Json spines = Json::array();
  for (const SpineId spine : site.fabric.spines(SpineKind::kDemandAware)) {
    const auto* optics = survey.answer<OpticsView>(node_of(spine));
    spines.push_back({{"spine", spine.value},
                      {"committed", view ? pairs_on(spine, view->committed) : Json()},
                      {"target", view ? pairs_on(spine, view->target) : Json()},
                      {"pins", view ? pairs_on(spine, view->pins) : Json()},
                      {"applied_epoch", optics != nullptr ? Json(optics->applied.value) : Json()},
                      {"lit", optics != nullptr ? pairs_on(spine, optics->lit) : Json()}});
  }
  return {{"epoch", view ? Json(view->epoch.value) : Json()}, {"spines", std::move(spines)}};
}

std::string wiring_text(const Json& wiring, bool every_circuit) {
  constexpr auto kRow = "{:>5} {:>10} {:>6} {:>7} {:>7} {:>14}\n";
  std::string text = wiring.at("epoch").is_null()
                         ? "No leader can say what is committed.\n"
                         : fmt::format("Committed up to epoch {}.\n", wiring.at("epoch").dump());
  text += fmt::format(kRow, "spine", "committed", "lit", "target", "pinned", "applied epoch");
  for (const Json& spine : wiring.at("spines")) {
    const Json& applied = spine.at("applied_epoch");
    text += fmt::format(kRow, spine.at("spine").dump(), count_of(spine.at("committed")),
                        count_of(spine.at("lit")), count_of(spine.at("target")), count_of(spine.at("pins")),
                        applied.is_null() ? "no answer" : applied.dump());
    if (!every_circuit) continue;
    for (const char* kind : {"committed", "lit", "target", "pins"}) {
      if (!spine.at(kind).empty()) text += fmt::format("      {}: {}\n", kind, spine.at(kind).dump());
    }
  }
  return text;
}

Json blocked_json(const std::vector<BlockedChange>& blocked) {
  Json all = Json::array();
  for (const auto& [change, why] : blocked) {
    all.push_back({{"spine", change.spine.value},
                   {"src", change.src.value},
                   {"dst", change.dst == kNoTor ? Json() : Json(change.dst.value)},
                   {"why", why}});
  }
  return all;
}

Json outcome_json(const OperatorReply& reply) {
  Json answer = {{"outcome", name_of(reply.outcome)}, {"request_id", reply.id.value}, {"text", reply.text}};
  if (reply.outcome == Outcome::kRefused || reply.outcome == Outcome::kInvalid)
    answer["reason"] = name_of(reply.reason);
  if (reply.reservations.size() == 1) answer["reservation"] = reservations_json(reply.reservations).front();
  if (reply.pair) answer.update(pair_json(*reply.pair));
  return answer;
}

}  // namespace heliostat
