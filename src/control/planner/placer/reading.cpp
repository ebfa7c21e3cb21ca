// How the placer learns of ports and needs.
#include "control/planner/board/waves.h"
#include "control/planner/placer/mask_placer.h"

namespace heliostat::planning {

template <class Mask>
[[gnu::always_inline]] inline void MaskPlacer<Mask>::copy(Side side) {
  const PortTable& table = board_.ports();
  Ports& ports = sides_[side];
  table.copy_peers(side, ports.peer);
  const SpineSet open = ~table.closed();
  const auto below = [&](Worth cost) { return Ports::mask_of(table.own_cheaper_than(side, cost) & open); };
  ports.spare = below(kMostSpare + 1);
  ports.empty = below(kFreed);
  ports.kept = static_cast<Mask>(~below(kIdle));
  ports.fixed = static_cast<Mask>(~below(kLocked) | (below(kLeastTraffic) & ~ports.spare));
  ports.dark = ports.placed = ports.fresh = 0;
  ports.shifted = 0;
  ports.rows_read = 0;
  ports.unserved = ports.uncarried =
      static_cast<std::int32_t>(std::min(ledger_.loads().unplanned[side], kMaxDemand).value);
}

// The ledger's loads are the start of the bounds. Where it is behind the board, the rows are read as if new.
template <class Mask>
void MaskPlacer<Mask>::begin(Effort& effort) {
  began_ = effort.now;
  prompt_ = static_cast<Mask>(~Ports::mask_of(board_.ports().slow()));
  staging_.refill(effort.now);
  shifted_ = 0;
  needs_ = 0;
  for (const Side side : sides_.ids()) copy(side);
  const Mask all = Ports::mask_of(board_.all_spines());
  for (const TorId src : board_.rows().ids()) {
    Ports& from = sides_[sender(src)];
    from.remainder = ledger_.loads().senders[src].remainder;
    from.guessed = board_.has_guesses(src);
    if (const Mask fixed = from.fixed & all; fixed != 0) {
      // A circuit that does not work keeps its ports, but counts for nothing.
      const auto broken = static_cast<Mask>(fixed & ~Ports::mask_of(board_.working(src)));
      for (Mask left = broken; left != 0; left = Ports::but_lowest(left))
        from.peer[Ports::lowest(left)] = kNoTor;
    }
    const auto dark =
        static_cast<Mask>(~Ports::mask_of(board_.draft().lit(src)) & ~from.spines_to(kNoTor) & all);
    for (Mask left = dark; left != 0; left = Ports::but_lowest(left)) {
      const Spine spine = Ports::lowest(left);
      for (Ports* ports : {&from, &sides_[receiver(from.peer[spine])]}) {
        ports->dark |= Ports::bit(spine);
        Ports::raise(ports->uncarried, link_of({src, from.peer[spine]}));
      }
    }
  }
  effort.work += std::ssize(sides_) * kWorkPerCopiedSide;
  const auto read_stored = [&](TorId src) {
    const Row& row = board_.row(src);
    read(src, row.remainder, row.pairs);
    effort.work += kWorkPerRowRead;
  };
  ledger_.for_each_unbooked(read_stored);
  add_to_receivers(0);
  // The burst may free ports for pairs that were waiting before it.
  const Rate heavy = board_.scale().rate_of(board_.threshold());
  for (const TorId src : board_.rows().ids()) {
    if (ledger_.loads().unplanned[sender(src)] >= heavy && sides_[sender(src)].rows_read == 0)
      read_stored(src);
  }
  find_needs(0, effort);
}

// Some pair of the row has circuits that were idle. They are busy again, unless they have lost a port.
template <class Mask>
[[gnu::noinline]] void MaskPlacer<Mask>::revive(TorId src, const auto& pairs) {
  Ports& from = sides_[sender(src)];
  for (const auto& pair : pairs) {
    Ports& to = sides_[receiver(pair.dst)];
    for (Mask left = from.spines_to(pair.dst) & from.spare; left != 0; left = Ports::but_lowest(left)) {
      const Spine spine = Ports::lowest(left);
      if (to.peer[spine] != src || (to.spare & Ports::bit(spine)) == 0) {
        from.peer[spine] = kNoTor;
        continue;
      }
      for (Ports* ports : {&from, &to}) ports->spare &= static_cast<Mask>(~Ports::bit(spine));
    }
  }
}

// Lists the pairs with traffic beyond their circuits after the needs, for find_needs().
template <class Mask>
[[gnu::always_inline]] inline void MaskPlacer<Mask>::read(TorId src, ShortRate remainder, const auto& pairs) {
  if (lacks_.size() < needs_ + pairs.size()) lacks_.resize(2 * (needs_ + pairs.size()));
  Ports& from = sides_[sender(src)];
  const std::uint16_t row = ++from.rows_read;
  const WorthScale scale = scale_;
  Mask named = 0;
  std::int64_t unserved = 0;
  Lack* end = nullptr;
  for (bool is_sure = false; !is_sure;) {
    named = 0;
    unserved = 0;
    end = lacks_.data() + needs_;
    for (const auto& pair : pairs) {
      const Mask spines = from.spines_to(pair.dst);
      const int circuits = Ports::size_of(spines);
      const std::int64_t beyond = pair.rate.value - (scale.circuit_rate({src, pair.dst}).value * circuits);
      named |= spines;
      unserved += std::max<std::int64_t>(beyond, 0);
      end->pair.src = src;
      end->rate = pair.rate;
      end->pair.dst = pair.dst;
      end->row = row;
      end->share = pair.share;
      end->circuits = static_cast<std::uint8_t>(circuits);
      end += beyond > 0 ? 1 : 0;
    }
    is_sure = (named & from.spare) == 0;
    if (!is_sure) revive(src, pairs);
  }
  needs_ = static_cast<std::size_t>(end - lacks_.data());
  from.remainder = remainder;
  from.unserved = from.uncarried = 0;
  Ports::raise(from.unserved, unserved);
  Ports::raise(from.uncarried, unserved + (link_of({src, src}) * Ports::size_of(from.dark & named)));
  // A guess may be for a pair that has just ended, and then keeps its circuits.
  const auto idle = static_cast<Mask>(from.guessed ? 0 : ~(named | from.spare | from.fixed));
  from.release(idle);
  for (Mask left = idle; left != 0; left = Ports::but_lowest(left)) {
    const Spine spine = Ports::lowest(left);
    sides_[receiver(from.peer[spine])].release(Ports::bit(spine));
  }
}

template <class Mask>
void MaskPlacer<Mask>::read(const DemandRows& rows, std::size_t from, std::size_t end, Effort& effort) {
  const std::size_t known = needs_;
  for (std::size_t at = from; at < end; ++at) {
    prefetch_line(sides_[sender(rows.heads[std::min(at + kAhead, end - 1)].src)]);
    const RowView row = rows[at];
    read(row.src, row.remainder, row.pairs);
  }
  effort.work += kWorkPerRowRead * static_cast<std::int64_t>(end - from);
  add_to_receivers(known);
  find_needs(known, effort);
}

// Of what the old rows added, only their needs are taken off again. So the bounds can only be too high.
template <class Mask>
void MaskPlacer<Mask>::add_to_receivers(std::size_t from) {
  for_each_ahead<kAhead>(
      std::span(lacks_).first(needs_).subspan(from),
      [&](const Lack& lack) { prefetch_line(sides_[receiver(lack.pair.dst)]); },
      [&](const Lack& lack) { add_to_receiver(lack, 1); });
}

// Keeps those of the listed pairs that are worth a circuit now.
template <class Mask>
void MaskPlacer<Mask>::find_needs(std::size_t from, Effort& effort) {
  Lack* const lacks = lacks_.data();
  const std::size_t end = needs_;
  const Worth threshold = board_.threshold();
  const std::uint8_t read_at = ticks_in(effort.now - began_);
  std::size_t kept = from;
  for (std::size_t at = from; at < end; ++at) {
    const bool is_need = next_worth(lacks[at]) >= threshold;
    Lack& need = lacks[kept] = lacks[at];
    need.swaps_tried = need.held_for = 0;
    need.read_at = read_at;
    kept += is_need ? 1U : 0U;
  }
  effort.work += static_cast<std::int64_t>(end - from) / kItemsPerWork;
  const auto must_wait = [&](const Lack& lack) {
    const Ports& ports = sides_[sender(lack.pair.src)];
    return board_.conditions().stale(lack.pair) || ledger_.wait_to_connect(lack.pair) > 0s ||
           staging_.was_spared(lack.pair) ||
           (ledger_.bars().any_short() &&
            moves_in_waves(board_, ledger_.bars(), lack.pair.src, Rate(ports.uncarried), ports.remainder));
  };
  needs_ = static_cast<std::size_t>(std::remove_if(lacks + from, lacks + kept, must_wait) - lacks);
}

template void MaskPlacer<std::uint16_t>::begin(Effort&);
template void MaskPlacer<std::uint64_t>::begin(Effort&);
template void MaskPlacer<std::uint16_t>::read(const DemandRows&, std::size_t, std::size_t, Effort&);
template void MaskPlacer<std::uint64_t>::read(const DemandRows&, std::size_t, std::size_t, Effort&);

}  // namespace heliostat::planning
