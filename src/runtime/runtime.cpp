#include "runtime/runtime.h"

#include <csignal>
#include <random>

#include "base/check.h"
#include "fabric/fabric_file.h"
#include "runtime/installed_program.h"
#include "runtime/net/tls.h"
#include "runtime/system/log.h"
#include "runtime/system/process.h"

namespace heliostat {
namespace {

constexpr Time kAtOnce{};
constexpr Duration kHeldUp = 10ms;
// A client that waits wakes this often, since only a late turn can show that it was held up.
constexpr Duration kClientPulse = 10ms;
constexpr Duration kMostCountedOfHoldUp = 500ms;
constexpr Duration kRestOfBurst = 2500us;
constexpr Duration kTimeToRetire = 250ms;
constexpr Duration kTimeToShedTraffic = 2s;

// Processes that differ in any of these do not connect.
std::vector<std::size_t> sizes_in(const Fabric& fabric) {
  return {fabric.tors, fabric.statics.spines, fabric.rotors.spines, fabric.demand_aware.spines};
}

// As RecordRequest::next_start asks.
Result<JointSettings> next_start_with(const std::filesystem::path& folder, NodeId self,
                                      const std::vector<std::size_t>& present_sizes, ClusterVersion version,
                                      const Runtime::FileCheck& check) {
  HELIO_TRY(check_installed_program(version));
  const Result<Cluster> cluster = load_cluster(folder);
  const Fabric fabric =
      cluster ? cluster->site->fabric : HELIO_TRY(load_fabric(folder / Cluster::kFabricFileName));
  if (sizes_in(fabric) != present_sizes) {
    return failed(
        "its fabric file has another number of ToRs or spines. To grow, stop the whole cluster and start it "
        "again");
  }
  if (!cluster) return std::unexpected(cluster.error());
  if (cluster->find(self) == nullptr) return failed("its cluster file no longer lists it");
  HELIO_TRY(TlsContext::create(*cluster, self));
  if (check) HELIO_TRY(check(*cluster));
  return JointSettings::of(fabric);
}

}  // namespace

Result<std::unique_ptr<Runtime>> Runtime::create(const Cluster& cluster, NodeId self,
                                                 Connections connections) {
  return create(cluster, self, Permission::kOperate, connections);
}

Result<std::unique_ptr<Runtime>> Runtime::create(const Cluster& cluster, Permission needed) {
  return create(cluster, {Role::kClient}, needed, Connections::kAll);
}

Result<std::unique_ptr<Runtime>> Runtime::create(const Cluster& cluster, NodeId self, Permission needed,
                                                 Connections connections) {
  raise_descriptor_limit();
  std::unique_ptr<Runtime> made(new Runtime(self));
  Runtime& runtime = *made;
  runtime.may_have_run_0_5_ = cluster.site->may_have_run_0_5;
  runtime.joint_ = JointSettings::of(cluster.site->fabric);
  runtime.sizes_ = sizes_in(cluster.site->fabric);
  runtime.folder_ = cluster.folder;
  runtime.credentials_ = cluster.credentials();
  const Member* own = cluster.find(self);
  for (const Member& member : cluster.members) {
    if (own != nullptr && member.id.role == Role::kController && member.address.host == own->address.host)
      runtime.controllers_here_.add(ReplicaId(member.id.index));
  }
  runtime.transport_ = HELIO_TRY(Transport::create(runtime.loop_, cluster, self, needed, connections));
  runtime.keyrings_.emplace(cluster, self, *runtime.transport_);
  runtime.keyrings_->on_news = [&runtime] { runtime.tick_at_ = kAtOnce; };
  runtime.transport_->handlers.later_version = [&runtime](NodeId from, ClusterVersion version) {
    if (runtime.self_.role != Role::kClient && runtime.keyrings_->grants(from, runtime.self_))
      runtime.post([&runtime, version] { runtime.raise_version(version); });
  };
  runtime.outbox_.on_flush = [&runtime] {
    runtime.send_control();
    runtime.transport_->write_urgent(clock_now());
  };
  runtime.transport_->handlers.message = [&runtime](NodeId from, Message message) {
    runtime.deliver(from, std::move(message));
  };
  runtime.transport_->handlers.disconnected = [&runtime](NodeId peer) {
    runtime.node_->disconnected(clock_now(), peer);
    runtime.tick_at_ = kAtOnce;
  };
  runtime.transport_->handlers.sized_packets = [&runtime](NodeId peer, std::size_t bytes) {
    runtime.node_->sized_packets(peer, bytes);
  };
  return made;
}

void Runtime::deliver(NodeId from, Message message) {
  if (const auto* request = std::get_if<RecordRequest>(&message);
      request && !request->logs_of.empty() && logs_) {
    return logs_->search(request->logs_of, request->logs_after, [this, from](ReplicaSet found) {
      post([this, from, found] { outbox_.send(from, Record{.later_logs = found}); });
    });
  }
  if (const auto* request = std::get_if<RecordRequest>(&message); request && request->next_start)
    return tell_of_next_start(from);
  stay_awake_for(message);
  node_->receive(clock_now(), from, std::move(message), outbox_);
  tick_at_ = kAtOnce;
}

// A large fabric takes long to load, so another thread does that, once for all who ask meanwhile.
void Runtime::tell_of_next_start(NodeId client) {
  if (!asking_of_next_start_.insert(client).second || asking_of_next_start_.size() > 1) return;
  reading_fabric_ = std::async(std::launch::async, [this, version = transport_->version()] {
    const Result<JointSettings> next = next_start_with(folder_, self_, sizes_, version, check_files_);
    post([this, answer = next ? Record{.joint = *next} : Record{.faults = {next.error().message}}] {
      for (const NodeId each : std::exchange(asking_of_next_start_, {})) transport_->send(each, answer);
    });
  });
}

Result<DiskImage> Runtime::open_disk(const std::filesystem::path& folder) {
  disk_ = HELIO_TRY(DataFolder::open(folder, [this](std::vector<DiskDone> batch) {
    post([this, batch = std::move(batch)] {
      for (const DiskDone& done : batch) node_->disk_done(clock_now(), done);
    });
  }));
  DiskImage image = HELIO_TRY(disk_->read_image());
  for (const KeptPart part : all_values<KeptPart>()) image.erase(std::string(name_of(part)));
  return image;
}

KeptRecords Runtime::open_store(const std::filesystem::path& folder, ClusterId cluster) {
  store_.emplace(folder, cluster, [this](KeptPart part, std::string bytes) {
    post([this, part, bytes = std::move(bytes)] {
      if (part == KeptPart::kKeyring) keyrings_->stored(bytes);
      node_->kept(clock_now(), part, bytes);
    });
  });
  logs_.emplace(folder, cluster);
  KeptRecords records = store_->read(may_have_run_0_5_);
  open_version(records[KeptPart::kVersion]);
  keyrings_->open(records[KeptPart::kKeyring]);
  token_files_.emplace(credentials_, records[KeptPart::kTokenFiles].bytes);
  return records;
}

// A process that has lost this record learns the version again from its first connection.
void Runtime::open_version(const KeptRecord& record) {
  const auto version = static_cast<ClusterVersion>(record.bytes.empty() ? 0 : record.bytes.front());
  if (const Result<> fits = check_release_reads(own_release(), std::max(version, oldest_version())); !fits) {
    version_error_ = fits.error();
  } else {
    transport_->raise_version(version);
  }
}

void Runtime::raise_version(ClusterVersion version) {
  if (version <= transport_->version()) return;
  transport_->raise_version(version);
  if (keyring_keeper_ != this)
    return keyring_keeper_->post([first = keyring_keeper_, version] { first->raise_version(version); });
  outbox_.keep[KeptPart::kVersion] = std::string(1, static_cast<char>(version));
  log_line(self_.name(), fmt::format("the cluster's version is now {}", version));
}

Result<> Runtime::run(Node& node, const std::function<bool()>& done) {
  if (version_error_) return std::unexpected(*version_error_);
  node_ = &node;
  tick_at_ = kAtOnce;
  loop_.start_turn();
  looked_at_ = clock_now();
  has_pulse_ = false;
  while (!stopped_) {
    transport_->serve_bulk(bulk_share(clock_now()));
    const Time heard_until = catch_up();
    const bool due = tick_at_ <= heard_until;
    if (due) HELIO_TRY(tick(heard_until));
    const Time now = clock_now();
    const Time flush_at = transport_->flush(now);
    cores_.review(now);
    if (std::optional<Error> failure = node.failure()) return std::unexpected(*std::move(failure));
    if (due && done && done()) break;
    if (stop_by_ != kNever && (node.ready_to_stop() || now >= stop_by_)) stop();
    turns_.add(loop_.woke_at(), clock_now());
    has_pulse_ = self_.role == Role::kClient && tick_at_ != kNever;
    const Time pulse_at = has_pulse_ ? now + kClientPulse : kNever;
    loop_.wait(transport_->has_bulk() ? kAtOnce : std::min({tick_at_, flush_at, stop_by_, pulse_at}));
  }
  return {};
}

// If this turn has been held up since it looked for input, looks again. Returns the time for the tick.
Time Runtime::catch_up() {
  Time now = clock_now();
  if (now - kHeldUp > loop_.woke_at()) {
    turns_.add(loop_.woke_at(), now);
    loop_.wait(kAtOnce);
    transport_->serve_bulk(bulk_share(clock_now()));
    now = clock_now();
  }
  if (self_.role == Role::kClient) note_hold_up(now);
  return now;
}

void Runtime::note_hold_up(Time now) {
  const Duration gap = now - std::exchange(looked_at_, now);
  listened_ += gap;
  const bool cannot_dial = loop_.dialling_lag(now) >= kClientPulse;
  if (!std::exchange(has_pulse_, false) || (!cannot_dial && gap <= kClientPulse + kHeldUp)) return;
  const Duration span = cannot_dial ? gap : gap - kClientPulse;
  // A client that is starved for good must still reach its deadline, so a part of each hold-up counts.
  listened_ -= span - std::min(span / 4, kMostCountedOfHoldUp);
  node_->held_up(now, span);
}

// A node that has been held up must first hear all that came meanwhile, or it would blame its peers for
// silence.
BulkShare Runtime::bulk_share(Time now) const {
  if (now - kHeldUp > asked_for_) return BulkShare::kAll;
  return tick_at_ <= now ? BulkShare::kLeast : BulkShare::kSome;
}

// Waking a sleeping core costs its sender 15 to 50 microseconds in a virtual machine, and a burst would do
// that a hundred times.
void Runtime::stay_awake_for(const Message& message) {
  if (cores_.at_home() && is_burst(message)) loop_.hurry_until(clock_now() + kRestOfBurst);
}

Result<> Runtime::tick(Time now) {
  spread_keyring();
  tick_at_ = node_->tick(now, outbox_);
  raise_version(outbox_.cluster_version);
  if (outbox_.keyring) keyrings_->take_own(*std::exchange(outbox_.keyring, std::nullopt));
  spread_keyring();  // Before the answers, so that a new token works wherever its holder turns next.
  asked_for_ = std::max(tick_at_, now);
  if (token_files_) {
    if (now >= token_files_->next_look()) keyrings_->refuse_overwritten(token_files_->look(now));
    tick_at_ = std::min(tick_at_, token_files_->next_look());
  }
  send_control();
  if (memo_error_) return std::unexpected(*memo_error_);
  if (!outbox_.messages.empty()) transport_->write_urgent(clock_now());
  for (Envelope& envelope : outbox_.messages) send(envelope);
  outbox_.messages.clear();
  for (const std::string& note : outbox_.notes) log_line(self_.name(), note);
  outbox_.notes.clear();
  // After the answers, since an operator may have rotated the credential that asked.
  keyrings_->enforce();
  for (const KeptPart part : all_values<KeptPart>()) {
    if (auto bytes = std::exchange(outbox_.keep[part], std::nullopt); bytes && store_)
      store_->replace(part, *std::move(bytes));
  }
  return {};
}

void Runtime::spread_keyring() {
  if (!keyrings_->spread()) return;
  const HeldKeyring& held = keyring().held();
  node_->keyring_changed(held);
  tick_at_ = kAtOnce;
  if (keyring_keeper_ == this) {
    if (auto record = keyrings_->take_record()) outbox_.keep[KeptPart::kKeyring] = std::move(record);
    review_token_files();
  } else {
    keyring_keeper_->post([first = keyring_keeper_, held] { first->keyrings_->take_own({held}); });
  }
}

void Runtime::review_token_files() {
  if (!token_files_) return;
  if (auto record = token_files_->review(keyring().held().in_force()))
    outbox_.keep[KeptPart::kTokenFiles] = std::move(record);
}

// Adds what only the runtime knows to the answers that `status` reads.
void Runtime::send(Envelope& envelope) {
  const auto complete = [&](auto& answer) {
    answer.on_its_machine = controllers_here_;
    answer.joint = joint_;
    // A collector asks on behalf of a client.
    if (envelope.peer.role != Role::kClient && envelope.peer.role != Role::kCollector) return;
    answer.release = own_release(transport_->version());
    if (token_files_) answer.ignored_token_files = token_files_->ignored(clock_now());
  };
  if (auto* record = std::get_if<Record>(&envelope.message)) complete(*record);
  if (auto* reply = std::get_if<OperatorReply>(&envelope.message); reply != nullptr && reply->status)
    complete(*reply->status);
  transport_->send(envelope.peer, envelope.message);
}

// Leaves the bulk messages in the outbox.
void Runtime::send_control() {
  if (!outbox_.disk.empty()) {  // First, so that the sync runs while the messages go out.
    HELIO_CHECK(disk_ != nullptr);
    disk_->submit(outbox_.disk);
  }
  if (const auto memo = std::exchange(outbox_.memo, std::nullopt); memo && memo_) {
    if (const Result<> written = memo_->write(*memo); !written) memo_error_ = written.error();
  }
  if (memo_error_) return;
  std::erase_if(outbox_.messages, [this](Envelope& envelope) {
    if (is_bulk(envelope.message)) return false;
    stay_awake_for(envelope.message);
    send(envelope);
    return true;
  });
}

void Runtime::mark_memo(bool spare) {
  if (const Result<> marked = memo_ ? memo_->mark(spare) : Result<>(); !marked) memo_error_ = marked.error();
}

void Runtime::post(std::function<void()> work) {
  loop_.post([this, work = std::move(work)] {
    work();
    tick_at_ = kAtOnce;
  });
}

void Runtime::stop() {
  stopped_ = true;
  loop_.post([] {});
}

void Runtime::retire() {
  node_->prepare_to_stop();
  stop_by_ = std::min(stop_by_, clock_now() + kTimeToRetire);
  tick_at_ = kAtOnce;
}

void Runtime::retire_for_restart() {
  if (self_.role == Role::kController) return retire();
  node_->prepare_to_restart();
  stop_by_ = std::min(stop_by_, clock_now() + kTimeToShedTraffic);
  tick_at_ = kAtOnce;
}

void Runtime::on_signal(int signal, std::function<void()> handler) {
  loop_.on_signal(signal, [this, handler = std::move(handler)] {
    handler();
    tick_at_ = kAtOnce;
  });
}

void Runtime::stop_on_interrupt() {
  for (const int signal : {SIGINT, SIGTERM}) on_signal(signal, [this] { stop(); });
}

std::vector<Metric> Runtime::measure() {
  std::vector<Metric> metrics;
  node_->measure(clock_now(), metrics);
  metrics.push_back(Metric::gauge("longest_turn_seconds", "The loop's longest turn in the last minute or two",
                                  in_ms(turns_.longest(clock_now())) / 1000));
  add_metrics(transport_->usage(), metrics);
  return metrics;
}

Incarnation fresh_incarnation() {
  std::random_device entropy;
  return Incarnation(std::uniform_int_distribution<std::uint64_t>(1)(entropy));
}

}  // namespace heliostat
