#include "control/controller/controller.h"

#include <algorithm>

#include "base/overloaded.h"
#include "control/controller/cluster/founding.h"
#include "control/controller/cluster/keyring_keeper.h"
#include "control/controller/cluster/member_requests.h"
#include "control/controller/cluster/succession.h"
#include "control/controller/cluster/switch_quorum.h"
#include "control/controller/cluster/token_guard.h"
#include "control/controller/cluster/voter_upkeep.h"
#include "control/controller/leader_core.h"
#include "control/controller/live/circuit_history.h"
#include "control/controller/live/guess_metrics.h"
#include "control/controller/live/stage_times.h"
#include "control/controller/live/waiting_room.h"
#include "control/controller/notices/notice_handler.h"
#include "control/controller/requests/long_jobs.h"
#include "control/controller/requests/operator_handler.h"
#include "control/controller/requests/request_fence.h"
#include "control/controller/requests/request_text.h"
#include "control/controller/state/recent_orders.h"
#include "control/controller/state/stored_form.h"
#include "protocol/event_log.h"

namespace heliostat {
namespace {

// All that exists only while a replica leads, and only for one term.
struct LeaderState {
  LeaderState(const Site& site, Time now, Time progress_at, Raft& raft, const CommittedState& state,
              DemandTable& demand, Proposer& proposer, NoticeKeeper& keeper, const PlannerMaker& planners,
              const DateReader& date, const RevocationWatch& revocations)
      : term(raft.term()),
        switches(site, now, term, state, proposer),
        core(site, state, demand, switches, proposer, planners,
             {.now = now,
              .progress_at = progress_at,
              .own_date = date,
              // No date has come until the voters have been heard.
              .voters_date =
                  DateReader([&keeper](Time at) { return keeper.voters_date(at).value_or(kLongAgo); })}),
        quorum(site.fabric, now, term),
        operators(core, raft, quorum, proposer, revocations),
        notices(site.fabric, raft, state, switches, quorum, keeper, proposer) {}

  Token term;
  SwitchLinks switches;
  LeaderCore core;
  SwitchQuorum quorum;
  OperatorHandler operators;
  NoticeHandler notices;
  Duration date_ahead{};  // By the last DateEntry that it proposed.
};

bool tells_progress(const Entry& entry) {
  if (const auto* staged = std::get_if<StageEntry>(&entry)) return staged->step.has_value();
  return std::holds_alternative<ScheduleEntry>(entry) || std::holds_alternative<TargetEntry>(entry) ||
         std::holds_alternative<ProgressEntry>(entry) || std::holds_alternative<RestoreEntry>(entry);
}

class Controller final : public Node, private StateMachine, private Proposer {
 public:
  Controller(const Site& site, ReplicaId id, const Boot& boot, Raft raft, PlannerMaker planners,
             std::unique_ptr<Forecasts> forecasts)
      : site_(site),
        id_(id),
        boot_(boot.incarnation),
        date_(boot.date),
        boot_date_(date_(boot.now)),
        raft_(std::move(raft)),
        founding_(site.fabric, boot),
        upkeep_(site.fabric.consensus, boot),
        planners_(std::move(planners)),
        state_(site.fabric),
        history_(date_(boot.now), state_.wiring()),
        demand_(site, std::move(forecasts)),
        notices_(id, state_.notices(), demand_.forecasts(), date_),
        keyring_(site, boot),
        revocations_(site, boot.cluster),
        succession_(site, id, boot) {}

  void receive(Time now, NodeId from, Message message, Outbox& out) override {
    end_lost_leadership(out);
    if (leader_) time_reports(now, from, message);
    if (WaitingRoom::admits(message)) {
      waiting_.add(from, std::move(message));
    } else {
      take(now, from, message, out);
    }
  }

  void disconnected(Time now, NodeId peer) override {
    if (peer.role == Role::kController && peer.index < kMaxReplicas)
      raft_.peer_disconnected(now, ReplicaId(peer.index));
    revocations_.disconnected(peer);
    if (peer.role == Role::kCollector) demand_.disconnected(peer.index);
    if (leader_ && peer.role == Role::kSwitch) leader_->switches.disconnected(now, SpineId(peer.index));
    if (leader_) leader_->core.client_left(peer);
  }

