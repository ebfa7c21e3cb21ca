#include "control/operator/reservation_view.h"

#include "control/operator/health.h"
#include "control/operator/views.h"
#include "fabric/key_units.h"

namespace heliostat {

nlohmann::ordered_json reservations_json(const std::vector<ReservationView>& reservations) {
  using Json = nlohmann::ordered_json;
  Json all = Json::array();
  for (const ReservationView& each : reservations) {
    Json view = {{"job", each.job},
                 {"owner", each.owner},
                 {"priority", each.priority},
                 {"ttl_s", static_cast<double>(each.left / 1ms) / 1000},
                 {"circuits", each.circuits},
                 {"dark", each.dark},
                 {"ended", each.ended.empty() ? Json() : Json(each.ended)}};
    std::map<std::pair<TorId, TorId>, std::vector<int>> spines;
    for (const auto& [spine, src, dst] : each.placed) spines[{src, dst}].push_back(spine.value);
    for (const auto& [src, dst, rate] : each.pairs) {
      view["pairs"].push_back(
          {{"src", src.value}, {"dst", dst.value}, {"gbps", in_gbps(rate)}, {"spines", spines[{src, dst}]}});
    }
    all.push_back(std::move(view));
  }
  return all;
}

std::string reservations_text(const std::vector<ReservationView>& reservations) {
  if (reservations.empty()) return "No job has a reservation.\n";
  constexpr auto kRow = "{:<20} {:<12} {:>8} {:>8} {:>5}  {}\n";
  std::string text = fmt::format(kRow, "job", "owner", "priority", "circuits", "dark", "state");
  for (const ReservationView& each : reservations) {
    text += fmt::format(
        kRow, each.job, each.owner, each.priority, each.circuits, each.dark,
        each.ended.empty() ? fmt::format("{} s left", each.left / 1s) : "ended, as " + each.ended);
  }
  return text;
}

nlohmann::ordered_json preview_json(const OperatorReply& reply) {
  nlohmann::ordered_json answer = outcome_json(reply);
  answer["dry_run"] = true;
  if (reply.reservations.empty()) return answer;
  nlohmann::ordered_json all = reservations_json(reply.reservations);
  answer["reservation"] = all.front();
  all.erase(0);
  answer["displaces"] = std::move(all);
  return answer;
}

std::string preview_text(const OperatorReply& reply) {
  const std::vector<ReservationView> ended(reply.reservations.begin() + 1, reply.reservations.end());
  return fmt::format("Dry run: nothing was changed. The job would get {}, and end {}",
                     counted(reply.reservations.front().circuits, "circuit"),
                     ended.empty() ? "no other reservation.\n" : "these:\n" + reservations_text(ended));
}

}  // namespace heliostat
