#pragma once

#include "runtime/net/mesh.h"

namespace heliostat {

// Whether a process of this role sends or takes reports as datagrams.
bool uses_datagrams(const ControlSettings& control, Role role);

// Carries hosts' reports over UDP, beside the mesh's connections and under keys drawn from them. A report
// arrives at most once and never after a newer one, but may be lost without notice. Belongs to its loop's
// thread.
class DatagramPort {
 public:
  using Deliver = std::function<void(NodeId from, std::string_view encoded)>;

  // The host must be numeric. The loop and the mesh outlive the port.
  static Result<std::unique_ptr<DatagramPort>> open(EventLoop& loop, const Address& address, NodeId self,
                                                    Mesh& mesh, Deliver deliver);

  // False if the message must go on the stream: it is no report, is too large, has no TCP connection to go
  // beside, or the kernel did not take it.
  bool send(NodeId to, const Message& message);
  void add_to(NetCounters& counters) const;

 private:
  DatagramPort(EventLoop& loop, Descriptor socket, NodeId self, Mesh& mesh, Deliver deliver);
  void receive();
  void take(std::span<char> datagram);

  int socket_;
  EventLoop::Watch watch_;
  NodeId self_;
  Mesh& mesh_;
  Deliver deliver_;
  std::string text_;
  std::string datagram_;
  PacketCounts packets_;
  std::uint64_t accepted_ = 0;
  std::uint64_t bytes_in_ = 0;
  std::uint64_t bytes_out_ = 0;
};

}  // namespace heliostat
