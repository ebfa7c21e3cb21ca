#include "control/planner/placer/inbox.h"

namespace heliostat::planning {
namespace {

constexpr std::size_t kRowsAPiece = 256;
constexpr std::ptrdiff_t kCircuitsAPiece = 512;
constexpr std::size_t kMostRowsATorInInbox = 2;
constexpr std::size_t kMostPieces = 4096;
constexpr std::size_t kUsualCircuitsATor = 8;

}  // namespace

Inbox::Inbox(std::size_t tors) : tors_(tors), circuits_(kUsualCircuitsATor * tors) {
  rows_.reserve(kMostRowsATorInInbox * tors);
  rows_.heads.resize(rows_.heads.capacity());
  rows_.pairs.resize(rows_.pairs.capacity());
  clear();
}

bool Inbox::is_full() const {
  return rows_.size() > kMostRowsATorInInbox * tors_ || pieces_.size() > kMostPieces;
}

void Inbox::add(Time now, std::span<const RowView> rows) {
  while (!rows.empty()) {
    const std::size_t count = std::min(rows.size(), kRowsAPiece);
    for (const RowView& row : rows.first(count)) rows_.add(row);
    pieces_.emplace_back(RowsUntil{now, rows_.size()});
    rows = rows.subspan(count);
  }
}

void Inbox::add(Time now, std::span<const Placed> stage) {
  std::ptrdiff_t end = std::ssize(circuits_);
  circuits_.insert(circuits_.end(), stage.begin(), stage.end());
  while (end < std::ssize(circuits_)) {
    end = std::min(end + kCircuitsAPiece, std::ssize(circuits_));
    if (circuits_[end - 1].swaps) ++end;
    pieces_.emplace_back(CircuitsUntil{now, end});
  }
}

Inbox::Entry Inbox::take() {
  auto piece = std::move(pieces_.front());
  pieces_.pop_front();
  if (const auto* rows = std::get_if<RowsUntil>(&piece)) {
    for (views_.clear(); rows_taken_ < rows->end; ++rows_taken_) views_.push_back(rows_[rows_taken_]);
    return Rows{rows->at, views_};
  }
  if (const auto* stage = std::get_if<CircuitsUntil>(&piece)) {
    const std::ptrdiff_t from = std::exchange(circuits_taken_, stage->end);
    return Circuits{stage->at, {circuits_.begin() + from, circuits_.begin() + stage->end}};
  }
  return std::get<Observation>(std::move(piece));
}

void Inbox::clear() {
  rows_.heads.clear();
  rows_.pairs.clear();
  circuits_.clear();
  rows_taken_ = 0;
  circuits_taken_ = 0;
}

}  // namespace heliostat::planning
