// A cluster's folder, and nodes on real loopback sockets that a test steps by hand.
#pragma once

#include <gmock/gmock.h>

#include <list>
#include <numeric>
#include <thread>

#include "deploy/placement.h"
#include "runtime/runtime.h"

namespace heliostat {

inline constexpr NodeId kHost{Role::kTor, 0};
inline constexpr NodeId kOtherHost{Role::kTor, 1};
inline constexpr NodeId kSwitch{Role::kSwitch, 0};
inline constexpr NodeId kCollector{Role::kCollector, 0};
inline constexpr NodeId kClient{Role::kClient};

template <class T>
T must(Result<T> result) {
  if (!result) throw std::runtime_error(result.error().message);
  return *std::move(result);
}

template <class T>
std::string error_of(const Result<T>& result) {
  return result ? "no error" : result.error().message;
}

inline Fabric small_fabric() {
  Fabric fabric;
  fabric.tors = 8;
  fabric.statics.spines = fabric.rotors.spines = fabric.demand_aware.spines = 2;
  return fabric;
}

// A message between a host and a switch that carries a number.
template <class Link>
Link numbered(std::uint64_t sequence) {
  return {.header = {.sender = Incarnation(1), .receiver = Incarnation(1), .sequence = sequence}};
}

class FolderTest : public testing::Test {
 protected:
  FolderTest() {
    std::string pattern = std::filesystem::temp_directory_path() / "heliostat-test-XXXXXX";
    folder_ = mkdtemp(pattern.data());
  }
  ~FolderTest() override { std::filesystem::remove_all(folder_); }

  std::filesystem::path write(const std::string& name, std::string_view text) {
    must(replace_whole_file(folder_ / name, text, kPublicFile));
    return folder_ / name;
  }

  std::filesystem::path folder_;
};

// A transport, and all that it has handed over.
struct Endpoint {
  Endpoint(const Cluster& cluster, NodeId id, Connections connections = Connections::kAll)
      : transport(must(Transport::create(loop, cluster, id, Permission::kOperate, connections))) {
    transport->handlers.message = [this](NodeId from, Message message) {
      heard.push_back({from, std::move(message)});
    };
    transport->handlers.disconnected = [this](NodeId peer) { lost.push_back(peer); };
  }

  void step() {
    loop.wait(Time());
    transport->serve_bulk(BulkShare::kAll);
    transport->flush(clock_now());
  }
  [[nodiscard]] NetCounters counters() const { return transport->usage().net; }

  template <class Link>
  [[nodiscard]] std::vector<std::uint64_t> numbers_from(NodeId peer) const {
    std::vector<std::uint64_t> numbers;
    for (const auto& [from, message] : heard) {
      if (from == peer) numbers.push_back(std::get<Link>(message).header.sequence);
    }
    return numbers;
  }

  EventLoop loop;
  std::unique_ptr<Transport> transport;
  std::vector<Envelope> heard;
  std::vector<NodeId> lost;
  bool paused = false;
};

class NetworkTest : public FolderTest {
 protected:
  // With the usual lease, no message is given up, however slowly a test runs.
  explicit NetworkTest(std::uint32_t gateways = 0, Duration lease = 60s) {
    Fabric fabric = small_fabric();
    if (gateways > 0) fabric.control.lease = lease;
    placed_ = must(place_locally(fabric, {fabric.tors, 4, 1}));
    for (std::uint32_t index = 0; index < gateways; ++index) {
      const std::uint16_t port = placed_.ports.emplace_back(must(reserve_port())).port;
      placed_.roster.members.push_back(
          {.id = {Role::kGateway, index}, .address = {std::string(kLoopback), port}});
    }
    cluster_ = must(create_cluster(folder_ / "cluster", fabric, placed_.roster));
  }

  // The cluster must outlive the test body.
  Endpoint& start(NodeId id, const Cluster& cluster) { return endpoints_.emplace_back(cluster, id); }
  Endpoint& start(NodeId id) { return start(id, cluster_); }
  void kill(const Endpoint& victim) {
    endpoints_.remove_if([&](const Endpoint& endpoint) { return &endpoint == &victim; });
  }

  // Steps every endpoint until the condition holds. The limit is only there to end a failing test.
  [[nodiscard]] bool eventually(const std::function<bool()>& holds) {
    for (const Time deadline = clock_now() + 60s; clock_now() < deadline;
         std::this_thread::sleep_for(200us)) {
      for (Endpoint& endpoint : endpoints_) {
        if (!endpoint.paused) endpoint.step();
      }
      if (holds()) return true;
    }
    return false;
  }

  // Sends uplinks numbered 0 until one arrives, and then forgets them.
  void connect(Endpoint& host, Endpoint& spine) {
    ASSERT_TRUE(eventually([&] {
      host.transport->send(kSwitch, numbered<Uplink>(0));
      return !spine.heard.empty();
    }));
    host.transport->send(kSwitch, numbered<Uplink>(1));
    ASSERT_TRUE(
        eventually([&] { return std::get<Uplink>(spine.heard.back().message).header.sequence == 1; }));
    spine.heard.clear();
    spine.lost.clear();
    host.lost.clear();
  }

  LocalPlacement placed_;
  Cluster cluster_;
  Cluster other_cluster_;
  std::list<Endpoint> endpoints_;
};

inline std::vector<std::uint64_t> first_numbers(std::uint64_t count) {
  std::vector<std::uint64_t> numbers(count);
  std::iota(numbers.begin(), numbers.end(), 0);
  return numbers;
}

}  // namespace heliostat
