#include "emulation/data_plane/stream_tally.h"

#include "emulation/data_plane/allotment.h"
#include "emulation/data_plane/queueing.h"
#include "emulation/data_plane/rounds.h"

namespace heliostat {
namespace {

constexpr Duration kShortestStretch = 5ms;

}  // namespace

StreamTally::StreamTally(const Site& site, TorId src, TorId dst)
    : site_(site), src_(src), dst_(dst), circuits_can_lose_(!site.fabric.servers_keep_up()) {}

void StreamTally::on_circuits(Time from, Time until, Bytes bytes) {
  if (circuits_can_lose_) {
    if (!circuits_) circuits_ = std::make_unique<StreamTally>(site_, src_, dst_);
    circuits_->extend(from, until, bytes);
  }
  (circuits_can_lose_ ? circuits_->by_path_ : by_path_)[Path::kCircuit] += bytes;
}

void StreamTally::off_circuits(Time from, Time until, const EnumArray<Path, Bytes>& sent,
                               const PairShare* share) {
  extend(from, until, on_all_paths(sent) - sent[Path::kCircuit]);
  for (const Path path : kOffCircuit) by_path_[path] += sent[path];
  if (share == nullptr) return;
  for (const auto& [path, lost] :
       {std::pair(Path::kRotorRelayed, share->relayed.lost_of(sent[Path::kRotorRelayed])),
        {Path::kStatic, share->statics.lost_of(sent[Path::kStatic])}}) {
    if (lost == Bytes()) continue;
    dropped_ += lost;
    by_path_[path] -= lost;
    crowded_ += sent[path] - lost;
  }
}

void StreamTally::flush() {
  end_stretch();
  if (circuits_) circuits_->end_stretch();
}

// A stretch ends at a pause, or where the rate strays from its mean by a quarter.
void StreamTally::extend(Time from, Time until, Bytes bytes) {
  if (bytes == Bytes()) return;
  if (in_stretch_ > Bytes() && until - from_ > kShortestStretch) {
    const double usual = byte_nanos_in(in_stretch_, until - until_);
    if (from - until_ > kShortestStretch ||
        4 * std::abs(byte_nanos_in(bytes, until_ - from_) - usual) > usual)
      end_stretch();
  }
  if (in_stretch_ == Bytes()) from_ = from;
  until_ = until;
  in_stretch_ += bytes;
}

void StreamTally::end_stretch() {
  if (on_all_paths(by_path_) + dropped_ == Bytes() && waited_byte_nanos_ == 0) return;
  in_stretch_ = Bytes();
  site_.pairs->sent(
      {src_, dst_, std::exchange(by_path_, {}), std::exchange(dropped_, {}), std::exchange(crowded_, {}),
       static_cast<PairBytes::Wide>(std::exchange(waited_byte_nanos_, 0))},
      from_, until_);
}

void book_loss(const Site& site, std::optional<Path> path, const Cargo& cargo, Bytes bytes,
               std::int64_t now) {
  // The source has counted what is marked as lost, and what flows lose shows in what they deliver.
  if (site.pairs == nullptr || cargo.lost || cargo.of_flows()) return;
  const Rounds rounds(site.fabric);
  const Time first = rounds.start_of(Rounds::number_of(cargo.rounds.first, now));
  const auto time_of = [&](std::int64_t parts) {
    return first + rounds.length() * parts / RoundSpan::kParts;
  };
  site.pairs->lost(cargo.bound_for(), path, bytes, time_of(cargo.rounds.start),
                   time_of(cargo.rounds.end == 0 ? RoundSpan::kParts : cargo.rounds.end));
}

}  // namespace heliostat
