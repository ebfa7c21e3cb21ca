// Draws pairs of ToRs, some far more often than others.
#pragma once

#include <filesystem>
#include <vector>

#include "base/ids.h"
#include "base/random.h"
#include "base/result.h"

namespace heliostat {

struct Endpoints {
  TorId src;
  TorId dst;

  friend auto operator<=>(Endpoints, Endpoints) = default;
  friend std::size_t hash_value(Endpoints pair) {
    return std::size_t{pair.src.value} << 16U | pair.dst.value;
  }
};

class PairPicker {
 public:
  // Senders and receivers follow separate Zipf laws, over rankings that `random` shuffles.
  static PairPicker zipf(std::size_t tors, Random& random);
  // Pairs follow the file's weights. A fabric larger than the file's holds as many whole copies as fit.
  static Result<PairPicker> from_file(const std::filesystem::path& path, std::size_t tors);

  // Two different ToRs.
  Endpoints draw(Random& random) const;

 private:
  const Endpoints& draw_entry(Random& random) const;

  std::vector<Endpoints> entries_;
  std::vector<double> cumulative_weights_;
  bool ends_independent_ = false;  // Whether each end comes from an entry of its own.
  std::size_t copies_ = 1;
  std::size_t tors_per_copy_ = 0;
};

}  // namespace heliostat
