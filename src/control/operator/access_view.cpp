#include "control/operator/access_view.h"

#include <fmt/chrono.h>

#include <algorithm>

namespace heliostat {
namespace {

bool can_roll_back(const AccessView& view, const RequestRecord& record) {
  return std::ranges::count(view.rollback_points, record.number) > 0;
}

std::vector<std::string> revoked_processes(const Keyring& keyring) {
  std::vector<std::string> names;
  for (const Revocation& each : keyring.revoked) {
    if (each.process) names.push_back(each.process->name());
  }
  return names;
}

std::string utc_text(Time at) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(at.time_since_epoch());
  return fmt::format("{:%Y-%m-%dT%H:%M:%SZ}", fmt::gmtime(static_cast<std::time_t>(seconds.count())));
}

}  // namespace

nlohmann::ordered_json history_json(const AccessView& view) {
  auto requests = nlohmann::ordered_json::array();
  for (const RequestRecord& record : view.history) {
    requests.push_back({{"number", record.number},
                        {"at_ms", whole_us(record.at.time_since_epoch()) / 1000},
                        {"by", record.by},
                        {"request", record.what},
                        {"epoch", record.epoch.value},
                        {"can_roll_back", can_roll_back(view, record)}});
  }
  return {{"requests", std::move(requests)}};
}

std::string history_text(const AccessView& view) {
  if (view.history.empty()) return "No request has been recorded.\n";
  constexpr auto kRow = "{:>6}{} {:<20}  {:<12} {}\n";
  std::string text = fmt::format(kRow, "number", ' ', "time", "by", "request");
  for (const RequestRecord& record : view.history) {
    text += fmt::format(kRow, record.number, can_roll_back(view, record) ? '*' : ' ', utc_text(record.at),
                        record.by, record.what);
  }
  if (view.rollback_points.empty()) return text;
  return text + "* `heliostat schedule rollback NUMBER` brings back the wiring from before it.\n";
}

nlohmann::ordered_json credentials_json(const AccessView& view) {
  auto credentials = nlohmann::ordered_json::array();
  for (const auto& [name, holder, limits] : view.keyring.credentials) {
    auto& entry = credentials.emplace_back(nlohmann::ordered_json{
        {"name", name}, {"kind", name_of(holder.kind)}, {"original", holder.key == PublicKey()}});
    const auto& [priority, circuits] = *limits;
    if (priority) entry["max_priority"] = *priority;
    if (circuits) entry["max_circuits"] = *circuits;
  }
  return {{"credentials", std::move(credentials)}, {"revoked_processes", revoked_processes(view.keyring)}};
}

std::string credentials_text(const AccessView& view) {
  constexpr auto kRow = "{:<16} {:<10} {}\n";
  std::string text = fmt::format(kRow, "name", "kind", "shown by");
  for (const auto& [name, holder, limits] : view.keyring.credentials) {
    const std::string limited = *limits == ReserverLimits() ? "" : ", with" + as_options(*limits);
    text +=
        fmt::format(kRow, name, name_of(holder.kind),
                    holder.key == PublicKey() ? "the cluster folder's files" : "an issued token" + limited);
  }
  if (const auto names = revoked_processes(view.keyring); !names.empty())
    text += fmt::format("The keys of these processes are revoked: {}\n", fmt::join(names, ", "));
  return text;
}

}  // namespace heliostat
