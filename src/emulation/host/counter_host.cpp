#include "emulation/host/counter_host.h"

#include <deque>

#include "agents/tor/tor_agent.h"
#include "base/overloaded.h"
#include "emulation/data_plane/ingress_handler.h"
#include "emulation/host/early_batches.h"
#include "emulation/host/pending_reads.h"

namespace heliostat {
namespace {

// Feeders send many batches at once, ahead of their time. The agent gets a turn after about so many edges,
// which take some 50 microseconds.
constexpr std::size_t kEdgesInTick = 1000;

class CounterDriver final : public TorDriver {
 public:
  CounterDriver(Bytes buffer, PendingReads& reads, CounterListener& counters)
      : buffer_(buffer), reads_(reads), counters_(counters) {}

  void extend_lease(SpineId /*spine*/, Time /*end*/, Duration /*length*/) override {}
  Time circuit_up(Time at, const Circuit& /*circuit*/, GrantId /*grant*/) override { return at; }
  void circuit_down(Time /*at*/, const Circuit& /*circuit*/) override {}
  [[nodiscard]] bool draining(SpineId /*spine*/, TorId /*src*/) const override { return false; }
  Time advance(Time now, Outbox& /*out*/) override { return reads_.show(now, counters_); }
  [[nodiscard]] bool backlogged(TorId /*tor*/) const override { return false; }
  [[nodiscard]] Bytes free_buffer(TorId /*tor*/) const override { return buffer_; }

 private:
  Bytes buffer_;
  PendingReads& reads_;
  CounterListener& counters_;
};

class CounterHost final : public Node, private CounterListener {
 public:
  CounterHost(const Site& site, HostId host, const Boot& boot)
      : agent_(site, host, boot,
               [&](const TorAgentParts& agent) {
                 return std::make_unique<CounterDriver>(site.fabric.buffer, reads_, agent.counters);
               }),
        timeline_(site.fabric, unreported_),
        ingress_(site, host, boot.incarnation, unreported_, timeline_),
        early_(site, host, boot.incarnation, *this) {}

  void receive(Time now, NodeId from, Message message, Outbox& out) override {
    if (auto* request = std::get_if<IngressRequest>(&message)) return serve(now, from, *request, out);
    if (const auto* request = std::get_if<RecordRequest>(&message))
      return void(observers_.emplace_back(from, *request));
    agent_.receive(now, from, std::move(message), out);
  }

  void disconnected(Time now, NodeId peer) override { agent_.disconnected(now, peer); }
  void kept(Time now, KeptPart part, std::string_view bytes) override { agent_.kept(now, part, bytes); }
  void measure(Time now, std::vector<Metric>& metrics) const override { agent_.measure(now, metrics); }

  Time tick(Time now, Outbox& out) override {
    const Time agent_due = agent_.tick(now, out);
    out.flush();
    for (std::size_t edges = 0; !unread_.empty() && edges < kEdgesInTick; unread_.pop_front()) {
      auto& [client, batch] = unread_.front();
      edges += 1 + batch.edges.size();
      early_.add(now, client, std::move(batch), out);
    }
    acknowledge(now, out);
    for (const auto& [observer, request] : std::exchange(observers_, {})) {
      Record record = agent_.record(now, observer, request);
      record.host->feed = ingress_.feed(request.feed);
      out.send(observer, std::move(record));
    }
    if (!unread_.empty()) return now;
    const Time expiry = early_.expire(now);
    return std::min({agent_due, expiry, early_.next_due(), reads_.next_due()});
  }

 private:
  void read(Time end, std::span<const RateChange> changes) override {
    if (!changes.empty()) reads_.add({end, {changes.begin(), changes.end()}});
  }

  void serve(Time now, NodeId client, IngressRequest& request, Outbox& out) {
    const auto reply = [&](auto body) { out.send(client, IngressReply{std::move(body)}); };
    std::visit(Overloaded{
                   [&](IngressHello& hello) { reply(ingress_.greet(now, hello)); },
                   [&](ArrivalBatch& batch) { unread_.emplace_back(client, std::move(batch)); },
                   [&](AwaitProbe& await) { reply(ProbeAwaited{await.id}); },
                   [&](SendProbe& probe) { reply(ProbeRefused{probe.id}); },
               },
               request.body);
  }

  void acknowledge(Time now, Outbox& out) {
    while (std::optional<EarlyBatches::Due> due = early_.take(now)) {
      const bool wants_answer = due->batch.wants_answer;
      const ArrivalAck ack = ingress_.accept(due->at, std::move(due->batch));
      if (wants_answer || !ack.known) out.send(due->client, IngressReply{ack});
    }
    while (ingress_.next_end() != kNever) ingress_.next();  // No queue takes the steps.
    timeline_.take();
  }

  PendingReads reads_;
  TorAgent agent_;
  Ledger unreported_;  // What the feeds offer enters no fabric, so observers are not told of it.
  ByteTimeline timeline_;
  IngressHandler ingress_;
  EarlyBatches early_;
  std::deque<std::pair<NodeId, ArrivalBatch>> unread_;
  std::vector<std::pair<NodeId, RecordRequest>> observers_;
};

}  // namespace

std::unique_ptr<Node> make_counter_host(const Site& site, HostId host, const Boot& boot) {
  return std::make_unique<CounterHost>(site, host, boot);
}

}  // namespace heliostat
