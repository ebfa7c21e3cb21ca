#include "faults/upheaval.h"

#include <set>

#include "control/consensus/recovery.h"
#include "control/operator/forced_resume.h"
#include "control/operator/operator_call.h"
#include "emulation/roles/make_node.h"
#include "experiment/sim/simulator.h"
#include "faults/scenario.h"
#include "faults/violation.h"
#include "protocol/generation.h"

namespace heliostat::faults {
namespace {

constexpr std::size_t kFounders = 3;
constexpr std::size_t kPlaces = 6;
constexpr int kUpheavals = 6;

// Nothing passes between the nodes in `beyond` and the others. Clients are on the side that they are put on.
class Divide : public Conditions {
 public:
  using Conditions::Conditions;

  Delays carry(Time /*now*/, NodeId from, NodeId to, const Message* /*message*/) override {
    return is_beyond(from) == is_beyond(to) ? Delays{0ns} : Delays();
  }
  [[nodiscard]] bool is_beyond(NodeId id) const {
    return id.role == Role::kClient ? clients_beyond : beyond.contains(id);
  }

  std::set<NodeId> beyond;
  bool clients_beyond = false;
};

// Each write issues a credential, whose key can be looked for on a disk.
std::string name_of_write(std::uint32_t number) {
  return fmt::format("the-credential-of-write-{:08}", number);
}
PublicKey key_of_write(std::uint32_t number) {
  PublicKey key;
  std::ranges::copy(name_of_write(number) | std::views::reverse, key.begin());
  return key;
}

class Upheaval {
 public:
  Upheaval(const Site& site, Random& random, Coverage& coverage)
      : site_(site),
        random_(random),
        coverage_(coverage),
        divide_(site.fabric.rehearsal),
        simulator_(divide_, random.next()) {}

  void found() {
    for (const NodeId id : replicas_) boot(id);
    for (const SpineId spine : site_.fabric.spines(SpineKind::kDemandAware))
      boot(switches_.emplace_back(node_of(spine)));
    wait(200ms);
    write_until_done();
  }

  // Every voter is put back from a copy. Then one after another gets the disk that it had before that.
  void put_back_copies() {
    const std::map<NodeId, DiskImage> copies = disks_of_voters();
    const std::set<std::uint32_t> copied = acknowledged_;
    write_through_elections();
    const std::map<NodeId, DiskImage> abandoned = disks_of_voters();
    acknowledged_ = copied;
    reboot_with(copies);
    write_through_elections();
    for (const auto& [id, disk] : abandoned) {
      tell(id, "FAULT gets a disk of the abandoned history");
      std::map<NodeId, DiskImage> disks;
      if (random_.chance(0.5)) disks = disks_of_voters();
      disks[id] = disk;
      reboot_with(disks);
      write_until_done();
      for (const std::uint32_t number : acknowledged_) {
        require(number == writes_ || holds_write(id, number), Check::kLog,
                "{} has caught up without write {}", id, number);
      }
    }
    ++coverage_.rare[Rare::kAbandonedDiskReturned];
  }

  void follow_runbooks() {
    for (int step = 0; step < kUpheavals; ++step) {
      for (const NodeId id : replicas_) old_disks_[id].push_back(simulator_.disk(id));
      const std::size_t kind = random_.below(8);
      if (kind < 3) replace_a_voter();
      if (kind == 3 || kind == 4) cut_power();
      if (kind == 5 || kind == 6) force_out_most_voters();
      if (kind == 7) lose_every_disk();
      ask_anyone();
      write_until_done();
    }
  }

  void print_story() {
    std::ranges::copy(simulator_.notes(), std::back_inserter(diary_));
    std::ranges::stable_sort(diary_, {}, &Note::at);
    for (const Note& note : diary_)
      fmt::print("{:9.3f} ms  {:<13} {}\n", in_ms(note.at - Simulator::kStart), note.node, note.text);
  }

