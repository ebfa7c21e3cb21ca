#include "experiment/results/figures.h"

#include <fmt/format.h>

#include <array>

#include "experiment/results/distribution.h"

namespace heliostat {
namespace {

constexpr const char* kDash = "-";

}  // namespace

std::string count(const Json& whole) {
  return whole.is_null() ? kDash : fmt::to_string(fmt::group_digits(whole.get<std::uint64_t>()));
}

std::string number(const Json& value) {
  return value.is_null() ? kDash : fmt::to_string(rounded(value.get<double>(), 2));
}

std::string percent(const Json& share) {
  return share.is_null() ? kDash : fmt::format("{:.2f}%", 100 * share.get<double>());
}

std::string milliseconds(const Json& value) { return value.is_null() ? kDash : number(value) + " ms"; }

std::string microseconds(const Json& value) { return value.is_null() ? kDash : number(value) + " us"; }

std::string size(const Json& bytes) {
  if (bytes.is_null()) return kDash;
  auto amount = bytes.get<double>();
  for (const char* unit : std::array{"B", "kB", "MB", "GB", "TB", "PB"}) {
    if (amount < 999.5) return fmt::format("{:.3g} {}", amount, unit);
    amount /= 1000;
  }
  return fmt::format("{:.3g} EB", amount);
}

Json all_needs(const Json& score) {
  Json needs = score;
  needs["count"] = score.at("needs_timed");
  if (score.value("all_needs", Json()).is_object()) needs.update(score.at("all_needs"));
  if (needs.at("count") == 0 && score.value("with_start", Json()).is_object())
    needs.update(score.at("with_start"));
  return needs;
}

Json needs_with_start(const Json& score) {
  return score.value("with_start", Json()).is_object() ? score.at("with_start") : all_needs(score);
}

bool counts_start_apart(const Json& score) {
  return needs_with_start(score).at("count") != all_needs(score).at("count");
}

std::string retarget_time(const Json& score, const std::string& key) {
  const Json needs = all_needs(score);
  return needs.at(key).is_null() && needs.at("count") > 0 ? "never" : milliseconds(needs.at(key));
}

}  // namespace heliostat
