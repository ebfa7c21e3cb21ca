#include <nlohmann/json.hpp>

#include "base/id_limits.h"
#include "cli/command.h"
#include "experiment/trace/stats.h"

namespace heliostat {
namespace {

using Json = nlohmann::ordered_json;

// Null if there is nothing to divide by.
Json ratio(double part, double whole) { return whole > 0 ? Json(part / whole) : Json(); }
double amount(Bytes bytes) { return static_cast<double>(bytes.value); }

Json describe(const Trace& trace, std::size_t tors, Rate link) {
  const TraceStats stats = measure_trace(trace, tors, link);
  const HotSpotStats& hot = stats.hot_spots;
  const double seconds = in_ms(trace.length()) / 1000;
  const double tor_seconds = seconds * static_cast<double>(tors);
  const auto share = [&](Bytes part) { return ratio(amount(part), amount(trace.bytes())); };
  const auto busiest = [&](const TorLoad& load) {
    return Json{{"tor", load.tor.value}, {"gbps", ratio(amount(load.bytes) * 8e-9, seconds)}};
  };
  return {{"rows", trace.row_count()},
          {"tors", tors},
          {"jobs", trace.jobs().size()},
          {"length_us", whole_us(trace.length())},
          {"bytes", trace.bytes().value},
          {"local_bytes", trace.local_bytes().value},
          {"load",
           {{"mean_gbps", ratio(amount(trace.bytes()) * 8e-9, tor_seconds)},
            {"busiest_sender", busiest(stats.busiest_sender)},
            {"busiest_receiver", busiest(stats.busiest_receiver)},
            {"spread_share", share(stats.spread_bytes)},
            {"flows", stats.flows},
            {"flow_share", share(stats.flow_bytes)}}},
          {"skew",
           {{"top_tenth_share", share(stats.top_tenth_bytes)},
            {"pairs", stats.pairs},
            {"top_16_destinations_share",
             ratio(amount(stats.top_destinations_bytes), amount(trace.bytes() - stats.spread_bytes))}}},
          {"hot_spots",
           {{"count", hot.count},
            {"lasting", hot.lasting},
            {"life_ms",
             {{"p10", in_ms(hot.life_p10)}, {"p50", in_ms(hot.life_p50)}, {"p90", in_ms(hot.life_p90)}}},
            {"byte_share", ratio(hot.bytes, amount(trace.bytes()))},
            {"mean_circuits_per_tor", ratio(hot.circuit_seconds, tor_seconds)},
            {"most_circuits_at_a_tor", hot.most_circuits_at_a_tor},
            {"circuits_due_per_second", ratio(static_cast<double>(hot.circuits_falling_due), seconds)}}}};
}

std::string figure(const Json& value, double factor = 1) {
  if (!value.is_number_float()) return value.is_null() ? "n/a" : value.dump();
  const double number = value.get<double>() * factor;
  return number >= 100 ? fmt::format("{:.0f}", number) : fmt::format("{:.3g}", number);
}
std::string percent(const Json& share) { return share.is_null() ? "n/a" : figure(share, 100) + "%"; }

void print_hot_spots(const Json& hot) {
  if (hot["count"] == 0)
    return fmt::print("Hot spots  none: no pair's rows with a duration reach half a link\n");
  fmt::print("Hot spots  {} with {} of the bytes; {} last 50 ms or more\n", figure(hot["count"]),
             percent(hot["byte_share"]), figure(hot["lasting"]));
  fmt::print("           they live {} ms at p10, {} at p50, {} at p90\n", figure(hot["life_ms"]["p10"]),
             figure(hot["life_ms"]["p50"]), figure(hot["life_ms"]["p90"]));
  fmt::print("Circuits   {} due per ToR on average, {} at most; {} fall due each second\n",
             figure(hot["mean_circuits_per_tor"]), figure(hot["most_circuits_at_a_tor"]),
             figure(hot["circuits_due_per_second"]));
}

void print_text(const Json& stats) {
  const Json& load = stats["load"];
  const Json& skew = stats["skew"];
  fmt::print("Trace      {} rows, {} ToRs, {} s, {} bytes, and {} more that stay within a ToR\n",
             figure(stats["rows"]), figure(stats["tors"]), stats["length_us"].get<double>() / 1e6,
             figure(stats["bytes"]), figure(stats["local_bytes"]));
  if (stats["jobs"] != 0) fmt::print("Jobs       {}\n", figure(stats["jobs"]));
  fmt::print("Load       {} Gb/s per ToR on average\n", figure(load["mean_gbps"]));
  fmt::print("           ToR {} sends most, {} Gb/s; ToR {} receives most, {} Gb/s\n",
             figure(load["busiest_sender"]["tor"]), figure(load["busiest_sender"]["gbps"]),
             figure(load["busiest_receiver"]["tor"]), figure(load["busiest_receiver"]["gbps"]));
  fmt::print("           {} of the bytes are spread over all ToRs; {} are in {} flows without a duration\n",
             percent(load["spread_share"]), percent(load["flow_share"]), figure(load["flows"]));
  fmt::print("Skew       the busiest tenth of the ToRs send {} of the bytes\n",
             percent(skew["top_tenth_share"]));
  fmt::print("           {} pairs are named; each sender's top 16 carry {} of their bytes\n",
             figure(skew["pairs"]), percent(skew["top_16_destinations_share"]));
  print_hot_spots(stats["hot_spots"]);
}

class TraceStatsCommand final : public Command {
 public:
  Usage usage() override {
    return {
        .words = "trace stats",
        .summary = "Show a trace's load and skew, and how long its hot spots live",
        .options = {{"FILE", &path_, "Trace (CSV)", true},
                    {"--tors",
                     &tors_,
                     "Number of ToRs; without it, as many as the trace names",
                     false,
                     {},
                     {{2, kMaxTors}}},
                    {"--link-gbps", &link_gbps_, "A pair is hot from half of this", false, {}, {{1, 3200}}},
                    {"--json", &json_, "Print JSON"}},
        .examples = {"heliostat trace stats trace.csv"}};
  }

  Result<> run() override {
    const Trace loaded = HELIO_TRY(Trace::load_with_graph(path_, tors_.value_or(kMaxTors)));
    if (loaded.graph() != nullptr)
      fmt::print(
          stderr,
          "note: rows that wait are counted as if flows took no time, and collectives as their flows\n");
    const Trace trace = HELIO_TRY(loaded.at_earliest_starts());
    const std::size_t tors = tors_.value_or(std::max<std::size_t>(2, trace.tors_named()));
    const Json stats = describe(trace, tors, gbps(link_gbps_));
    if (json_) {
      fmt::print("{}\n", stats.dump(2));
    } else {
      print_text(stats);
    }
    return {};
  }

 private:
  std::string path_;
  std::optional<std::int64_t> tors_;
  std::int64_t link_gbps_ = 100;
  bool json_ = false;
};

const RegisterCommand<TraceStatsCommand> kRegisteredTraceStatsCommand;

}  // namespace
}  // namespace heliostat