  void sized_packets(NodeId peer, std::size_t bytes) override {
    if (peer.role == Role::kController && peer.index < kMaxReplicas)
      raft_.keep_to_budget(site_.packet_budget, ReplicaId(peer.index), bytes);
  }

  void disk_done(Time now, const DiskDone& done) override {
    times_.written(now, done);
    raft_.disk_done(now, done);
  }
  void keyring_changed(const HeldKeyring& held) override {
    keyring_.hear(held);
    demand_.hear_of(held.last_resume);
    raft_.set_revoked(held.revoked_replicas());
  }
  void prepare_to_stop() override { raft_.retire(); }
  [[nodiscard]] bool ready_to_stop() const override { return raft_.retired(); }

  Time tick(Time now, Outbox& out) override {
    turn_ = {now, &out};
    if (!leader_) publish(out);  // A follower writes and acknowledges before it applies.
    founding_.advance(now, raft_, out);
    Time next = succession_.note_turn(now);
    next = std::min(next, raft_.tick(now, *this));
    if (leader_ && (!applied_.empty() || !leads())) publish(out);  // The commands, or the hand-over.
    tokens_.advance(raft_);
    revocations_.advance(now, state_.facts().keyring);
    if (leads()) resume_.advance(now, raft_, leader_->quorum);
    end_lost_leadership(out);
    const bool takes_office = !leader_ && raft_.leading() && misfit().empty();
    if (takes_office)
      leader_.emplace(site_, now, progress_at_, raft_, state_, demand_, static_cast<Proposer&>(*this),
                      notices_, planners_, date_, revocations_);
    if (takes_office) begin_at_newest_version();
    if (takes_office) leader_->core.take_office(now, out);
    if (takes_office && state_.intents().size() > kManyChanges) raft_.expect_pause(kLongJobPause);
    if (leader_) review_standing(now);
    const auto reach = [&](HostId host) { return leader_ ? leader_->switches.reach(host) : std::nullopt; };
    next = std::min(next, demand_.advance(now, leader_.has_value(), out, reach));
    demand_.note_silent_hosts(now, raft_.leader().has_value(), [&] { return state_.has_waiting_changes(); });
    if (leader_) {
      next = std::min(next, leader_->switches.advance(now, out));
      leader_->switches.find_cut_hosts(now, [&](HostId host) { return !demand_.stale(host); });
      leader_->switches.hear_hosts(now,
                                   [&](HostId host, SpineId spine) { return demand_.has_lost(host, spine); });
      if (takes_office) publish(out);  // Switches and collectors answer while the planner starts.
      leader_->core.rollout().set_cut_off(now, !leader_->quorum.refusal(now).empty());
      const Time rollout_at = leader_->core.plan(now);
      next = std::min(next, rollout_at);
      leader_->notices.propose(now, turn_.staged, rollout_at, leader_->core.rollout().busy());
      send_proposals(out);
      next = std::min(next, leader_->core.watch(now, out));
      const bool settled = keyring_.settle(raft_, state_, *this);
      // An accepted resume is never void, so the revocations that the switches tell of are logged first.
      if (settled && leader_->quorum.accepted(now)) raft_.confirm_resume();
      if (settled) next = std::min(next, leader_->core.serve(now, leader_->operators, out));
    }
    next = std::min(next, notices_.advance(now, raft_, out));
    if (leader_) {
      next = std::min(next, leader_->notices.answer(now, out));
      leader_->quorum.advance(now, out);
    }
    account_for_applied();
    waiting_.serve([&](NodeId from, Message& message) { return try_to_take(now, from, message, out); });
    // An explanation still needs its round to the switches.
    if (leads() && (history_.is_searching() || turn_.explained)) next = now;
    next = std::min(next, demand_.look_ahead(now, state_.fabric().planner.policy));
    pass_state_on(out);
    if (leads()) next = std::min(next, succession_.advance(now, raft_, out));
    if (leads()) upkeep_.advance(now, leader_->quorum, state_, *this, raft_);
    take_raft_output(out);
    prepare_proposed(out);
    return next;
  }

