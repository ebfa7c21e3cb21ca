#include "data_plane/rig.h"

#include <deque>

#include "base/check.h"
#include "emulation/data_plane/allotment.h"
#include "emulation/switch/grant_audit.h"
#include "emulation/switch/optics.h"

namespace heliostat {
namespace {

constexpr Incarnation kRigBoot{1};
constexpr NodeId kPinger{Role::kClient, 0};

NodeId feeder_id(std::size_t index) { return {Role::kClient, static_cast<std::uint16_t>(index + 1)}; }

}  // namespace

TraceRow stream(int src, TorId dst, Rate rate, Duration duration, Duration start) {
  return {.start = start, .duration = duration, .bytes = rate * duration, .src = TorId(src), .dst = dst};
}

TraceRow flow(int src, int dst, Bytes bytes, Duration start) {
  return {.start = start, .bytes = bytes, .src = TorId(src), .dst = TorId(dst)};
}

struct Rig::Host final : UplinkPorts, ArrivalListener {
  Host(Rig& owner, HostId host)
      : rig(owner),
        id(host),
        plane(rig.site_, id, {rig.now_, kRigBoot}, *this, *this, rig.ledger_, rig.events_) {}

  [[nodiscard]] const Outages& outages() const override { return rig.announced_; }
  [[nodiscard]] const Outages& failures() const override { return rig.failures_; }
  [[nodiscard]] ClockOffset clock(SpineId /*spine*/) const override { return offset; }
  [[nodiscard]] Time now() const { return rig.now_ + ahead; }
  Traffic& traffic_for(SpineId spine) override { return pending[spine]; }
  // A pair that the step before named, and this one does not, is recorded with no bytes.
  void arrived(TorId src, Time start, Time end, std::span<const ArrivalRun> runs) override {
    std::map<TorId, Bytes> told;
    for (const ArrivalRun& run : std::exchange(last_runs[src], {runs.begin(), runs.end()}))
      told[run.dst] = {};
    for (const ArrivalRun& run : runs) told[run.dst] = run.bytes;
    for (const auto& [dst, bytes] : told)
      rig.runs_.push_back(
          {src, dst, bytes, start - rig.trace_start_, end - rig.trace_start_, rig.now_ - rig.trace_start_});
  }

  Rig& rig;
  HostId id;
  std::deque<Feeder> feeders;
  DataPlane plane;
  std::map<SpineId, Traffic> pending;
  std::map<TorId, std::vector<ArrivalRun>> last_runs;
  Time feeder_due;
  Time due;
  Duration ahead{};
  ClockOffset offset;
  bool halted = false;
};

struct Rig::Spine final : DownlinkPorts {
  Spine(Rig& rig, SpineId spine)
      : id(spine),
        optics(rig.site_.fabric),
        audit(rig.site_, kRigBoot, optics, rig.ledger_),
        crossbar(rig.site_, id, *this, rig.ledger_) {}

  Traffic& traffic_for(HostId host) override { return pending[host]; }

