// Helpers for tests that drive one node by hand.
#pragma once

#include <vector>

#include "protocol/node.h"

namespace heliostat {

inline constexpr Time kStart = Time(1000s);

// 8 ToRs on 2 hosts. Spine 0 is static, 1 a rotor, 2 and 3 demand-aware.
inline Fabric tiny_fabric() {
  Fabric fabric;
  fabric.tors = 8;
  fabric.statics.spines = 1;
  fabric.rotors.spines = 1;
  fabric.demand_aware.spines = 2;
  return fabric;
}
inline constexpr Layout kTinyLayout{.tors = 8, .hosts = 2, .collectors = 2};

// Removes and returns the messages of one type that are bound for `to`.
template <class T>
std::vector<T> take_sent(Outbox& out, NodeId to) {
  std::vector<T> taken;
  std::erase_if(out.messages, [&](Envelope& envelope) {
    T* message = std::get_if<T>(&envelope.message);
    if (message == nullptr || envelope.peer != to) return false;
    taken.push_back(std::move(*message));
    return true;
  });
  return taken;
}

// Drives a node as a runtime would, on a clock that the test moves.
class Driver {
 public:
  explicit Driver(std::unique_ptr<Node> node) : node_(std::move(node)), due_(node_->tick(now, out)) {}

  void deliver(NodeId from, Message message) {
    node_->receive(now, from, std::move(message), out);
    due_ = node_->tick(now, out);
  }
  void disconnect(NodeId peer) {
    node_->disconnected(now, peer);
    due_ = node_->tick(now, out);
  }
  void size_packets(NodeId peer, std::size_t bytes) { node_->sized_packets(peer, bytes); }
  // Makes durable what the node has asked to keep.
  void sync_store() {
    for (const KeptPart part : all_values<KeptPart>()) {
      if (const std::optional<std::string> bytes = std::exchange(out.keep[part], {}))
        node_->kept(now, part, *bytes);
    }
  }
  void wait(Duration span) {
    const Time end = now + span;
    while (due_ <= end) {
      now = std::max(now, due_);
      due_ = node_->tick(now, out);
    }
    now = end;
  }
  Record record() {
    deliver({}, RecordRequest{});
    return take_sent<Record>(out, {}).at(0);
  }

  Time now = kStart;
  Outbox out;

 private:
  std::unique_ptr<Node> node_;
  Time due_;
};

}  // namespace heliostat