  void measure(Time now, std::vector<Metric>& metrics) const override {
    const ControllerStatus view = status(now);
    metrics.push_back(Metric::gauge("controller_leading", "Whether this replica leads", view.leading));
    metrics.push_back(Metric::gauge("controller_trusted", "Whether this replica may vote", raft_.trusted()));
    metrics.push_back(
        Metric::gauge("controller_refusing", "Whether new schedules are refused", !view.refusal.empty()));
    metrics.push_back(Metric::gauge("controller_term", "The Raft term", term_count(view.term)));
    metrics.push_back(
        Metric::gauge("controller_generation", "Resumes that were forced", forced_resumes(view.term)));
    metrics.push_back(Metric::gauge("controller_disk_stalled", "Whether a write to the log is long overdue",
                                    raft_.disk_stalled()));
    metrics.push_back(Metric::gauge("controller_epoch", "The last committed epoch", view.epoch.value));
    metrics.push_back(
        Metric::gauge("controller_planning_paused", "Whether automatic planning is paused", view.paused));
    metrics.push_back(Metric::gauge("controller_voters", "Replicas that are voters",
                                    std::ranges::count_if(view.replicas, &ReplicaView::voter)));
    metrics.push_back(
        Metric::gauge("controller_voters_wanted", "The setting consensus.replicas", view.voters_wanted));
    metrics.push_back(Metric::gauge("controller_settings_checksum",
                                    "Equal on replicas with the same settings", checksum_of(view.settings)));
    metrics.push_back(Metric::gauge("controller_stale_hosts", "ToR hosts whose demand is stale or missing",
                                    view.stale_hosts.size() + view.missing_hosts.size()));
    metrics.push_back(
        Metric::gauge("controller_drains", "Spines, ToRs and ports that are drained", view.drains.size()));
    metrics.push_back(Metric::gauge("controller_link_delay_seconds",
                                    "What a leader's links add to a retarget",
                                    leads() ? in_ms(succession_.delay()) / 1000 : 0.0));
    times_.measure(metrics);
    measure_guesses(demand_.guess_totals(), metrics);
  }

  [[nodiscard]] std::optional<Error> failure() const override { return raft_.failure(); }

 private:
  // The tick within which Raft calls apply(), and the rollout proposes stages.
  struct Turn {
    Time now;
    Outbox* out = nullptr;
    bool staged = false;     // A stage has been proposed in it.
    bool explained = false;  // A question about a pair has been worked on.
  };

  struct AppliedStage {
    StageCommitted event;
    bool proposed_here = false;
    Time date;  // Of its proposal.
  };

  // `leader_` outlasts the leadership until the next message or tick.
  [[nodiscard]] bool leads() const { return leader_ && raft_.leading() && raft_.term() == leader_->term; }

  // Finds out whether a forced resume has given this leader up, and has the collectors told.
  void review_standing(Time now) {
    const Origin origin = raft_.origin();
    leader_->switches.set_origin(origin, raft_.latest_members().branches);
    leader_->switches.set_round_trip(succession_.distance_to_switches());
    SwitchQuorum& quorum = leader_->quorum;
    quorum.set_origin(origin);
    quorum.set_known_resume(demand_.last_resume());
    quorum.vouch(now, raft_, state_);
    // The log of replicas that a forced resume gave up may lack a drain.
    demand_.withhold_orders(may_be_superseded(now, raft_, quorum));
    const bool accepted = quorum.accepted(now);
    demand_.set_unconfirmed(!accepted);
    if (accepted) demand_.hear_of({origin.resumed_at, generation_of(leader_->term)});
  }

