#include "formats/jobs/collective.h"

#include <boost/unordered/unordered_flat_map.hpp>

#include "formats/trace_file.h"

namespace heliostat {
namespace {

// Cuts the word at `mark`, and returns what followed it.
std::optional<std::string_view> take_suffix(std::string_view& word, char mark) {
  const std::size_t at = word.find(mark);
  if (at == std::string_view::npos) return std::nullopt;
  return std::exchange(word, word.substr(0, at)).substr(at + 1);
}

// What one rank has for one other, where each has a part of its own.
Bytes part_for_rank(const TorGroup& group, Bytes buffer) {
  return std::max(buffer / group.ranks(), Bytes(1));
}

// What each rank passes on to the next. A ring's steps overlap, so all of them are one flow.
Bytes passed_on(Collective kind, const TorGroup& group, Bytes buffer) {
  if (kind == Collective::kBroadcast || kind == Collective::kReduce) return buffer;
  const std::int64_t rounds = kind == Collective::kAllReduce ? 2 : 1;
  return std::max(Bytes(mul_div(buffer.value, rounds * (group.ranks() - 1), group.ranks())), Bytes(1));
}

}  // namespace

Result<Collective> parse_collective(std::string_view text) {
  for (const Collective kind : all_values<Collective>()) {
    if (plain_name(name_of(kind)) == plain_name(text)) return kind;
  }
  return bad_input("{} is none of {}", in_quotes(text), fmt::join(enum_names(Collective()), ", "));
}

TorGroup::TorGroup(std::span<const Member> members) {
  boost::unordered_flat_map<std::size_t, std::size_t> places;
  for (const Member& member : members) {
    const auto [place, is_new] = places.try_emplace(member.tor.value, members_.size());
    if (is_new) members_.push_back({member.tor, 0});
    members_[place->second].ranks += member.ranks;
  }
  for (const Member& member : members_) {
    ranks_ += member.ranks;
    local_pairs_ += member.ranks * member.ranks;
    tors_named_ = std::max<std::size_t>(tors_named_, member.tor.value + 1);
  }
}

Result<std::vector<TorGroup::Member>> TorGroup::parse(std::string_view text, std::size_t tors) {
  std::vector<std::string_view> words;
  split_words(text, words);
  if (words.empty()) return bad_input("a collective needs its ToRs, such as 0-7 or 0-7x8");
  std::vector<Member> members;
  std::int64_t all_ranks = 0;
  for (const std::string_view whole : words) {
    std::string_view word = whole;
    const std::int64_t ranks = HELIO_TRY(parse_whole(take_suffix(word, 'x').value_or("1"), kMaxRanks));
    const std::int64_t step = HELIO_TRY(parse_whole(take_suffix(word, '/').value_or("1"), kMaxRanks));
    const std::optional<std::string_view> end = take_suffix(word, '-');
    const TorId first = HELIO_TRY(parse_tor(word, tors));
    const TorId last = HELIO_TRY(parse_tor(end.value_or(word), tors));
    if (ranks == 0 || step == 0 || last < first) return bad_input("{} names no rank", in_quotes(whole));
    for (std::int64_t tor = first.value; tor <= last.value; tor += step) {
      all_ranks += ranks;
      if (all_ranks > kMaxRanks) return bad_input("a collective may have at most {} ranks", kMaxRanks);
      members.push_back({TorId(tor), ranks});
    }
  }
  return members;
}

std::string TorGroup::text() const {
  std::string text;
  for (std::size_t first = 0, end = 1; first < members_.size(); first = end++) {
    const auto step_to = [&](std::size_t index) {
      return index < members_.size() && members_[index].ranks == members_[first].ranks
                 ? members_[index].tor.value - members_[index - 1].tor.value
                 : 0;
    };
    const int step = step_to(end);
    while (step > 0 && step_to(end) == step) ++end;
    text += fmt::format("{}{}", first == 0 ? "" : " ", members_[first].tor);
    if (step > 0) text += fmt::format("-{}", members_[end - 1].tor);
    if (step > 1) text += fmt::format("/{}", step);
    // A spreadsheet would take a bare "1-7" for a date.
    if (step > 0 || members_[first].ranks > 1) text += fmt::format("x{}", members_[first].ranks);
  }
  return text;
}

Result<CollectiveTraffic> traffic_of(Collective kind, const TorGroup& group, Bytes buffer) {
  if (buffer == Bytes()) return CollectiveTraffic();
  if (buffer > kMaxRowBytes) return bad_input("a row may hold at most {} bytes", kMaxRowBytes.value);
  const std::int64_t tors = std::ssize(group.members());
  const std::int64_t ranks = group.ranks();
  // Of so many equal transfers between ranks, some cross the fabric.
  const auto traffic = [](std::int64_t flows, Bytes each, std::int64_t transfers,
                          std::int64_t crossing) -> Result<CollectiveTraffic> {
    if (flows > kMaxCollectiveFlows)
      return bad_input("a collective may come to at most {} flows", kMaxCollectiveFlows);
    if (crossing > kMaxRowBytes / each || transfers > kMaxTraceBytes / each / 2)
      return bad_input("a collective may send at most {} bytes in all", kMaxRowBytes.value);
    return CollectiveTraffic{flows, each * crossing, each * (transfers - crossing)};
  };
  switch (kind) {
    case Collective::kAllToAll:
      return traffic(tors * (tors - 1), part_for_rank(group, buffer), ranks * (ranks - 1),
                     (ranks * ranks) - group.local_pairs());
    case Collective::kScatter:
    case Collective::kGather:
      return traffic(tors - 1, part_for_rank(group, buffer), ranks - 1,
                     ranks - group.members().front().ranks);
    case Collective::kBroadcast:
    case Collective::kReduce:
      return traffic(tors - 1, buffer, ranks - 1, tors - 1);
    default:
      const std::int64_t edges = tors > 1 ? tors : 0;
      return traffic(edges, passed_on(kind, group, buffer), ranks > 1 ? ranks : 0, edges);
  }
}

Bytes most_local_bytes(Collective kind, const TorGroup& group, Bytes buffer) {
  const std::int64_t most_ranks = std::ranges::max(group.members(), {}, &TorGroup::Member::ranks).ranks;
  if (most_ranks == 1 || buffer == Bytes()) return {};
  if (kind == Collective::kAllToAll) return part_for_rank(group, buffer) * (most_ranks - 1);
  if (kind == Collective::kScatter || kind == Collective::kGather)
    return part_for_rank(group, buffer) * (group.members().front().ranks - 1);
  return passed_on(kind, group, buffer);
}

void for_each_flow(Collective kind, const TorGroup& group, Bytes buffer,
                   const std::function<void(TorId src, TorId dst, Bytes)>& visit) {
  const std::span<const TorGroup::Member> members = group.members();
  if (members.size() < 2 || buffer == Bytes()) return;
  const Bytes part = part_for_rank(group, buffer);
  if (kind == Collective::kAllToAll) {
    for (const TorGroup::Member& from : members) {
      for (const TorGroup::Member& to : members) {
        if (from.tor != to.tor) visit(from.tor, to.tor, part * from.ranks * to.ranks);
      }
    }
    return;
  }
  const bool is_star = kind == Collective::kScatter || kind == Collective::kGather;
  const bool to_root = kind == Collective::kReduce || kind == Collective::kGather;
  const Bytes passed = passed_on(kind, group, buffer);
  for (std::size_t index = 1; index < members.size(); ++index) {
    const TorId nearer = members[is_star ? 0 : index - 1].tor;
    const auto [farther, ranks] = members[index];
    visit(to_root ? farther : nearer, to_root ? nearer : farther, is_star ? part * ranks : passed);
  }
  if (!is_star && !to_root && kind != Collective::kBroadcast)
    visit(members.back().tor, members.front().tor, passed);
}

}  // namespace heliostat
