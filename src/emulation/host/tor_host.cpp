#include "emulation/host/tor_host.h"

#include "emulation/host/emulated_driver.h"
#include "emulation/host/emulator.h"

namespace heliostat {
namespace {

class EmulatedHost final : public Node, private AgentAccess {
 public:
  EmulatedHost(const Site& site, HostId host, const Boot& boot, Timing timing)
      : channel_(site, host),
        agent_(make_emulated_agent(site, host, boot, channel_)),
        emulator_(site, host, boot, channel_, *this, 0s, timing) {}

  void receive(Time now, NodeId from, Message message, Outbox& out) override {
    if (!Emulator::handles(message)) return agent_.receive(now, from, std::move(message), out);
    const auto* request = std::get_if<IngressRequest>(&message);
    if (request != nullptr && std::holds_alternative<SendProbe>(request->body)) agent_.tick(now, out);
    emulator_.receive(now, from, std::move(message), out);
  }

  void disconnected(Time now, NodeId peer) override {
    agent_.disconnected(now, peer);
    emulator_.disconnected(now, peer);
  }

  void kept(Time now, KeptPart part, std::string_view bytes) override { agent_.kept(now, part, bytes); }
  void prepare_to_restart() override { emulator_.prepare_to_restart(); }
  [[nodiscard]] bool ready_to_stop() const override { return emulator_.ready_to_stop(); }

  Time tick(Time now, Outbox& out) override {
    agent_due_ = agent_.tick(now, out);
    out.flush();
    const Time emulator_due = emulator_.tick(now, out);
    return std::min(agent_due_, emulator_due);
  }

  void measure(Time now, std::vector<Metric>& metrics) const override { emulator_.measure(now, metrics); }

 private:
  void wake_by(Time time) override { agent_due_ = std::min(agent_due_, time); }
  void call(Time now, const std::function<void(Time, TorAgent&)>& work) override { work(now, agent_); }

  HostChannel channel_;
  TorAgent agent_;
  Emulator emulator_;
  Time agent_due_;
};

}  // namespace

std::unique_ptr<Node> make_tor_host(const Site& site, HostId host, const Boot& boot, Timing timing) {
  return std::make_unique<EmulatedHost>(site, host, boot, timing);
}

}  // namespace heliostat