  void take(Time now, NodeId from, Message& message, Outbox& out) {
    std::visit(Overloaded{
                   [&](RaftMessage& raft) {
                     if (from.index < kMaxReplicas)
                       raft_.receive(now, ReplicaId(from.index), std::move(raft));
                   },
                   [&](DemandUpdate& update) {
                     demand_.hear_of(update.resume);
                     leader_ ? demand_.take(now, from.index, update)
                             : demand_.take_in_slices(now, from.index, std::move(update));
                   },
                   [&](Reports& reports) { demand_.take(now, HostId(from.index), std::move(reports)); },
                   [&](SwitchStatus& status) { hear_switch(now, SpineId(from.index), status, out); },
                   [&](Record& answer) {
                     if (from.role == Role::kSwitch) founding_.take(now, SpineId(from.index), answer);
                   },
                   [&](NoticeSync& sync) {
                     if (from.index < kMaxReplicas)
                       notices_.receive(now, ReplicaId(from.index), sync, raft_, out);
                   },
                   [&](OperatorRequest& request) { serve(now, from, std::move(request), out); },
                   [&](RecordRequest& request) { out.send(from, record(now, request)); },
                   [&](Echo& echo) { succession_.take(now, from, echo, raft_, out); },
                   [&](RevocationsStored& stored) { revocations_.take(from, stored); },
                   [](auto&) {},
               },
               message);
  }

  void hear_switch(Time now, SpineId spine, const SwitchStatus& status, Outbox& out) {
    if (!leader_ || !state_.steers(spine)) return;
    const bool refused_before = leader_->quorum.is_refused_by(spine);
    leader_->quorum.take(now, spine, status);
    if (!refused_before && leader_->quorum.is_refused_by(spine)) {
      out.notes.push_back(
          fmt::format("switch {} belongs to other replicas; if those are gone for good, `heliostat replica "
                      "force-resume` takes it over",
                      spine));
    }
    // A switch that is not heard is not admitted, and gets no moves.
    if (leader_->quorum.is_refused_by(spine) || leader_->quorum.superseded(now)) return;
    if (status.token > raft_.term()) return tokens_.take(raft_, spine, status.token, out);
    leader_->switches.take(now, spine, status);
  }

  bool try_to_take(Time now, NodeId from, Message& message, Outbox& out) {
    const auto* request = std::get_if<OperatorRequest>(&message);
    const auto* pair = request != nullptr ? std::get_if<Explain>(&request->body) : nullptr;
    if (pair != nullptr && pair->at && leads()) {
      std::optional<CircuitHistory::Answer> answer = history_.look_up(pair->src, pair->dst, *pair->at);
      if (!answer) return false;
      turn_.explained = true;
      leader_->operators.take(from, *request, out,
                              OperatorReply{.outcome = answer->known ? Outcome::kDone : Outcome::kInvalid,
                                            .text = std::move(answer->text),
                                            .pair = std::move(answer->facts)});
      return true;
    }
    if (pair != nullptr && leader_ && !leader_->core.rollout().can_explain(now, pair->src, pair->dst))
      return false;
    if (!demand_.forecasts().reserve()) return false;
    turn_.explained |= pair != nullptr;
    take(now, from, message, out);
    return true;
  }

  void pass_state_on(Outbox& out) {
    if (!misfit_.empty()) return raft_.retire();
    out.cluster_version = state_.version();
    keyring_.publish(raft_, state_.facts().keyring, demand_.last_resume(), out);
    raft_.compact(*this);
  }

  void take_raft_output(Outbox& out) {
    RaftOutput output = raft_.take_output();
    for (auto& [to, message] : output.messages) out.send(node_of(to), std::move(message));
    times_.writing(turn_.now, output.disk);
    std::ranges::move(output.disk, std::back_inserter(out.disk));
    std::ranges::move(output.notes, std::back_inserter(out.notes));
    if (output.memo) out.memo = std::move(output.memo);
  }

  // Commands rest on the memo that Raft's output holds, so nothing is flushed without it.
  void publish(Outbox& out) {
    take_raft_output(out);
    out.flush();
  }

