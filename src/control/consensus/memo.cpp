#include "control/consensus/memo.h"

#include "base/codec.h"

namespace heliostat {
namespace {

constexpr char kMemoVersion = 3;

}  // namespace

Memo Memo::read(std::string_view bytes) {
  return bytes.starts_with(kMemoVersion) ? decode<Memo>(bytes.substr(1)).value_or(Memo()) : Memo();
}

std::string Memo::bytes() const {
  std::string text(1, kMemoVersion);
  encode_to(text, *this);
  return text;
}

bool Memo::vouches_for(const Recovered& disk) const {
  return stored && disk.damage.empty() && disk.folder == stored->folder && disk.term >= stored->term &&
         (disk.log.holds(stored->last) || disk.log.base().index > stored->last.index);
}

}  // namespace heliostat
