#include "drivers/outside/outside_driver.h"

#include <charconv>

#include "base/overloaded.h"
#include "drivers/counter_steps.h"
#include "drivers/outside/tor_messages.h"

namespace heliostat {
namespace {

using tor_api::ToAgent;

constexpr std::uint64_t kAgentClockLimit = std::uint64_t{1} << 53;
constexpr int kMostPacketsAtOnce = 64;
// Each boot counts circuits from a random start, in numbers that a double holds.
constexpr std::uint64_t kFirstCircuitLimit = std::uint64_t{1} << 52;
constexpr Duration kLongestSilence = 5s;  // Or a lease, if that is longer.

// The record says "connected", and then the longest lease in milliseconds that the agent may still hold.
// Releases up to 0.7.0 wrote only the word.
std::string agent_record(Duration lease) {
  return fmt::format("connected {}", std::chrono::ceil<std::chrono::milliseconds>(lease).count());
}

Duration recorded_lease(std::string_view record) {
  std::uint32_t ms = 0;
  std::from_chars(record.begin() + (record.find(' ') + 1), record.end(), ms);
  return ms * 1ms;
}

class OutsideDriver final : public TorDriver {
 public:
  OutsideDriver(const Site& site, TorId self, AgentSocket socket, ArrivalListener& arrivals, const Boot& boot)
      : fabric_(site.fabric),
        self_(self),
        socket_(std::move(socket)),
        steps_(site, self, arrivals, boot.now),
        ports_(fabric_.demand_aware.spines),
        started_at_(boot.now),
        longest_lease_(fabric_.control.lease),
        inherited_lease_(recorded_lease(boot.kept[KeptPart::kOutsideAgent].bytes)),
        last_circuit_(boot.incarnation.value % kFirstCircuitLimit),
        had_agent_(!boot.kept[KeptPart::kOutsideAgent].bytes.empty() ||
                   boot.kept[KeptPart::kOutsideAgent].damaged) {}

  void extend_lease(SpineId spine, Time end, Duration length) override {
    ports_[port_of(spine)].lease_end = end;
    ports_[port_of(spine)].lease = length;
    longest_lease_ = std::max(longest_lease_, length);
  }

  void expect_receiver(const Circuit& circuit, Intake intake) override {
    ports_[port_of(circuit.spine)].receiver = intake;
  }

  Time circuit_up(Time at, const Circuit& circuit, GrantId /*grant*/) override {
    Port& port = ports_[port_of(circuit.spine)];
    port.dst = circuit.dst;
    port.circuit = ++last_circuit_;
    confirm(port_of(circuit.spine));
    return at;  // The outside agent does not acknowledge it.
  }

  // A lease that is granted later follows the request on the socket, and so cannot prolong this circuit.
  void circuit_down(Time at, const Circuit& circuit) override {
    Port& port = ports_[port_of(circuit.spine)];
    port.dst = kNoTor;
    port.down_at = at;
    port.unreleased_until = port.granted_until;
    port.earlier_until = port.earlier_granted_until;
    if (greeted_) socket_.send(encode(ToAgent::kReleaseRequest, {port_of(circuit.spine), port.circuit}));
  }

  [[nodiscard]] bool draining(SpineId spine, TorId src) const override {
    if (src != self_ || port_of(spine) >= ports_.size()) return false;
    return ports_[port_of(spine)].is_draining(now_);
  }

  Time advance(Time now, Outbox& out) override {
    read_before_ = std::exchange(now_, now);
    record_agent(out);
    if (std::exchange(asked_, false) && agent_clock_) grant_leases(*agent_clock_);
    socket_.flush();
    socket_.tidy(now);
    if (!socket_.connected()) {
      if (greeted_) out.notes.emplace_back("the outside agent has gone");
      forget_agent();
      socket_.accept();
      heard_at_ = now;
    }
    for (int taken = 0; taken < kMostPacketsAtOnce; ++taken) {
      const std::optional<std::string_view> packet = socket_.receive();
      if (!packet) {
        const Duration limit = std::max(kLongestSilence, longest_lease_);
        if (now >= heard_at_ + limit) refuse(fmt::format("it has sent nothing for {} ms", limit / 1ms), out);
        steps_.bridge_silence(now, limit);
        return steps_.schedule().read_after(now);
      }
      heard_at_ = now;
      if (const Result<> outcome = take(*packet); !outcome) refuse(outcome.error().message, out);
      had_agent_ = had_agent_ || greeted_;
      record_agent(out);
    }
    return now;
  }

  std::vector<BadPackets> take_bad_packets() override { return std::exchange(bad_packets_, {}); }