  // The slowest moves wait for the commit, so the appends go before the prepares. All stages of a turn go in
  // one write: if the first went ahead, the last would wait for two syncs.
  void send_proposals(Outbox& out) {
    take_raft_output(out);
    std::size_t changes = 0;
    for (const Stage& stage : proposed_) changes += stage.changes.size();
    if (changes >= kChangesOfBurst) out.flush();  // So many prepares take a while to make.
    prepare_proposed(out);
    out.flush();
  }

  void prepare_proposed(Outbox& out) {
    for (const Stage& stage : proposed_) leader_->switches.proposed(turn_.now, stage, out);
    proposed_.clear();
  }

  void account_for_applied() {
    if (applied_.empty()) return;
    for (auto& [event, proposed_here, date] : applied_) {
      if (proposed_here) {
        times_.committed(event);
        event.guesses = demand_.count_lit(event.stage);
        if (leader_) event.unneeded = leader_->core.rollout().take_unneeded(event.planned_at);
      }
      history_.add(date, event.stage);
      events_.add(std::move(event));
    }
    applied_.clear();
  }

  void time_reports(Time now, NodeId from, const Message& message) {
    if (const auto* reports = std::get_if<Reports>(&message)) {
      times_.heard(now, HostId(from.index), reports->stamp.sent_at);
    } else if (const auto* update = std::get_if<DemandUpdate>(&message)) {
      for (const auto& [host, stamp] : update->stamps) times_.heard(now, host, stamp.sent_at);
    }
  }

  void end_lost_leadership(Outbox& out) {
    if (!leader_ || leads()) return;
    leader_->operators.close(out);
    leader_->notices.close(out);
    leader_->core.step_down(out);
    leader_.reset();
    proposed_.clear();
  }

  void propose(const Entry& entry) override {
    if (is_long_job(state_, entry)) {
      raft_.expect_pause(kLongJobPause);
      publish(*turn_.out);
    }
    const auto* staged = std::get_if<StageEntry>(&entry);
    if (staged != nullptr) log_step_of_date();
    append(entry);
    if (staged == nullptr) return;
    turn_.staged = true;
    proposed_.push_back(staged->stage);
  }

  void append(const Entry& entry) { raft_.propose(encode_entry(entry, state_.version())); }

  // A cluster that has never run has no release to go back to.
  void begin_at_newest_version() {
    const CommittedFacts& facts = state_.facts();
    const bool is_new = facts.keyring.cluster == ClusterId() && facts.epoch == Epoch() &&
                        generation_of(raft_.term()) == Generation();
    if (is_new && state_.version() < newest_version()) append(VersionEntry{.version = newest_version()});
  }

  // A stage is timed by its leader's own clock, which no other process can turn into a date.
  void log_step_of_date() {
    constexpr Duration kLeastStep = 20ms;
    const Duration ahead = date_(turn_.now) - turn_.now;
    if (std::chrono::abs(ahead - leader_->date_ahead) < kLeastStep) return;
    leader_->date_ahead = ahead;
    append(DateEntry{turn_.now, turn_.now + ahead});
  }

  [[nodiscard]] bool is_writing_notices() const override {
    return leader_ && leader_->notices.writing(turn_.now);
  }

  // Once the log does not fit the fabric, the state stands still. The replica goes on storing and voting, and
  // never leads again.
  Result<> unless_misfit(const auto& read) {
    if (!misfit_.empty()) return {};
    Result<> done = read();
    if (done || done.error().kind != Error::Kind::kBadInput) return done;
    misfit_ = done.error().message;
    turn_.out->notes.push_back(misfit());
    return {};
  }

  // A replica whose fabric file does not fit the log serves nothing, and stays up to say so.
  [[nodiscard]] std::string misfit() const {
    if (!misfit_.empty()) return misfit_ + ". Correct fabric.toml, and restart the processes that read it";
    // Only a replica that has applied its whole log knows of every growth.
    const bool is_current =
        raft_.leading() || (raft_.leader() && raft_.applied_index() == raft_.last_entry().index);
    const Result<> fits = is_current && !leader_ ? state_.check_growth() : Result<>();
    return fits ? "" : fits.error().message;
  }

