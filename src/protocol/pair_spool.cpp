#include "protocol/pair_spool.h"

#include <algorithm>

#include "base/id_limits.h"

namespace heliostat {
namespace {

// An observer finds a node that has restarted well within this.
constexpr Duration kNotesKeptUnasked = 2s;
constexpr Duration kPairReaderGoneAfter = 120s;
constexpr std::size_t kMostPairReaders = 16;
constexpr std::int64_t kNanosPerMicro = 1000;

PairCarried note_of(const PairBytes& bytes, bool by_flows, Time from, Time until) {
  return {.src = bytes.src,
          .dst = bytes.dst,
          .by_flows = by_flows,
          .by_path = bytes.by_path,
          .dropped = bytes.dropped,
          .crowded = bytes.crowded,
          .waited_byte_micros = static_cast<std::int64_t>(bytes.waited_byte_nanos / kNanosPerMicro),
          .from = from,
          .until = until};
}

Time end_of(const PairNote& note) {
  return std::visit([](const auto& each) { return each.until; }, note);
}

bool is_amount(Bytes bytes) { return bytes >= Bytes() && bytes <= Bytes(std::int64_t{1} << 48); }

}  // namespace

void PairSpool::sent(const PairBytes& bytes, Time from, Time until) {
  add(note_of(bytes, false, from, until));
}

void PairSpool::lost(TorId dst, std::optional<Path> path, Bytes bytes, Time from, Time until) {
  add(StreamsLost{dst, path, bytes, from, until});
}

void PairSpool::lost_by(TorId src, TorId dst, Path path, Bytes bytes, Time at) {
  add(StreamsLost{dst, path, bytes, at, at, src});
}

void PairSpool::delivered(const PairBytes& bytes, Time at) { add(note_of(bytes, true, at, at)); }

void PairSpool::add(const PairNote& note) {
  const std::scoped_lock lock(mutex_);
  notes_.push_back(note);
  forget_old(end_of(note));
}

void PairSpool::forget_old(Time now) {
  const auto wants_first = [&](const Reader& reader) {
    return reader.next <= first_ && now < reader.heard_at + kPairReaderGoneAfter;
  };
  while (notes_.size() > most_notes_ ||
         (!notes_.empty() && end_of(notes_.front()) + kNotesKeptUnasked < now &&
          std::ranges::none_of(readers_, wants_first))) {
    notes_.pop_front();
    ++first_;
  }
}

void PairSpool::answer(NodeId observer, const RecordRequest& request, Record& record) {
  if (!request.next_pair_note) return;
  const std::scoped_lock lock(mutex_);
  const std::uint64_t end = first_ + notes_.size();
  std::uint64_t next = request.skip_history ? end : first_;
  if (request.incarnation == record.incarnation) next = std::clamp(*request.next_pair_note, first_, end);
  std::erase_if(readers_, [&](const Reader& reader) { return reader.id == observer; });
  if (readers_.size() == kMostPairReaders) readers_.erase(readers_.begin());
  readers_.push_back({observer, record.as_of, next});
  forget_old(record.as_of);

  const auto from = notes_.begin() + static_cast<std::ptrdiff_t>(next - first_);
  const std::size_t count = std::min(end - next, kMostPerRecord);
  record.pairs = {next, {from, from + static_cast<std::ptrdiff_t>(count)}};
  record.more_events |= next + count < end;
}

bool enter(const PairNote& note, Duration clock_ahead, PairBook& book) {
  const auto is_dated = [](const auto& each) {
    return each.dst != kNoTor && is_plausible(each.from) && is_plausible(each.until);
  };
  if (!std::visit(is_dated, note)) return false;
  if (const auto* loss = std::get_if<StreamsLost>(&note)) {
    if (!is_amount(loss->bytes) || loss->until > loss->from + 1min) return false;
    is_tor(loss->src) && loss->path
        ? book.lost_by(loss->src, loss->dst, *loss->path, loss->bytes, loss->until - clock_ahead)
        : book.lost(loss->dst, loss->path, loss->bytes, loss->from - clock_ahead, loss->until - clock_ahead);
    return true;
  }
  const auto& told = std::get<PairCarried>(note);
  if (!is_tor(told.src) || !is_amount(told.dropped) || !is_amount(told.crowded) ||
      !std::ranges::all_of(told.by_path.items, is_amount))
    return false;
  const PairBytes bytes{told.src,     told.dst,
                        told.by_path, told.dropped,
                        told.crowded, PairBytes::Wide{told.waited_byte_micros} * kNanosPerMicro};
  told.by_flows ? book.delivered(bytes, told.until - clock_ahead)
                : book.sent(bytes, told.from - clock_ahead, told.until - clock_ahead);
  return true;
}

}  // namespace heliostat
