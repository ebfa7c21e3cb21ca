#include "experiment/results/pairs/pair_log.h"

#include "fabric/installed_tors.h"

namespace heliostat {
namespace {

constexpr std::size_t kMostRecent = 6000;
constexpr std::size_t kPassagesInBlock = 4096;

}  // namespace

PairLog::PairLog(const Fabric& fabric)
    : tors_(fabric.tors),
      installed_(InstalledTors(fabric.tors, fabric.absent).ids().size()),
      circuits_can_lose_(!fabric.servers_keep_up()) {
  for (const TorId tor : id_range<TorId>(0, tors_)) {
    Shard& shard = shard_of(tor);
    shard.first = std::min(shard.first, tor);
    shard.end = tor.next();
    if ((tor.value - shard.first.value) % PairParts::kSources == 0)
      shard.parts.emplace_back(tor, tors_, shard.parts_file);
  }
}

void PairLog::Shard::add(const PairRow& row, std::optional<PairParts::Span> sent) {
  if (!status) return;
  Result<> added = parts[(row.src.value - first.value) / PairParts::kSources].add(row, sent);
  if (!added) status = std::move(added);
}

void PairLog::Shard::flush_losses() {
  for (const auto& [key, loss] : recent_losses) {
    losses.push_back(loss);
    if (losses.size() < kPassagesInBlock) continue;
    if (status) status = losses_file.append(std::span(losses));
    losses.clear();
  }
  recent_losses.clear();
}

void PairLog::sent(const PairBytes& bytes, Time from, Time until) {
  Shard& shard = shard_of(bytes.src);
  const std::scoped_lock lock(shard.mutex);
  shard.add(PairRow{bytes}, PairParts::Span{from, until});
}

// A loss is dated by its window alone, so it does not matter which others it was summed with.
void PairLog::lost(TorId dst, std::optional<Path> path, Bytes bytes, Time from, Time until) {
  Shard& shard = shard_of(dst);
  const std::scoped_lock lock(shard.mutex);
  shard.has_losses = true;
  const std::uint32_t way = (std::uint32_t{dst.value} << 8U) + (path ? 1U + std::to_underlying(*path) : 0U);
  while (bytes > Bytes()) {
    const Time end = next_multiple(from, LossShares::kWindow);
    const Bytes part =
        end >= until ? bytes : Bytes(mul_div(bytes.value, (end - from).count(), (until - from).count()));
    const Passage empty{dst, path, kNoTor, end - LossShares::kWindow, end};
    shard.recent_losses.try_emplace({way, end.time_since_epoch().count()}, empty).first->second.bytes += part;
    bytes -= part;
    from = end;
  }
  if (shard.recent_losses.size() >= kMostRecent) shard.flush_losses();
}

void PairLog::lost_by(TorId src, TorId dst, Path path, Bytes bytes, Time at) {
  PairBytes change{.src = src, .dst = dst, .dropped = bytes};
  change.by_path[path] -= bytes;
  delivered(change, at);
}

void PairLog::delivered(const PairBytes& bytes, Time /*at*/) {
  Shard& shard = shard_of(bytes.src);
  const std::scoped_lock lock(shard.mutex);
  shard.add(PairRow{bytes});
}

void PairLog::offered(TorId src, TorId dst, Bytes bytes, std::int64_t completion_us) {
  shard_of(src).add(PairRow{{src, dst}, bytes, completion_us});
}

void PairLog::for_each_loss(auto&& take) const {
  std::vector<Passage> block(kPassagesInBlock);
  for (const Shard& shard : shards_) {
    for (std::uint64_t at = 0; at < shard.losses_file.size_bytes(); at += std::span(block).size_bytes()) {
      shard.losses_file.read(at, std::span(block));
      std::ranges::for_each(block, take);
    }
    std::ranges::for_each(shard.losses, take);
  }
}

void PairLog::for_each_stream(const Shard& shard, auto&& take) const {
  for (const PairParts& parts : shard.parts) {
    parts.for_each([&](const PairRow& part, const std::optional<PairParts::Span>& sent) {
      for (const Path path : all_values<Path>()) {
        if (sent && part.by_path[path] > Bytes() && (path != Path::kCircuit || circuits_can_lose_))
          take(Passage{part.dst, path, part.src, sent->from, sent->until, part.by_path[path]});
      }
    });
  }
}

void PairLog::share_losses(ThreadPool& threads) {
  for (Shard& shard : shards_) shard.flush_losses();
  LossShares shares(installed_);
  const auto count = [&](const Passage& passage) { shares.count(passage); };
  for_each_loss([&](const Passage& loss) { shares.survey(loss); });
  for_each_loss(count);
  for (const Shard& shard : shards_) for_each_stream(shard, count);
  shares.settle();
  threads.run(kShards, [&](std::size_t index) {
    for_each_stream(shards_[index], [&](const Passage& passage) {
      const auto [lost, crowded] = shares.share_of(passage);
      if (lost == Bytes()) return;
      PairBytes change{.src = passage.src,
                       .dst = passage.dst,
                       .dropped = lost,
                       .crowded = std::max(crowded - lost, Bytes())};
      change.by_path[passage.path.value()] -= lost;
      shards_[index].add(PairRow{change});
    });
  });
}

Result<> PairLog::drain_into(PairTable& table, const Trace& trace, std::size_t threads) {
  constexpr std::size_t kMostThreads = 8;  // Each holds the sums of its sources.
  threads = std::clamp<std::size_t>(threads, 1, kMostThreads);
  ThreadPool pool(threads, 0ns);
  pool.run(kShards, [&](std::size_t index) {
    for (const auto rows = trace.rows(shards_[index].first, shards_[index].end);
         const auto row = rows->next();) {
      if (row->duration > 0s) offered(row->src, row->dst, row->bytes);
    }
  });
  if (std::ranges::any_of(shards_, &Shard::has_losses)) share_losses(pool);
  std::vector<std::vector<PairRow>> sums(threads);
  for (const Shard& shard : shards_) {
    HELIO_TRY(Result<>(shard.status));
    for (std::size_t first = 0; first < shard.parts.size(); first += threads) {
      sums.resize(std::min(threads, shard.parts.size() - first));
      pool.run(sums.size(), [&](std::size_t index) { sums[index] = shard.parts[first + index].sums(); });
      for (const PairRow& row : sums | std::views::join) table.add(row);
    }
  }
  return {};
}

}  // namespace heliostat