  Result<> apply(LogPosition position, std::string_view payload) override {
    return unless_misfit([&] { return apply_entry(position, payload); });
  }

  Result<> apply_entry(LogPosition position, std::string_view payload) {
    end_lost_leadership(*turn_.out);
    Entry entry = HELIO_TRY(decode_next_entry(payload, site_.id_limits(), state_));
    if (!state_.admits(entry)) return {};
    if (leader_ && is_long_job(state_, entry)) raft_.expect_pause(kLongJobPause);
    const Epoch before = state_.facts().epoch;
    // A log that begins with a forced resume takes over a fabric that has been running.
    if (before == Epoch() && generation_of(position.term) != Generation()) demand_.set_begun_late();
    const std::uint64_t orders_before = state_.facts().orders_count;
    const std::uint64_t revision_before = state_.facts().revision;
    HELIO_TRY(state_.apply(position.term, entry));
    if (state_.facts().revision != revision_before || std::holds_alternative<MembersEntry>(entry))
      last_request_ = position;
    if (const auto* notice = std::get_if<NoticeEntry>(&entry)) {
      notices_.committed(*notice);
      if (notice->part) last_request_ = position;
      if (leader_ && notice->part)
        leader_->notices.committed(turn_.now, position.index, state_.notices().last_effect());
      return {};
    }
    if (tells_progress(entry)) progress_at_ = turn_.now;
    auto* staged = std::get_if<StageEntry>(&entry);
    if (leader_) leader_->core.committed(turn_.now, entry, *turn_.out);
    if (state_.facts().orders_count != orders_before) {
      settings_ = list_settings(state_.fabric());
      recent_orders_.add({state_.facts().orders_count, state_.facts().drains.parts, settings_});
    }
    if (const auto* halt = std::get_if<HaltEntry>(&entry))
      turn_.out->notes.push_back(halt_refusal(halt->reason));
    keyring_.applied(entry);
    if (state_.facts().epoch == before) return {};
    StageEntry epoch = staged != nullptr ? std::move(*staged) : StageEntry{turn_.now, turn_.now};
    StageCommitted event{state_.facts().epoch,
                         epoch.planned_at,
                         epoch.proposed_at,
                         turn_.now,
                         std::move(epoch.stage),
                         position.term,
                         std::holds_alternative<ClearHaltEntry>(entry)};
    const Time date = event.proposed_at + state_.date_ahead(position.term);
    if (date < boot_date_) demand_.set_begun_late();
    applied_.push_back({std::move(event), leader_ && staged != nullptr, date});
    return {};
  }

  [[nodiscard]] FrozenState snapshot() const override { return freeze(state_); }
  [[nodiscard]] std::size_t snapshot_bytes() const override { return snapshot_bytes_of(state_); }

  Result<> restore(std::string_view snapshot) override {
    return unless_misfit([&] { return replace_state(snapshot); });
  }

  Result<> replace_state(std::string_view snapshot) {
    end_lost_leadership(*turn_.out);
    account_for_applied();
    HELIO_TRY(restore_snapshot(snapshot, site_.id_limits(), state_));
    history_ = CircuitHistory(date_(turn_.now), state_.wiring());
    progress_at_ = turn_.now;
    settings_ = list_settings(state_.fabric());
    last_request_ = {};  // The snapshot may hold later ones.
    notices_.restored();
    demand_.set_begun_late();
    return {};
  }

