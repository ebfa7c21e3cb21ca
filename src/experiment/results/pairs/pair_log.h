#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <mutex>

#include "experiment/results/pairs/loss_shares.h"
#include "experiment/results/pairs/pair_table.h"
#include "formats/store/external_sorter.h"

namespace heliostat {

// Keeps what a rehearsal tells of its pairs in scratch files, so that memory does not follow the trace's
// length, and sums it by pair at the end.
class PairLog final : public PairBook {
 public:
  explicit PairLog(const Fabric& fabric)
      : tors_(fabric.tors), circuits_can_lose_(!fabric.servers_keep_up()) {}

  void sent(const PairBytes& bytes, Time from, Time until) override;
  void lost(TorId dst, std::optional<Path> path, Bytes bytes, Time from, Time until) override;
  void delivered(const PairBytes& bytes) override;

  // These are for one thread, once the fabric has stopped.
  void offered(TorId src, TorId dst, Bytes bytes, std::int64_t completion_us = PairRow::kNoFlow);
  Result<> drain_into(PairTable& table);

 private:
  static constexpr std::size_t kShards = 16;

  struct ByPair {
    bool operator()(const PairRow& a, const PairRow& b) const { return a.key() < b.key(); }
  };
  // For a range of ToRs, so that hosts seldom wait for each other.
  struct Shard {
    void add(const PairRow& row);
    void add(const Passage& passage);
    void flush_row();
    void flush_losses();

    std::mutex mutex;
    std::optional<PairRow> latest;
    ExternalSorter<PairRow, ByPair> rows{std::size_t{1} << 13};
    boost::unordered_flat_map<std::pair<std::uint32_t, std::int64_t>, Passage> recent_losses;
    std::vector<Passage> passages;  // Those that are not in the file yet.
    ScratchFile file;
    bool has_losses = false;
    Result<> status;
  };

  Shard& shard_of(TorId tor) { return shards_[std::min(tor.value * kShards / tors_, kShards - 1)]; }
  void for_each_passage(auto&& take);
  void share_losses();

  std::size_t tors_;
  bool circuits_can_lose_;
  std::array<Shard, kShards> shards_;
};

}  // namespace heliostat