 private:
  void boot(NodeId id) {
    simulator_.add(id, [this, id](Boot boot) {
      boot.founded = writes_ > 0;
      return make_node(site_, id, boot);
    });
  }
  void wait(Duration span) { simulator_.run_until(simulator_.now() + span); }
  void tell(NodeId id, std::string text) { diary_.push_back({simulator_.now(), id, std::move(text)}); }
  static std::vector<NodeId> nodes_of(ReplicaSet set) {
    std::vector<NodeId> nodes;
    for (const ReplicaId id : set.ids()) nodes.push_back(node_of(id));
    return nodes;
  }
  ReplicaId draw_one(ReplicaSet set) { return ReplicaId(draw_from(random_, nodes_of(set)).index); }
  [[nodiscard]] ReplicaSet others() const { return ReplicaSet::first(kPlaces) - voters_; }

  template <class Client>
  Client run_client(const Client& client, const auto& finished) {
    const NodeId id{Role::kClient, ++clients_};
    simulator_.add(id, [client](const Boot&) { return std::make_unique<Client>(client); });
    const auto& running = dynamic_cast<const Client&>(*simulator_.node(id));
    while (!finished(running)) wait(1ms);
    Client done = running;
    simulator_.kill(id);
    return done;
  }
  Survey conduct(const Survey& survey) {
    return run_client(survey, [](const Survey& running) { return running.finished(); });
  }
  OperatorReply call(ReplicaSet at, decltype(OperatorRequest::body) body) {
    const OperatorCall draft(nodes_of(at), {RequestId(clients_ + 1), std::move(body)}, 1s);
    return run_client(draft, [](const OperatorCall& running) { return running.result().has_value(); })
        .result()
        .value();
  }

  OperatorReply write(ReplicaSet at) {
    const std::uint32_t number = ++writes_;
    OperatorReply reply = call(at, ChangeCredential{ChangeCredential::Action::kIssue, name_of_write(number),
                                                    Credential::kViewer, key_of_write(number)});
    tell({Role::kClient, clients_},
         fmt::format("WRITE {} is {} {}", number, name_of(reply.outcome), reply.text));
    if (reply.outcome == Outcome::kDone) acknowledged_.insert(number);
    return reply;
  }

  void read(ReplicaSet at) {
    const OperatorReply reply = call(at, ShowAccess{});
    if (!reply.access) return;
    for (const std::uint32_t number : acknowledged_) {
      require(reply.access->keyring.find_key(key_of_write(number)) != nullptr, Check::kLog,
              "a read lacks write {}, which was acknowledged", number);
    }
  }

  // Those that were left behind get the same requests as the voters.
  void ask_anyone() {
    write(others() | ReplicaSet::of(draw_one(voters_)));
    read(others() | ReplicaSet::of(draw_one(voters_)));
  }

  void write_until_done() {
    for (int tries = 0;; ++tries) {
      const OperatorReply reply = write(voters_);
      if (reply.outcome == Outcome::kDone) return read(voters_);
      require(tries < 3, Check::kConvergence, "the voters take no write: {}", reply.text);
      // Does as the refusal says.
      for (const ReplicaId id : voters_.ids()) {
        if (reply.text.starts_with(
                fmt::format("replica {} holds a log that a forced resume has replaced", id)))
          empty_disks(reply.text.contains("Stop every replica that holds that log") ? holders_of_log(id)
                                                                                    : ReplicaSet::of(id));
      }
      if (reply.text.contains("stop these replicas") || reply.text.contains("these replicas: stop them"))
        empty_disks(others());
      wait(300ms);
    }
  }

  [[nodiscard]] Recovered disk_of(NodeId replica) const {
    return recover(simulator_.disk(replica), {ReplicaSet::first(kFounders)}).value();
  }

  // Of the replicas that are no voters, those that have the same log as this voter, and the voter itself.
  [[nodiscard]] ReplicaSet holders_of_log(ReplicaId voter) const {
    ReplicaSet holders = ReplicaSet::of(voter);
    for (const ReplicaId id : others().ids()) {
      if (disk_of(node_of(id)).log_id == disk_of(node_of(voter)).log_id) holders.add(id);
    }
    return holders;
  }

  void empty_disks(ReplicaSet set) {
    for (const NodeId id : nodes_of(set)) simulator_.replace_disk(id, {});
    for (const NodeId id : nodes_of(set)) simulator_.restart(id);
  }

  [[nodiscard]] std::map<NodeId, DiskImage> disks_of_voters() const {
    std::map<NodeId, DiskImage> disks;
    for (const NodeId id : nodes_of(voters_)) disks[id] = simulator_.disk(id);
    return disks;
  }

