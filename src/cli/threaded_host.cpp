#include "cli/threaded_host.h"

#include <atomic>
#include <future>

#include "base/check.h"
#include "cli/allocator.h"
#include "deploy/core_plan.h"
#include "emulation/host/emulated_driver.h"
#include "emulation/host/emulator.h"
#include "runtime/clients/client_thread.h"
#include "runtime/net/link_rules.h"
#include "runtime/system/process.h"

namespace heliostat {
namespace {

constexpr std::size_t kLeastTorsForThread = 16;
constexpr Duration kEmulatorLag = 500us;

// Waking a thread costs more than most of what it would be woken for, so each looks by itself at what the
// other has done: often while there is traffic, and otherwise seldom.
class LookPeriod {
 public:
  static constexpr Duration kBusy = 2ms;

  explicit LookPeriod(Duration doze) : doze_(doze) {}

  [[nodiscard]] Duration doze(Time now) const { return is_busy(now) ? 0s : doze_; }
  [[nodiscard]] bool is_busy(Time now) const { return now < busy_until_.load(std::memory_order_relaxed); }
  [[nodiscard]] Time next_look(Time now) const { return now + (is_busy(now) ? kBusy : kAtRest); }
  void note_traffic(Time now) { busy_until_.store(now + kBusyAfterTraffic, std::memory_order_relaxed); }

 private:
  static constexpr Duration kAtRest = 32ms;
  static constexpr Duration kBusyAfterTraffic = 1s;

  Duration doze_;
  std::atomic<Time> busy_until_ = kLongAgo;
};

bool is_traffic(const Message& message) {
  const auto* frames = std::get_if<Frames>(&message);
  return frames != nullptr ? !frames->traffic.empty() : std::holds_alternative<IngressRequest>(message);
}

class AgentThreadNode final : public Node {
 public:
  AgentThreadNode(const Site& site, HostId host, const Boot& boot, HostChannel& channel,
                  const LookPeriod& looks, EventLoop& loop)
      : agent(make_emulated_agent(site, host, boot, channel)), looks_(looks), loop_(loop) {}

  void receive(Time now, NodeId from, Message message, Outbox& out) override {
    agent.receive(now, from, std::move(message), out);
  }
  void disconnected(Time now, NodeId peer) override { agent.disconnected(now, peer); }
  void kept(Time now, KeptPart part, std::string_view bytes) override { agent.kept(now, part, bytes); }
  Time tick(Time now, Outbox& out) override {
    loop_.doze(looks_.doze(now));
    return std::min(agent.tick(now, out), looks_.next_look(now));
  }

  TorAgent agent;

 private:
  const LookPeriod& looks_;
  EventLoop& loop_;
};

class EmulatorThreadNode final : public ThreadedHost, private AgentAccess {
 public:
  EmulatorThreadNode(const Cluster& cluster, HostId host, const Boot& boot, Runtime& runtime,
                     std::unique_ptr<Runtime> agent_runtime, CoreChoice agent_cores)
      : loop_(runtime.loop()),
        channel_(*cluster.site, host),
        looks_(doze_period(cluster)),
        emulator_(*cluster.site, host, boot, channel_, *this, kEmulatorLag, Timing::kReal),
        agent_(*cluster.site, host, boot, channel_, looks_, agent_runtime->loop()),
        agent_transport_(agent_runtime->transport()),
        thread_(std::move(agent_runtime)) {
    thread_.start([this, &cluster, id = node_of(host), cores = std::move(agent_cores)](Runtime& own) {
      warm_heap(working_bytes(*cluster.site, id));
      set_urgency(Urgency::kControl);
      keep_to_cores(cores.all);
      own.keep_to(cores);
      own.moderate(wakeup_period(cluster, id));
      const Result<> ran = own.run(agent_);
      HELIO_CHECK(ran.has_value());  // An emulated driver has no way to fail.
    });
    runtime.transport().handlers.other_counters = [this] {
      NetCounters counters;
      on_agent_thread([&] { counters = agent_transport_.usage().net; });
      return counters;
    };
    if (cluster.count(Role::kGateway) == 0) return;
    runtime.transport().handlers.other_short_of_routes = [this] {
      std::vector<SpineId> spines;
      on_agent_thread([&] { spines = agent_transport_.short_of_routes(); });
      return spines;
    };
  }

  void receive(Time now, NodeId from, Message message, Outbox& out) override {
    if (is_traffic(message)) note_traffic(now);
    emulator_.receive(now, from, std::move(message), out);
  }
  void disconnected(Time now, NodeId peer) override { emulator_.disconnected(now, peer); }
  void prepare_to_restart() override { emulator_.prepare_to_restart(); }
  [[nodiscard]] bool ready_to_stop() const override { return emulator_.ready_to_stop(); }

  Time tick(Time now, Outbox& out) override {
    const Time next = emulator_.tick(now, out);
    if (std::ranges::any_of(out.messages, is_traffic, &Envelope::message)) note_traffic(now);
    loop_.doze(looks_.doze(now));
    const Time next_look = looks_.next_look(now);
    if (std::exchange(agent_due_, kNever) < next_look) thread_.post([] {});
    return std::min(next, next_look);
  }

  void measure(Time now, std::vector<Metric>& metrics) const override { emulator_.measure(now, metrics); }
  void set_isolated(bool isolated) override {
    on_agent_thread([&] { agent_transport_.set_isolated(isolated); });
  }

 private:
  void wake_by(Time time) override { agent_due_ = std::min(agent_due_, time); }
  void call(Time /*now*/, const std::function<void(Time, TorAgent&)>& work) override {
    on_agent_thread([&] { work(clock_now(), agent_.agent); });
  }

  void on_agent_thread(const std::function<void()>& work) {
    const auto task = std::make_shared<std::packaged_task<void()>>(work);
    const std::future<void> done = task->get_future();
    thread_.post([task] { (*task)(); });
    done.wait();
  }

  void note_traffic(Time now) {
    if (!looks_.is_busy(now)) agent_due_ = now;
    looks_.note_traffic(now);
  }

  EventLoop& loop_;
  HostChannel channel_;
  LookPeriod looks_;
  Emulator emulator_;
  AgentThreadNode agent_;
  Transport& agent_transport_;
  Time agent_due_ = kNever;
  ClientThread thread_;  // Last, so that it stops first.
};

}  // namespace

bool wants_agent_thread(const Cluster& cluster, HostId host, std::size_t cores) {
  if (gateways_for(cluster, Connections::kWithoutControl).first > 0) return true;
  return cores > 1 && cluster.site->layout.emulated() &&
         cluster.site->layout.tors_of(host).size() >= kLeastTorsForThread;
}

Result<std::unique_ptr<ThreadedHost>> make_threaded_host(const Cluster& cluster, HostId host,
                                                         const Boot& boot,
                                                         const std::filesystem::path& data_folder,
                                                         Runtime& runtime, CoreChoice agent_cores) {
  auto agent_runtime = HELIO_TRY(Runtime::create(cluster, node_of(host), Connections::kOnlyControl));
  agent_runtime->open_store(data_folder, boot.cluster);
  agent_runtime->pass_keyrings_to(runtime);
  return std::make_unique<EmulatorThreadNode>(cluster, host, boot, runtime, std::move(agent_runtime),
                                              std::move(agent_cores));
}

}  // namespace heliostat
