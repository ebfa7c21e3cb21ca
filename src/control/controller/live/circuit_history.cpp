#include "control/controller/live/circuit_history.h"

#include <fmt/chrono.h>

namespace heliostat {
namespace {

constexpr std::size_t kChangesInSlice = 1 << 15;  // About 30 µs.

std::string date_to_the_ms(Time at) {
  const Duration since_epoch = at.time_since_epoch();
  return fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(static_cast<std::time_t>(since_epoch / 1s)),
                     since_epoch / 1ms % 1000);
}

double in_seconds(Duration span) { return in_ms(span) / 1000; }

}  // namespace

void CircuitHistory::add(Time at, const Stage& stage) {
  if (stage.changes.empty()) return;
  // A replica that has restarted applies stages from before it did. And two leaders' clocks may differ.
  if (marks_.empty()) since_ = std::min(since_, at);
  at = std::max(at, marks_.empty() ? since_ : marks_.back().at);
  changes_.insert(changes_.end(), stage.changes.begin(), stage.changes.end());
  marks_.push_back({at, forgotten_ + changes_.size()});
  while (changes_.size() * sizeof(Change) + marks_.size() * sizeof(Mark) > most_bytes_) forget_oldest_stage();
}

void CircuitHistory::forget_oldest_stage() {
  const auto end = changes_.begin() + static_cast<std::ptrdiff_t>(marks_.front().end - forgotten_);
  for (const Change& change : std::ranges::subrange(changes_.begin(), end)) oldest_.apply(change);
  changes_.erase(changes_.begin(), end);
  since_ = marks_.front().at;
  forgotten_ = marks_.front().end;
  marks_.pop_front();
}

std::optional<CircuitHistory::Answer> CircuitHistory::look_up(TorId src, TorId dst, Time at) {
  std::optional<Search> earlier = std::exchange(search_, std::nullopt);
  if (at < since_) {
    return Answer{
        .text = fmt::format("the leader's history of circuits goes back only to {}", date_to_the_ms(since_)),
        .facts = {.history_since = since_}};
  }
  const bool goes_on = earlier && earlier->src == src && earlier->dst == dst && earlier->at == at &&
                       earlier->next >= forgotten_;
  Search search = earlier && goes_on ? *std::move(earlier) : start_search(src, dst, at);
  const auto first = changes_.begin() + static_cast<std::ptrdiff_t>(search.next - forgotten_);
  for (const Change& change :
       std::ranges::subrange(first, changes_.end()) | std::views::take(kChangesInSlice)) {
    if (change.src == src || change.dst == dst) follow(search, change);
    ++search.next;
  }
  if (search.next == forgotten_ + changes_.size()) return conclude(std::move(search));
  search_ = std::move(search);
  return std::nullopt;
}

CircuitHistory::Search CircuitHistory::start_search(TorId src, TorId dst, Time at) const {
  Search search{src, dst, at, forgotten_};
  for (const SpineId spine : oldest_.spines()) {
    if (oldest_.has({spine, src, dst})) search.open.push_back({spine});
  }
  return search;
}

// The change takes one of the pair's ports on its spine, or both.
void CircuitHistory::follow(Search& search, const Change& change) const {
  const auto open = std::ranges::find(search.open, change.spine, &PairCircuit::spine);
  const bool joins = change.src == search.src && change.dst == search.dst;
  if (joins == (open != search.open.end())) return;
  const Time at = std::ranges::upper_bound(marks_, search.next, {}, &Mark::end)->at;
  if (joins) {
    search.open.push_back({.spine = change.spine, .since = at});
    if (at > search.at && !search.first_after) search.first_after = at;
    return;
  }
  open->until = at;
  if (at <= search.at) {
    search.last_before = {at, change};
  } else if (open->since <= search.at) {
    search.found.push_back(*open);
  }
  search.open.erase(open);
}

CircuitHistory::Answer CircuitHistory::conclude(Search search) const {
  std::ranges::copy_if(search.open, std::back_inserter(search.found),
                       [&](const PairCircuit& circuit) { return circuit.since <= search.at; });
  std::ranges::sort(search.found, {}, &PairCircuit::spine);
  const std::size_t count = search.found.size();
  std::string text =
      fmt::format("At {}, ToR {} had {} circuit{} to ToR {}.", date_to_the_ms(search.at), search.src,
                  count == 0 ? "no" : fmt::to_string(count), count > 1 ? "s" : "", search.dst);
  for (const PairCircuit& circuit : search.found) {
    text +=
        fmt::format(" The one on spine {} was committed {}{:.3f} s before, and {}.", circuit.spine,
                    circuit.since ? "" : "over ", in_seconds(search.at - circuit.since.value_or(since_)),
                    circuit.until ? fmt::format("went {:.3f} s after", in_seconds(*circuit.until - search.at))
                                  : "still stands");
  }
  if (const std::optional<Ending>& last = search.last_before; last && count == 0) {
    text += fmt::format(" Its last had gone {:.3f} s before, when spine {} {}.",
                        in_seconds(search.at - last->at), last->by.spine,
                        last->by.dst == kNoTor
                            ? "disconnected it"
                            : fmt::format("joined ToR {} to ToR {}", last->by.src, last->by.dst));
  }
  if (search.first_after && count == 0)
    text +=
        fmt::format(" Its next was committed {:.3f} s after.", in_seconds(*search.first_after - search.at));
  return {true, std::move(text), {.circuits = std::move(search.found), .history_since = since_}};
}

}  // namespace heliostat