  void reboot_with(const std::map<NodeId, DiskImage>& disks) {
    for (const auto& [id, disk] : disks) {
      simulator_.cut_power(id);
      simulator_.replace_disk(id, disk);
    }
    for (const NodeId id : disks | std::views::keys) simulator_.restart(id);
    wait(1s);
  }

  void write_through_elections() {
    for (std::size_t left = random_.below(3); left > 0; --left) {
      if (random_.chance(0.5)) {
        reboot_with(disks_of_voters());
      } else {
        for (const NodeId id : nodes_of(voters_)) simulator_.restart(id);
        wait(300ms);
      }
      write_until_done();
    }
    write_until_done();
  }

  void give_any_disk(NodeId id) {
    const bool empty = random_.chance(0.4);
    tell(id, empty ? "FAULT gets an empty disk" : "FAULT gets an old disk");
    simulator_.replace_disk(id, empty ? DiskImage() : draw_from(random_, old_disks_[id]));
  }

  void change_members(ReplicaId id, bool add) {
    tell(node_of(id), add ? "IS ADDED" : "IS REMOVED");
    OperatorReply reply;
    for (int tries = 0; tries < 3; ++tries) {
      reply = call(voters_, ChangeMembers{id, add});
      if (reply.outcome == Outcome::kDone) {
        voters_ = add ? voters_ | ReplicaSet::of(id) : voters_ - ReplicaSet::of(id);
        return wait(50ms);
      }
      wait(100ms);
    }
    require(false, Check::kConvergence, "replica {} cannot be added or removed: {}", id, reply.text);
  }

  void replace_a_voter() {
    const ReplicaSet founders = voters_ & ReplicaSet::first(kFounders);
    const ReplicaId old = draw_one(founders.empty() ? voters_ : founders);
    if (random_.chance(0.5)) simulator_.kill(node_of(old));
    const ReplicaSet spares = others() - ReplicaSet::first(kFounders);
    const ReplicaId spare = draw_one(spares.empty() || random_.chance(0.2) ? others() : spares);
    empty_disks(ReplicaSet::of(spare));
    wait(100ms);
    change_members(spare, true);
    change_members(old, false);
    if (random_.chance(0.6)) give_any_disk(node_of(old));
    simulator_.restart(node_of(old));
    wait(200ms);
    if (!founders.empty()) ++coverage_.rare[Rare::kFounderReplaced];
  }

  // One voter loses its data, as the promise allows. The replicas that are no voters start first.
  void cut_power() {
    for (const NodeId id : replicas_) simulator_.cut_power(id);
    for (const NodeId id : switches_) simulator_.restart(id);
    for (const NodeId id : nodes_of(others() | ReplicaSet::of(draw_one(voters_)))) {
      give_any_disk(id);
      simulator_.restart(id);
    }
    wait(300ms);
    ask_anyone();
    for (const NodeId id : replicas_) {
      if (simulator_.node(id) == nullptr) simulator_.restart(id);
    }
    wait(500ms);
  }

  // The survivor may have missed the last writes. The rest keep running, with some of the switches or none.
  void force_out_most_voters() {
    const ReplicaSet kept = ReplicaSet::of(draw_one(voters_));
    const ReplicaSet gone = ReplicaSet::first(kPlaces) - kept;
    divide_.beyond = {nodes_of(kept).front()};
    wait(200ms);
    if (random_.chance(0.7)) write(voters_ - kept);
    const std::vector<NodeId> cut_off = nodes_of(gone);
    divide_.beyond = {cut_off.begin(), cut_off.end()};
    force(gone);
    write_until_done();

    for (const NodeId id : switches_) {
      if (random_.chance(0.5)) simulator_.restart(id);
      if (random_.chance(0.7)) divide_.beyond.insert(id);
    }
    divide_.clients_beyond = true;
    wait(200ms);
    write(gone);
    read(gone);
    divide_.clients_beyond = false;
    divide_.beyond.clear();
    wait(200ms);
    grow_back();
  }

  void lose_every_disk() {
    empty_disks(ReplicaSet::first(kPlaces));
    const std::size_t fate_of_switches = random_.below(3);
    for (const NodeId id : switches_) {
      if (fate_of_switches == 2) simulator_.replace_disk(id, {});
      if (fate_of_switches > 0) simulator_.restart(id);
    }
    wait(300ms);
    read(ReplicaSet::first(kPlaces));
    force({});
    ++coverage_.rare[Rare::kFoundedAnew];
  }