  // The ToR may still send on the leases of an earlier process, and this one cannot ask for them back.
  [[nodiscard]] std::optional<DrainBits> drains_in_use() const override {
    if (now_ < started_at_ + ControlSettings::honoured(std::max(longest_lease_, inherited_lease_)))
      return std::nullopt;
    return had_agent_ ? steps_.drains_in_use(drained_) : DrainBits();
  }
  void follow(const HostOrders& orders) override { drained_ = orders.drains; }

  [[nodiscard]] bool unmetered() const override { return had_agent_ && !steps_.has_rates(); }
  [[nodiscard]] CounterCover counter_cover(Time now) const override { return steps_.cover(now); }

  // A ToR that only receives needs no agent. But one whose agent has failed may have failed with it.
  [[nodiscard]] Intake intake(SpineId /*spine*/) const override {
    return agent_lost() ? Intake::nothing() : Intake();
  }
  [[nodiscard]] std::vector<std::string> limits() const override {
    if (had_agent_) return {};
    return {fmt::format("no outside agent has connected for ToR {}", self_)};
  }
  [[nodiscard]] std::vector<std::string> faults() const override {
    if (!agent_lost()) return {};
    return {fmt::format("the outside agent of ToR {} {}", self_, greeted_ ? "is silent" : "has gone")};
  }

  [[nodiscard]] bool backlogged(TorId /*tor*/) const override {
    return steps_.sending() && queued_ > Bytes();
  }
  [[nodiscard]] Bytes free_buffer(TorId /*tor*/) const override { return fabric_.buffer - queued_; }
  [[nodiscard]] Overflow overflow() const override {
    const auto keeps_circuit = [&](const Port& port) {
      return port.is_draining(now_) && steps_.overdue(now_, port.down_at);
    };
    // An agent that was idle when it went owes no count, as one that never came owes none.
    const bool owes_count = greeted_ || (steps_.has_rates() && !steps_.was_idle());
    return {.dropped = dropped_,
            .queued = queued_,
            .lingers = std::ranges::any_of(ports_, keeps_circuit),
            .age = owes_count ? steps_.age(now_) : Duration()};
  }

 private:
  // All times are by our clock.
  struct Port {
    TorId dst = kNoTor;
    std::uint64_t circuit = 0;
    Intake receiver;
    Duration lease{};
    Time lease_end = kLongAgo;              // Ours.
    Time granted_until = kLongAgo;          // The most that the agent has been given.
    Time earlier_granted_until = kLongAgo;  // The same for agents that have gone, whose rules may live on.
    // How long each of those two may still send on a circuit that is down.
    Time unreleased_until = kLongAgo;
    Time earlier_until = kLongAgo;
    Time down_at = kLongAgo;

    [[nodiscard]] bool is_draining(Time now) const { return now < std::max(unreleased_until, earlier_until); }
  };

  // Out of range for a spine of another kind.
  [[nodiscard]] std::size_t port_of(SpineId spine) const {
    return spine.value - fabric_.first_spine(SpineKind::kDemandAware);
  }

  [[nodiscard]] bool agent_lost() const {
    return had_agent_ && (!greeted_ || now_ >= heard_at_ + longest_lease_);
  }

  // The next process may have a shorter lease in its settings, and must still outwait this one's.
  void record_agent(Outbox& out) {
    const bool inherits = now_ < started_at_ + ControlSettings::honoured(inherited_lease_);
    const Duration lease = std::max(longest_lease_, inherits ? inherited_lease_ : Duration());
    if (had_agent_ && std::exchange(recorded_lease_, lease) != lease)
      out.keep[KeptPart::kOutsideAgent] = agent_record(lease);
  }

  void refuse(const std::string& reason, Outbox& out) {
    out.notes.push_back("refused the outside agent: " + reason);
    socket_.hang_up_with(now_, tor_api::encode_refusal(reason));
  }

  void confirm(std::size_t index) {
    const Port& port = ports_[index];
    if (!greeted_ || port.dst == kNoTor) return;
    const Intake& takes = port.receiver;
    const Rate speed = fabric_.circuit_rate(self_, port.dst);
    socket_.send(encode(ToAgent::kConfirmation,
                        {index, port.dst.value, port.circuit, takes.mtu == Intake::kAnySize ? 0U : takes.mtu,
                         takes.ipv4 ? 0U : 1U, takes.ipv6 ? 0U : 1U,
                         static_cast<std::uint64_t>(speed < fabric_.circuit_rate(self_) ? speed.value : 0)}));
  }

  void forget_agent() {
    greeted_ = false;
    agent_clock_.reset();
    queued_ = {};
    for (Port& port : ports_) {
      port.earlier_granted_until =
          std::max(port.earlier_granted_until, std::exchange(port.granted_until, kLongAgo));
      port.earlier_until = std::max(port.earlier_until, std::exchange(port.unreleased_until, kLongAgo));
    }
  }

