// One replica of the replicated log: Raft, with every restart distrusted. No I/O, clock or outside
// randomness; one thread at a time.
//
// Each turn, the owner hands over its inputs, calls tick(), proposes what it likes, then carries out
// take_output(). Messages may be lost, repeated, reordered or late.
//
// A disk cannot show that it is not old, so after a boot a replica's votes and acknowledgements count toward
// no majority, unless its Memo shows that the disk has lost nothing. Otherwise it is trusted again once it
// has stored an entry that the leader appended after hearing its new incarnation, and committed without it.
// When too few are trusted, an election needs every voter.
//
// The entry that admits a replica starts a new lineage for it. Whoever has that entry disregards a memo of an
// earlier lineage, such as one left on a machine that the replica moved from.
//
// A forced resume starts a generation (protocol/generation.h). Any message spreads its tokens, which stops
// the leaders of earlier ones. But only a replica whose log is of that generation can be elected in it.
//
// Empty replicas wait to be caught up. They found a log only if their owner allows it, or by a forced resume.
// Each log has an identity, and so has each branch of its history. A replica never mixes two (kinship.h).
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/disk.h"
#include "control/consensus/absences.h"
#include "control/consensus/applier.h"
#include "control/consensus/ballot.h"
#include "control/consensus/copy_pace.h"
#include "control/consensus/kinship.h"
#include "control/consensus/leader_state.h"
#include "control/consensus/memo.h"
#include "control/consensus/pacer.h"
#include "control/consensus/state_machine.h"
#include "control/consensus/storage.h"
#include "fabric/settings/consensus.h"
#include "protocol/generation.h"
#include "protocol/raft_messages.h"

namespace heliostat {

struct RaftEnvelope {
  ReplicaId to;
  RaftMessage message;
};

// Messages need not wait for the disk operations: whatever rests on a write is held back until it is done.
struct RaftOutput {
  std::vector<RaftEnvelope> messages;
  std::vector<DiskOp> disk;
  std::vector<std::string> notes;
  std::optional<std::string> memo;  // To replace the last one, before any of the messages leaves.
};

// What a boot knows apart from its disk.
struct Surroundings {
  std::string_view memo;  // The last RaftOutput::memo, unless the machine has restarted since.
  // How many controllers the cluster file starts. Matters only while the log lacks Membership::fewest.
  std::size_t started = 0;
  ClusterId cluster;
  std::uint32_t settings = 0;  // As in AppendReply.
};

struct MemberView {
  ReplicaId id;
  bool voter = false;
  bool trusted = false;  // When last heard.
  bool heard = false;    // Recently. A follower hears only its leader.
  LogIndex stored = 0;   // Durably. Only a leader knows.
};

class Raft {
 public:
  // Fails on a disk of an unknown format version or of another cluster, or one that needs adopt_log().
  static Result<Raft> open(const ConsensusSettings& settings, ReplicaId self, Incarnation incarnation,
                           Time now, const DiskImage& disk, const Surroundings& surroundings = {});

  void receive(Time now, ReplicaId from, RaftMessage message);
  void disk_done(Time now, const DiskDone& done);
  // A hint that the peer's process died. If it led, an election starts at once.
  void peer_disconnected(Time now, ReplicaId peer);
  // Holds what it copies to its followers within a budget of packets a second, of so many bytes to this one.
  void keep_to_budget(std::int64_t packet_budget, ReplicaId peer, std::size_t packet_bytes) {
    copy_pace_.set_price(packet_budget, peer, packet_bytes);
  }
  // Runs timers and applies what has committed. Returns when to tick next.
  Time tick(Time now, StateMachine& machine);
  // Starts a snapshot if one is due. Nobody waits for that, so it comes last in a turn.
  void compact(const StateMachine& machine);
  // Batches everything since the last call into one message a peer and one write.
  RaftOutput take_output();

  // Requires leading(). The payload has committed when it is applied at the returned index in this term. If
  // leading() ends first, it may or may not commit later.
  LogIndex propose(std::string payload);
  // Asks followers to bear this much extra silence. Send the output before starting the long work.
  void expect_pause(Duration pause);

  // For a replica that is about to be stopped. It stands in no more elections, and if it leads, hands over to
  // the follower that is furthest on. retired() turns true once no successor needs its vote.
  void retire();
  [[nodiscard]] bool retired() const { return retiring_ && !leader_state_ && !(handed_over_ && !following_); }
  // Whether this leads, and that replica is a trusted voter that answers and has a working disk.
  [[nodiscard]] bool can_step_aside_for(ReplicaId successor) const;
  // Requires leading(). Hands over to that voter, if it can.
  void step_aside_for(ReplicaId successor, std::string_view why);
  // The voters that stand for election before this one. At first they are those with lower ids. Replicas
  // that disagree on the order can only split a vote.
  void stand_after(ReplicaSet voters) { stands_after_ = voters; }

