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
    if (last_frames_[host].sender != Incarnation(boot)) last_frames_[host] = {Incarnation(boot), kSwitchBoot};
    send_traffic(host, {});
  }

  void send(int host, Uplink uplink) {
    uplink.header = hosts_[host];
    uplink.header.host_time = switch_.now;
    ++hosts_[host].sequence;
    switch_.deliver(node_of(HostId(host)), std::move(uplink));
  }

  void command(const std::vector<Pair>& pairs, bool whole = false, bool blackout = false) {
    SwitchCommand next{Token(1), kSwitchBoot, {epoch_.next(), Token(1)}, epoch_, whole, blackout};
    next.earlier_lease = earlier_lease_;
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
          last_intake_ = c.intake;
          grants_[c.src.value] = c.grant;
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
  void send_traffic(int host, Traffic traffic) {
    Frames& frames = last_frames_[host];
    ++frames.sequence;
    frames.bytes_before += std::exchange(frames.traffic, std::move(traffic)).bytes();
    switch_.deliver(node_of(HostId(host)), frames);
  }
  // Two packets, in the microsecond before now, under the ToR's last grant.
  CircuitFrame frame(int src, int dst) {
    read_downlinks();
    return {TorId(src), TorId(dst), grants_[src], Bytes(3000), switch_.now - 1us, 1us};
  }
  void send_frame(const CircuitFrame& frame) {
    send_traffic(frame.src.value / 4, {.circuit_frames = {frame}});
  }
  void send_frame(int src, int dst) { send_frame(frame(src, dst)); }
  std::uint64_t dark_packets() { return switch_.record().ledger.dark_link_packets; }

  Site site_;
  Driver switch_{make_switch(site_, kSpine, {kStart, kSwitchBoot})};
  std::array<LinkHeader, 2> hosts_;
  std::array<std::vector<PortGrant>, 2> recalls_;
  std::vector<Pair> confirmed_;
  std::array<GrantId, 8> grants_;  // The last that each ToR has read.
  std::array<Frames, 2> last_frames_;
  MoveTimes last_times_;
  Intake last_intake_;
  Epoch epoch_;
  Duration earlier_lease_{};
};

}  // namespace heliostat::handshake
