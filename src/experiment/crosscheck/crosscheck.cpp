#include "experiment/crosscheck/crosscheck.h"

#include "experiment/crosscheck/measures.h"
#include "experiment/results/distribution.h"
#include "experiment/results/figures.h"
#include "experiment/results/result_files.h"
#include "fabric/fabric_file.h"

namespace heliostat::packet {
namespace {

constexpr int kVersion = 1;
constexpr double kBytesTolerance = 0.05;
constexpr double kTotalTolerance = 0.03;
constexpr double kDropsTolerance = 0.10;
constexpr std::int64_t kDeliveredForSlightDrop = 10'000;
constexpr double kCompletionTolerance = 0.10;
// A path that has less of the delivered bytes than this, in both engines, is shown but not judged.
constexpr double kLeastJudgedShare = 0.01;

// Without a tolerance, the row is shown but not judged.
Json compare(Json rate, Json packet, std::optional<double> tolerance = {}) {
  Json row = {
      {"rate", rate}, {"packet", packet}, {"error", nullptr}, {"tolerance", nullptr}, {"agrees", nullptr}};
  if (rate == packet && !rate.is_null()) {
    row["error"] = 0.0;
  } else if (!rate.is_null() && !packet.is_null() && packet != 0) {
    row["error"] = rounded(rate.get<double>() / packet.get<double>() - 1, 4);
  }
  if (tolerance && !packet.is_null()) {
    row["tolerance"] = *tolerance;
    row["agrees"] = !row["error"].is_null() && std::abs(row["error"].get<double>()) <= *tolerance;
  }
  return row;
}

// Drops are the small difference of two large figures, so they are judged more loosely. But if only one
// engine has any, it must be the packet engine, and they must be next to nothing.
Json compare_drops(const Measures& rate, const Measures& packet) {
  Json row = compare(rate.dropped.value, packet.dropped.value, kDropsTolerance);
  const Bytes slight = packet.dropped == Bytes() ? Bytes() : packet.all_delivered() / kDeliveredForSlightDrop;
  if (std::abs((rate.dropped - packet.dropped).value) <= slight.value) row["agrees"] = true;
  return row;
}

Json median(std::vector<std::int64_t> values) {
  if (values.empty()) return nullptr;
  const auto middle = values.begin() + (std::ssize(values) - 1) / 2;
  std::ranges::nth_element(values, middle);
  return *middle;
}

Json compare(const Measures& rate, const Measures& packet) {
  Json rows;
  const auto delivered = static_cast<double>(packet.all_delivered().value);
  const auto add_bytes = [&](std::string_view name, Bytes by_rate, Bytes by_packet) {
    const bool judged =
        static_cast<double>(std::max(by_rate, by_packet).value) >= delivered * kLeastJudgedShare;
    rows[fmt::format("{}_bytes", name)] =
        compare(by_rate.value, by_packet.value, judged ? std::optional(kBytesTolerance) : std::nullopt);
  };
  for (const Path path : all_values<Path>())
    add_bytes(name_of(path), rate.delivered[path], packet.delivered[path]);
  add_bytes("all_rotor", rate.on_rotors(), packet.on_rotors());
  rows["delivered_bytes"] =
      compare(rate.all_delivered().value, packet.all_delivered().value, kTotalTolerance);
  rows["dropped_bytes"] = compare_drops(rate, packet);
  rows["peak_buffer_bytes"] = compare(rate.peak_buffer.value, packet.peak_buffer.value);
  rows["mean_queueing_us"] = compare(rounded(rate.mean_queueing_us, 2), rounded(packet.mean_queueing_us, 2));
  rows["large_flows"] = compare(rate.large_flows_us.size(), packet.large_flows_us.size());
  rows["median_completion_us"] =
      compare(median(rate.large_flows_us), median(packet.large_flows_us), kCompletionTolerance);
  return rows;
}

}  // namespace

Result<Json> crosscheck(const std::filesystem::path& trace_file, const std::filesystem::path& results,
                        const std::function<void(double)>& progress) {
  const Fabric fabric = HELIO_TRY(load_fabric(results / kSettingsFile));
  if (fabric.demand_aware.port_failure_period > 0s)
    return bad_input("{}: ports fail in this fabric, and the packet engine models no faults",
                     results.string());
  const Trace trace = HELIO_TRY(Trace::load(trace_file, fabric.tors));
  const Measures rate = HELIO_TRY(read_measures(results, trace));
  const std::vector<LitCircuit> circuits = HELIO_TRY(read_circuits(results, fabric));
  const Outcome outcome = HELIO_TRY(simulate(fabric, trace, circuits, [&](Bytes accepted) {
    if (progress) progress(static_cast<double>(accepted.value) / static_cast<double>(trace.bytes().value));
  }));
  const Json rows = compare(rate, measures_of(outcome));
  const bool agrees =
      std::none_of(rows.begin(), rows.end(), [](const Json& row) { return row["agrees"] == false; });
  return Json{{"version", kVersion}, {"agrees", agrees}, {"packets", outcome.packets}, {"measures", rows}};
}

std::string describe_crosscheck(const Json& comparison) {
  constexpr std::string_view kColumns = "{:<22}{:>12}{:>12}{:>10}{}\n";
  std::string text = fmt::format(kColumns, "", "rate model", "packets", "error", "");
  for (const auto& [name, row] : comparison["measures"].items()) {
    const auto show = name.ends_with("_bytes") ? size : number;
    const std::string verdict = row["agrees"].is_null()
                                    ? ""
                                    : fmt::format("  {} {:.0f}%", row["agrees"] ? "within" : "NOT within",
                                                  row["tolerance"].get<double>() * 100);
    text +=
        fmt::format(kColumns, name, show(row["rate"]), show(row["packet"]), percent(row["error"]), verdict);
  }
  return text + fmt::format("The engines {}, over {} packets.\n", comparison["agrees"] ? "agree" : "disagree",
                            count(comparison["packets"]));
}

}  // namespace heliostat::packet