  // The read barrier. Requires leading(). confirmed() turns true once a majority has accepted this leader
  // after the ticket was taken, which costs one round trip and no sync. It is false in any other term.
  struct Ticket {
    Token term;
    std::uint64_t round = 0;
  };
  Ticket request_confirmation();
  [[nodiscard]] bool confirmed(Ticket ticket) const;
  // The same, by every member. A forced resume keeps at least one of them, unless it gives up the whole log.
  [[nodiscard]] bool confirmed_by_all(Ticket ticket) const;
  // For a leader: whether it and every follower that it has lately heard have stored this entry.
  [[nodiscard]] bool held_by_all(LogIndex index) const;
  // Whether a new entry would delay the commit of earlier ones, as its write could go ahead of their seal.
  [[nodiscard]] bool awaits_seal() const { return holds_only_copy() && commit_ < log_.last().index; }

  // Takes note of a fencing token met elsewhere. If it is higher, steps down and later campaigns above it.
  void observe_term(Token token);

  // Both require leading(), succeed if there is nothing to do, and otherwise start the change or say why not.
  // An added replica learns first, and becomes a voter by itself once it has caught up. The change is done
  // when committed_members() shows it. A leader that removes itself then steps down.
  Result<> add_member(ReplicaId id);
  Result<> remove_member(ReplicaId id);
  // Likewise. Counts a former voter as having stored its removal, on an operator's word that its disk is
  // destroyed.
  Result<> forget_member(ReplicaId id);
  // Requires leading(), and lasts for this term or until the next call. The spare is sent the log, and once
  // it has caught up, one change makes it a voter in the other's place, if that one is still overdue. So
  // there is never half of a swap for another leader to finish.
  struct Swap {
    ReplicaId silent;
    ReplicaId spare;

    friend bool operator==(const Swap&, const Swap&) = default;
  };
  void set_swap(std::optional<Swap> swap);
  // A spare must run with this replica's settings, or with these, which its next start would give it.
  void set_next_settings(std::uint32_t checksum) { next_settings_ = checksum; }
  // For a leader: whether that replica answers it, and has neither.
  [[nodiscard]] bool has_other_settings(ReplicaId id) const;
  // For a leader: whether that voter has made no progress for `replace_after`, and has not just come back.
  [[nodiscard]] bool is_overdue(ReplicaId id) const;
  // For a leader: whether that replica answers it, with a disk that has not stalled.
  [[nodiscard]] bool is_followed_by(ReplicaId id) const {
    return leader_state_ && leader_state_->answers(id, pacer_.recently());
  }
  // Whether that replica, member or not, has lately been heard from.
  [[nodiscard]] bool hears(ReplicaId id) const { return peer(id).heard_at >= pacer_.recently(); }
  // Says whether the cluster is known to be new, so that its empty voters may found a log.
  void allow_founding(bool allowed) { may_found_ = allowed; }
  // Keeps any other replica from founding one with this replica's vote.
  void bar_founding() { bars_founding_ = true; }
  // Lets the other replicas elect a leader without `gone`, which it then removes if they are members. May
  // lose committed entries, so ask the replica with the best log. The new generation outranks `above`, a
  // token met elsewhere, is dated later than `after`, and replaces those that `resume` has heard of.
  Result<> force_resume(const std::vector<ReplicaId>& gone, Token above = {}, Time after = {},
                        const Resume& resume = {});
  // Requires leading(). Logs that enough switches have accepted this generation, unless the log says so.
  void confirm_resume();
  // Whether this replica has run ever since its generation was shown to stand, or has heard a voter that has.
  // Replicas are off when a resume gives them up, so none of those can say so afterwards (spec/given_up.pml).
  [[nodiscard]] bool known_current() const { return current_in_ == generation_of(term_); }
  void note_current() { current_in_ = generation_of(term_); }
  // A resume that one of these replicas' keys forced is void, unless it has been confirmed.
  void set_revoked(ReplicaSet keys);

