#pragma once

#include <functional>

#include "experiment/results/pairs/pair_table.h"
#include "formats/store/scratch_file.h"

namespace heliostat {

// What has been told of the pairs of a few neighbouring sources, in the order in which it came. Most of a
// part's counts are 0, so it is packed into about a fifth of its size. The sources are so few that their
// pairs can be summed in a table, with no sorting.
class PairParts {
 public:
  static constexpr std::size_t kSources = 16;

  // When streams left their source.
  struct Span {
    Time from;
    Time until;
  };
  using Visitor = std::function<void(const PairRow&, const std::optional<Span>&)>;

  // The file outlives this, and others may append to it too.
  PairParts(TorId first, std::size_t tors, ScratchFile& file) : first_(first), tors_(tors), file_(file) {}

  Result<> add(const PairRow& part, std::optional<Span> sent = {});
  // The visitor may add parts, which it is then not shown.
  void for_each(const Visitor& visit) const;
  // One row for each pair, in order of key.
  [[nodiscard]] std::vector<PairRow> sums() const;

 private:
  struct Block {
    std::uint64_t offset_bytes = 0;
    std::size_t size_bytes = 0;
  };

  void unpack(std::span<const char> block, const Visitor& visit) const;

  TorId first_;
  std::size_t tors_;
  ScratchFile& file_;
  std::vector<Block> blocks_;
  std::vector<char> open_;  // The parts that are not in the file yet.
};

}  // namespace heliostat
