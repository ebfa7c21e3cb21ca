#include "control/controller/operator_handler.h"

#include <algorithm>

#include "base/overloaded.h"
#include "control/controller/request_checks.h"
#include "control/controller/request_text.h"
#include "control/controller/stored_form.h"
#include "protocol/spine_use.h"

namespace heliostat {
namespace {

constexpr std::size_t kMostCases = 64;

constexpr Duration kLongJobPause = 500ms;
// Leaves the disks free for stages most of the time, and bounds what is logged while a snapshot is written,
// all of which must be written again.
constexpr Duration kBetweenParts = 4ms;
constexpr Duration kPartsAbandonedAfter = 2s;

// Whether checking and logging it would keep the leader silent for more than a few milliseconds.
bool is_long_job(const OperatorRequest& request) {
  constexpr std::size_t kManyChanges = 100'000;
  const auto* apply = std::get_if<ApplySchedule>(&request.body);
  return apply != nullptr && apply->schedule.size() > kManyChanges;
}

OperatorReply refusal_for(const Error& error) {
  return {.outcome = error.kind == Error::Kind::kBadInput ? Outcome::kInvalid : Outcome::kRefused,
          .text = error.message};
}

bool restates_wiring(const OperatorRequest& request) {
  return std::holds_alternative<RollBack>(request.body) || std::holds_alternative<Restore>(request.body);
}

bool steers_circuits(const OperatorRequest& request) {
  return std::holds_alternative<ApplySchedule>(request.body) ||
         std::holds_alternative<RollBack>(request.body) || std::holds_alternative<SetPins>(request.body) ||
         std::holds_alternative<SetPaused>(request.body) ||
         std::holds_alternative<SetDrained>(request.body) ||
         std::holds_alternative<ApplyFabric>(request.body);
}

}  // namespace

OperatorHandler::OperatorHandler(const Site& site, Raft& raft, const CommittedState& state,
                                 const SwitchLinks& switches, SwitchQuorum& quorum, const Rollout& rollout,
                                 const DrainWatch& drains, Proposer& proposer)
    : site_(site),
      raft_(raft),
      state_(state),
      switches_(switches),
      quorum_(quorum),
      rollout_(rollout),
      drains_(drains),
      proposer_(proposer) {}

void OperatorHandler::take(NodeId client, OperatorRequest request, Outbox& out) {
  const auto same = std::ranges::find_if(
      cases_, [&](const Case& open) { return open.client == client && open.request.id == request.id; });
  if (same != cases_.end()) {
    if (same->phase >= Phase::kRollingOut) out.send(client, OperatorReply{request.id, Outcome::kCommitted});
  } else if (cases_.size() < kMostCases) {
    if (is_long_job(request)) raft_.expect_pause(kLongJobPause);  // Travels with the confirmation round.
    cases_.push_back({client, std::move(request), raft_.request_confirmation()});
  } else {
    // A request that took effect earlier is not "refused", however busy we are.
    const Outcome outcome =
        state_.find_request(request.id) != nullptr ? Outcome::kUnknown : Outcome::kRefused;
    out.send(
        client,
        OperatorReply{request.id, outcome, {}, fmt::format("{} other requests are still open", kMostCases)});
  }
}

// A case that is committing stays, as the next must be checked against it.
void OperatorHandler::client_left(NodeId client) {
  for (Case& open : cases_) {
    if (open.client == client) open.client.reset();
  }
}

void OperatorHandler::advance(Time now, Outbox& out) {
  bool log_busy = false;
  for (auto open = cases_.begin(); open != cases_.end();) {
    std::optional<OperatorReply> reply;
    if (open->phase != Phase::kConfirming || !log_busy) reply = progress(now, *open, out);
    const bool answered = reply.has_value();
    if (answered && open->client) {
      reply->id = open->request.id;
      out.send(*open->client, *std::move(reply));
    }
    const bool committing = !answered && open->phase == Phase::kCommitting;
    log_busy |= committing;
    const bool abandoned = !open->client && !committing;
    open = answered || abandoned ? cases_.erase(open) : std::next(open);
  }
}

std::map<SpineId, OperatorHandler::Awaited> OperatorHandler::spines_changed(
    const OperatorRequest& request) const {
  std::map<SpineId, Awaited> spines;
  if (const auto* pins = std::get_if<SetPins>(&request.body)) {
    for (const Circuit& pin : pins->pin) {
      if (state_.steers(pin.spine)) spines[pin.spine].needed = true;
    }
  }
  if (restates_wiring(request)) {
    for (const SpineId spine : state_.wiring().spines()) spines[spine].needed = true;
  }
  const auto* apply = std::get_if<ApplySchedule>(&request.body);
  if (apply == nullptr) return spines;
  for (const auto& [spine, keeps_circuits] :
       apply->steps_ahead > 0 ? apply->spines : spines_used_by(apply->schedule)) {
    if (state_.steers(spine)) spines[spine].needed = keeps_circuits;
  }
  return spines;
}

std::optional<OperatorReply> OperatorHandler::progress(Time now, Case& open, Outbox& out) {
  if (const auto* part = std::get_if<SchedulePart>(&open.request.body)) return log_part(now, open, *part);
  if (open.phase == Phase::kConfirming) {
    if (!open.round) open.round = quorum_.start_round(now);
    const std::optional<Result<>> accepted = quorum_.outcome(now, *open.round);
    if (!raft_.confirmed(open.ticket) || !switches_.checked(now) || !accepted) return std::nullopt;
    // The log can be read, and the cluster mended, while the switches are merely silent.
    const bool repeat = is_committed(open.request);
    const bool writes = steers_circuits(open.request) || restates_wiring(open.request);
    if (!*accepted && ((writes && !repeat) || quorum_.outranked_by() != Token())) {
      return OperatorReply{.outcome = repeat ? Outcome::kUnknown : Outcome::kRefused,
                           .text = accepted->error().message};
    }
    if (auto reply = begin(now, open, out)) return reply;
    open.phase = Phase::kCommitting;
  }
  if (open.phase == Phase::kCommitting) {
    if (!is_committed(open.request)) return std::nullopt;
    open.phase = Phase::kRollingOut;
    if (open.client && (!open.awaited.empty() || std::holds_alternative<SetDrained>(open.request.body)))
      out.send(*open.client, OperatorReply{open.request.id, Outcome::kCommitted});
  }
  if (const auto* change = std::get_if<ChangeMembers>(&open.request.body))
    return await_members(open, *change);
  if (const std::string& halted = state_.facts().halted;
      !halted.empty() && std::holds_alternative<Restore>(open.request.body))
    return OperatorReply{.text = "the switches keep their circuits for now, as " + halt_refusal(halted)};
  if (const auto* change = std::get_if<SetDrained>(&open.request.body)) return await_drain(*change);
  return await_switches(now, open);
}

// A part has no effect by itself, so it waits for nobody's confirmation.
std::optional<OperatorReply> OperatorHandler::log_part(Time now, Case& open, const SchedulePart& part) {
  const std::uint64_t held = state_.steps_held(part.of);
  if (state_.find_request(part.of) != nullptr) return OperatorReply{.steps_held = kMaxScheduleChanges};
  if (held != part.steps_ahead || part.schedule.steps.empty()) return OperatorReply{.steps_held = held};
  if (open.phase == Phase::kCommitting) return std::nullopt;
  if (held == 0 && !state_.facts().partial.steps.empty() && now < part_logged_at_ + kPartsAbandonedAfter)
    return refusal_for({.message = "another large schedule is arriving: try again"});
  if (now < part_logged_at_ + kBetweenParts) return std::nullopt;
  if (const Result<> known = check_requester(state_.facts().keyring, open.request); !known)
    return refusal_for(known.error());
  if (const Result<> checked = check_request(state_, part); !checked) return refusal_for(checked.error());
  proposer_.propose(part);
  part_logged_at_ = now;
  open.phase = Phase::kCommitting;
  return std::nullopt;
}

std::optional<OperatorReply> OperatorHandler::answer_if_read(const OperatorRequest& request) const {
  const CommittedFacts& facts = state_.facts();
  if (std::holds_alternative<ShowWiring>(request.body)) return OperatorReply{.wiring = wiring_view()};
  if (std::holds_alternative<ShowAccess>(request.body))
    return OperatorReply{.access = {{facts.keyring, facts.history.records, facts.history.point_numbers()}}};
  if (std::holds_alternative<TakeBackup>(request.body))
    return OperatorReply{.backup = encode_backup(back_up(state_))};
  return std::nullopt;
}

std::optional<OperatorReply> OperatorHandler::begin(Time now, Case& open, Outbox& out) {
  open.awaited = spines_changed(open.request);
  if (is_committed(open.request)) return std::nullopt;
  // The replica that let it in may not have heard of a revocation yet.
  if (const Result<> known = check_requester(state_.facts().keyring, open.request); !known)
    return refusal_for(known.error());
  if (auto reply = answer_if_read(open.request)) return reply;
  const auto* apply = std::get_if<ApplySchedule>(&open.request.body);
  if (const std::uint64_t held = state_.steps_held(open.request.id);
      apply != nullptr && apply->steps_ahead != held)
    return OperatorReply{
        .outcome = Outcome::kRefused, .text = "its first steps are missing", .steps_held = held};
  const Result<> submitted = record_and_submit(now, open.request, out);
  if (submitted) return std::nullopt;
  return refusal_for(submitted.error());
}

Result<> OperatorHandler::record_and_submit(Time now, OperatorRequest& request, Outbox& out) {
  const RequestRecord record{.request = request.id,
                             .at = now,
                             .by = requester_name(state_.facts().keyring, request),
                             .what = describe(request)};
  proposer_.propose(RecordEntry{record});
  Result<> submitted = submit(now, request);
  out.notes.push_back(fmt::format("{} asked for: {:?}{}", record.by, record.what,
                                  submitted ? "" : ", which was refused: " + submitted.error().message));
  return submitted;
}

Result<> OperatorHandler::submit_schedule(Time now, RequestId id, ApplySchedule apply) {
  HELIO_TRY(check_request(state_, apply));
  proposer_.propose(
      ScheduleEntry{id, apply.start.value_or(now), apply.pause_planning, std::move(apply.schedule), now});
  return {};
}

Result<> OperatorHandler::submit(Time now, OperatorRequest& request) {
  const std::string& halted = state_.facts().halted;
  if (!halted.empty() && steers_circuits(request)) return failed("{}", halt_refusal(halted));
  return std::visit(
      Overloaded{
          [&](ApplySchedule& apply) { return submit_schedule(now, request.id, std::move(apply)); },
          [&](RollBack& back) -> Result<> {
            const PortTable* ports = HELIO_TRY(state_.facts().history.wiring_before(back.before));
            return submit_schedule(now, request.id, {schedule_for(*ports, state_.fabric())});
          },
          [&](Restore& restore) -> Result<> {
            proposer_.propose(HELIO_TRY(restore_entry(site_, state_, now, request.id, restore)));
            return {};
          },
          [&](ChangeCredential& change) -> Result<> {
            HELIO_TRY(state_.facts().keyring.check(change));
            proposer_.propose(CredentialEntry{request.id, change});
            return {};
          },
          [&](SetPins& pins) -> Result<> {
            HELIO_TRY(check_request(state_, pins));
            proposer_.propose(SettingEntry{request.id, pins});
            return {};
          },
          [&](SetPaused& paused) -> Result<> {
            proposer_.propose(SettingEntry{request.id, paused});
            return {};
          },
          [&](SetDrained& change) -> Result<> {
            HELIO_TRY(check_request(site_, state_, change));
            proposer_.propose(DrainEntry{request.id, change});
            return {};
          },
          [&](ApplyFabric& apply) -> Result<> {
            proposer_.propose(HELIO_TRY(fabric_entry(state_, request.id, apply)));
            return {};
          },
          [&](ClearHalt&) -> Result<> {
            if (halted.empty()) return bad_input("the controller is not halted");
            proposer_.propose(ClearHaltEntry{request.id, switches_.highest_epoch()});
            return {};
          },
          [&](ChangeMembers& change) -> Result<> {
            HELIO_TRY(change.add ? raft_.add_member(change.replica) : raft_.remove_member(change.replica));
            proposer_.propose(MembersEntry{request.id});
            return {};
          },
          [](auto&) -> Result<> { return bad_input("this request changes nothing"); },
      },
      request.body);
}

bool OperatorHandler::is_committed(const OperatorRequest& request) const {
  return state_.find_request(request.id) != nullptr;
}

// The change is never begun again, since a later request may have undone it.
std::optional<OperatorReply> OperatorHandler::await_members(Case& open, const ChangeMembers& change) {
  const Membership members = raft_.committed_members();
  const bool holds = change.add ? members.voters.has(change.replica) : !members.all().has(change.replica);
  const RememberedRequest* remembered = state_.find_request(open.request.id);
  if (remembered == nullptr || !remembered->unfinished)
    return OperatorReply{.text = holds ? "" : "a later change of members has undone it"};
  if (open.phase == Phase::kLighting) return std::nullopt;
  if (holds) {
    open.phase = Phase::kLighting;
    proposer_.propose(MembersEntry{open.request.id, true});
    return std::nullopt;
  }
  const bool under_way = std::ranges::any_of(raft_.members(), [&](const MemberView& member) {
    return member.id == change.replica && (change.add || !member.voter);
  });
  if (under_way) return std::nullopt;
  return OperatorReply{.outcome = Outcome::kReplaced, .text = "a later change of members has undone it"};
}

std::optional<OperatorReply> OperatorHandler::await_drain(const SetDrained& change) const {
  const DrainSet& drains = state_.facts().drains;
  const std::optional<std::size_t> index = drains.index_of(change.part);
  if (index.has_value() != change.drained)
    return OperatorReply{.outcome = Outcome::kReplaced, .text = "a later request has undone it"};
  if (index) return drains_.views()[*index].waits.empty() ? std::optional(OperatorReply()) : std::nullopt;
  const auto [spine, tor] = change.part;
  const auto overlaps = std::ranges::find_if(drains.parts, [&](const Drain& other) {
    return spine && tor ? other == Drain{.spine = spine} || other == Drain{.tor = tor}
                        : (spine && other.spine == spine) || (tor && other.tor == tor);
  });
  return OperatorReply{.text = overlaps == drains.parts.end() ? "" : overlaps->name() + " is still drained"};
}

bool OperatorHandler::is_rolled_out(const OperatorRequest& request) const {
  const CommittedFacts& facts = state_.facts();
  if (std::holds_alternative<SetPaused>(request.body) || std::holds_alternative<ApplyFabric>(request.body))
    return !rollout_.winding_down();
  if (const auto* pins = std::get_if<SetPins>(&request.body)) {
    return !rollout_.winding_down() && std::ranges::all_of(pins->pin, [&](const Circuit& pin) {
      return !std::ranges::binary_search(facts.pins, pin) || state_.wiring().has(pin);
    });
  }
  return facts.last_schedule != request.id || (!facts.schedule && !state_.has_target());
}

std::optional<OperatorReply> OperatorHandler::await_switches(Time now, Case& open) {
  const RememberedRequest* remembered = state_.find_request(open.request.id);
  if (remembered != nullptr && remembered->unfinished) {
    return OperatorReply{.outcome = Outcome::kReplaced,
                         .text = "another schedule replaced it before it had finished"};
  }
  if (open.phase == Phase::kRollingOut) {
    if (!is_rolled_out(open.request)) return std::nullopt;
    for (auto& [spine, awaited] : open.awaited) awaited.epoch = state_.spine(spine).last.epoch;
    open.phase = Phase::kLighting;
  }
  std::vector<SpineId> down;
  for (const auto& [spine, awaited] : open.awaited) {
    if (switches_.holds(spine, awaited.epoch)) continue;
    if (awaited.needed || !switches_.down(now, spine)) return std::nullopt;
    down.push_back(spine);
  }
  if (const std::uint64_t tors = state_.facts().tors_applied;
      std::holds_alternative<ApplyFabric>(open.request.body) && tors > site_.fabric.tors) {
    return OperatorReply{.text = fmt::format("to have {} ToRs, stop the whole cluster, make this file the "
                                             "fabric.toml of every machine, and start it again",
                                             tors)};
  }
  if (down.empty()) return OperatorReply{};
  return OperatorReply{
      .text = fmt::format("these switches are down, and hear of their disconnects when they return: {}",
                          fmt::join(down, ", "))};
}

WiringView OperatorHandler::wiring_view() const {
  WiringView view{state_.facts().epoch, state_.wiring().circuits(), state_.facts().pins, state_.target()};
  std::erase_if(view.target, [&](const Change& change) {
    return state_.wiring()[change.spine].dst_of(change.src) == change.dst;
  });
  return view;
}

void OperatorHandler::close(Outbox& out) {
  for (const Case& open : std::exchange(cases_, {})) {
    if (!open.client) continue;
    const Outcome outcome = open.phase == Phase::kConfirming ? Outcome::kNotLeader : Outcome::kUnknown;
    out.send(*open.client, OperatorReply{open.request.id, outcome, raft_.leader(), raft_.why_unavailable()});
  }
}

}  // namespace heliostat