  void serve(Time now, NodeId client, OperatorRequest request, Outbox& out) {
    OperatorReply reply{.id = request.id, .leader = raft_.leader()};
    if (const auto* show = std::get_if<ShowStatus>(&request.body)) {
      if (show->tries_disks && leads()) append(DateEntry{now, now + leader_->date_ahead});
      reply.status = status(now);
      if (show->orders_after) reply.status->earlier_orders = recent_orders_.after(*show->orders_after);
      reply.remembered = show->about != RequestId() && state_.stands(show->about);
      for (const RequestId id : show->former_ids) {
        if (state_.find_request(id) != nullptr) reply.former_id = id;
      }
      if (reply.remembered) std::ranges::copy(state_.wiring().spines(), std::back_inserter(reply.witnesses));
      reply.fenced = leads() && !leader_->quorum.refusal(now).empty();
      if (leads() && !reply.fenced) reply.committed = {raft_.log_id(), last_request_};
      reply.log_in_doubt = leads() && leader_->quorum.superseded(now);
    } else if (const auto* notice = std::get_if<NoticeRequest>(&request.body)) {
      const bool serves = leads() && leader_->quorum.refusal(now).empty();
      if (serves && notice->action != NoticeAction::kReadClock && notice->term == raft_.term())
        return leader_->notices.take(client, std::move(request));
      reply = answer_at_once(now, request.id, *notice, serves ? std::optional(raft_.term()) : std::nullopt);
      if (!serves) reply.text = refusal(now);
    } else if (const auto* force = std::get_if<ForceResume>(&request.body); force && force->only_if_new) {
      founding_.give_leave(now);
      if (raft_.unfounded()) reply.outcome = Outcome::kRefused;
    } else if (force != nullptr) {
      if (const Result<> forced = force_resume(now, *force); !forced) {
        reply.outcome = Outcome::kRefused;
        reply.text = forced.error().message;
      } else {
        out.notes.push_back(fmt::format("{} asked for: {:?}", requester_name(state_.facts().keyring, request),
                                        describe(request)));
      }
    } else if (!leader_) {
      reply.outcome = Outcome::kNotLeader;
      reply.text = raft_.why_unavailable();
    } else if (const auto* spare = std::get_if<SpareSwitch>(&request.body)) {
      reply.text = refusal(now);
      if (reply.text.empty()) leader_->core.reservations().note_restart(now, spare->spine);
      if (reply.text.empty()) reply.text = leader_->core.rollout().spare_switch(now, client, spare->spine);
      if (!reply.text.empty()) reply.outcome = Outcome::kRefused;
    } else if (const auto* pair = std::get_if<Explain>(&request.body)) {
      leader_->core.rollout().explain(now, pair->src, pair->dst, reply);
      reply.text += leader_->core.reservations().explain(now, pair->src, pair->dst);
      return leader_->operators.take(client, std::move(request), out, std::move(reply));
    } else {
      return leader_->operators.take(client, std::move(request), out);
    }
    out.send(client, std::move(reply));
  }

  Result<> force_resume(Time now, const ForceResume& force) {
    const Time after = std::max(date_(now), force.after);
    if (!leader_)
      return raft_.force_resume(force.gone, raft_.leader() ? Token() : force.above, after, force.resume);
    SwitchQuorum& quorum = leader_->quorum;
    // Vouching gives no replica up, so it is not what a command that names a member asks for.
    const auto is_member = [&](ReplicaId id) { return raft_.latest_members().all().has(id); };
    if (std::ranges::none_of(force.gone, is_member) && quorum.vouch_for_operator(now, raft_)) return {};
    return raft_.force_resume(force.gone, quorum.outranked_by(), std::max(after, quorum.last_resume()),
                              quorum.heard_by(force.resume));
  }

  [[nodiscard]] std::string refusal(Time now) const {
    if (std::string why = misfit(); !why.empty()) return why;
    if (!state_.facts().halted.empty()) return halt_refusal(state_.facts().halted);
    if (leads()) return leader_->quorum.refusal(now);
    const std::string waiting = raft_.leader() ? "" : founding_.why_waiting(now);
    return waiting.empty() ? raft_.why_unavailable() : waiting;
  }