  // True once this replica leads and has applied an entry of its own term, and so every earlier one.
  [[nodiscard]] bool leading() const;
  // 0 while the log is empty, or its identity is not known to have committed. Never 0 while leading().
  [[nodiscard]] LogId log_id() const { return log_.last().index == 0 ? LogId() : storage_.log_id(); }
  [[nodiscard]] ClusterId cluster() const { return storage_.cluster(); }
  [[nodiscard]] LogPosition last_entry() const { return log_.last(); }
  // By the last entry that names them, committed or not.
  [[nodiscard]] const Membership& latest_members() const { return log_.members(); }
  // As far as it has committed.
  [[nodiscard]] ReplicaSet revoked() const { return revoked_; }
  [[nodiscard]] Origin origin() const {
    Origin origin = Origin::of(log_.members_at(commit_));
    origin.log = log_id();
    return origin;
  }
  // Whether it knows of no log that anyone can have relied on.
  [[nodiscard]] bool unfounded() const { return log_id() == LogId() && log_.unused(); }
  [[nodiscard]] Token term() const { return term_; }
  [[nodiscard]] std::optional<ReplicaId> leader() const;
  [[nodiscard]] bool trusted() const { return standing() == Standing::kTrusted; }
  // While it is, this replica neither leads nor votes.
  [[nodiscard]] bool disk_stalled() const { return storage_.stalled(pacer_.now()); }
  [[nodiscard]] LogIndex applied_index() const { return applier_.applied(); }
  [[nodiscard]] const RaftLog& log() const { return log_; }
  // Of the log since a snapshot that is still being written. Once that is done, they are written again.
  [[nodiscard]] std::size_t bytes_behind_snapshot() const {
    return storage_.snapshot_durable()
               ? 0
               : log_.bytes_between(storage_.snapshot().last.index, log_.last().index);
  }
  // As of the last change that is complete.
  [[nodiscard]] Membership committed_members() const;
  // One that is being removed is listed, as no voter, until that is complete.
  [[nodiscard]] std::vector<MemberView> members() const;
  // Why no leader is known to serve, and what would fix it. Empty if one is.
  [[nodiscard]] std::string why_unavailable() const;
  // Why no learner may become a voter, and what would fix it. Empty if none is held back.
  [[nodiscard]] std::string why_learner_waits() const;
  // What the present voters would not come through by themselves, and what would fix it. Empty if nothing.
  [[nodiscard]] std::string resume_risk() const;
  // Set once the replica cannot go on, as after a failed write. It then does nothing more.
  [[nodiscard]] const std::optional<Error>& failure() const { return failure_; }

 private:
  struct Peer {
    Incarnation incarnation;
    bool trusted = false;
    Time heard_at = kLongAgo;
    Time contradicted_at = kLongAgo;  // When it last spoke from a log of another history.
    Kinship kinship = Kinship::kSame;
    Ancestry ancestry;
  };
  // This replica's dealings with the leader of its term.
  struct Following {
    ReplicaId leader;
    Incarnation incarnation;
    LogIndex matched = 0;  // The log in memory is the leader's up to here.
    LogIndex trust_at = 0;
    LogIndex lineage = 0;
    std::uint64_t round = 0;
    AppendReply reported;
    Time due_at;        // When its silence will have lasted too long.
    bool lost = false;  // It has gone silent, or its process has died.
    Time lost_at = kLongAgo;
    Time disconnected_at = kLongAgo;
    bool resigned = false;  // In this replica's favour.
    std::uint64_t voter_changes = 0;
    bool overrules = false;  // It is of a later generation, or has later voters or another branch.
    bool disowns = false;    // It contradicts entries that this replica committed with the earlier voters.
    Snapshot arriving;
  };
  struct Vote {
    ReplicaId candidate;
    Incarnation incarnation;
    bool owed = false;  // To be cast once the term is durable.
  };

  Raft(const ConsensusSettings& settings, ReplicaId self, Incarnation incarnation, Time now,
       Recovered recovered, const DiskImage& disk, const Surroundings& surroundings);

  // raft.cpp
  void enter_term(Token term);
  [[nodiscard]] bool speaks_for_replaced_voters(const RaftMessage& message) const;
  [[nodiscard]] Ancestry ancestry() const { return ancestry_of(log_, log_id(), commit_); }
  [[nodiscard]] bool resume_is_void() const { return is_void(log_.members().resume, revoked_); }
  [[nodiscard]] bool just_started() const;
  void apply(StateMachine& machine);
  void flush_storage();
  void update_memo();
  [[nodiscard]] bool holds_only_copy() const { return log_.members().voters == ReplicaSet::of(self_); }
  void send(ReplicaId to, Incarnation receiver, RaftMessage::Body body);
  void note(std::string text) { out_.notes.push_back(std::move(text)); }
  void fail(std::string why);
  // What a replica claims, unless the log shows that its lineage has ended.
  [[nodiscard]] Standing standing_of(ReplicaId id, Standing claimed, LogIndex lineage) const;
  [[nodiscard]] Standing standing() const;
  // As last heard. It may be this replica.
  [[nodiscard]] Peer peer(ReplicaId id) const;

