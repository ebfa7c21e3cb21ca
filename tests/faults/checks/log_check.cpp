#include "faults/checks/log_check.h"

#include "base/overloaded.h"
#include "control/consensus/disk_format.h"
#include "faults/violation.h"

namespace heliostat::faults {

LogCheck::LogCheck(std::size_t replicas, History& history, Coverage& coverage)
    : history_(history), coverage_(coverage), members_{ReplicaSet::first(replicas)} {}

void LogCheck::booted(Time /*now*/, Life life, const DiskImage& disk) {
  if (life.node.role != Role::kController) return;
  lives_[life.node] = life;
  stored_[ReplicaId(life.node.index)] = {};
  for (const auto& [name, file] : disk) learn(ReplicaId(life.node.index), file);
}

void LogCheck::synced(NodeId node, const DiskOp& op) {
  follow_sole_voter(lives_.at(node), op.bytes);
  learn(ReplicaId(node.index), op.bytes);
  // Nor does it tell anyone when the entry that left it alone has committed.
  const Token term = last_led_[lives_.at(node)];
  if (reigns_.contains(term) && reigns_.at(term).was_alone)
    commit_until(term, [&] { return members_.voters.size() == 1; });
}

void LogCheck::follow_sole_voter(Life writer, std::string_view bytes) {
  const std::vector<DiskFrame> frames = find_frames("", bytes).value();
  for (const DiskFrame& frame : frames) {
    if (frame.cycle == 0) continue;
    const LogRecord record = read_log_record(frame).value();
    LogPosition previous = record.previous;
    for (const LogEntry& entry : record.entries) {
      const RaftMessage unsent{.term = entry.term};
      const auto* members = std::get_if<Membership>(&entry.content);
      const bool alone =
          members != nullptr && members->electorate() == ReplicaSet::of(ReplicaId(writer.node.index));
      if (alone && !reigns_.contains(entry.term)) reign_of(writer, unsent);
      const auto reign = reigns_.find(entry.term);
      const bool leads = reign != reigns_.end() && reign->second.leader == writer;
      if (leads && alone) reign->second.was_alone = true;
      if (leads && reign->second.was_alone)
        appended(writer, unsent, {.previous = previous, .entries = {entry}});
      previous = {entry.term, previous.index + 1};
    }
  }
}

void LogCheck::learn(ReplicaId replica, std::string_view file) {
  Stored& stored = stored_[replica];
  const std::vector<DiskFrame> frames = find_frames("", file).value();
  std::size_t end = 0;
  for (const DiskFrame& frame : frames) {
    // A record that landed after a torn one, in the same sync, is no part of the log. Nor is it if the first
    // did not land at all, and left an earlier cycle's record in its place.
    if (frame.offset != std::exchange(end, frame.end) || frame.cycle != frames.front().cycle) break;
    if (frame.cycle == 0) {
      stored.snapshot = std::max(stored.snapshot, read_snapshot_record(frame).value().snapshot.last.index);
      furthest_snapshot_[replica] = std::max(furthest_snapshot_[replica], stored.snapshot);
      continue;
    }
    const LogRecord record = read_log_record(frame).value();
    LogPosition position = record.previous;
    for (const LogEntry& entry : record.entries) {
      const Token previous_term = std::exchange(position, {entry.term, position.index + 1}).term;
      stored.entries.insert(position);
      note_entry(position, entry, previous_term);  // A leader may fall before it has sent one.
      const auto reign = reigns_.find(entry.term);
      if (reign != reigns_.end() && reign->second.leader.node == node_of(replica))
        reign->second.stored[replica] = std::max(reign->second.stored[replica], position.index);
    }
  }
}

bool LogCheck::note_entry(LogPosition position, const LogEntry& entry, Token previous_term) {
  const auto [known, is_new] = entries_.try_emplace(position, entry, previous_term);
  require(known->second.entry == entry && known->second.previous_term == previous_term, Check::kLog,
          "there are two entries {} of term {}", position.index, position.term);
  return is_new;
}

void LogCheck::sent(Time /*now*/, Life from, NodeId /*to*/, const Message& message) {
  if (from.node.role != Role::kController) return;
  if (const auto* raft = std::get_if<RaftMessage>(&message)) {
    // Only a memo can have a boot trusted from its first word.
    if (has_spoken_.insert(from).second && raft->standing == Standing::kTrusted)
      require_forgot_nothing(ReplicaId(from.node.index));
    std::visit(Overloaded{
                   [&](const Append& append) { appended(from, *raft, append); },
                   [&](const AppendReply& reply) {
                     if (!reply.rejected) acknowledged(ReplicaId(from.node.index), raft->term, reply.stored);
                   },
                   [&](const SnapshotPiece& piece) {
                     const Snapshot& snapshot = piece.snapshot;
                     ++coverage_.rare[Rare::kSnapshotSent];
                     appended(from, *raft, {.previous = snapshot.last, .commit = snapshot.last.index});
                   },
                   [&](const VoteRequest& /*request*/) { stood_as_[from] = raft->standing; },
                   [](const VoteReply& /*vote*/) {},
               },
               raft->body);
  } else if (const auto* command = std::get_if<SwitchCommand>(&message)) {
    require_committed(from, command->stamp.epoch, "commanded");
  } else if (const auto* reply = std::get_if<OperatorReply>(&message)) {
    const bool says_committed = reply->outcome == Outcome::kCommitted || reply->outcome == Outcome::kDone ||
                                reply->outcome == Outcome::kReplaced;
    if (says_committed && history_.needs_commit(reply->id)) {
      require(commit_until(last_led_[from], [&] { return history_.has(reply->id); }), Check::kLog,
              "{} acknowledged request {} before a majority had stored it", from.node, reply->id);
    }
    if (reply->outcome == Outcome::kDone && !history_.drains().empty()) {
      // No command reveals the stages for a switch that is down.
      require(commit_until(last_led_[from], [&] { return !history_.leaves_circuits(reply->id); }),
              Check::kLog, "drain {} was called safe while it had a circuit", reply->id);
      drains_done_.emplace(committed() + tail(last_led_[from]).size(), reply->id);
    }
    // A sole voter sends no appends, so a request whose answer was lost would commit unseen.
    const bool leads = reply->outcome == Outcome::kInvalid || (reply->status && reply->status->leading);
    if (leads && members_.voters.size() == 1) commit_until(last_led_[from], [] { return false; });
    if (reply->wiring) require_committed(from, reply->wiring->epoch, "showed");
  } else if (const auto* record = std::get_if<Record>(&message)) {
    for (const Event& event : record->events)
      require_committed(from, std::get<StageCommitted>(event).epoch, "applied");
  }
}

void LogCheck::require_forgot_nothing(ReplicaId replica) const {
  for (const auto& [term, reign] : reigns_) {
    const auto acknowledged = reign.stored.find(replica);
    const LogIndex index =
        acknowledged == reign.stored.end() ? 0 : std::min(acknowledged->second, committed());
    require(index == 0 || committed_[index - 1].term != term || has_stored(replica, index), Check::kLog,
            "replica {} vouches for a disk that lacks entry {}, which it acknowledged", replica, index);
  }
}

void LogCheck::require_committed(Life replica, Epoch epoch, std::string_view deed) {
  require(commit_until(last_led_[replica], [&] { return history_.epoch() >= epoch; }), Check::kLog,
          "{} {} epoch {} before a majority had stored it", replica.node, deed, epoch);
}

LogCheck::Reign& LogCheck::reign_of(Life leader, const RaftMessage& message) {
  const auto [found, is_new] = reigns_.try_emplace(message.term, leader);
  require(found->second.leader == leader, Check::kLog, "term {} has two leaders, {} and {}", message.term,
          found->second.leader.node, leader.node);
  if (is_new) {
    ++coverage_.rare[Rare::kElection];
    if (message.term > Token(1) && stood_as_[leader] != Standing::kTrusted)
      ++coverage_.rare[Rare::kUnanimousElection];
    last_led_[leader] = message.term;
  }
  return found->second;
}

void LogCheck::appended(Life leader, const RaftMessage& message, const Append& append) {
  Reign& reign = reign_of(leader, message);
  LogPosition position = append.previous;
  require_keeps_committed(message.term, position);
  for (const LogEntry& entry : append.entries) {
    const Token previous_term = std::exchange(position, {entry.term, position.index + 1}).term;
    const bool is_new = note_entry(position, entry, previous_term);
    require_keeps_committed(message.term, position);
    if (is_new && position.index <= highest_index_) ++coverage_.rare[Rare::kEntryOverwritten];
    highest_index_ = std::max(highest_index_, position.index);
  }
  reign.tip = std::max(reign.tip, position);
  require(commit_until(message.term, [&] { return committed() >= append.commit; }), Check::kLog,
          "{} in term {} called entry {} committed, which no majority has stored in the entry's own term",
          leader.node, message.term, append.commit);
}

void LogCheck::require_keeps_committed(Token term, LogPosition position) const {
  if (position.index == 0 || position.index > committed()) return;
  const Committed& entry = committed_[position.index - 1];
  require(term < entry.known_in || position.term == entry.term, Check::kLog,
          "the leader of term {} has lost committed entry {} of term {}", term, position.index, entry.term);
}

void LogCheck::acknowledged(ReplicaId replica, Token term, LogIndex stored) {
  if (stored == 0) return;
  const auto reign = reigns_.find(term);
  require(reign != reigns_.end(), Check::kLog,
          "replica {} acknowledged entries in term {}, which has no leader", replica, term);
  std::optional<LogPosition> position;
  if (stored <= committed() && term >= committed_[stored - 1].known_in)
    position = {committed_[stored - 1].term, stored};
  for (const LogPosition& each : tail(term)) {
    if (each.index == stored) position = each;
  }
  require(stored <= std::max(reign->second.tip.index, committed()) &&
              (!position || stored_[replica].has(*position)),
          Check::kLog,
          "replica {} acknowledged entry {} of the leader of term {}, which its disk does not hold", replica,
          stored, term);
  LogIndex& acknowledged = reign->second.stored[replica];
  acknowledged = std::max(acknowledged, stored);
}

std::vector<LogPosition> LogCheck::tail(Token term) const {
  std::vector<LogPosition> positions;
  const auto reign = reigns_.find(term);
  if (reign == reigns_.end()) return positions;
  for (LogPosition position = reign->second.tip; position.index > committed();) {
    const auto known = entries_.find(position);
    if (known == entries_.end()) break;
    positions.push_back(position);
    position = {known->second.previous_term, position.index - 1};
  }
  std::ranges::reverse(positions);
  return positions;
}

bool LogCheck::on_a_majority(LogPosition position, const Membership& members) const {
  const auto reign = reigns_.find(position.term);
  if (reign == reigns_.end()) return false;  // Its leader fell before it could send anything.
  ReplicaSet holders;
  for (const auto& [replica, stored] : reign->second.stored) {
    if (stored >= position.index) holders.add(replica);
  }
  return 2 * (holders & members.voters).size() > members.voters.size();
}

bool LogCheck::commit_until(Token term, const std::function<bool()>& done) {
  if (done()) return true;
  const std::vector<LogPosition> positions = tail(term);
  if (positions.empty() || positions.front().index != committed() + 1) return false;
  require_keeps_committed(term, {entries_.at(positions.front()).previous_term, committed()});

  // A leader counts by the newest membership that it had at the time, which is any of these.
  std::vector<Membership> memberships = {members_};
  for (const LogPosition& position : positions) {
    if (const auto* members = std::get_if<Membership>(&entries_.at(position).entry.content))
      memberships.push_back(*members);
  }
  for (const LogPosition& counted : positions) {
    if (std::ranges::none_of(memberships,
                             [&](const Membership& members) { return on_a_majority(counted, members); }))
      continue;
    for (const LogPosition& position : positions) {
      if (position.index != committed() + 1 || position.index > counted.index) continue;
      commit(position, counted.term);
      if (done()) return true;
    }
  }
  return false;
}

void LogCheck::commit(LogPosition position, Token known_in) {
  for (; !drains_done_.empty() && drains_done_.begin()->first <= committed();
       drains_done_.erase(drains_done_.begin()))
    history_.forbid_refilling(drains_done_.begin()->second);
  committed_.push_back({position.term, known_in});
  if (position.term != known_in) ++coverage_.rare[Rare::kInheritedCommit];
  if (std::exchange(payload_term_, position.term) != position.term) payload_.clear();
  std::visit(Overloaded{
                 [&](const Fragment& fragment) {
                   payload_ += fragment.bytes;
                   if (fragment.last) history_.commit(position.term, std::exchange(payload_, {}));
                 },
                 [&](const Membership& members) {
                   const ReplicaSet before = std::exchange(members_, members).voters;
                   if (before == members.voters) return;
                   ++coverage_.rare[Rare::kMembersChanged];
                   replaced_.push_back({before, position});
                   require_no_way_back();
                 },
                 [](std::monostate) {},
             },
             entries_.at(position).entry.content);
}

void LogCheck::require_no_way_back() const {
  for (const Replaced& earlier : replaced_) {
    const std::size_t may_lose = (members_.voters.size() - 1) / 2;
    ReplicaSet aware;
    for (auto reign = reigns_.lower_bound(earlier.by.term); reign != reigns_.end(); ++reign) {
      for (const auto& [replica, stored] : reign->second.stored) {
        if (stored >= earlier.by.index) aware.add(replica);
      }
    }
    for (const auto& [replica, snapshot] : furthest_snapshot_) {
      if (snapshot >= earlier.by.index) aware.add(replica);
    }
    aware = aware & earlier.voters;
    require(aware.size() > may_lose, Check::kLog,
            "{} voters may lose {} disks, yet only {} of the {} that entry {} replaced have stored it",
            members_.voters.size(), may_lose, aware.size(), earlier.voters.size(), earlier.by.index);
  }
}

bool LogCheck::has_stored(ReplicaId replica, LogIndex committed_index) const {
  return stored_.at(replica).has({committed_.at(committed_index - 1).term, committed_index});
}

bool LogCheck::has_all_that_committed(ReplicaId replica) const {
  return has_stored(replica, committed()) &&
         std::ranges::all_of(tail(reigns_.rbegin()->first), [&](LogPosition position) {
           return stored_.at(replica).has(position) || !on_a_majority(position, members_);
         });
}

std::optional<NodeId> LogCheck::latest_leader() const {
  if (reigns_.empty()) return std::nullopt;
  return reigns_.rbegin()->second.leader.node;
}

}  // namespace heliostat::faults