  Result<> take(std::string_view packet) {
    if (packet.size() > AgentSocket::kLargestPacket)
      return bad_input("a packet has at most {} bytes", AgentSocket::kLargestPacket);
    const tor_api::FromAgent message = HELIO_TRY(tor_api::decode(packet));
    if (greeted_ == std::holds_alternative<tor_api::Hello>(message))
      return bad_input("Hello comes first, and only once");
    return std::visit(
        Overloaded{[](std::monostate) { return Result<>(); }, [&](const auto& body) { return act_on(body); }},
        message);
  }

  Result<> act_on(const tor_api::Hello& hello) {
    if (hello.version != tor_api::kVersion)
      return bad_input("this program speaks version {}, not {}", tor_api::kVersion, hello.version);
    greeted_ = true;
    socket_.send(
        encode(ToAgent::kWelcome, {self_.value, fabric_.tors, ports_.size(),
                                   static_cast<std::uint64_t>(fabric_.circuit_rate(self_).value),
                                   static_cast<std::uint64_t>(whole_us(steps_.schedule().period()))}));
    for (std::size_t index = 0; index < ports_.size(); ++index) confirm(index);
    return {};
  }

  Result<> act_on(const tor_api::Release& release) {
    if (release.port >= ports_.size()) return bad_input("there is no port {}", release.port);
    Port& port = ports_[release.port];
    if (release.circuit == port.circuit) port.unreleased_until = kLongAgo;
    return {};
  }

  Result<> act_on(const tor_api::Demand& demand) {
    const std::uint64_t before = agent_clock_.value_or(demand.clock_us);
    if (demand.clock_us < before || demand.clock_us >= kAgentClockLimit)
      return bad_input("clock_us must not fall, and must be below 2^53");
    for (const tor_api::Demand::Pair& pair : demand.pairs) {
      if (pair.dst >= fabric_.tors || pair.dst == self_.value)
        return bad_input("{} is not another ToR", pair.dst);
      if (agent_clock_ && pair.bytes > 0)
        steps_.count(TorId(pair.dst), Bytes(std::min<std::uint64_t>(pair.bytes, kMaxRunBytes.value)));
    }
    const auto span = std::min<Duration>(std::chrono::microseconds(demand.clock_us - before), 24h);
    for (const auto [port, count] : demand.bad_packets) {
      if (port >= ports_.size()) return bad_input("there is no port {}", port);
      bad_packets_.push_back(
          {SpineId(fabric_.first_spine(SpineKind::kDemandAware) + port), self_, count, read_before_ - span});
    }
    agent_clock_ = demand.clock_us;
    asked_ = true;
    steps_.end_read(now_, span);
    queued_ = Bytes(std::min<std::uint64_t>(demand.queued_bytes, fabric_.buffer.value));
    dropped_.value += demand.dropped_bytes;
    return {};
  }

  // What is left of our lease is counted from the agent's reading of its clock, which must be before `now_`.
  // A Demand that is taken in this tick may be later than that, if we were held up, so it serves in the next.
  void grant_leases(std::uint64_t clock_us) {
    for (std::size_t index = 0; index < ports_.size(); ++index) {
      Port& port = ports_[index];
      const Duration left = port.lease_end - now_;
      if (left <= Duration() || port.lease_end < port.granted_until + port.lease / 8) continue;
      port.granted_until = port.lease_end;
      const auto margin_for_clocks = left / 32;
      socket_.send(encode(ToAgent::kLease, {index, clock_us + whole_us(left - margin_for_clocks)}));
    }
  }

  const Fabric& fabric_;
  TorId self_;
  AgentSocket socket_;
  CounterSteps steps_;
  DrainSet drained_;
  std::vector<Port> ports_;
  Time started_at_;
  Duration longest_lease_;
  Duration inherited_lease_;  // The longest that earlier processes granted.
  Duration recorded_lease_ = inherited_lease_;
  std::uint64_t last_circuit_;
  bool had_agent_;  // In this boot or an earlier one.
  Time now_ = kLongAgo;
  Time read_before_ = kLongAgo;  // What is read from the agent now was sent after this.
  Time heard_at_ = kLongAgo;
  bool greeted_ = false;
  std::optional<std::uint64_t> agent_clock_;  // In its last Demand.
  bool asked_ = false;                        // A Demand has come since leases were last granted.
  Bytes queued_;
  ByteCounter dropped_;
  std::vector<BadPackets> bad_packets_;
};

}  // namespace

std::unique_ptr<TorDriver> make_outside_driver(const Site& site, TorId self, AgentSocket socket,
                                               ArrivalListener& arrivals, const Boot& boot) {
  return std::make_unique<OutsideDriver>(site, self, std::move(socket), arrivals, boot);
}

}  // namespace heliostat
