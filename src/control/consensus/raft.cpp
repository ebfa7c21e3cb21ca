// The turn of a replica: inputs, timers and output. Each role has a file of its own.
#include "control/consensus/raft.h"

#include <utility>

#include "base/overloaded.h"

namespace heliostat {
namespace {

constexpr std::size_t kMostLogBytes = std::size_t{1} << 30;

// Replicas differ, so that they do not all stop for a snapshot at the same entry.
std::size_t snapshot_every_bytes(const ConsensusSettings& settings, ReplicaId self) {
  const std::size_t bytes = settings.snapshot_every_kib << 10;
  return bytes - bytes * self.value / (4 * kMaxReplicas);
}

// Leaves room for what arrives while a snapshot is written.
std::size_t log_file_bytes(const ConsensusSettings& settings) {
  return (settings.snapshot_every_kib << 10) * 5 / 4;
}

Result<> check_belongs(const Recovered& disk, ReplicaId self, const Surroundings& surroundings) {
  if (disk.clusters.size() > disk.clusters.count(surroundings.cluster)) {
    return bad_input(
        "the data folder of replica {0} was written by a cluster with other credentials. If it is here by "
        "mistake, move it away, and the replica catches up from the others. If this cluster's credentials "
        "were "
        "replaced, run `heliostat replica adopt {0}`",
        self);
  }
  // Where other controllers are known of, it can wait for their leader instead.
  const bool alone = std::max<std::size_t>(surroundings.started, Memo::read(surroundings.memo).voters) <= 1;
  if (alone && disk.log.lone_voter_may_have_grown() && disk.log.members().proven_voters().has(self)) {
    return bad_input(
        "0.3.0 wrote the data folder of replica {0} as the only voter, and it could be a backup of a cluster "
        "that "
        "has grown since. If so, use the grown cluster's cluster.toml. If this is still the only replica, "
        "run "
        "`heliostat replica adopt {0}`",
        self);
  }
  return {};
}

}  // namespace

Result<Raft> Raft::open(const ConsensusSettings& settings, ReplicaId self, Incarnation incarnation, Time now,
                        const DiskImage& disk, const Surroundings& surroundings) {
  Recovered recovered = HELIO_TRY(recover(disk, {.voters = ReplicaSet::first(settings.replicas)}));
  HELIO_TRY(check_belongs(recovered, self, surroundings));
  return Raft(settings, self, incarnation, now, std::move(recovered), disk, surroundings);
}

Raft::Raft(const ConsensusSettings& settings, ReplicaId self, Incarnation incarnation, Time now,
           Recovered recovered, const DiskImage& disk, const Surroundings& surroundings)
    : self_(self),
      incarnation_(incarnation),
      standing_(recovered.damage.empty() ? Standing::kRestarted : Standing::kDamaged),
      memo_(Memo::read(surroundings.memo)),
      sound_from_(memo_.vouches_for(recovered) ? std::optional<LogIndex>(0) : std::nullopt),
      members_current_(fits_earlier_memo(surroundings.memo, recovered)),
      founders_(settings.replicas),
      replace_after_(settings.replace_after),
      started_(std::max<std::size_t>(surroundings.started, memo_.voters)),
      settings_(surroundings.settings),
      term_(recovered.term),
      vote_(Vote{self, incarnation}),  // Votes are not stored: the stored term counts as voted in.
      storage_(recovered, disk, log_file_bytes(settings), surroundings.cluster,
               sound_from_ ? recovered.folder : FolderId(incarnation.value)),
      log_(std::move(recovered.log)),
      commit_(log_.base().index),
      applier_(snapshot_every_bytes(settings, self)),
      pacer_(settings, now, incarnation.value) {
  if (standing_ == Standing::kDamaged) {
    note(fmt::format("the disk is damaged: {}; the log is kept up to entry {}", recovered.damage,
                     log_.last().index));
  } else if (sound_from_) {
    note("this machine's memory vouches for the disk");
    standing_ = Standing::kTrusted;
    lineage_ = memo_.stored->lineage;
  } else if (memo_.stored) {
    note(fmt::format(
        "the disk has gone back in time, or is another copy: this replica had stored entry {} in term {}",
        memo_.stored->last.index, term_count(memo_.stored->term)));
  }
  wait_for_turn(pacer_.patience());
  flush_storage();
}

void Raft::receive(Time now, ReplicaId from, RaftMessage message) {
  if (failure_ || from == self_ || !IdLimits::allows(from)) return;
  pacer_.advance(now);
  if (speaks_for_replaced_voters(message)) return;
  message.standing = standing_of(from, message.standing, message.lineage);
  const Kinship kin = kinship_with(from, message);
  if (!reconcile(kin, from, message)) return;
  if (const Peer& before = peers_[from.value];
      trial_ && before.incarnation == message.sender && before.heard_at < pacer_.recently())
    pacer_.answered_after_silence();
  peers_[from.value] = {message.sender,  message.standing == Standing::kTrusted, pacer_.now(), kLongAgo, kin,
                        message.ancestry};
  if (message.term < term_ && message.receiver == incarnation_) pacer_.heard_from_earlier_term();
  pacer_.gauge().heard_from(pacer_.now(), from);
  if (stays_out_of_trial(from, message)) return;
  observe_term(message.term);
  // A message to an earlier boot may be from before a resume.
  if (message.current && message.receiver == incarnation_ &&
      generation_of(message.term) == generation_of(term_) && log_.members().voters.has(from))
    note_current();
  const bool for_this_boot_and_term = message.receiver == incarnation_ && message.term == term_;
  std::visit(Overloaded{
                 [&](const VoteRequest& request) { on_vote_request(from, message, request); },
                 [&](Append& append) { on_append(from, message, append); },
                 [&](SnapshotPiece& piece) { on_snapshot(from, message, piece); },
                 [&](const VoteReply& reply) {
                   if (for_this_boot_and_term) on_vote_reply(from, message, reply);
                 },
                 [&](const AppendReply& reply) {
                   if (for_this_boot_and_term && leader_state_)
                     leader_state_->hear(pacer_.now(), from, message, reply, log_);
                 },
             },
             message.body);
}

void Raft::disk_done(Time now, const DiskDone& done) {
  if (failure_) return;
  pacer_.advance(now);
  // After a failed sync the kernel may have dropped the pages, so a retry would prove nothing.
  if (!done.error.empty()) return fail(fmt::format("a write to the log failed: {}", done.error));
  storage_.done(pacer_.now(), done.id);
}

void Raft::peer_disconnected(Time now, ReplicaId peer) {
  pacer_.advance(now);
  if (leader_state_ || leader() != peer) return;
  pacer_.gauge().forget_leader();
  following_->lost = true;
  following_->lost_at = following_->disconnected_at = pacer_.now();
  loyal_until_ = kLongAgo;
  wait_for_turn(Duration::zero());
}

void Raft::observe_term(Token token) {
  if (token <= term_) return;
  if (leader_state_) step_down(fmt::format("term {} has begun", term_count(token)));
  enter_term(token);
}

void Raft::enter_term(Token term) {
  term_ = term;
  vote_.reset();
  following_.reset();
  trial_.reset();
  election_.reset();
  made_way_ = false;
  pacer_.term_changed();
}

Time Raft::tick(Time now, StateMachine& machine) {
  if (failure_) return kNever;
  pacer_.advance(now);
  if (!leader_state_) campaign();
  if (leader_state_) lead();
  apply(machine);
  if (failure_) return kNever;
  if (leader_state_ || trial_) return pacer_.real_time_to_wake(broadcast_at_);
  return pacer_.real_time_to_wake(election_ ? std::min(broadcast_at_, campaign_at_) : campaign_at_);
}

void Raft::apply(StateMachine& machine) {
  if (const Result<> done = applier_.apply_through(commit_, log_, storage_.snapshot(), machine); !done) {
    return fail(fmt::format("committed state cannot be applied: {}", done.error().message));
  }

  if (log_.bytes_between(log_.base().index, log_.last().index) > kMostLogBytes) {
    fail("the disk does not keep up: 1 GiB of log is waiting for a snapshot");
  }
}

void Raft::compact(const StateMachine& machine) {
  if (!failure_) applier_.snapshot_if_due(pacer_.now(), machine, log_, storage_);
}

RaftOutput Raft::take_output() {
  if (!failure_) {
    if (leader_state_) replicate();
    if (following_) acknowledge();
    flush_storage();
    update_memo();
  }
  return std::exchange(out_, {});
}

void Raft::flush_storage() {
  storage_.flush(pacer_.now(), term_, standing_ == Standing::kDamaged, log_, out_.disk);
  if (holds_only_copy()) storage_.seal(out_.disk);
}

void Raft::update_memo() {
  const LogIndex durable = storage_.durable_index();
  Memo memo = memo_;
  if (!sound_from_ || durable < std::min(*sound_from_, log_.last().index)) {
    memo.stored.reset();
  } else if (durable >= log_.base().index) {
    memo = {DiskMark{storage_.durable_term(), log_.position(durable), lineage_, storage_.folder()},
            static_cast<std::uint8_t>(log_.members().voters.size())};
    sound_from_ = 0;
  } else if (memo.stored) {  // The log has given way to a snapshot that is still being written.
    memo.stored->term = storage_.durable_term();
  }
  if (std::exchange(memo_, memo) != memo) out_.memo = memo.bytes();
}

void Raft::send(ReplicaId to, Incarnation receiver, RaftMessage::Body body) {
  if (auto* reply = std::get_if<AppendReply>(&body)) reply->settings = settings_;
  out_.messages.push_back(
      {to,
       {term_, incarnation_, receiver, standing(), std::move(body), lineage_, ancestry(), disk_stalled(),
        just_started(), known_current() && log_.members().voters.has(self_)}});
}

bool Raft::just_started() const {
  constexpr int kStartsInAbsence = 8;
  return pacer_.now() < Time(replace_after_ / kStartsInAbsence);
}

void Raft::fail(std::string why) {
  failure_ = Error{.message = std::move(why)};
  leader_state_.reset();
  following_.reset();
  out_.messages.clear();
  out_.disk.clear();
}

std::optional<ReplicaId> Raft::leader() const {
  if (leader_state_) return self_;
  if (following_ && !following_->lost) return following_->leader;
  return std::nullopt;
}

Standing Raft::standing_of(ReplicaId id, Standing claimed, LogIndex lineage) const {
  return claimed == Standing::kTrusted && lineage < log_.members().lineage[id.value] ? Standing::kRestarted
                                                                                     : claimed;
}

Standing Raft::standing() const {
  const bool empty = standing_ == Standing::kRestarted && log_.last().index == 0;
  return empty ? Standing::kEmpty : standing_of(self_, standing_, lineage_);
}

Raft::Peer Raft::peer(ReplicaId id) const {
  return id == self_ ? Peer{incarnation_, trusted(), pacer_.now()} : peers_[id.value];
}

std::vector<MemberView> Raft::members() const {
  const Membership members = log_.members();
  std::vector<MemberView> views;
  const ReplicaSet leaving = leading() ? committed_members().all() : ReplicaSet();
  for (const ReplicaId id : (members.all() | leaving).ids()) {
    views.push_back({id, members.voters.has(id), peer(id).trusted, peer(id).heard_at >= pacer_.recently()});
    if (leader_state_) views.back().stored = leader_state_->stored(id, storage_.durable_index());
  }
  return views;
}

std::string Raft::why_unavailable() const {
  if (failure_) return fmt::format("this replica has stopped: {}", failure_->message);
  if (leader_state_ && !leading())
    return "this replica was just elected, and waits for the voters to store its log";
  if (leader()) return "";
  if (disk_stalled())
    return "this replica's disk has stopped answering, and it hears no leader. Mend the disk, or start the "
           "replica on another";
  if (resume_is_void() && !override_.given) {
    return "this replica was forced to resume with a key that has been revoked. Reconnect the replicas that "
           "were "
           "given up, whose leader takes it back. If they are gone for good, run `heliostat replica "
           "force-resume` "
           "with another key";
  }
  if (std::string why = why_histories_differ(); !why.empty()) return why;
  if (left_behind() && !override_.given) return objection_to_unanimity();
  if (!may_campaign())
    return "this replica is not a voter and hears no leader: ask a voter, or add this one as a member. If "
           "the "
           "voters have lost their data, `heliostat replica force-resume` goes on with what is left. Name "
           "only "
           "those that are gone for good";
  if (storage_.durable_term() < term_) return "an election is waiting for this replica's disk";
  return trial_ ? trial_->explain() : "no leader has been heard from yet; an election is about to start";
}

}  // namespace heliostat
