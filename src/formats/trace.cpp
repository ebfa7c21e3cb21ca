#include "formats/trace.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <array>

#include "base/check.h"
#include "formats/store/external_sorter.h"
#include "formats/store/slab_store.h"
#include "formats/trace_file.h"

namespace heliostat {
namespace {

std::uint64_t hash_of_row(const TraceRow& row) {
  const std::array<std::int64_t, 8> parts{row.start.count(), row.duration.count(), row.bytes.value,
                                          row.src.value,     row.dst.value,        row.servers.src,
                                          row.servers.dst,   row.servers.per_tor};
  return XXH3_64bits(parts.data(), sizeof(parts));
}

class SlabCursor final : public TraceCursor {
 public:
  SlabCursor(std::shared_ptr<const SlabStore> store, TorId first, TorId end)
      : store_(std::move(store)), first_(first), end_(end) {}

  std::optional<TraceRow> next() override {
    while (taken_ == rows_.size()) {
      if (next_slab_ == store_->slab_count()) return std::nullopt;
      store_->read(next_slab_++, first_, end_, rows_);
      taken_ = 0;
    }
    return rows_[taken_++];
  }

 private:
  std::shared_ptr<const SlabStore> store_;
  TorId first_;
  TorId end_;
  std::size_t next_slab_ = 0;
  std::vector<TraceRow> rows_;
  std::size_t taken_ = 0;
};

// Rows go straight to the store for as long as they come in order, as they mostly do.
class StoreFiller {
 public:
  explicit StoreFiller(std::size_t tors) : tors_(tors), store_(std::make_shared<SlabStore>(tors)) {}

  Result<> add(const TraceRow& row) {
    if (!sorter_ && InTimeOrder()(row, last_)) HELIO_TRY(begin_sorting());
    last_ = row;
    return sorter_ ? sorter_->add(row) : store_->append(row);
  }

  Result<std::shared_ptr<SlabStore>> finish() {
    if (sorter_) HELIO_TRY(sorter_->drain([&](const TraceRow& row) { return store_->append(row); }));
    HELIO_TRY(store_->finish());
    return store_;
  }

 private:
  Result<> begin_sorting() {
    HELIO_TRY(store_->finish());
    SlabCursor stored(std::exchange(store_, std::make_shared<SlabStore>(tors_)), TorId(0), kAllTors);
    auto& sorter = sorter_.emplace();
    while (const std::optional<TraceRow> row = stored.next()) HELIO_TRY(sorter.add(*row));
    return {};
  }

  std::size_t tors_;
  std::shared_ptr<SlabStore> store_;
  TraceRow last_;
  std::optional<ExternalSorter<TraceRow, InTimeOrder>> sorter_;
};

}  // namespace

Result<Trace> Trace::load(const std::filesystem::path& path, std::size_t tors) {
  return collect([&](const RowSink& sink) { return read_trace_file(path, tors, sink); }, tors);
}

Result<Trace> Trace::from_rows(const std::vector<TraceRow>& rows, std::size_t tors) {
  const auto produce = [&](const RowSink& sink) -> Result<> {
    for (const TraceRow& row : rows) HELIO_TRY(sink(row));
    return {};
  };
  return collect(produce, tors);
}

Result<Trace> Trace::collect(const std::function<Result<>(const RowSink&)>& produce, std::size_t tors) {
  TraceTotals totals;
  std::uint64_t digest = 0;
  StoreFiller filler(tors);
  const RowSink sink = [&](const TraceRow& row) -> Result<> {
    if (!HELIO_TRY(totals.add(row))) return {};
    HELIO_CHECK(totals.tors <= tors);
    digest += hash_of_row(row);
    return filler.add(row);
  };
  HELIO_TRY(produce(sink));
  return Trace(HELIO_TRY(filler.finish()), totals, digest);
}

std::unique_ptr<TraceCursor> Trace::rows(TorId first, TorId end) const {
  return std::make_unique<SlabCursor>(store_, first, end);
}

}  // namespace heliostat