  [[nodiscard]] ControllerStatus status(Time now) const {
    const CommittedFacts& facts = state_.facts();
    ControllerStatus view{.replica = id_,
                          .term = raft_.term(),
                          .leading = leads(),
                          .refusal = refusal(now),
                          .learner_waits = why_learner_waits(raft_, facts.keyring),
                          .resume_risk = leads() ? raft_.resume_risk() : "",
                          .epoch = facts.epoch,
                          .paused = facts.paused,
                          .pins = facts.pins.size()};
    if (facts.schedule)
      view.schedule_steps_left = facts.schedule->schedule.steps.size() - facts.schedule->next_step;
    for (const MemberView& member : raft_.members())
      view.replicas.push_back({member.id, member.voter, member.trusted, member.heard, member.stored});
    view.disk_stalled = raft_.disk_stalled();
    view.misfit = !misfit().empty();
    view.last_entry = raft_.last_entry();
    const Membership& members = raft_.latest_members();
    view.origin = Origin::of(members);
    view.voters_changing = !members.former.empty();
    view.member_changes = founding_.member_changes();
    view.settings = settings_;
    view.revoked = raft_.revoked();
    view.orders_count = facts.orders_count;
    view.log_version = state_.version();
    view.replica_machines = upkeep_.present_machines();
    view.voters_wanted = site_.fabric.consensus.replicas;
    demand_.describe(now, view);
    if (leads()) {
      upkeep_.describe(now, members, view);
      view.revocation_waits = revocations_.why_waiting(now);
      view.slow_links = succession_.lasting_delay(now);
      view.switches = leader_->switches.views();
      view.drains = leader_->core.drains().views_for_status();
      view.reservations = leader_->core.reservations().views(now, false);
      leader_->core.rollout().describe(now, view);
    } else {
      for (const Drain& part : facts.drains.parts) view.drains.push_back({part, "only a leader can tell"});
    }
    return view;
  }

  [[nodiscard]] Record record(Time now, const RecordRequest& request) const {
    Record record{.incarnation = boot_,
                  .as_of = now,
                  .ready = raft_.trusted() && raft_.leader().has_value(),
                  .leading = leads() && !leader_->quorum.superseded(now),
                  .planning_paused = state_.facts().paused,
                  .revision = state_.facts().revision,
                  .term = raft_.term(),
                  .row_ages = demand_.row_ages(),
                  .guesses = demand_.guess_totals()};
    if (leads()) {
      record.ready = std::ranges::all_of(leader_->switches.views(), &SwitchView::serving);
      for (const MemberView& member : raft_.members()) record.members.add(member.id);
    }
    record.ready &= !raft_.disk_stalled() && misfit().empty();
    events_.fill(request, record);
    return record;
  }

  const Site& site_;
  ReplicaId id_;
  Incarnation boot_;
  DateReader date_;
  Time boot_date_;
  Raft raft_;
  Founding founding_;
  VoterUpkeep upkeep_;
  PlannerMaker planners_;
  std::vector<Setting> settings_ = list_settings(site_.fabric);
  CommittedState state_;
  CircuitHistory history_;
  RecentOrders recent_orders_;
  DemandTable demand_;
  NoticeKeeper notices_;
  KeyringKeeper keyring_;
  RevocationWatch revocations_;
  WaitingRoom waiting_;
  TokenGuard tokens_;
  ResumeFinisher resume_;
  Succession succession_;
  EventLog events_;
  StageTimes times_{site_.layout.hosts};
  Turn turn_;
  std::vector<Stage> proposed_;        // In this tick, and not yet prepared.
  std::vector<AppliedStage> applied_;  // In this tick.
  Time progress_at_;                   // When the log last said how far a schedule has run.
  LogPosition last_request_;           // Of those that it has applied since the last snapshot came.
  std::optional<LeaderState> leader_;
  std::string misfit_;  // Why the log cannot be read with this fabric.
};

}  // namespace

Result<std::unique_ptr<Node>> make_controller(const Site& site, ReplicaId id, const Boot& boot,
                                              PlannerMaker planners, std::unique_ptr<Forecasts> forecasts) {
  const ConsensusSettings& settings = site.fabric.consensus;
  Raft raft = HELIO_TRY(
      Raft::open(settings, id, boot.incarnation, boot.now, boot.disk,
                 {boot.memo, boot.controllers_started, boot.cluster, checksum_of_fixed(site.fabric)}));
  return std::make_unique<Controller>(site, id, boot, std::move(raft), std::move(planners),
                                      std::move(forecasts));
}

}  // namespace heliostat
