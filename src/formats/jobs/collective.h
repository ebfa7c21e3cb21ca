// Collective operations among ranks, and the flows between ToRs that they come to.
#pragma once

#include <span>
#include <vector>

#include "base/enum_names.h"
#include "formats/trace_row.h"

namespace heliostat {

enum class Collective : std::uint8_t {
  kAllReduce,
  kAllGather,
  kReduceScatter,
  kAllToAll,
  kBroadcast,
  kReduce,
  kScatter,
  kGather
};
constexpr auto enum_names(Collective) {
  return std::to_array<std::string_view>({"all_reduce", "all_gather", "reduce_scatter", "all_to_all",
                                          "broadcast", "reduce", "scatter", "gather"});
}

// Letter case and punctuation do not count.
Result<Collective> parse_collective(std::string_view text);

inline constexpr std::int64_t kMaxRanks = 1 << 24;
inline constexpr std::int64_t kMaxCollectiveFlows = 1 << 24;

// Where the ranks of a collective are. A ring visits the ToRs in order, and the first holds the root.
class TorGroup {
 public:
  struct Member {
    TorId tor;
    std::int64_t ranks = 1;

    friend auto operator<=>(const Member&, const Member&) = default;
  };

  // A ToR that comes again adds its ranks at its first place. There is at least one member.
  explicit TorGroup(std::span<const Member> members);
  // Words such as "7", "0-63" and "0-4032/64", each of which may end like "x8" for the ranks at each ToR.
  static Result<std::vector<Member>> parse(std::string_view text, std::size_t tors);

  [[nodiscard]] std::string text() const;
  [[nodiscard]] std::span<const Member> members() const { return members_; }
  [[nodiscard]] std::int64_t ranks() const { return ranks_; }
  [[nodiscard]] std::size_t tors_named() const { return tors_named_; }
  // The ordered pairs of ranks that share a ToR, each rank with itself included.
  [[nodiscard]] std::int64_t local_pairs() const { return local_pairs_; }

  friend auto operator<=>(const TorGroup&, const TorGroup&) = default;

 private:
  std::vector<Member> members_;
  std::int64_t ranks_ = 0;
  std::int64_t local_pairs_ = 0;
  std::size_t tors_named_ = 0;
};

// Below, `buffer` is the larger of one rank's input and output.
struct CollectiveTraffic {
  std::int64_t flows = 0;
  Bytes bytes;
  Bytes local_bytes;  // Between ranks of one ToR.
};
// Takes constant time. An error names the limit that the collective would pass.
Result<CollectiveTraffic> traffic_of(Collective kind, const TorGroup& group, Bytes buffer);
// The most that one rank sends, or receives, within its rack.
Bytes most_local_bytes(Collective kind, const TorGroup& group, Bytes buffer);
// The collective must be within those limits.
void for_each_flow(Collective kind, const TorGroup& group, Bytes buffer,
                   const std::function<void(TorId src, TorId dst, Bytes)>& visit);

}  // namespace heliostat
