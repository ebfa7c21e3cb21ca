#include "cli/threaded_host.h"

#include <future>

#include "base/check.h"
#include "cli/allocator.h"
#include "deploy/core_plan.h"
#include "emulation/host/emulated_driver.h"
#include "emulation/host/emulator.h"
#include "runtime/clients/client_thread.h"
#include "runtime/system/process.h"

namespace heliostat {
namespace {

constexpr std::size_t kLeastTorsForThread = 16;
// Waking a thread costs more than most of what it would be woken for, so each looks this often by itself.
constexpr Duration kLookPeriod = 2ms;
constexpr Duration kEmulatorLag = 500us;

// A message from a peer or, without one, the loss of its connection.
struct PeerNews {
  NodeId peer;
  std::optional<Message> message;
};

// A demand-aware switch or a gateway has one connection to a host, which is the agent's. So their frames pass
// through it.
struct FrameRelay {
  Handoff<PeerNews> inward;
  Handoff<Envelope> outward;
};

class AgentThreadNode final : public Node {
 public:
  AgentThreadNode(const Site& site, HostId host, const Boot& boot, HostChannel& channel, FrameRelay& relay,
                  Runtime& emulator)
      : agent(make_emulated_agent(site, host, boot, channel)), relay_(relay), emulator_(emulator) {}

  void receive(Time now, NodeId from, Message message, Outbox& out) override {
    if (!Emulator::handles(message)) return agent.receive(now, from, std::move(message), out);
    wake_emulator_ |= is_urgent(message);
    relay_.inward.put({from, std::move(message)});
  }

  void disconnected(Time now, NodeId peer) override {
    agent.disconnected(now, peer);
    relay_.inward.put({peer});
  }

  void kept(Time now, KeptPart part, std::string_view bytes) override { agent.kept(now, part, bytes); }

  Time tick(Time now, Outbox& out) override {
    const Time next = agent.tick(now, out);
    out.flush();
    std::ranges::move(relay_.outward.take(), std::back_inserter(out.messages));
    if (std::exchange(wake_emulator_, false)) emulator_.post([] {});
    return std::min(next, now + kLookPeriod);
  }

  TorAgent agent;

 private:
  FrameRelay& relay_;
  Runtime& emulator_;
  bool wake_emulator_ = false;
};

class EmulatorThreadNode final : public ThreadedHost, private AgentAccess {
 public:
  EmulatorThreadNode(const Cluster& cluster, HostId host, const Boot& boot, Runtime& runtime,
                     std::unique_ptr<Runtime> agent_runtime, CoreChoice agent_cores)
      : fabric_(cluster.site->fabric),
        has_gateways_(cluster.count(Role::kGateway) > 0),
        channel_(*cluster.site, host),
        emulator_(*cluster.site, host, boot, channel_, *this, kEmulatorLag, Timing::kReal),
        agent_(*cluster.site, host, boot, channel_, relay_, runtime),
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
    if (!has_gateways_) return;
    runtime.transport().handlers.other_detours = [this] {
      std::vector<SpineId> detours;
      on_agent_thread([&] { detours = agent_transport_.detours(); });
      return detours;
    };
  }

  void receive(Time now, NodeId from, Message message, Outbox& out) override {
    emulator_.receive(now, from, std::move(message), out);
  }
  void disconnected(Time now, NodeId peer) override { emulator_.disconnected(now, peer); }
  void prepare_to_restart() override { emulator_.prepare_to_restart(); }
  [[nodiscard]] bool ready_to_stop() const override { return emulator_.ready_to_stop(); }

  Time tick(Time now, Outbox& out) override {
    for (auto& [peer, message] : relay_.inward.take())
      message ? emulator_.receive(now, peer, *std::move(message), out) : emulator_.disconnected(now, peer);
    const Time next = emulator_.tick(now, out);
    std::erase_if(out.messages, [&](Envelope& envelope) {
      if (!goes_by_agent(envelope.peer)) return false;
      if (is_urgent(envelope.message)) agent_due_ = now;
      outward_.push_back(std::move(envelope));
      return true;
    });
    relay_.outward.put_all(outward_);
    if (std::exchange(agent_due_, kNever) < now + kLookPeriod) thread_.post([] {});
    return std::min(next, now + kLookPeriod);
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

  [[nodiscard]] bool goes_by_agent(NodeId peer) const {
    return peer.role == Role::kSwitch &&
           (has_gateways_ || fabric_.kind_of(SpineId(peer.index)) == SpineKind::kDemandAware);
  }

  const Fabric& fabric_;
  bool has_gateways_;
  HostChannel channel_;
  FrameRelay relay_;
  Emulator emulator_;
  AgentThreadNode agent_;
  Transport& agent_transport_;
  std::vector<Envelope> outward_;
  Time agent_due_ = kNever;
  ClientThread thread_;  // Last, so that it stops first.
};

}  // namespace

bool wants_agent_thread(const Cluster& cluster, HostId host, std::size_t cores) {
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
