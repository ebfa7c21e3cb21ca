#include "protocol/traffic.h"

#include <algorithm>
#include <iterator>
#include <utility>

namespace heliostat {
namespace {

template <class T>
void move_all(std::vector<T>& from, std::vector<T>& to) {
  if (from.empty()) return;
  const std::size_t count = from.size();
  if (to.empty()) {
    to.swap(from);
  } else {
    to.insert(to.end(), std::make_move_iterator(from.begin()), std::make_move_iterator(from.end()));
  }
  from.clear();
  from.reserve(count + count / 4);  // The next period is likely to bring as many.
}

}  // namespace

bool Traffic::empty() const {
  return circuit_frames.empty() && rotor_frames.empty() && static_frames.empty() && spread_frames.empty() &&
         flow_notes.empty() && circuit_notes.empty() && route_notes.empty() && probes.empty() &&
         load_reports.empty() && load_answers.empty();
}

Bytes Traffic::bytes() const {
  ByteCounter total;
  for (const CircuitFrame& frame : circuit_frames) total += frame.bytes;
  for (const RotorFrame& frame : rotor_frames) total += frame.cargo.bytes;
  for (const StaticFrame& frame : static_frames) total += frame.cargo.bytes;
  for (const SpreadFrame& frame : spread_frames) total += frame.bytes;
  return total - ByteCounter();
}

void Traffic::add_spread(Round round, Bytes amount) {
  constexpr std::size_t kRecent = 8;
  for (SpreadFrame& frame : spread_frames | std::views::reverse | std::views::take(kRecent)) {
    if (frame.round != round || frame.bytes + amount > kMaxFrameBytes) continue;
    frame.bytes += amount;
    return;
  }
  for (; amount > Bytes(); amount -= kMaxFrameBytes) {
    spread_frames.push_back({round, std::min(amount, kMaxFrameBytes)});
  }
}

void Traffic::take(Traffic& other) {
  move_all(other.circuit_frames, circuit_frames);
  move_all(other.rotor_frames, rotor_frames);
  move_all(other.static_frames, static_frames);
  if (!other.spread_frames.empty()) absent_tors = std::exchange(other.absent_tors, {});
  move_all(other.spread_frames, spread_frames);
  move_all(other.flow_notes, flow_notes);
  move_all(other.circuit_notes, circuit_notes);
  move_all(other.route_notes, route_notes);
  move_all(other.probes, probes);
  move_all(other.load_reports, load_reports);
  move_all(other.load_answers, load_answers);
}

}  // namespace heliostat
