#include "experiment/fast/receiving_tors.h"

#include "emulation/data_plane/allotment.h"

namespace heliostat::fast {
namespace {

constexpr std::int64_t kRoundsAtOnce = 3;

}  // namespace

ReceivingTors::Load ReceivingTors::Load::of(const Inflow& inflow) {
  EnumArray<Path, BitRate> rates;
  for (const Path path : all_values<Path>()) rates[path] = inflow[path].rate();
  Load load;
  load.add_rise(rates);
  return load;
}

void ReceivingTors::Load::add_rise(const EnumArray<Path, BitRate>& change) {
  rotors += std::max(change[Path::kRotorDirect] + change[Path::kRotorRelayed], BitRate());
  statics += std::max(change[Path::kStatic], BitRate());
  packets += std::max(change[Path::kPacket], BitRate());
  all += std::max(std::reduce(change.items.begin(), change.items.end()), BitRate());
}

void ReceivingTors::Load::raise_to(const Load& other) {
  *this = {std::max(rotors, other.rotors), std::max(statics, other.statics), std::max(packets, other.packets),
           std::max(all, other.all)};
}

ReceivingTors::ReceivingTors(const Site& site, HostId host, const Paths& paths, Bytes piece, Outlet& outlet,
                             Ledger& ledger)
    : site_(site),
      first_(site.layout.first_tor(host)),
      ledger_(ledger),
      rounds_(site.fabric),
      timeline_(site.fabric, ledger),
      receivers_(site, host, piece, outlet, ledger, timeline_, events_),
      by_tor_(site.layout.tors_of(host).size()),
      rises_(by_tor_.size()),
      spare_packet_rate_(by_tor_.size()) {
  receivers_.expect_no_copies();
  paths_changed(kTraceStart - 1s, paths);
}

void ReceivingTors::paths_changed(Time at, const Paths& paths) {
  receivers_.paths_changed(at, paths);
  room_ = {in_bits(kMostLoad), in_bits(kMostLoad), in_bits(kMostLoad), in_bits(site_.fabric.servers)};
  for (const TorId tor : id_range<TorId>(first_.value, first_.value + by_tor_.size())) {
    const Paths::Downlinks downlinks = paths.downlinks(tor);
    room_.rotors = std::min(room_.rotors, in_bits(downlinks.rotors));
    room_.statics = std::min(room_.statics, in_bits(downlinks.statics));
    room_.packets = std::min(room_.packets, in_bits(downlinks.packet));
    spare_packet_rate_[index_of(tor)] = in_bits(downlinks.packet);
  }
  for (BitRate& spare : spare_packet_rate_) spare -= room_.packets;
}

void ReceivingTors::hear(Time now, const LoadAnswer& answer) {
  at_relays_.add(answer.queued_for_a_ms, 1ms);
  receivers_.hear(now, answer.rates);
  if (answer.losses.empty()) return;
  losses_.insert(losses_.end(), answer.losses.begin(), answer.losses.end());
  crowded_until_ = std::max(crowded_until_, now);
}

void ReceivingTors::collect(Delivery& delivery) {
  later_changes_.insert(later_changes_.end(), delivery.inflow.begin(), delivery.inflow.end());
  delivery.inflow.clear();
  if (!delivery.frames.empty()) frames_.push_back(&delivery.frames);
}

// What a crowded round has left queued is gone within the next.
void ReceivingTors::run_until(Time now, Time sent_until, Time stepped_until) {
  const Time until = rounds_.start_of(rounds_.number_at(sent_until));
  changes_.swap(later_changes_);
  std::erase_if(changes_, [&](const InflowChange& change) {
    if (change.at >= until) later_changes_.push_back(change);
    return change.at >= until;
  });
  crowded_until_ = std::max(crowded_until_, std::min(stepped_until, until));
  if (receivers_due_ != kNever || crowded_until_ >= until || may_lack_room())
    crowded_until_ = std::max(crowded_until_, until);
  const Time booked_until =
      std::min(until, next_multiple(crowded_until_, rounds_.length()) + rounds_.length());
  for (const InflowChange& change : book_rounds(booked_until)) apply(change);
  changes_.clear();
  clock_ = until;
  if (frames_.empty() && losses_.empty() && receivers_due_ == kNever) return;
  now_ = now;
  tell_losses(kNever);
  for (LastHops* frames : std::exchange(frames_, {})) frames->hand_to(now, receivers_);
  // Flows are served some rounds in the past, and each visit to a pair before that is wasted.
  if (now < advanced_at_ + kRoundsAtOnce * rounds_.length() && site_.fabric.servers_keep_up()) {
    receivers_due_ = now;
    return;
  }
  receivers_due_ = receivers_.advance(advanced_at_ = now, {});
}

void ReceivingTors::take_now(Time now, LastHops& frames) {
  if (frames.empty()) return;
  receivers_due_ = now_ = now;
  tell_losses(kNever);
  frames.hand_to(now, receivers_);
}

void ReceivingTors::serve_flows_now(Time now, TorId tor, std::vector<FlowLeft>& left,
                                    std::vector<FlowFinished>& finished) {
  receivers_.serve_flows_now(now_ = now, tor, left);
  for (Event& event : events_.drain()) {
    if (const auto* flow = std::get_if<FlowFinished>(&event)) finished.push_back(*flow);
    seen_events_.push_back(std::move(event));
  }
}

ReceivingTors::Load ReceivingTors::load_at(std::size_t index) const {
  Load load = Load::of(by_tor_[index]);
  load.packets -= spare_packet_rate_[index];
  return load;
}

// It takes every rise to come before any fall, and so errs on the safe side.
bool ReceivingTors::may_lack_room() {
  if (receivers_.any_dead()) return true;
  Load spread = Load::of(spread_);
  for (const InflowChange& change : changes_) {
    if (change.dst == kAllTors) {
      spread.add_rise(change.by);
      continue;
    }
    Load& rise = rises_[index_of(change.dst)];
    rise.add_rise(change.by);
    peak_.raise_to(load_at(index_of(change.dst)) + rise);
  }
  for (const InflowChange& change : changes_) {
    if (change.dst != kAllTors) rises_[index_of(change.dst)] = {};
  }
  const auto tors = std::ssize(receivers_.spread_over());
  const Load most =
      peak_ + Load{spread.rotors / tors, spread.statics / tors, spread.packets / tors, spread.all / tors};
  return most.rotors > room_.rotors || most.statics > room_.statics || most.packets > room_.packets ||
         most.all > room_.all;
}

void ReceivingTors::apply(const InflowChange& change) {
  for (const Path path : all_values<Path>()) {
    if (change.by[path] == BitRate()) continue;
    (change.dst == kAllTors ? spread_ : named_)[path].change(change.at, change.by[path]);
    if (change.dst != kAllTors) by_tor_[index_of(change.dst)][path].change(change.at, change.by[path]);
  }
}

std::span<const InflowChange> ReceivingTors::book_rounds(Time until) {
  if (until <= clock_) return changes_;
  std::ranges::stable_sort(changes_, {}, &InflowChange::at);
  std::ranges::stable_sort(losses_, {}, &RelayLoss::at);
  std::span<const InflowChange> left = changes_;
  while (clock_ < until) {
    if (Load::of(named_).all + Load::of(spread_).all == BitRate()) {
      clock_ = std::min(until, left.empty() ? kNever : rounds_.start_of(rounds_.number_at(left.front().at)));
      if (clock_ == until) break;
    }
    if (booked_until_ != clock_) begin_booking();
    booked_until_ = clock_ = next_multiple(clock_, rounds_.length());
    for (; !left.empty() && left.front().at < clock_; left = left.subspan(1)) apply(left.front());
    book_round();
  }
  peak_ = {};
  for (std::size_t index = 0; index < by_tor_.size(); ++index) peak_.raise_to(load_at(index));
  for (const InflowChange& change : left) peak_.add_rise(change.by);
  return left;
}

void ReceivingTors::begin_booking() {
  deliver_sums(take_sums());
  for (Inflow& inflow : by_tor_) {
    for (RunningVolume& volume : inflow.items) volume.take_rounded_down(clock_);
  }
}

// The frames take their bytes out of the sums, and so leave only what rounding does.
void ReceivingTors::book_round() {
  const RoundSpan round = rounds_.span(clock_ - rounds_.length(), clock_, true);
  EnumArray<Path, Bytes> sums;
  for (const Path path : all_values<Path>()) {
    Bytes spread = spread_[path].take(clock_);
    if (LastHops::spreads(path) && spread > Bytes())
      steady_frames_.add(kNoTor, path,
                         {.dst = kAllTors, .rounds = round, .bytes = std::exchange(spread, Bytes())});
    sums[path] = named_[path].take(clock_) + spread;
    if (sums[path] == Bytes()) {
      for (Inflow& inflow : by_tor_) inflow[path].take_rounded_down(clock_);
      continue;
    }
    std::span<const TorId> spread_over = receivers_.spread_over();
    const Bytes each = spread / std::ssize(spread_over);
    for (TorId dst = first_; Inflow & inflow : by_tor_) {
      const bool has_part = !spread_over.empty() && spread_over.front() == dst;
      spread_over = spread_over.subspan(has_part ? 1 : 0);
      const Bytes bytes = inflow[path].take_rounded_down(clock_) + (has_part ? each : Bytes());
      if (bytes > Bytes() && add_frame(path, {.dst = dst, .rounds = round, .bytes = bytes}))
        sums[path] -= bytes;
      dst = dst.next();
    }
  }
  deliver_sums(sums);
  now_ = std::max(now_, clock_);
  tell_losses(clock_);
  steady_frames_.hand_to(now_, receivers_);
  // Flows are served only once all frames have come.
  if (frames_.empty()) receivers_due_ = receivers_.advance(now_, {});
}

bool ReceivingTors::add_frame(Path path, const Cargo& cargo) {
  if (path != Path::kCircuit) {
    steady_frames_.add(kNoTor, path, cargo);
  } else if (!site_.fabric.servers_keep_up()) {
    steady_frames_.by_spines.circuit_frames.push_back(
        {.src = kNoTor, .dst = cargo.dst, .bytes = cargo.bytes, .rounds = cargo.rounds});
  }
  return path != Path::kCircuit || !site_.fabric.servers_keep_up();
}

void ReceivingTors::tell_losses(Time before) {
  const auto later = std::ranges::find_if(losses_, [&](const RelayLoss& loss) { return loss.at >= before; });
  for (const RelayLoss& loss : std::ranges::subrange(losses_.begin(), later)) receivers_.lose(now_, loss);
  losses_.erase(losses_.begin(), later);
}

EnumArray<Path, Bytes> ReceivingTors::take_sums() {
  EnumArray<Path, Bytes> sums;
  for (const Path path : all_values<Path>())
    sums[path] = named_[path].take(clock_) + spread_[path].take(clock_);
  return sums;
}

void ReceivingTors::deliver_sums(const EnumArray<Path, Bytes>& sums) {
  const Time from = std::exchange(counted_until_, clock_);
  if (on_all_paths(sums) == Bytes()) return;
  for (const Path path : all_values<Path>()) ledger_.delivered[path] += sums[path];
  moved_.push_back({from, clock_, Bytes(), sums});
}

void ReceivingTors::take_events(std::vector<Event>& events) {
  deliver_sums(take_sums());
  std::ranges::copy(std::exchange(moved_, {}), std::back_inserter(events));
  std::ranges::copy(timeline_.take(), std::back_inserter(events));
  std::ranges::move(std::exchange(seen_events_, {}), std::back_inserter(events));
  std::ranges::move(events_.drain(), std::back_inserter(events));
}

Volume ReceivingTors::delivered_fraction() const {
  Volume all;
  for (const Path path : all_values<Path>()) {
    all.add(named_[path].fraction());
    all.add(spread_[path].fraction());
  }
  return all;
}

void ReceivingTors::add_totals(HostRecord& record, Queueing& queueing) const {
  queueing.add(at_relays_);
  queueing.add(receivers_.queueing());
  for (TorId tor = first_; TorTotals & totals : record.tors) {
    totals.dropped_as_receiver = receivers_.dropped(tor);
    totals.dropped += totals.dropped_as_receiver - ByteCounter();
    tor = tor.next();
  }
}

}  // namespace heliostat::fast