  // raft_histories.cpp
  [[nodiscard]] bool has_only_entries_of_sender(const RaftMessage& message) const;
  [[nodiscard]] Kinship kinship_with(ReplicaId from, const RaftMessage& message) const;
  [[nodiscard]] Kinship settle_fork(ReplicaId from, const RaftMessage& message) const;
  bool reconcile(Kinship kin, ReplicaId from, RaftMessage& message);
  [[nodiscard]] std::string why_histories_differ() const;

  // raft_election.cpp
  void campaign();

  void ask_for_votes();
  bool stays_out_of_trial(ReplicaId from, const RaftMessage& message);
  void on_vote_request(ReplicaId from, const RaftMessage& message, const VoteRequest& request);
  void on_vote_reply(ReplicaId from, const RaftMessage& message, const VoteReply& reply);
  void make_way_for(ReplicaId rival, Standing standing, LogPosition last);
  bool lets_rival_stand_first();
  void cast_vote();
  void count_votes();
  void wait_for_turn(Duration delay);
  [[nodiscard]] Verdict judge(ReplicaId from, Token term, const VoteRequest& request) const;
  [[nodiscard]] bool may_campaign() const;
  // Whether it has heard of a later generation than that of its log.
  [[nodiscard]] bool left_behind() const { return generation_of(term_) > generation_of(log_.last().term); }
  [[nodiscard]] Ballot::Vote own_vote() const;
  [[nodiscard]] Ballot new_ballot(bool forced) const;

  // raft_follower.cpp
  bool follow(ReplicaId from, const RaftMessage& message, Duration grace);
  void start_over(Token term);
  void on_append(ReplicaId from, const RaftMessage& message, Append& append);
  void on_snapshot(ReplicaId from, const RaftMessage& message, SnapshotPiece& piece);
  void reject(const Append& append);
  bool overwrite_from(LogIndex index);
  void acknowledge();
  void become_trusted(LogIndex once_stored, LogIndex lineage);
  [[nodiscard]] LogIndex stored_for_leader() const;

  // raft_leader.cpp
  void take_office(const Ballot& ballot);
  void lead();
  void replicate(std::optional<ReplicaId> unpaced = {});
  void hand_over(std::string_view why, ReplicaSet among = ReplicaSet::first(kMaxReplicas));
  void step_down(std::string_view why);

  // raft_members.cpp
  void promote_learner();
  void count_absences();
  void swap_voter();
  void prove_branches();
  void settle_members();
  Result<> change_members(Membership members);
  [[nodiscard]] std::string objection_to_unanimity() const;

  ReplicaId self_;
  Incarnation incarnation_;
  Standing standing_;
  LogIndex lineage_ = 0;
  Memo memo_;
  // Once the disk holds this entry, it has all that the replica ever promised. Empty until that is known.
  std::optional<LogIndex> sound_from_;
  bool members_current_;  // A memo of an earlier release shows that the disk's membership is not an old one.
  std::size_t founders_;
  Duration replace_after_;
  std::size_t started_;
  std::uint32_t settings_;
  std::uint32_t next_settings_ = settings_;
  Token term_;
  std::optional<Vote> vote_;
  Storage storage_;
  RaftLog log_;
  LogIndex commit_;
  Applier applier_;
  std::array<Peer, kMaxReplicas> peers_;

  // At most one of these is set, except that a trial can overlap an undecided election or a lost leader.
  std::optional<Following> following_;
  std::optional<Ballot> trial_;
  std::optional<Ballot> election_;
  std::optional<LeaderState> leader_state_;

  Incarnations electorate_{};  // As last heard before election_ began.
  std::optional<ReplicaId> last_leader_;
  ReplicaSet stands_after_ = ReplicaSet::first(self_.value);
  std::optional<Swap> swap_;
  bool spare_tested_ = false;  // An entry has been appended since the spare answered its call.
  Absences absences_;
  bool made_way_ = false;
  bool retiring_ = false;
  bool handed_over_ = false;

  Time rival_heard_at_ = kLongAgo;  // Of one that outranks us.
  Time stand_by_ = kNever;          // When a trial that has passed waits for it no longer.
  Time outvoted_at_ = kLongAgo;     // When it last refused a candidate for a log behind its own.
  Override override_;
  std::optional<Generation> current_in_;  // Never stored.
  ReplicaSet revoked_;
  bool may_found_ = false;
  bool bars_founding_ = false;

  Pacer pacer_;  // The times below are on its clock.
  Time campaign_at_;
  Time broadcast_at_;  // Of the next heartbeat or request for votes.
  Time loyal_until_;
  Time grace_until_;
  Time absences_counted_at_;
  CopyPace copy_pace_;
  Time grace_given_at_ = kLongAgo;

  RaftOutput out_;
  std::optional<Error> failure_;
};

}  // namespace heliostat
