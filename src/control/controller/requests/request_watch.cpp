#include "control/controller/requests/request_watch.h"

#include <algorithm>

#include "control/controller/cluster/credential_requests.h"
#include "control/controller/requests/fabric_requests.h"
#include "protocol/final_ports.h"
#include "protocol/request_kinds.h"

namespace heliostat {
namespace {

bool is_schedule(const OperatorRequest& request) {
  return asks_for<ApplySchedule>(request) || restates_wiring(request);
}

// Whether it stops the planner, after which no spine may go on moving.
bool ends_earlier_moves(const OperatorRequest& request) {
  if (const auto* pause = std::get_if<SetPaused>(&request.body)) return pause->paused;
  const auto* apply = std::get_if<ApplySchedule>(&request.body);
  return apply != nullptr && apply->pause_planning;
}

bool concerns_every_port(const OpenRequest& open) {
  const bool cancels = asks_for<ApplySchedule>(open.request) && open.awaited.ports.empty();
  return cancels || restates_wiring(open.request) || ends_earlier_moves(open.request);
}

bool first_step_is_due(const CommittedFacts& facts) {
  const std::optional<RunningSchedule>& running = facts.schedule;
  return facts.halted.empty() && running && running->next_step == 0 && !running->start_date &&
         running->elapsed >= running->schedule.steps[0].at;
}

// Whether it is open from before a restore that has yet to commit its circuits, which may include those that
// the request asks for. Pins come back at once.
bool awaits_a_restore(const CommittedState& state, const OperatorRequest& request) {
  const RequestId last = state.facts().last_schedule;
  if (!state.schedule_runs() || asks_for<SetPins>(request)) return false;
  const auto& followed = state.followed();
  const auto restore = std::ranges::find(followed, last, &UnheldRequest::id);
  return restore != followed.end() && restore->kind == UnheldRequest::Kind::kEarlierWiring &&
         std::ranges::count(restore, followed.end(), request.id, &UnheldRequest::id) == 0 &&
         state.is_open(request.id) && state.is_restore(last);
}

// Whether it is a rollback or a restore that came from a backup, and so is followed as a schedule.
bool is_followed_by_its_ports(const CommittedState& state, RequestId id) {
  const auto followed = std::ranges::find(state.followed(), id, &UnheldRequest::id);
  return followed != state.followed().end() && followed->kind != UnheldRequest::Kind::kEarlierWiring;
}

OperatorReply replaced(std::string why) { return {.outcome = Outcome::kReplaced, .text = std::move(why)}; }

OperatorReply undone_reply() {
  return replaced("a later request undid it before the switches were seen to hold it");
}

// Has all of the request that is looked at, but for its ports.
decltype(OperatorRequest::body) outline_of(UnheldRequest::Kind kind) {
  using enum UnheldRequest::Kind;
  if (kind == kEarlierWiring) return RollBack{};
  if (kind == kPins) return SetPins{};
  if (kind == kPause) return SetPaused{true};
  return ApplySchedule{.pause_planning = kind == kScheduleThatPauses};
}

}  // namespace

OpenRequests inherited_requests(const CommittedState& state) {
  OpenRequests all;
  for (const auto& [id, kind, ports] : state.followed())
    all.push_back({.request = {id, outline_of(kind)},
                   .phase = OpenRequest::Phase::kRollingOut,
                   .awaited = {.ports = ports}});
  return all;
}

void RequestWatch::note_ports(OpenRequest& open) const {
  std::vector<Change>& ports = open.awaited.ports;
  if (const auto* pins = std::get_if<SetPins>(&open.request.body)) {
    for (const auto& [spine, src, dst] : pins->pin) ports.push_back({spine, src, dst});
  } else if (auto* apply = std::get_if<ApplySchedule>(&open.request.body)) {
    ports = apply->steps_ahead > 0 ? std::move(apply->ends_with) : final_ports(apply->schedule);
  }
  std::erase_if(ports, [&](const Change& port) { return !state_.steers(port.spine); });
}

std::optional<OperatorReply> RequestWatch::outcome(Time now, OpenRequest& open) {
  if (!open.client && !switches_.checked(now)) return std::nullopt;  // An inherited one has passed no fence.
  const OperatorRequest& request = open.request;
  if (const std::string& halted = state_.facts().halted;
      !halted.empty() && open.client && asks_for<Restore>(request) && state_.stands(request.id))
    return OperatorReply{.text = "the switches keep their circuits for now, as " + halt_refusal(halted)};
  if (asks_for<Reserve>(request)) return await_job(now, open);
  if (const auto* change = std::get_if<SetDrained>(&request.body)) return await_drain(request.id, *change);
  if (const auto* change = std::get_if<ChangeCredential>(&request.body))
    return credential_outcome(state_.facts().keyring, *change);
  if (const auto* apply = std::get_if<ApplyFabric>(&request.body))
    return rollout_.winding_down() ? std::nullopt : std::optional(fabric_outcome(state_, *apply));
  // A restore that was done during the halt has yet to take its step, which a backup would lack.
  if (asks_for<ClearHalt>(request) && first_step_is_due(state_.facts())) return std::nullopt;
  if (!steers_circuits(request) && !restates_wiring(request)) return OperatorReply{};

  // The log records how it ended before anybody is told, so that a repeat gets the same answer.
  std::optional<OperatorReply>& answer = open.awaited.answer;
  const bool is_news = !answer;
  if (is_news) answer = await_wiring(now, open);
  if (!answer) return std::nullopt;
  const bool done = answer->outcome == Outcome::kDone;
  if (state_.is_open(request.id)) {
    if (is_news) proposer_.propose(done ? Entry(HeldEntry{request.id}) : Entry(UndoneEntry{request.id}));
    return std::nullopt;
  }
  // What was seen for another copy of the request may have reached the log first.
  if (done == state_.stands(request.id)) return answer;
  return done ? undone_reply() : OperatorReply();
}

std::optional<OperatorReply> RequestWatch::await_drain(RequestId id, const SetDrained& change) const {
  const DrainSet& drains = state_.facts().drains;
  bool waits = false;
  for (const Drain& part : change.parts().parts) {
    const std::optional<std::size_t> index = drains.index_of(part);
    if (index.has_value() != change.drained) return replaced("a later request has undone it");
    waits |= index && !drains_.views()[*index].waits.empty();
  }
  // The drain that waits may be a later request's.
  if (waits && state_.facts().history.was_undrained(id) == true)
    return replaced("a later request has undone it");
  if (change.drained) return waits ? std::nullopt : std::optional(OperatorReply());
  const auto [spine, tor, device] = change.part;
  const auto overlaps = std::ranges::find_if(drains.parts, [&](const Drain& other) {
    if (device) return other == Drain{.spine = spine};
    return spine && tor ? other == Drain{.spine = spine} || other == Drain{.tor = tor}
                        : (spine && other.spine == spine) || (tor && other.tor == tor);
  });
  return OperatorReply{.text = overlaps == drains.parts.end() ? "" : overlaps->name() + " is still drained"};
}

std::optional<OperatorReply> RequestWatch::await_job(Time now, OpenRequest& open) const {
  if (rollout_.winding_down()) return std::nullopt;
  const auto& asked = std::get<Reserve>(open.request.body);
  const Reservation* own = state_.reservations().find(asked.job);
  if (asked.pairs.empty()) return OperatorReply{.text = own == nullptr ? "the job has no reservation" : ""};
  if (own == nullptr) return replaced("it has ended");
  if (!own->ended.empty()) return replaced("it has ended, as " + own->ended);
  if (own->request != open.request.id && own->pairs != asked.pairs)
    return replaced("a later request has reserved other pairs for the job");
  if (own->lacks > 0) return std::nullopt;
  std::size_t& cursor = open.awaited.cursor;
  for (std::size_t left = own->circuits.size(); left > 0; --left, ++cursor) {
    cursor %= own->circuits.size();
    if (!switches_.lit(own->circuits[cursor])) return std::nullopt;
  }
  return OperatorReply{.reservations = {jobs_.view_of(now, *own, true)}};
}

std::optional<OperatorReply> RequestWatch::await_wiring(Time now, OpenRequest& open) const {
  const OperatorRequest& request = open.request;
  if (!state_.stands(request.id)) {
    const RememberedRequest* known = state_.find_request(request.id);
    if (known == nullptr || known->end != RequestEnd::kReplaced) return undone_reply();
    return replaced("another schedule replaced it before it had finished");
  }
  if (awaits_a_restore(state_, request)) return std::nullopt;
  if (const auto* pause = std::get_if<SetPaused>(&request.body);
      pause != nullptr && pause->paused && !state_.facts().paused)
    return undone(request.id);
  if (open.phase == OpenRequest::Phase::kRollingOut) {
    // Its wiring is no longer kept, so only the log can say what became of it.
    if (restates_wiring(request) && state_.facts().last_schedule != request.id)
      return is_followed_by_its_ports(state_, request.id) ? std::nullopt : std::optional(undone(request.id));
    if (!is_rolled_out(request)) return std::nullopt;
    note_moves(open);
    open.phase = OpenRequest::Phase::kLighting;
  }
  const PortCounts ports = count_ports(open);
  if (ports.undone > 0) return undone(request.id);
  std::optional<std::vector<std::string>> notes = ports.waiting > 0 ? std::nullopt : await_moves(now, open);
  // The log says when a request for ports has been held, and its repeat need not see that happen again.
  // But what was held when a backup was taken is held again only once its restore is.
  const bool was_held =
      !state_.is_open(request.id) && !open.awaited.ports.empty() &&
      std::ranges::count(state_.followed(), UnheldRequest::Kind::kEarlierWiring, &UnheldRequest::kind) == 0;
  if (!notes) return was_held ? std::optional(OperatorReply()) : std::nullopt;
  if (ports.moved > 0 && !restates_wiring(request))
    notes->push_back(fmt::format("planning has already moved {} of its circuits", ports.moved));
  return OperatorReply{.text = fmt::to_string(fmt::join(*notes, "; "))};
}

bool RequestWatch::is_rolled_out(const OperatorRequest& request) const {
  const CommittedFacts& facts = state_.facts();
  if (is_schedule(request) && facts.last_schedule != request.id) return true;
  if (rollout_.winding_down() || (is_schedule(request) && state_.schedule_runs())) return false;
  return !ends_earlier_moves(request) || !rollout_.owes_jobs_circuits();
}

void RequestWatch::note_moves(OpenRequest& open) const {
  AwaitedWiring& awaited = open.awaited;
  if (restates_wiring(open.request)) {
    const std::optional<KeptPorts>& kept = state_.facts().restated;
    awaited.restated = kept.has_value();
    awaited.ports = connections_in(kept ? kept->table() : port_table(state_.wiring()), state_.fabric());
  }
  // A client lists the ports of its schedule as if each circuit went one way.
  const auto followed = std::ranges::find(state_.followed(), open.request.id, &UnheldRequest::id);
  if (state_.fabric().demand_aware.duplex && !restates_wiring(open.request) &&
      followed != state_.followed().end())
    awaited.ports = followed->ports;
  for (const SpineId spine : state_.wiring().spines()) {
    if (concerns_every_port(open) ||
        (is_schedule(open.request) && std::ranges::binary_search(awaited.ports, spine, {}, &Change::spine)))
      awaited.moves.try_emplace(spine, state_, spine);
  }
}

// Stops at the first port that waits, unless another request has come, which may have undone any of them.
RequestWatch::PortCounts RequestWatch::count_ports(OpenRequest& open) const {
  AwaitedWiring& awaited = open.awaited;
  const bool looks_at_all =
      std::exchange(awaited.revision, state_.facts().revision) != state_.facts().revision;
  PortCounts counts;
  for (std::size_t left = awaited.ports.size(); left > 0; --left) {
    const PortState port = state_of(open, awaited.ports[awaited.cursor]);
    counts.waiting += port == PortState::kWaiting ? 1 : 0;
    counts.undone += port == PortState::kUndone ? 1 : 0;
    counts.moved += port == PortState::kMovedByPlanner ? 1 : 0;
    if (counts.waiting > 0 && !looks_at_all) break;
    awaited.cursor = (awaited.cursor + 1) % awaited.ports.size();
  }
  return counts;
}

// That a disconnected port has gone dark is seen from its switch's moves.
RequestWatch::PortState RequestWatch::state_of(const OpenRequest& open, const Change& port) const {
  const Circuit circuit{port.spine, port.src, port.dst};
  if (port.dst != kNoTor && switches_.lit(circuit)) return PortState::kHeld;
  if (!is_schedule(open.request)) return state_.is_pinned(circuit) ? PortState::kWaiting : PortState::kUndone;
  if (state_.wiring().has(circuit)) return port.dst == kNoTor ? PortState::kHeld : PortState::kWaiting;
  if (!planner_may_move(open, port)) return PortState::kUndone;
  return port.dst == kNoTor ? PortState::kHeld : PortState::kMovedByPlanner;
}

// A schedule that keeps planning has allowed that, but not what later requests do.
bool RequestWatch::planner_may_move(const OpenRequest& open, const Change& port) const {
  const OperatorRequest& request = open.request;
  const CommittedFacts& facts = state_.facts();
  if (facts.last_schedule != request.id || ends_earlier_moves(request) || open.awaited.restated) return false;
  if (port.dst == kNoTor) return true;
  const Matching& matching = state_.wiring()[port.spine];
  const auto pinned = [&](TorId src, TorId dst) { return state_.is_locked({port.spine, src, dst}); };
  return !facts.drains.covering(state_.cabling(), {port.spine, port.src, port.dst}) &&
         !pinned(port.src, matching.dst_of(port.src)) && !pinned(matching.src_of(port.dst), port.dst);
}

std::optional<std::vector<std::string>> RequestWatch::await_moves(Time now, OpenRequest& open) const {
  std::vector<SpineId> emptied;
  std::vector<SpineId> behind;
  for (const SwitchView& view : switches_.views()) {
    const auto moves = open.awaited.moves.find(view.spine);
    const auto matters = [&](TorId src) {
      const auto port_of = [](const Change& port) { return std::pair(port.spine, port.src); };
      return concerns_every_port(open) ||
             std::ranges::binary_search(open.awaited.ports, std::pair(view.spine, src), {}, port_of);
    };
    if (moves == open.awaited.moves.end() || moves->second.are_over(state_, switches_, matters) ||
        state_.facts().emptied.has({.spine = view.spine}))
      continue;
    const bool named = restates_wiring(open.request) ||
                       std::ranges::binary_search(open.awaited.ports, view.spine, {}, &Change::spine);
    if (!switches_.down(now, view.spine) && (named || view.serving)) return std::nullopt;
    const bool has_moves = view.settled < moves->second.epoch();
    // Stillness is all that a pause asks for, so it cannot do without such a switch.
    if (has_moves && switches_.frozen(now, view.spine) && asks_for<SetPaused>(open.request))
      return std::nullopt;
    if (named) emptied.push_back(view.spine);
    if (!named && has_moves) behind.push_back(view.spine);
  }
  std::vector<std::string> notes;
  if (!emptied.empty())
    notes.push_back(fmt::format("these switches are down, and hear of their disconnects when they return: {}",
                                fmt::join(emptied, ", ")));
  if (!behind.empty())
    notes.push_back(
        fmt::format("these switches are out of service, and make their earlier moves when they return: {}",
                    fmt::join(behind, ", ")));
  return notes;
}

OperatorReply RequestWatch::undone(RequestId id) const {
  return state_.is_open(id) ? undone_reply() : OperatorReply();
}

}  // namespace heliostat
