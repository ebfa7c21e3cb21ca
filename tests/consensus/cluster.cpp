#include "consensus/cluster.h"

#include "consensus/fake_disk.h"

namespace heliostat {
namespace {

constexpr auto kAllIds = std::views::iota(0, static_cast<int>(kMaxReplicas));

}  // namespace

Cluster::Cluster(ConsensusSettings settings, std::uint64_t seed) : settings_(settings), random_(seed) {
  for (const int id : kAllIds | std::views::take(settings.replicas)) start(id);
}

void Cluster::start(int id) {
  const Incarnation incarnation(random_.next() | 1);
  Raft raft = Raft::open(settings_, ReplicaId(id), incarnation, now_, machine(id).disk,
                         {machine(id).memo, started_by_file, id_of_cluster})
                  .value();
  machine(id).process = std::make_unique<Process>(Process{std::move(raft), incarnation, History(referee)});
  turn(id);
}

void Cluster::crash(int id) {
  machine(id).memo.clear();
  if (!up(id)) return;
  for (const std::deque<DiskOp>& lane : machine(id).process->lanes) {
    // Writes that have queued up may share a sync, and so land in any order.
    for (const DiskOp& op : lane) {
      if (op.kind != DiskOp::Kind::kWrite && &op != &lane.front()) break;
      tear(op, machine(id).disk, random_);
      if (op.kind != DiskOp::Kind::kWrite) break;
    }
  }
  machine(id).process.reset();
}

void Cluster::kill(int id) {
  const std::string memo = machine(id).memo;
  crash(id);
  machine(id).memo = memo;
  const Input hint = [this, id](Process& peer) { peer.raft.peer_disconnected(now_, ReplicaId(id)); };
  for (const int peer : kAllIds) events_.emplace(now_ + hop, Event{peer, {}, hint});
}

void Cluster::restart(int id) {
  crash(id);
  start(id);
}

void Cluster::restart_with(int id, DiskImage disk) {
  crash(id);
  machine(id).disk = std::move(disk);
  start(id);
}

void Cluster::isolate(const std::vector<int>& side) {
  for (const int outside : kAllIds) {
    if (std::ranges::count(side, outside) > 0) continue;
    for (const int inside : side) {
      cut_one_way(inside, outside);
      cut_one_way(outside, inside);
    }
  }
}

void Cluster::with(int id, const std::function<void(Raft&)>& action) {
  action(raft(id));
  turn(id);
}

void Cluster::propose(int id, std::string payload) {
  with(id, [&](Raft& raft) { raft.propose(std::move(payload)); });
}

void Cluster::turn(int id) {
  Process& process = *machine(id).process;
  process.history.term = process.raft.term();
  if (process.raft.leader() == ReplicaId(id)) referee.saw_leader(process.raft.term(), process.incarnation);
  founded_ = founded_ || !process.raft.unfounded();
  process.raft.allow_founding(!founded_);
  const Time wake_at = process.raft.tick(now_, process.history);
  if (process.raft.leader() == ReplicaId(id)) referee.saw_leader(process.raft.term(), process.incarnation);
  if (wake_at < process.wake_at) {
    process.wake_at = wake_at;
    const Input alarm = [wake_at](Process& woken) {
      if (woken.wake_at == wake_at) woken.wake_at = kNever;
    };
    events_.emplace(wake_at, Event{id, process.incarnation, alarm});
  }
  process.raft.compact(process.history);
  RaftOutput output = process.raft.take_output();
  if (output.memo) machine(id).memo = *output.memo;
  for (const RaftEnvelope& envelope : output.messages) send(id, envelope);
  for (const std::string& note : output.notes) {
    notes.push_back(fmt::format("{:.1f} ms, replica {}: {}", in_ms(now_.time_since_epoch()), id, note));
  }
  for (DiskOp& op : output.disk) {
    op.prepare();
    const auto lane = static_cast<std::size_t>(op.lane);
    process.lanes[lane].push_back(std::move(op));
    if (process.lanes[lane].size() == 1) start_write(id, lane);
  }
}

void Cluster::send(int from, const RaftEnvelope& envelope) {
  ++messages_sent;
  if (const auto* append = std::get_if<Append>(&envelope.message.body)) referee.saw_append(*append);
  if (cut_[from].has(envelope.to)) return;
  const int to = envelope.to.value;
  for (const Duration delay : network ? network(from, to, envelope.message) : std::vector{hop}) {
    Input deliver = [this, from, message = envelope.message](Process& receiver) mutable {
      receiver.raft.receive(now_, ReplicaId(from), std::move(message));
    };
    events_.emplace(now_ + delay, Event{to, {}, std::move(deliver)});
  }
}

void Cluster::start_write(int id, std::size_t lane) {
  const Input finish = [this, id, lane](Process& process) {
    std::deque<DiskOp>& queue = process.lanes[lane];
    carry_out(queue.front(), machine(id).disk);
    process.raft.disk_done(now_, {queue.front().id, ""});
    queue.pop_front();
    if (!queue.empty()) start_write(id, lane);
  };
  events_.emplace(now_ + machine(id).sync, Event{id, machine(id).process->incarnation, finish});
}

void Cluster::step() {
  auto node = events_.extract(events_.begin());
  now_ = node.key();
  const Event& event = node.mapped();
  Process* process = machine(event.id).process.get();
  if (process == nullptr) return;
  if (process->paused_until > now_) {
    node.key() = process->paused_until;
    events_.insert(std::move(node));
    return;
  }
  if (event.only_for == Incarnation() || event.only_for == process->incarnation) event.input(*process);
  // Inputs that are waiting together, as after a pause, share a turn.
  const auto next = events_.begin();
  if (next == events_.end() || next->first > now_ || next->second.id != event.id) turn(event.id);
}

bool Cluster::run_until(const std::function<bool()>& condition, Duration limit) {
  const Time end = now_ + limit;
  while (!condition()) {
    if (events_.empty() || events_.begin()->first > end) {
      now_ = end;
      return false;
    }
    step();
  }
  return true;
}

void Cluster::run_for(Duration span) {
  run_until([] { return false; }, span);
}

int Cluster::leader() {
  int best = -1;
  for (const int id : kAllIds) {
    if (up(id) && raft(id).leading() && (best < 0 || raft(id).term() > raft(best).term())) best = id;
  }
  return best;
}

bool Cluster::settled() {
  const int head = leader();
  return head >= 0 && std::ranges::all_of(raft(head).members(), [&](const MemberView& member) {
           const int id = member.id.value;
           return !up(id) || (member.voter && member.trusted && raft(id).trusted() &&
                              raft(id).leader() == ReplicaId(head) &&
                              raft(id).applied_index() == raft(head).applied_index() &&
                              raft(head).committed_members().voters.has(member.id));
         });
}

bool Cluster::settle(Duration limit) {
  return run_until([this] { return settled(); }, limit);
}

bool Cluster::commit(const std::string& payload, Duration limit) {
  const int id = leader();
  if (id < 0) return false;
  propose(id, payload);
  const std::vector<std::string>& applied = history(id).payloads;
  return run_until([&] { return !applied.empty() && applied.back() == payload; }, limit);
}

}  // namespace heliostat
