// A demand-aware switch, with the test playing the leader and two hosts. Host 0 has ToRs 0 to 3.
#pragma once

#include <gmock/gmock.h>

#include "emulation/switch/switch_node.h"
#include "support/driver.h"

namespace heliostat::handshake {

using Pair = std::pair<int, int>;

inline constexpr SpineId kSpine{2};
inline constexpr Incarnation kSwitchBoot{100};
inline constexpr NodeId kLeader = node_of(ReplicaId(0));

class Handshake : public testing::Test {
 protected:
  explicit Handshake(Fabric fabric = tiny_fabric()) : site_(std::move(fabric), kTinyLayout) {}

  void SetUp() override {
    switch_.wait(site_.fabric.control.lease_at_switch());
    open(0);
    open(1);
    command({}, true);
  }

  void open(int host, int boot = 1) {
    hosts_[host] = {.sender = Incarnation(boot), .session = hosts_[host].session + 1};
    send(host, {});
    hosts_[host].receiver = kSwitchBoot;
  }

  void send(int host, Uplink uplink) {
    uplink.header = hosts_[host];
    uplink.header.host_time = switch_.now;
    ++hosts_[host].sequence;
    hosts_[host].bytes_before += uplink.traffic.bytes();
    switch_.deliver(node_of(HostId(host)), std::move(uplink));
  }

  void command(const std::vector<Pair>& pairs, bool whole = false, bool blackout = false) {
    SwitchCommand next{Token(1), kSwitchBoot, {epoch_.next(), Token(1)}, epoch_, whole, blackout};
    epoch_ = epoch_.next();
    for (const auto& [src, dst] : pairs) next.changes.push_back({kSpine, TorId(src), TorId(dst)});
    switch_.deliver(kLeader, next);
  }

  void keep_alive(int host, Duration span) {
    for (; span > 0s; span -= 10ms) {
      send(host, {});
      switch_.wait(10ms);
    }
  }

  void light(const std::vector<Pair>& pairs) {
    command(pairs);
    switch_.wait(10ms);
    confirmed();
  }

  void read_downlinks() {
    for (const int host : {0, 1}) {
      for (const Downlink& down : take_sent<Downlink>(switch_.out, node_of(HostId(host)))) {
        for (const Confirmation& c : down.confirmations) {
          confirmed_.emplace_back(c.src.value, c.dst.value);
          last_times_ = c.times;
        }
        std::ranges::copy(down.release_requests, std::back_inserter(recalls_[host]));
      }
    }
  }
  std::vector<Pair> confirmed() {
    read_downlinks();
    return std::exchange(confirmed_, {});
  }
  // Answers the host's release requests, and returns how many there were.
  std::size_t release(int host) {
    read_downlinks();
    const std::size_t count = recalls_[host].size();
    send(host, {.releases = std::exchange(recalls_[host], {})});
    return count;
  }
  void send_frame(int src, int dst) {
    Uplink uplink;
    uplink.traffic.circuit_frames.push_back(
        {.src = TorId(src), .dst = TorId(dst), .epoch = epoch_, .bytes = Bytes(3000), .span = 1us});
    send(src / 4, std::move(uplink));
  }
  std::uint64_t dark_packets() { return switch_.record().ledger.dark_link_packets; }

  Site site_;
  Driver switch_{make_switch(site_, kSpine, {kStart, kSwitchBoot})};
  std::array<LinkHeader, 2> hosts_;
  std::array<std::vector<PortEpoch>, 2> recalls_;
  std::vector<Pair> confirmed_;
  MoveTimes last_times_;
  Epoch epoch_;
};

}  // namespace heliostat::handshake