  void grow_back() {
    while (voters_.size() < kFounders) {
      const ReplicaId id = draw_one(others());
      if (random_.chance(0.5)) empty_disks(ReplicaSet::of(id));
      change_members(id, true);
    }
  }

  [[nodiscard]] bool holds_write(NodeId replica, std::uint32_t number) const {
    const PublicKey key = key_of_write(number);
    const std::string bytes(key.begin(), key.end());
    const Recovered disk = disk_of(replica);
    return disk.snapshot.state.contains(bytes) ||
           std::ranges::any_of(disk.log.copy(disk.log.base().index, disk.log.last().index),
                               [&](const LogEntry& entry) {
                                 const auto* fragment = std::get_if<Fragment>(&entry.content);
                                 return fragment != nullptr && fragment->bytes.contains(bytes);
                               });
  }

  // A replica whose timeout has grown takes longer to call another gone, and the operator then asks again.
  void order(const PlannedResume& plan) {
    Survey order;
    order.ask(plan.replica, OperatorRequest{.body = plan.request});
    for (int tries = 0;; ++tries, wait(100ms)) {
      const Survey answered = conduct(order);
      const auto* reply = answered.answer<OperatorReply>(plan.replica);
      require(reply != nullptr, Check::kConvergence, "{} does not answer a forced resume", plan.replica);
      if (reply->outcome == Outcome::kDone) return;
      require(tries < 10 && reply->text.contains("just been heard from"), Check::kConvergence,
              "the resume is refused: {}", reply->text);
    }
  }

  // As `heliostat replica force-resume` does, and then `clear-halt`.
  void force(ReplicaSet gone) {
    const std::vector<NodeId> left = nodes_of(ReplicaSet::first(kPlaces) - gone);
    const std::size_t lost = std::erase_if(acknowledged_, [&](std::uint32_t number) {
      return std::ranges::none_of(left, [&](NodeId id) { return holds_write(id, number); });
    });
    if (lost > 0 && !gone.empty()) ++coverage_.rare[Rare::kForcedResumeLostWrites];
    Survey everyone(50ms);
    ask_before_resume(site_, replicas_, everyone);
    std::vector<ReplicaId> named;
    std::ranges::copy(gone.ids(), std::back_inserter(named));
    const Result<PlannedResume> plan =
        plan_resume(site_, replicas_, ReplicaSet::first(kPlaces), {named}, conduct(everyone));
    require(plan.has_value(), Check::kConvergence, "no resume can be forced: {}",
            plan ? "" : plan.error().message);
    order(*plan);
    voters_ = gone.empty() ? ReplicaSet::first(kFounders) : voters_ - gone;
    wait(300ms);
    call(voters_, ClearHalt{});
  }

  const Site& site_;
  Random& random_;
  Coverage& coverage_;
  Divide divide_;
  Simulator simulator_;
  std::vector<NodeId> replicas_ = nodes_of(ReplicaSet::first(kPlaces));
  std::vector<NodeId> switches_;
  ReplicaSet voters_ = ReplicaSet::first(kFounders);
  std::map<NodeId, std::vector<DiskImage>> old_disks_;
  std::set<std::uint32_t> acknowledged_;
  std::uint32_t writes_ = 0;
  std::uint32_t clients_ = 0;
  std::vector<Note> diary_;
};

}  // namespace

std::string run_upheaval(std::uint64_t seed, UpheavalKind kind, bool verbose, Coverage& coverage) {
  Random random(seed);
  Fabric fabric = draw_fabric(random);
  fabric.consensus.replicas = kFounders;
  fabric.demand_aware.spines = random.between(1, 4);
  Site site(fabric, draw_layout(random, fabric));
  site.virtual_time = true;
  Upheaval upheaval(site, random, coverage);
  std::string broken;
  try {
    upheaval.found();
    kind == UpheavalKind::kCopies ? upheaval.put_back_copies() : upheaval.follow_runbooks();
  } catch (const Violation& violation) {
    broken = violation.what();
  }
  if (verbose) upheaval.print_story();
  return broken;
}

}  // namespace heliostat::faults
