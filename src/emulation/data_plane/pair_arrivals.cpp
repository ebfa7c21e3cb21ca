#include "emulation/data_plane/pair_arrivals.h"

#include <algorithm>

#include "emulation/data_plane/allotment.h"

namespace heliostat {
namespace {

constexpr Duration kWaitForNote = 250ms;
constexpr Duration kLostAfter = 60s;
constexpr std::size_t kMostOpenBatches = 4096;
// Nothing is sent again. A transport would make up for so small a part of a flow in about as small a part of
// its time.
constexpr std::int64_t kFlowOverMostLost = 100;

void erase_where(auto& items, auto&& unwanted) {
  items.erase(std::ranges::remove_if(items, unwanted).begin(), items.end());
}

}  // namespace

void PairArrivals::expect(const FlowNote& note) {
  unserved_ = std::min(unserved_ + note.sent, kMostWaitingFlowBytes);
  const bool same_run = note.before.first_batch == told_.first_batch;
  if (same_run && note.batch < last_batch_) return;  // It was taken for lost.
  const Bytes untold = note.before.sent - (same_run ? told_.sent : ByteCounter());
  const bool overtaken = !same_run && note.until < told_until_;
  if (untold > Bytes() && !overtaken) {
    expect(same_run ? last_batch_ + 1 : note.before.first_batch, note.batch - 1,
           {true, same_run ? told_until_ : note.from, note.from, std::min(untold, kMostWaitingFlowBytes)});
  }
  expect(note.batch, note.batch, {true, note.from, note.until, note.sent});
  if (overtaken) return;
  told_ = note.before;
  told_.sent += note.sent;
  last_batch_ = note.batch;
  told_until_ = note.until;
}

// Frames may have come first.
void PairArrivals::expect(std::uint32_t first, std::uint32_t last, Batch batch) {
  for (auto at = batches_.lower_bound(first); at != batches_.end() && at->first <= last;) {
    if (at->second.noted) {
      ++at;
      continue;
    }
    batch.missing += at->second.missing;
    at = batches_.erase(at);
  }
  batch.first = first;
  if (batch.missing > Bytes()) batches_[last] = batch;
}

void PairArrivals::take(Time now, std::uint32_t batch, Path path, Bytes bytes) {
  held_[path] += bytes;
  changed_ = true;
  auto found = batches_.lower_bound(batch);
  if (found == batches_.end() || found->second.first > batch)
    found = batches_.try_emplace(batch, Batch{.seen_at = now, .first = batch}).first;
  found->second.missing -= bytes;
  if (found->second.noted && found->second.missing <= Bytes()) batches_.erase(found);
}

void PairArrivals::date(std::int64_t round, Bytes bytes, Bytes on_circuits, bool late) {
  if (bytes == Bytes()) return;
  if (by_round_.empty() || by_round_.back().round != round) by_round_.push_back({round});
  by_round_.back().bytes += bytes;
  by_round_.back().on_circuits += on_circuits;
  if (late) by_round_.back().late_on_circuits += on_circuits;
  unserved_ -= std::min(unserved_, on_circuits);
  // Those bytes were lost.
  if (by_round_.size() > kMostOpenBatches) by_round_.erase(by_round_.begin());
}

void PairArrivals::served(Bytes bytes) {
  on_time_ += bytes;
  unserved_ -= std::min(unserved_, bytes);
}

void PairArrivals::served_late(Path path, Bytes bytes) {
  late_[path] += bytes;
  unserved_ -= std::min(unserved_, bytes);
}

void PairArrivals::keep_to_rotors(Bytes bytes) {
  bytes = std::min(bytes, late_[Path::kStatic]);
  late_[Path::kStatic] -= bytes;
  late_[Path::kRotorRelayed] += bytes;
}

void PairArrivals::flow_served(Time now, const FlowFinished& flow, Bytes size, Time sent_at) {
  flows_.push_back({flow, size, sent_at, now});
  changed_ = true;
}

void PairArrivals::deliver(Time now, std::int64_t round, bool all_served, ByteTimeline& timeline,
                           EventLog& events) {
  if (std::exchange(changed_, false)) {
    erase_where(flows_, [&](const Flow& flow) {
      if (!arrived(flow)) return now - flow.served_at > kLostAfter;
      events.add(flow.finished);
      return true;
    });
  }
  if (all_served) unserved_ = Bytes();
  Bytes due = held() - unserved_ - sweep_batches(now);
  // Bytes belong to the rounds in which they were served, however late their frames came.
  for (auto served = by_round_.begin(); served != by_round_.end() && due > Bytes(); ++served) {
    const Bytes bytes = std::min(served->bytes, due);
    const auto take = [&](Bytes& whole) {
      const Bytes part(mul_div(whole.value, bytes.value, served->bytes.value));
      whole -= part;
      return part;
    };
    enter({served->round, bytes, take(served->on_circuits), take(served->late_on_circuits)}, timeline);
    served->bytes -= bytes;
    due -= bytes;
  }
  erase_where(by_round_, [](const Served& served) { return served.bytes == Bytes(); });
  if (due > Bytes()) enter({round, due}, timeline);
}

void PairArrivals::enter(const Served& part, ByteTimeline& timeline) {
  const Bytes as_sent_on_circuits = std::min(part.on_circuits, held_[Path::kCircuit]);
  const Bytes on_circuits = std::min(part.on_circuits, as_sent_on_circuits + part.late_on_circuits);
  held_[Path::kCircuit] -= as_sent_on_circuits;
  const Bytes rest = part.bytes - on_circuits;
  const Bytes late = on_all_paths(late_);
  const Bytes recounted(mul_div(rest.value, late.value, std::max({late + on_time_, rest, Bytes(1)}).value));
  on_time_ -= std::min(on_time_, rest - recounted);
  EnumArray<Path, Bytes> parts = take_parts(late_, recounted);
  const EnumArray<Path, Bytes> as_sent = take_off_circuits(rest - recounted);
  // The ToR can tell that it needed last hops, but not that the source needed first hops.
  const Bytes relayed = take_off_circuits(recounted)[Path::kCircuitRelayed];
  take_off_circuits(on_circuits - as_sent_on_circuits);
  if (relayed > parts[Path::kCircuitRelayed]) {
    take_parts(parts, relayed - std::exchange(parts[Path::kCircuitRelayed], Bytes()));
    parts[Path::kCircuitRelayed] = relayed;
  }
  parts[Path::kCircuit] += on_circuits;
  for (const Path path : all_values<Path>()) {
    timeline.deliver(part.round, path, parts[path] + as_sent[path]);
    delivered_[path] += parts[path] + as_sent[path];
  }
  delivered_late_ += recounted;
}

EnumArray<Path, Bytes> PairArrivals::take_off_circuits(Bytes bytes) {
  const Bytes on_circuits = std::exchange(held_[Path::kCircuit], Bytes());
  EnumArray<Path, Bytes> taken = take_parts(held_, std::min(bytes, held()));
  taken[Path::kCircuit] = bytes - on_all_paths(taken);
  held_[Path::kCircuit] = on_circuits - taken[Path::kCircuit];
  return taken;
}

Bytes PairArrivals::held() const { return on_all_paths(held_); }

bool PairArrivals::arrived(const Flow& flow) const {
  Bytes allowed = flow.size / kFlowOverMostLost;
  return std::ranges::none_of(batches_ | std::views::values, [&](const Batch& batch) {
    const bool shared = batch.noted && batch.from < flow.sent_at && batch.until > flow.finished.flow.began;
    return shared && (allowed -= batch.missing) < Bytes();
  });
}

Bytes PairArrivals::sweep_batches(Time now) {
  while (batches_.size() > kMostOpenBatches) {
    const Batch first = batches_.begin()->second;
    batches_.erase(batches_.begin());
    Batch& next = batches_.begin()->second;
    if (!first.noted || !next.noted) continue;
    next = {true,
            std::min(first.from, next.from),
            std::max(first.until, next.until),
            std::min(first.missing + next.missing, kMostWaitingFlowBytes),
            next.seen_at,
            next.first};
  }
  Bytes unnoted;
  erase_where(batches_, [&](const auto& entry) {
    const Batch& batch = entry.second;
    if (batch.noted) return false;
    if (now - batch.seen_at <= kWaitForNote) unnoted -= batch.missing;
    return now - batch.seen_at > kLostAfter;
  });
  return unnoted;
}

}  // namespace heliostat
