#include "emulation/data_plane/flow_sink.h"

#include <numeric>

#include "fabric/server_link.h"

namespace heliostat {
namespace {

constexpr Bytes kMostHeld{std::int64_t{1} << 60};  // On each path, so that their sum fits.
constexpr Duration kLostAfter = 2s;  // Bytes that were served, and have not come by then, never will.
constexpr std::size_t kMostRemembered = 1 << 20;  // Only notes lost to faults leave entries behind.

}  // namespace

FlowSink::FlowSink(const Fabric& fabric, Ledger& ledger, EventLog& events)
    : fabric_(fabric), ledger_(ledger), servers_(events) {}

void FlowSink::note(const FlowNote& note) {
  if (note.ended) {
    done(note.flow, {note.at, note.travel});
    if (source_ends_.size() < kMostRemembered) source_ends_.emplace(note.at, note.flow);
  } else if (starts_.size() < kMostRemembered) {
    starts_.push({note.at, note.flow, note.bytes, note.servers});
  }
}

void FlowSink::hold(Path path, Bytes bytes) {
  if (held_[path] < kMostHeld) {
    held_[path] += bytes;
  } else {
    ledger_.dropped[DropCause::kBufferOverflow] += bytes;
  }
}

void FlowSink::settle(Time until, Rate capacity) {
  for (; !starts_.empty() && starts_.top().at <= until; starts_.pop()) {
    const Start& start = starts_.top();
    serve(start.at, capacity);
    if (share_.empty() && servers_.waiting() == Bytes() && start.at - served_at_ > kLostAfter)
      served_ = held_back_ = last_bytes_ = Bytes();
    if (share_.full()) {
      done(start.flow, {clock_});
    } else {
      share_.add(start.flow, start.bytes);
      if (start.servers.named())
        servers_.add(start.at, start.flow, start.bytes, start.servers.dst,
                     server_link(fabric_, start.servers));
    }
  }
  serve(until, capacity);
  servers_.serve(until);
  deliver();
}

Bytes FlowSink::held() const {
  Bytes total;
  for (const Bytes bytes : held_.items) total += bytes;
  return total;
}

void FlowSink::serve(Time until, Rate capacity) {
  for (; !source_ends_.empty() && source_ends_.top().first <= until; source_ends_.pop()) {
    serve_stretch(source_ends_.top().first, capacity);
    const auto end = half_done_.find(source_ends_.top().second);
    if (end == half_done_.end() || end->second.ahead_from) continue;
    end->second.ahead_from = share_.level();
    ++ahead_;
  }
  serve_stretch(until, capacity);
}

void FlowSink::serve_stretch(Time until, Rate capacity) {
  while (!share_.empty() && clock_ < until) {
    const Bytes bytes = share_.next_service(clock_, until, capacity);
    served_ += bytes;
    served_at_ = clock_;
    held_back_ +=
        Bytes(mul_div(bytes.value, std::clamp<std::int64_t>(ahead_, 0, share_.count()), share_.count()));
    share_.serve(bytes, [&](FlowId flow, Bytes size) { done(flow, {clock_}, size); });
  }
  if (share_.empty()) ahead_ = 0;  // Notes lost to faults may have left it wrong.
  clock_ = std::max(clock_, until);
}

void FlowSink::done(FlowId flow, Done end, Bytes served) {
  const auto other = half_done_.find(flow);
  if (other == half_done_.end()) {
    if (half_done_.size() >= kMostRemembered) half_done_.clear();
    half_done_.emplace(flow, end);
    return;
  }
  servers_.crossed_fabric(flow, std::max(end.at, other->second.at) + end.travel + other->second.travel);
  if (const std::optional<Bytes> level = other->second.ahead_from) {
    --ahead_;
    // This ToR was the flow's bottleneck, and so was from its start.
    held_back_ += std::max(served - (share_.level() - *level), Bytes());
    // A flow's last slot's worth waits for the rotors, and if that is all of it, for its own slot.
    const Bytes slot = fabric_.rotor_link() * fabric_.rotors.slot;
    if (served > slot) {
      last_bytes_ += slot;
    } else {
      held_back_ -= std::min(held_back_, served);
    }
  }
  half_done_.erase(other);
}

// Bytes often come after they were served, since frames are slower than the flows that they stand for.
void FlowSink::deliver() {
  const Bytes all = held();
  if (starts_.empty() && share_.empty()) served_ = std::max(served_, all);
  const Bytes for_slow_servers = std::max(servers_.waiting() - share_.waiting(), Bytes());
  const Bytes due = std::min(all, served_ - for_slow_servers);
  if (due <= Bytes()) return;
  EnumArray<Path, Bytes> parts;
  Bytes delivered;
  for (const Path path : all_values<Path>()) {
    parts[path] = Bytes(mul_div(held_[path].value, due.value, all.value));
    held_[path] -= parts[path];
    delivered += parts[path];
  }
  held_back_ = std::min(held_back_, served_);
  last_bytes_ = std::min(last_bytes_, held_back_);
  const auto take_share = [&](Bytes& of_served) {
    const Bytes share(mul_div(of_served.value, delivered.value, served_.value));
    of_served -= share;
    return share;
  };
  const Bytes recounted = take_share(held_back_);
  recount(parts, recounted, take_share(last_bytes_));
  served_ -= delivered;
  for (const Path path : all_values<Path>()) ledger_.delivered[path] += parts[path];
}

// A crowded ToR's downlinks are all full, and on the rotors, relayed bytes take the place of direct ones.
void FlowSink::recount(EnumArray<Path, Bytes>& parts, Bytes recounted, Bytes last_bytes) const {
  const Bytes all = std::reduce(parts.items.begin(), parts.items.end());
  if (recounted == Bytes() || fabric_.rotors.spines == 0 || fabric_.tors == 2) return;
  Bytes moved;
  for (const Path path : {Path::kRotorDirect, Path::kRotorRelayed, Path::kStatic}) {
    const Bytes part(mul_div(parts[path].value, recounted.value, all.value));
    parts[path] -= part;
    moved += part;
  }
  const Rate statics = fabric_.link * static_cast<std::int64_t>(fabric_.statics.spines);
  const Rate rotors = fabric_.rotor_link() * static_cast<std::int64_t>(fabric_.rotors.spines);
  const Bytes by_static(
      mul_div(std::max(moved - last_bytes, Bytes()).value, statics.value, (statics + rotors).value));
  parts[Path::kStatic] += by_static;
  parts[Path::kRotorRelayed] += moved - by_static;
}

}  // namespace heliostat
