#include <fmt/compile.h>

#include <algorithm>

#include "formats/schedule_file.h"

namespace heliostat {
namespace {

void append_pair(TorId src, TorId dst, std::string& list) {
  if (!list.empty()) list += ", ";
  fmt::format_to(std::back_inserter(list), FMT_COMPILE("[{}, {}]"), src.value, dst.value);
}

}  // namespace

std::string schedule_header(bool staged) {
  return fmt::format("{{\"version\": {}, \"staged\": {}}}\n", kScheduleVersion, staged);
}

ScheduleWriter::ScheduleWriter(const Fabric& fabric) : wiring_(fabric), touched_at_(fabric.tors) {}

std::string ScheduleWriter::lines(const ScheduleStep& step) {
  const std::string opening = fmt::format(FMT_COMPILE(R"({{"at_us": {}, "stage": {}{})"), whole_us(step.at),
                                          ++stages_, step.stage.blackout ? R"(, "blackout": true)" : "");
  if (step.stage.changes.empty()) return opening + "}\n";

  std::vector<Change> changes = step.stage.changes;
  std::ranges::stable_sort(changes, {}, &Change::spine);
  std::string text;
  for (auto first = changes.begin(); first != changes.end();) {
    const auto end = std::ranges::upper_bound(first, changes.end(), first->spine, {}, &Change::spine);
    text += opening;
    append_spine({first, end}, text);
    first = end;
  }
  return text;
}

// Applies one spine's changes, and ends the line with their net effect.
void ScheduleWriter::append_spine(std::span<const Change> changes, std::string& text) {
  const SpineId spine = changes.front().spine;
  const Matching& matching = wiring_[spine];
  touched_.clear();
  // First, so that the line keeps their order.
  for (const Change& change : changes) touch(change.src, matching.dst_of(change.src), true);
  for (const Change& change : changes) {
    if (change.dst != kNoTor && matching.src_of(change.dst) != kNoTor) {
      touch(matching.src_of(change.dst), change.dst, false);
    }
    wiring_.apply(change);
  }

  std::string connects;
  std::string disconnects;
  for (const auto& [src, old_dst, named] : touched_) {
    if (const TorId dst = matching.dst_of(src); dst != kNoTor) {
      append_pair(src, dst, connects);
    } else if (old_dst != kNoTor && (named || matching.src_of(old_dst) == kNoTor)) {
      append_pair(src, old_dst, disconnects);  // Otherwise a connect on this line displaces it.
    }
  }
  const auto out = std::back_inserter(text);
  fmt::format_to(out, FMT_COMPILE(R"(, "spine": {}, "connect": [{}])"), spine.value, connects);
  if (!disconnects.empty()) fmt::format_to(out, FMT_COMPILE(R"(, "disconnect": [{}])"), disconnects);
  text += "}\n";
}

void ScheduleWriter::touch(TorId src, TorId old_dst, bool named) {
  std::uint16_t& index = touched_at_[src];
  if (index >= touched_.size() || touched_[index].src != src) {
    index = static_cast<std::uint16_t>(touched_.size());
    touched_.push_back({src, old_dst});
  }
  touched_[index].named |= named;
}

}  // namespace heliostat
