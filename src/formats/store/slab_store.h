// Trace rows on disk, laid out so that a reader of some ToRs reads no other ToR's rows.
//
// Rows in time order are cut into slabs of equal size. A slab is a table of where each source's rows begin,
// and then the rows, grouped by source. Any range of ToRs is thus one stretch of each slab.
#pragma once

#include <vector>

#include "formats/store/scratch_file.h"
#include "formats/trace_row.h"

namespace heliostat {

// After finish(), any number of threads may read.
class SlabStore {
 public:
  static constexpr std::size_t kSlabRows = 32768;

  explicit SlabStore(std::size_t tors) : tors_(tors) {}

  // Rows come in time order, each from a source below `tors`.
  Result<> append(const TraceRow& row);
  Result<> finish();

  [[nodiscard]] std::size_t slab_count() const { return slab_count_; }
  // Replaces `rows` with the slab's rows whose source lies in [first, end), in time order.
  void read(std::size_t slab, TorId first, TorId end, std::vector<TraceRow>& rows) const;

 private:
  Result<> write_slab();

  std::size_t tors_;
  std::size_t slab_count_ = 0;
  std::vector<TraceRow> pending_;
  ScratchFile file_;
};

}  // namespace heliostat
