// A whole cluster in virtual time that carries traffic over links which a test can cut.
#pragma once

#include "control/operator/path_view.h"
#include "emulation/feeders/feeder.h"
#include "sim/operating.h"

namespace heliostat::operating {

inline NodeId host(int id) { return node_of(HostId(id)); }

// 16 ToRs on 4 hosts. Spines 0 and 1 are static, 2 and 3 rotors, and 4 and 5 demand-aware.
inline Fabric two_of_each_kind() {
  Fabric fabric = fabric_with(3);
  fabric.tors = 16;
  fabric.statics.spines = fabric.rotors.spines = 2;
  return fabric;
}

class Carrying : public Operating {
 protected:
  struct Stream {
    int src = 0;
    int dst = 0;
    Rate rate;
  };
  struct Fate {
    Bytes delivered;
    Bytes by_circuit;
    Bytes by_rotor;
    Bytes dropped;
  };

  explicit Carrying(const Fabric& fabric = two_of_each_kind()) : Operating(fabric, 4) {}

  void send(const std::vector<Stream>& streams, Duration span = 30s) {
    std::vector<TraceRow> rows;
    rows.reserve(streams.size());
    for (const auto& [src, dst, rate] : streams)
      rows.push_back({0s, span, rate * span, rows.size() + 2, TorId(src), dst < 0 ? kAllTors : TorId(dst)});
    const Trace trace = Trace::from_rows(rows, site_.fabric.tors).value();
    for (const HostId id : site_.layout.all_hosts()) {
      simulator_.add({Role::kClient, ++clients_}, [this, trace, id](const Boot& boot) {
        return std::make_unique<Feeder>(
            site_, id, trace.rows(site_.layout.first_tor(id), site_.layout.end_tor(id)), boot.now + 10ms);
      });
    }
  }
  // Between every pair, and spread evenly.
  void send_everywhere() {
    std::vector<Stream> streams;
    for (int src = 0; src < 16; ++src) {
      for (int dst = -1; dst < 16; ++dst) {
        if (src != dst) streams.push_back({src, dst, gbps(1)});
      }
    }
    send(streams);
  }
  void cut(NodeId one, NodeId other) { conditions_.cut.insert({{one, other}, {other, one}}); }

  // Of all bytes so far, by the hosts and switches that run.
  Fate totals() {
    Fate fate;
    for (const NodeId node : switches_and_hosts(site_)) {
      if (simulator_.node(node) == nullptr) continue;
      const Ledger ledger = ask<Record>(node, RecordRequest{.events = false}).ledger;
      for (const ByteCounter bytes : ledger.delivered.items) fate.delivered += bytes - ByteCounter();
      for (const ByteCounter bytes : ledger.dropped.items) fate.dropped += bytes - ByteCounter();
      fate.by_circuit += ledger.delivered[Path::kCircuit] - ByteCounter();
      for (const Path path : {Path::kRotorDirect, Path::kRotorRelayed})
        fate.by_rotor += ledger.delivered[path] - ByteCounter();
    }
    return fate;
  }
  Fate since(const Fate& before) {
    const Fate now = totals();
    return {now.delivered - before.delivered, now.by_circuit - before.by_circuit,
            now.by_rotor - before.by_rotor, now.dropped - before.dropped};
  }
  Fate during(Duration span) {
    const Fate before = totals();
    wait(span);
    return since(before);
  }
  void expect_no_loss_once_noticed() {
    wait(2 * site_.fabric.control.quiet_after);
    const Fate fate = during(1500ms);
    EXPECT_GT(fate.delivered, Bytes());
    EXPECT_EQ(fate.dropped.value, 0);
  }

  std::pair<NodeId, ControllerStatus> leader() {
    for (const NodeId id : replicas_) {
      ControllerStatus status = ask<OperatorReply>(id, OperatorRequest{.body = ShowStatus{}}).status.value();
      if (status.leading) return {id, std::move(status)};
    }
    throw std::runtime_error("no replica leads");
  }
};

}  // namespace heliostat::operating
