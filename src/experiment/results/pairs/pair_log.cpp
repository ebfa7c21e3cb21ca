#include "experiment/results/pairs/pair_log.h"

namespace heliostat {
namespace {

constexpr std::size_t kMostRecent = 6000;
constexpr std::size_t kPassagesInBlock = 4096;

}  // namespace

void PairLog::Shard::add(const PairRow& row) {
  if (latest && latest->key() == row.key()) return latest->add(row);
  flush_row();
  latest = row;
}

void PairLog::Shard::flush_row() {
  if (latest && status) status = rows.add(*latest);
  latest.reset();
}

void PairLog::Shard::add(const Passage& passage) {
  passages.push_back(passage);
  if (passages.size() < kPassagesInBlock) return;
  if (status) status = file.append(std::span(passages));
  passages.clear();
}

void PairLog::Shard::flush_losses() {
  for (const auto& [key, loss] : recent_losses) add(loss);
  recent_losses.clear();
}

void PairLog::sent(const PairBytes& bytes, Time from, Time until) {
  Shard& shard = shard_of(bytes.src);
  const std::scoped_lock lock(shard.mutex);
  shard.add(PairRow{bytes});
  for (const Path path : all_values<Path>()) {
    if (bytes.by_path[path] > Bytes() && (path != Path::kCircuit || circuits_can_lose_))
      shard.add(Passage{bytes.dst, path, bytes.src, from, until, bytes.by_path[path]});
  }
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

void PairLog::delivered(const PairBytes& bytes) {
  Shard& shard = shard_of(bytes.src);
  const std::scoped_lock lock(shard.mutex);
  shard.add(PairRow{bytes});
}

void PairLog::offered(TorId src, TorId dst, Bytes bytes, std::int64_t completion_us) {
  shard_of(src).add(PairRow{{src, dst}, bytes, completion_us});
}

void PairLog::for_each_passage(auto&& take) {
  std::vector<Passage> block(kPassagesInBlock);
  for (const Shard& shard : shards_) {
    for (std::uint64_t at = 0; at < shard.file.size_bytes(); at += std::span(block).size_bytes()) {
      shard.file.read(at, std::span(block));
      std::ranges::for_each(block, take);
    }
    std::ranges::for_each(shard.passages, take);
  }
}

void PairLog::share_losses() {
  for (Shard& shard : shards_) shard.flush_losses();
  LossShares shares(tors_);
  for_each_passage([&](const Passage& passage) { shares.survey(passage); });
  for_each_passage([&](const Passage& passage) { shares.count(passage); });
  shares.settle();
  for_each_passage([&](const Passage& passage) {
    if (passage.is_loss()) return;
    const auto [lost, crowded] = shares.share_of(passage);
    if (lost == Bytes()) return;
    PairBytes change{.src = passage.src,
                     .dst = passage.dst,
                     .dropped = lost,
                     .crowded = std::max(crowded - lost, Bytes())};
    change.by_path[passage.path.value()] -= lost;
    shard_of(passage.src).add(PairRow{change});
  });
}

Result<> PairLog::drain_into(PairTable& table) {
  for (const Shard& shard : shards_) HELIO_TRY(Result<>(shard.status));
  if (std::ranges::any_of(shards_, &Shard::has_losses)) share_losses();
  for (Shard& shard : shards_) {
    shard.flush_row();
    HELIO_TRY(Result<>(shard.status));
    HELIO_TRY(shard.rows.drain([&](const PairRow& row) -> Result<> {
      table.add(row);
      return {};
    }));
  }
  return {};
}

}  // namespace heliostat
