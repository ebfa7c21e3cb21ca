#include "control/dry_run/dry_run_view.h"

#include <ctime>

#include "control/operator/health.h"
#include "control/operator/views.h"
#include "fabric/key_units.h"
#include "protocol/request_kinds.h"

namespace heliostat {
namespace {

constexpr std::size_t kMostRowsShown = 20;

std::string rest_of(std::size_t rows) {
  return rows <= kMostRowsShown ? ""
                                : fmt::format("  and {} more, which --json lists\n", rows - kMostRowsShown);
}

std::string verdict_of(const DryRun& result) {
  const std::string steps =
      result.steps_left > 0 ? fmt::format(", with {} yet to begin", counted(result.steps_left, "step")) : "";
  if (result.end == DryRun::End::kDone)
    return fmt::format("It would be done in about {:.0f} ms", in_ms(result.takes));
  if (result.end == DryRun::End::kBlocked)
    return fmt::format("It would be BLOCKED{} ({})", steps, result.waits);
  return fmt::format("It is too long to follow to its end. This covers ONLY its first {:.0f} ms{}",
                     in_ms(result.takes), steps);
}

std::string losses_of(const DryRun& result) {
  if (!result.losses_known) return "What would be dropped is UNKNOWN.";
  if (result.dropped == Bytes() && result.dropping == Rate()) {
    return result.unheard.empty() ? "No traffic would be dropped because of it."
                                  : "None of the reported traffic would be dropped because of it.";
  }
  const std::string lasting = result.dropping == Rate()
                                  ? ""
                                  : fmt::format(", and {:.1f} Gb/s from then on", in_gbps(result.dropping));
  return fmt::format("About {:.3g} GB would be dropped{}.", static_cast<double>(result.dropped.value) / 1e9,
                     lasting);
}

nlohmann::ordered_json null_unless(bool known, nlohmann::ordered_json value) {
  if (!known) value = nullptr;
  return value;
}

Duration thread_time() {
  timespec used{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
  return std::chrono::seconds(used.tv_sec) + std::chrono::nanoseconds(used.tv_nsec);
}

}  // namespace

DryAnswer answer_dry_run(const Site& site, OperatorReply shown, OperatorRequest request, SteadyModel model) {
  if (!shown.situation) return {std::move(shown)};
  // The planner does not count all of its work, and on many spines misses most of it.
  const Duration give_up_at = thread_time() + 5s;
  Checked<DryRun> result =
      dry_run(site, *shown.situation, std::move(request), model, [&] { return thread_time() > give_up_at; });
  DryAnswer answer =
      result ? DryAnswer{.result = *std::move(result)} : DryAnswer{refusal_for(result.error())};
  answer.reply.id = shown.id;
  return answer;
}

nlohmann::ordered_json DryAnswer::json() const {
  nlohmann::ordered_json answer = outcome_json(reply);
  answer["dry_run"] = true;
  if (!result) return answer;
  answer["would_end"] = name_of(result->end);
  answer["waits"] = result->waits.empty() ? nlohmann::ordered_json() : nlohmann::ordered_json(result->waits);
  answer["takes_ms"] = result->takes / 1ms;
  answer["steps_left"] = result->steps_left;
  answer["dropped_bytes"] = null_unless(result->losses_known, result->dropped.value);
  answer["dropping_gbps"] = null_unless(result->losses_known, in_gbps(result->dropping));
  nlohmann::ordered_json& unheard = answer["unheard_hosts"] = nlohmann::ordered_json::array();
  for (const HostId host : result->unheard) unheard.push_back(node_of(host).name());
  answer["blocked"] = blocked_json(result->blocked);
  nlohmann::ordered_json& dark = answer["dark"] = nlohmann::ordered_json::array();
  for (const auto& [circuit, rate, at, known] : result->dark) {
    dark.push_back({{"spine", circuit.spine.value},
                    {"src", circuit.src.value},
                    {"dst", circuit.dst.value},
                    {"gbps", null_unless(known, in_gbps(rate))},
                    {"at_ms", at / 1ms}});
  }
  return answer;
}

std::string dry_run_text(const DryRun& result) {
  std::string text = fmt::format("Dry run: nothing was changed. {}.\n", verdict_of(result));
  text += fmt::format("{} would go dark.\n", counted(result.dark.size(), "circuit"));
  for (const auto& [circuit, rate, at, known] : result.dark | std::views::take(kMostRowsShown)) {
    text += fmt::format("  spine {}, ToR {} to ToR {}: {}, after {:.0f} ms\n", circuit.spine, circuit.src,
                        circuit.dst, known ? fmt::format("{:.1f} Gb/s", in_gbps(rate)) : "traffic unknown",
                        in_ms(at));
  }
  text += rest_of(result.dark.size());
  text += fmt::format("{} would be blocked.\n", counted(result.blocked.size(), "change"));
  for (const auto& [change, why] : result.blocked | std::views::take(kMostRowsShown)) {
    text += fmt::format("  spine {}, ToR {} to {}: {}\n", change.spine, change.src,
                        change.dst == kNoTor ? "nothing" : fmt::format("ToR {}", change.dst), why);
  }
  text += rest_of(result.blocked.size());
  if (!result.unheard.empty()) {
    text += fmt::format("The leader has no recent report from {}, such as {}.\n",
                        counted(result.unheard.size(), "ToR host"), node_of(result.unheard.front()).name());
  }
  return text + losses_of(result);
}

}  // namespace heliostat
