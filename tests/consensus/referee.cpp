#include "consensus/referee.h"

#include <xxhash.h>

namespace heliostat {

void Referee::require(bool holds, std::string_view otherwise) {
  if (!holds && breach_.empty()) breach_ = otherwise;
}

void Referee::saw_leader(Token term, Incarnation leader) {
  forced_ |= generation_of(term) != Generation();
  require(leaders_.try_emplace(term, leader).first->second == leader, "a term has two leaders");
}

void Referee::saw_append(const Append& append) {
  LogPosition previous = append.previous;
  for (const LogEntry& entry : append.entries) {
    const LogPosition position{entry.term, previous.index + 1};
    const auto& [term_before, first_seen] =
        entries_.try_emplace(position, previous.term, entry).first->second;
    require(term_before == previous.term && first_seen == entry, "two logs differ at one index and term");
    previous = position;
  }
}

void Referee::saw_applied(LogPosition position, std::uint64_t digest_before, std::uint64_t digest) {
  parents_[digest] = digest_before;
  if (forced_) return;
  if (const auto known = digests_.find(position.index); known != digests_.end()) {
    return require(known->second == digest, "two replicas applied different histories");
  }
  require(digest_before == newest_digest(), "a committed entry was lost");
  digests_[position.index] = digest;
  newest_committed_term_ = position.term;
}

bool Referee::descends(std::uint64_t digest, std::uint64_t from) const {
  while (digest != from && digest != 0) digest = parents_.at(digest);
  return digest == from;
}

void Referee::saw_committed(Generation generation, std::uint64_t digest) {
  std::uint64_t& tip = tips_[generation];
  if (parents_.at(digest) != tip && descends(tip, digest)) return;
  require(descends(digest, std::exchange(tip, digest)), "a generation lost one of its own commits");
}

Result<> History::apply(LogPosition position, std::string_view payload) {
  const std::uint64_t before = digest;
  digest = XXH3_64bits_withSeed(payload.data(), payload.size(), before + position.index);
  referee_.saw_applied(position, before, digest);
  if (position.term == term) referee_.saw_committed(generation_of(term), digest);
  payloads.emplace_back(payload);
  return {};
}

Result<> History::restore(std::string_view snapshot) {
  digest = std::stoull(std::string(snapshot));
  padding = snapshot.size() - std::to_string(digest).size();
  payloads.clear();
  ++restores;
  return {};
}

}  // namespace heliostat