  SpineId id;
  Optics optics;
  GrantAudit audit;
  std::map<TorId, GrantId> grants;
  std::uint32_t grants_given = 0;
  Crossbar crossbar;
  std::map<HostId, Traffic> pending;
  Time due;
};

Rig::Rig(const Fabric& fabric, std::vector<TraceRow> rows, std::size_t hosts)
    : site_(fabric, {fabric.tors, std::min(hosts, fabric.tors)}),
      trace_start_(ReadSchedule(site_, HostId(0)).turn_after(TorId(0), Time(1000s))),
      dead_(no_outages(fabric)) {
  for (const HostId host : site_.layout.all_hosts()) hosts_.push_back(std::make_unique<Host>(*this, host));
  for (const SpineId spine : site_.switches()) spines_.push_back(std::make_unique<Spine>(*this, spine));
  feed(std::move(rows), trace_start_);
  run_until(0ns);
}

void Rig::feed(std::vector<TraceRow> rows, Time start) {
  for (TraceRow& row : rows) {
    row.line = next_line_++;
    if (row.dst == kAllTors) lines_to_all_.insert(row.line);
  }
  const Trace trace = Trace::from_rows(rows, site_.fabric.tors).value();
  offered_ += trace.bytes();
  for (const auto& host : hosts_) {
    auto own = trace.rows(site_.layout.first_tor(host->id), site_.layout.end_tor(host->id));
    host->feeders.emplace_back(site_, host->id, std::move(own), start, host->feeders.size(), 0s);
    host->feeder_due = now_;
  }
}

Duration Rig::replay(std::vector<TraceRow> rows) {
  for (const auto& host : hosts_) host->feeders.clear();
  next_line_ = 1;
  lines_to_all_.clear();
  return replay_beside(std::move(rows));
}

Duration Rig::replay_beside(std::vector<TraceRow> rows) {
  feed(std::move(rows), now_ + 1ms);
  return now_ + 1ms - trace_start_;
}

Rig::~Rig() = default;

void Rig::run_until(Duration until) {
  while (next_due() <= trace_start_ + until) tick();
  now_ = trace_start_ + until;
}

void Rig::drain() {
  while (next_due() != kNever) tick();
}

Result<PingReply> Rig::ping(int src, int dst, ProbeVia via) {
  pinger_.emplace(site_, PingRequest{TorId(src), TorId(dst), via, "any bytes at all", 7});
  pinger_due_ = now_;
  while (!pinger_->outcome()) tick();
  return *pinger_->outcome();
}

void Rig::connect(int index, int src, int dst) {
  const Circuit lit = circuit(index, src, dst);
  Spine& spine = *spines_[lit.spine];
  spine.optics.connect(now_ - site_.fabric.demand_aware.reconfiguration, lit.src, lit.dst);
  spine.optics.unblock(now_, lit.src);
  const HostId host = site_.layout.host_of(lit.src);
  const GrantId grant = spine.grants[lit.src] = grant_id(kRigBoot, ++spine.grants_given);
  const LinkHeader header{kRigBoot, kRigBoot, 1, 0, now_};
  spine.audit.heard(now_, host, {header});
  spine.audit.told(now_, host, {header, false, 1h, {{lit.src, lit.dst, Epoch(1), grant}}});
  hosts_[host]->plane.circuit_up(now_, lit, grant);
  hosts_[host]->due = now_;
}

void Rig::release(int index, int src, int dst) {
  const Circuit lit = circuit(index, src, dst);
  Host& host = *hosts_[site_.layout.host_of(lit.src)];
  host.plane.circuit_down(now_, lit);
  host.due = now_;
  Spine& spine = *spines_[lit.spine];
  spine.audit.heard(now_, host.id, {{kRigBoot, kRigBoot, 1, 0, now_}, {{lit.src, spine.grants[lit.src]}}});
  spine.optics.disconnect(lit.src);
}

void Rig::kill(HostId host) {
  for (const TorId tor : site_.layout.tors_of(host)) dead_.tors[tor] = true;
}

void Rig::announce_outages() {
  failures_ = dead_;
  announced_ = dead_.with(site_.fabric, drains_);
  for (const auto& host : hosts_) {
    host->plane.outages_changed(host->now());
    host->due = now_;
  }
}

void Rig::halt(HostId host) {
  kill(host);
  hosts_[host]->halted = true;
}

void Rig::set_clock(HostId host, Duration ahead) {
  hosts_[host]->ahead = ahead;
  hosts_[host]->offset = {};
  hosts_[host]->offset.note(hosts_[host]->now(), now_);
}

void Rig::jump_clock(HostId id, Duration forward) {
  Host& host = *hosts_[id];
  host.offset.note(host.now(), now_ + spines_ahead_);
  host.ahead += forward;
  host.offset.note(host.now(), now_ + spines_ahead_);
  host.due = now_;
}

void Rig::jump_spine_clocks(Duration forward) {
  for (const auto& host : hosts_) {
    host->offset.note(host->now(), now_ + spines_ahead_);
    host->offset.note(host->now(), now_ + spines_ahead_ + forward);
  }
  spines_ahead_ += forward;
}

const DataPlane& Rig::plane_of(int tor) const { return hosts_[site_.layout.host_of(TorId(tor))]->plane; }

Bytes Rig::delivered() const {
  Bytes total;
  for (const Path path : all_values<Path>()) total += delivered(path);
  return total;
}

std::map<Duration, Bytes> Rig::take_deliveries() {
  std::map<Duration, Bytes> delivered;
  for (const auto& host : hosts_) {
    for (const BytesMoved& moved : host->plane.take_bytes_moved()) {
      if (moved.at - moved.from == site_.fabric.data_plane.frame_period)
        delivered[moved.from - trace_start_] += on_all_paths(moved.delivered);
    }
  }
  return delivered;
}

Bytes Rig::dropped() const {
  Bytes total;
  for (const DropCause cause : all_values<DropCause>()) total += dropped(cause);
  return total;
}

Bytes Rig::held() const {
  Bytes total;
  for (const auto& host : hosts_) total += host->plane.held();
  for (const auto& spine : spines_) {
    total += spine->crossbar.held();
    for (const auto& [host, traffic] : spine->pending) total += traffic.bytes();
  }
  return total;
}

Bytes Rig::peak_buffer() const {
  Bytes peak;
  for (const auto& host : hosts_) {
    HostRecord record;
    host->plane.describe(true, record);
    for (const TorTotals& tor : record.tors) peak = std::max(peak, tor.peak_buffer);
  }
  return peak;
}

std::map<std::uint64_t, Duration> Rig::finish_times() const {
  Record record;
  events_.fill({}, record);
  std::map<std::uint64_t, Duration> times;
  std::map<std::uint64_t, std::vector<Time>> ends;
  for (const Event& event : record.events) {
    const auto& finished = std::get<FlowFinished>(event);
    ends[finished.flow.line].push_back(finished.at);
  }
  for (const auto& [line, of_parts] : ends) {
    const std::size_t parts =
        lines_to_all_.contains(line) ? std::min<std::size_t>(site_.fabric.tors - 1, kMostPartsOfFlow) : 1;
    HELIO_CHECK(of_parts.size() <= parts);
    if (of_parts.size() == parts) times.emplace(line, std::ranges::max(of_parts) - trace_start_);
  }
  return times;
}

std::int64_t Rig::finished_flows() const {
  Record record;
  events_.fill({.next_event = UINT64_MAX}, record);
  return static_cast<std::int64_t>(record.first_event);
}

Circuit Rig::circuit(int index, int src, int dst) const {
  return {SpineId(site_.fabric.first_spine(SpineKind::kDemandAware) + index), TorId(src), TorId(dst)};
}

Time Rig::next_due() const {
  Time due = pinger_due_;
  for (const auto& host : hosts_) {
    if (!host->halted) due = std::min({due, host->due, std::max(host->feeder_due, stalled_until_)});
  }
  for (const auto& spine : spines_) due = std::min(due, spine->due);
  return due;
}

Message Rig::through_codec(const Message& message) const {
  std::string bytes;
  encode_message(message, bytes);
  return decode_message(bytes, site_.id_limits()).value();
}

void Rig::tick() {
  now_ = std::max(now_, next_due());
  if (pinger_due_ <= now_) {
    pinger_due_ = kNever;
    serve_client(kPinger, *pinger_, pinger_due_);
  }
  for (const auto& host : hosts_) {
    if (host->halted) continue;
    if (std::max(host->feeder_due, stalled_until_) <= now_) {
      host->feeder_due = kNever;
      for (std::size_t index = 0; index < host->feeders.size(); ++index)
        serve_client(feeder_id(index), host->feeders[index], host->feeder_due);
    }
    if (host->due <= now_) tick(*host);
  }
  for (const auto& spine : spines_) {
    if (spine->due <= now_) tick(*spine);
  }
}

void Rig::tick(Host& host) {
  Outbox out;
  const Time due = host.plane.advance(host.now(), host.now());
  host.due = due == kNever ? due : due - host.ahead;
  for (auto& [spine, traffic] : std::exchange(host.pending, {})) {
    ++(traffic.bytes() > Bytes() || traffic.load_reports.empty() ? uplink_messages_ : load_messages_);
    uplink_frames_ +=
        traffic.circuit_frames.size() + traffic.rotor_frames.size() + traffic.static_frames.size();
    if (dead_.down(spine)) {
      ledger_.dropped[DropCause::kSwitchDown] += traffic.bytes();
      continue;
    }
    Frames sent = std::get<Frames>(through_codec(Frames{.sender = kRigBoot, .traffic = std::move(traffic)}));
    if (site_.fabric.kind_of(spine) == SpineKind::kDemandAware)
      spines_[spine]->audit.screen(now_, host.id, sent);
    for (const CircuitFrame& frame : sent.traffic.circuit_frames) {
      if (!frame.transit.exists()) continue;
      on_others_circuits_ += frame.bytes;
      circuit_relays_.insert(frame.dst == frame.transit.receiver ? frame.src : frame.dst);
    }
    spines_[spine]->crossbar.forward(now_, host.id, std::move(sent.traffic));
    spines_[spine]->due = now_;
  }
}

void Rig::tick(Spine& spine) {
  spine.due = spine.crossbar.advance(now_);
  for (auto& [id, traffic] : std::exchange(spine.pending, {})) {
    if (dead_.down(site_.layout.first_tor(id))) {
      ledger_.dropped[DropCause::kTorDown] += traffic.bytes();
      continue;
    }
    if (loses_answers_) traffic.load_answers.clear();
    Outbox out;
    Message sent = through_codec(Frames{.sender = kRigBoot, .traffic = std::move(traffic)});
    hosts_[id]->plane.arrive(hosts_[id]->now(), spine.id, std::get<Frames>(std::move(sent)).traffic, out);
    answer(*hosts_[id], out);
  }
}

void Rig::serve_client(NodeId client, Node& node, Time& due) {
  Outbox requests;
  due = std::min(due, node.tick(now_, requests));
  for (const Envelope& request : requests.messages) {
    const HostId host(request.peer.index);
    if (dead_.down(site_.layout.first_tor(host))) continue;
    Outbox out;
    hosts_[host]->plane.serve(hosts_[host]->now(), client,
                              std::get<IngressRequest>(through_codec(request.message)), out);
    answer(*hosts_[host], out);
  }
}

void Rig::answer(Host& host, Outbox& out) {
  host.due = now_;
  for (const Envelope& reply : out.messages) {
    Outbox unused;
    Node& client =
        reply.peer == kPinger ? static_cast<Node&>(*pinger_) : host.feeders.at(reply.peer.index - 1);
    client.receive(now_, node_of(host.id), through_codec(reply.message), unused);
    (reply.peer == kPinger ? pinger_due_ : host.feeder_due) = now_;
  }
}

}  // namespace heliostat
