#include "control/consensus/memo.h"

#include "base/codec.h"

namespace heliostat {
namespace {

constexpr char kMemoVersion = 4;

struct V2DiskMark {
  Token term;
  LogPosition last;
  LogIndex lineage = 0;
};
struct V2Memo {
  std::optional<V2DiskMark> stored;
  std::uint8_t voters = 0;
};

Memo read_earlier_memo(std::string_view bytes) {
  if (bytes.starts_with('\3')) return decode<Memo>(bytes.substr(1)).value_or(Memo());
  if (!bytes.starts_with('\2')) return {};
  const V2Memo old = decode<V2Memo>(bytes.substr(1)).value_or(V2Memo());
  if (!old.stored) return {.voters = old.voters};
  return {DiskMark{old.stored->term, old.stored->last}, old.voters};
}

bool has_lost_nothing(const Recovered& disk, const DiskMark& mark) {
  return disk.damage.empty() && disk.term >= mark.term &&
         (disk.log.holds(mark.last) || disk.log.base().index > mark.last.index);
}

}  // namespace

Memo Memo::read(std::string_view bytes) {
  if (!bytes.starts_with(kMemoVersion)) return {.voters = read_earlier_memo(bytes).voters};
  return decode<Memo>(bytes.substr(1)).value_or(Memo());
}

std::string Memo::bytes() const {
  std::string text(1, kMemoVersion);
  encode_to(text, *this);
  return text;
}

bool Memo::vouches_for(const Recovered& disk) const {
  return stored && disk.folder == stored->folder && has_lost_nothing(disk, *stored);
}

bool fits_earlier_memo(std::string_view bytes, const Recovered& disk) {
  const Memo memo = read_earlier_memo(bytes);
  return memo.stored && has_lost_nothing(disk, *memo.stored);
}

}  // namespace heliostat
