#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <mutex>

#include "base/thread_pool.h"
#include "experiment/results/pairs/loss_shares.h"
#include "experiment/results/pairs/pair_parts.h"
#include "formats/trace.h"

namespace heliostat {

// Keeps what a run tells of its pairs in scratch files, so that memory does not follow the trace's
// length, and sums it by pair at the end.
class PairLog final : public PairBook {
 public:
  explicit PairLog(const Fabric& fabric);

  void sent(const PairBytes& bytes, Time from, Time until) override;
  void lost(TorId dst, std::optional<Path> path, Bytes bytes, Time from, Time until) override;
  void lost_by(TorId src, TorId dst, Path path, Bytes bytes, Time at) override;
  void delivered(const PairBytes& bytes, Time at) override;

  // These are for one thread, once the fabric has stopped.
  void offered(TorId src, TorId dst, Bytes bytes, std::int64_t completion_us = PairRow::kNoFlow);
  // It finds what streams offered in the trace. Flows must have been told.
  Result<> drain_into(PairTable& table, const Trace& trace, std::size_t threads);

 private:
  static constexpr std::size_t kShards = 16;

  // For a range of ToRs, so that hosts seldom wait for each other.
  struct alignas(kCacheLineBytes) Shard {
    void add(const PairRow& row, std::optional<PairParts::Span> sent = {});
    void flush_losses();

    std::mutex mutex;
    TorId first = kNoTor;
    TorId end = kNoTor;
    std::vector<PairParts> parts;
    boost::unordered_flat_map<std::pair<std::uint32_t, std::int64_t>, Passage> recent_losses;
    std::vector<Passage> losses;  // Those that are not in their file yet.
    ScratchFile parts_file;
    ScratchFile losses_file;
    bool has_losses = false;
    Result<> status;
  };

  Shard& shard_of(TorId tor) { return shards_[std::min(tor.value * kShards / tors_, kShards - 1)]; }
  void for_each_loss(auto&& take) const;
  void for_each_stream(const Shard& shard, auto&& take) const;
  void share_losses(ThreadPool& threads);

  std::size_t tors_;
  std::size_t installed_;  // At the start.
  bool circuits_can_lose_;
  std::array<Shard, kShards> shards_;
};

}  // namespace heliostat
