#include "control/controller/requests/drain_watch.h"

#include <algorithm>
#include "fabric/key_units.h"
#include "fabric/recabling.h"

namespace heliostat {
namespace {

constexpr std::size_t kOrdersKept = 64;  // A drain that is tried makes four.

std::string silent_user(HostId host) {
  return fmt::format("{} does not report, and may still send through it", node_of(host).name());
}

std::string lacks_orders(HostId host) {
  return fmt::format("{} has yet to get the latest drains from a collector", node_of(host).name());
}

}  // namespace

void DrainWatch::drain_absent_tors() {
  const CommittedFacts& facts = state_.facts();
  // The ToRs that the log has run with are left to the operator, once there has been a request.
  const std::uint64_t known = facts.tors_admitted != 0 ? facts.tors_admitted : site_.fabric.tors;
  const TorId first_new(facts.requests.empty() ? 0 : known);
  for (std::uint64_t revision = facts.revision; const auto& [from, last] : site_.fabric.absent) {
    const TorId first = std::max(from, first_new);
    const SetDrained change{{.tor = first}, true, last > first ? std::optional(last) : std::nullopt};
    if (first <= last && facts.drains.parts.size() + change.parts().parts.size() <= kMostDrains &&
        !change.parts().without(facts.drains).empty())
      proposer_.propose(DrainEntry{.change = change, .checked_at = revision++});
  }
}

void DrainWatch::follow_cabling() {
  const DrainSet logged = state_.facts().drains;
  const DrainSet wanted = recabled(logged, site_.cabling);
  // In this order, a leader that dies in between loses no drain.
  for (const Drain& part : wanted.without(logged).parts)
    proposer_.propose(DrainEntry{.change = {part, true}});
  for (const Drain& part : logged.without(wanted).parts)
    proposer_.propose(DrainEntry{.change = {part, false}});
}

bool DrainWatch::advance(Time now) {
  const CommittedFacts& facts = state_.facts();
  if (std::exchange(orders_count_, facts.orders_count) != facts.orders_count) {
    note_new_orders();
  } else if (now < look_at_ || views_.empty()) {
    propose_room();
    return false;
  }
  look_at_ = now + site_.fabric.control.report_period;
  const bool vacated = find_vacated();
  propose_room();
  gather_words();
  views_.clear();
  for (const Drain& part : facts.drains.parts) {
    std::string waits = wait_for_circuits(now, part);
    if (waits.empty()) waits = wait_for_room(part);
    if (waits.empty()) waits = wait_for_hosts(part);
    record_clearance(part, waits.empty());
    if (waits.empty() && clearances_.contains(part) && !facts.cleared.has(part))
      waits = "the log has yet to record that it is clear";
    views_.push_back({part, std::move(waits)});
  }
  return vacated;
}

std::vector<HostId> DrainWatch::unheard_hosts() const {
  // An emulated host may send over the other spines, so only their word counts for it.
  const std::optional<std::vector<HostId>> off = hosts_off();
  std::vector<HostId> unheard;
  for (const HostId host : site_.layout.all_hosts()) {
    if (!demand_.stale(host)) continue;
    // One that runs without its counters passes for off only if they last showed it idle, and it is drained.
    const OrderProgress& progress = demand_.progress_of(host);
    const bool may_send =
        progress.unmetered && switches_.shut(host) &&
        !clears({progress.orders, progress.drains_in_use}, {.tor = site_.layout.first_tor(host)});
    if (may_send || !(off ? std::ranges::binary_search(*off, host) : switches_.reach(host) == false))
      unheard.push_back(host);
  }
  return unheard;
}

std::vector<DrainView> DrainWatch::views_for_status() const {
  std::vector<DrainView> views = views_;
  IdVector<TorId, DemandTable::TorTraffic> traffic;
  const std::vector<HostId> unheard = views.empty() ? std::vector<HostId>() : unheard_hosts();
  for (DrainView& view : views) {
    if (const std::string why = view.waits.empty() ? "" : rollout_.executor().why_drain_waits(view.part);
        !why.empty())
      view.waits += "; " + why;
    const auto [spine, tor, device] = view.part;
    if (spine || !tor) continue;
    const HostId host = site_.layout.host_of(*tor);
    if (demand_.stale(host) && !std::ranges::binary_search(unheard, host)) continue;  // It is off.
    if (!unheard.empty()) {
      view.own_traffic =
          fmt::format("its own servers may still have traffic, as {} may run but does not report",
                      node_of(demand_.stale(host) ? host : unheard.front()).name());
      continue;
    }
    if (traffic.size() == 0) traffic = demand_.traffic();
    if (const auto [sent, received] = traffic[*tor]; sent + received > Rate()) {
      view.own_traffic = fmt::format("its own servers still send {:g} Gb/s and receive {:g}", in_gbps(sent),
                                     in_gbps(received));
    } else if (is_busy(*tor)) {
      view.own_traffic = "its own servers still have light, pausing or evenly spread traffic";
    }
  }
  return views;
}

bool DrainWatch::is_busy(TorId tor) const {
  return std::ranges::any_of(site_.layout.all_hosts(), [&](HostId host) {
    const std::vector<TorId>& busy = demand_.progress_of(host).busy_tors;
    return !demand_.stale(host) &&
           (std::ranges::binary_search(busy, tor) || std::ranges::binary_search(busy, kAllTors));
  });
}

bool DrainWatch::may_have_circuits(const Drain& part) const {
  return !state_.facts().emptied.has(part) && (!part.spine || state_.steers(*part.spine));
}

DrainSet DrainWatch::waiting() const {
  DrainSet waiting = state_.facts().drains;
  std::erase_if(waiting.parts,
                [&](const Drain& part) { return !may_have_circuits(part) || awaited_.contains(part); });
  return waiting;
}

// Returns whether the last circuit of some part has left the log, with no earlier move still to come.
bool DrainWatch::find_vacated() {
  if (rollout_.winding_down()) return false;
  const std::size_t before = awaited_.size();
  for (const Drain& part : waiting().parts) {
    if (state_.circuits_on(part) > 0) continue;
    std::map<SpineId, AwaitedMoves>& moves = awaited_[part];
    for (const SpineId spine : state_.wiring().spines()) {
      if (part.spine.value_or(spine) == spine) moves.try_emplace(spine, state_, spine);
    }
  }
  return awaited_.size() > before;
}

void DrainWatch::note_new_orders() {
  const CommittedFacts& facts = state_.facts();
  std::erase_if(awaited_, [&](const auto& entry) { return !facts.drains.has(entry.first); });
  proposed_.clear();
  room_proposed_ = false;
  clearances_.clear();
  const DrainSet ordered = state_.ordered_drains();
  if (const DrainSet& on_trial = state_.room_waits().on_trial; !on_trial.empty())
    recent_orders_.emplace_front(HostOrders::lapsed(facts.orders_id), ordered.without(on_trial));
  recent_orders_.emplace_front(facts.orders_id, ordered);
  while (recent_orders_.size() > kOrdersKept) recent_orders_.pop_back();
}

// A host that the leader does not hear may still be sending. It is off if the spines do not hear it either,
// by the word of every emulated host that reports. Empty if only agents of real ToRs report: such an agent
// sends on nothing but circuits.
std::optional<std::vector<HostId>> DrainWatch::hosts_off() const {
  if (!site_.layout.emulated()) return std::nullopt;
  std::optional<std::vector<HostId>> off;
  bool real = false;
  for (const HostId host : site_.layout.all_hosts()) {
    if (demand_.stale(host)) continue;
    const OrderProgress& progress = demand_.progress_of(host);
    real = real || progress.circuits_only;
    if (progress.circuits_only) continue;
    const std::vector<HostId>& said = progress.hosts_off;
    if (!off) off = said;
    std::erase_if(*off, [&](HostId other) { return !std::ranges::binary_search(said, other); });
  }
  return off || real ? off : std::vector<HostId>();
}

void DrainWatch::gather_words() {
  words_.clear();
  const std::optional<std::vector<HostId>> unheard = hosts_off();
  for (const HostId host : site_.layout.all_hosts()) {
    const OrderProgress& progress = demand_.progress_of(host);
    const bool stale = demand_.stale(host);
    const auto all_in = [&](const DrainSet& parts) {
      return stale && std::ranges::all_of(site_.layout.tors_of(host),
                                          [&](TorId tor) { return parts.has({.tor = tor}); });
    };
    const bool off =
        all_in(state_.facts().drains) && (!unheard || std::ranges::binary_search(*unheard, host));
    words_.try_emplace({progress.orders, progress.drains_in_use, stale, off, all_in(state_.facts().emptied),
                        is_lost(host), progress.unwritten},
                       host);
  }
}

// A word on earlier orders stands if the part has been drained ever since.
bool DrainWatch::clears(const Word& word, const Drain& part) const {
  for (const auto& [id, drains] : recent_orders_) {
    const std::optional<std::size_t> index = drains.index_of(part);
    if (!index) break;
    if (id == word.orders) return !word.in_use.has(*index);
  }
  return false;
}

// A trial shows nothing once it has lapsed at some host, or while a halted leader has no planner to watch it.
bool DrainWatch::trial_is_broken() const {
  const RequestId lapsed = HostOrders::lapsed(state_.facts().orders_id);
  return !state_.facts().halted.empty() ||
         std::ranges::count(words_ | std::views::keys, lapsed, &Word::orders) > 0;
}

void DrainWatch::propose_room() {
  if (room_proposed_ || state_.room_waits().empty()) return;
  RoomVerdict verdict{rollout_.executor().force().of_drains(), RoomState::kFound};
  std::erase_if(verdict.parts.parts, [&](const Drain& part) { return !state_.room_waits().has(part); });
  if (verdict.parts.empty() && trial_is_broken())
    verdict = {state_.room_waits().on_trial, RoomState::kAwaited};
  if (verdict.parts.empty()) verdict = rollout_.room_verdict();
  room_proposed_ = !verdict.parts.empty();
  if (room_proposed_) proposer_.propose(RoomEntry{std::move(verdict), orders_count_});
}

std::string DrainWatch::wait_for_room(const Drain& part) const {
  if (!state_.room_waits().has(part)) return "";
  std::string waits = state_.room_waits().awaited.has(part)
                          ? "the traffic that crosses it has no other room yet"
                          : "the leader is watching whether traffic drops without it";
  for (const auto& [word, host] : words_) {
    if (word.stale && may_use(word, part)) return fmt::format("{}; {}", waits, silent_user(host));
  }
  if (const std::optional<HostId> behind = demand_.first_behind(state_.facts().orders_id);
      behind && state_.room_waits().on_trial.has(part))
    return fmt::format("{}; {}", waits, lacks_orders(*behind));
  return waits;
}

std::string DrainWatch::wait_for_circuits(Time now, const Drain& part) {
  const CommittedFacts& facts = state_.facts();
  if (!may_have_circuits(part)) return "";
  if (!awaited_.contains(part)) {
    const std::size_t circuits = state_.circuits_on(part);
    if (circuits > 0) return fmt::format("circuits whose traffic has no other way yet: {}", circuits);
    return "earlier moves have yet to commit";
  }
  std::map<SpineId, AwaitedMoves>& moves = awaited_[part];
  for (auto each = moves.begin(); each != moves.end();) {
    const SpineId spine = each->first;
    const bool over = each->second.are_over(state_, switches_, [](TorId /*src*/) { return true; }) ||
                      switches_.stopped(spine) || facts.emptied.has({.spine = spine});
    each = over ? moves.erase(each) : std::next(each);
  }
  for (const SpineId spine : moves | std::views::keys) {
    if (std::string waits = wait_for_switch(now, part, spine); !waits.empty()) return waits;
  }
  if (proposed_.insert(part).second) proposer_.propose(EmptiedEntry{part, facts.orders_count});
  return "the log has yet to record that it is empty";
}

// A silent switch may be running, with its circuits in use. Only every host's word can stand in for its own.
std::string DrainWatch::wait_for_switch(Time now, const Drain& part, SpineId spine) const {
  if (!switches_.down(now, spine)) return fmt::format("switch:{} has yet to remove its circuits", spine);
  for (const auto& [word, host] : words_) {
    if (word.stale ? word.emptied : clears(word, part)) continue;
    return fmt::format("switch:{} does not answer, and {} may still send on its circuits", spine,
                       node_of(host).name());
  }
  return "";
}

bool DrainWatch::is_lost(HostId host) const {
  const OrderProgress& progress = demand_.progress_of(host);
  // Without its orders, a word does not say which drains it means, unless it means them all.
  const bool forgotten = demand_.stale(host) && progress.orders != RequestId() &&
                         progress.drains_in_use != DrainBits::every() &&
                         std::ranges::count(recent_orders_ | std::views::keys, progress.orders) == 0;
  return forgotten || (demand_.stale(host) && !demand_.ever_heard(host));
}

// The log stands in for a word that this leader lacks, but never against one that it has.
void DrainWatch::record_clearance(const Drain& part, bool safe) {
  const CommittedFacts& facts = state_.facts();
  if (part.spine && state_.steers(*part.spine)) return;
  const auto in_doubt = [&](const Word& word) {
    return word.stale && !clears(word, part) && may_use(word, part);
  };
  if (!safe && std::ranges::none_of(words_ | std::views::keys, in_doubt)) return;
  bool& logged = clearances_.try_emplace(part, facts.cleared.has(part)).first->second;
  if (std::exchange(logged, safe) != safe) proposer_.propose(ClearedEntry{part, facts.orders_count, safe});
}

// Of a stale host whose last word does not clear the part.
bool DrainWatch::may_use(const Word& word, const Drain& part) const {
  if (word.lost && state_.facts().cleared.has(part)) return false;
  return !word.off && (!part.spine || !state_.steers(*part.spine));
}

// A host that does not report may still forward, except over a demand-aware spine that has been emptied.
std::string DrainWatch::wait_for_hosts(const Drain& part) const {
  for (const auto& [word, host] : words_) {
    if (clears(word, part)) continue;
    if (!word.stale && word.unwritten)
      return fmt::format("{} has yet to write the drains to its data folder", node_of(host).name());
    if (!word.stale && word.orders != state_.facts().orders_id) return lacks_orders(host);
    if (!word.stale) return fmt::format("{} has yet to see its traffic stop", node_of(host).name());
    if (may_use(word, part)) return silent_user(host);
  }
  return "";
}

}  // namespace heliostat
