#include "runtime/net/datagram_port.h"

#include <netdb.h>

#include "runtime/system/log.h"

namespace heliostat {
namespace {

constexpr std::size_t kMaxDatagramBytes = kMaxDatagramReportBytes + DatagramSession::kOverheadBytes;
static_assert(kMaxDatagramBytes + 48 <= 1500, "with UDP and IPv6 headers, it must fit an Ethernet packet");
// The kernel doubles it, and charges about 2 KiB a datagram: room for some 4,000 at once.
constexpr int kReceiveBufferBytes = 4 << 20;
constexpr int kMostDatagramsPerTurn = 512;

Result<Descriptor> bind_udp(const Address& address) {
  const addrinfo hints{.ai_flags = AI_NUMERICHOST | AI_NUMERICSERV, .ai_socktype = SOCK_DGRAM};
  addrinfo* found = nullptr;
  if (const int error =
          getaddrinfo(address.host.c_str(), std::to_string(address.port).c_str(), &hints, &found))
    return failed("cannot bind UDP to {}: {}", address.text(), gai_strerror(error));
  const Owned<addrinfo, freeaddrinfo> local(found);
  Descriptor socket(::socket(local->ai_family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (socket.get() < 0 || bind(socket.get(), local->ai_addr, local->ai_addrlen) != 0)
    return system_failure("bind UDP to", address.text());
  return socket;
}

// Returns the size that the kernel allowed.
int widen_receive_buffer(int socket) {
  int doubled = 0;
  socklen_t size = sizeof doubled;
  setsockopt(socket, SOL_SOCKET, SO_RCVBUF, &kReceiveBufferBytes, sizeof kReceiveBufferBytes);
  getsockopt(socket, SOL_SOCKET, SO_RCVBUF, &doubled, &size);
  return doubled / 2;
}

}  // namespace

bool uses_datagrams(const ControlSettings& control, Role role) {
  return control.report_datagrams && (role == Role::kTor || role == Role::kCollector ||
                                      (role == Role::kController && control.urgent_to_leader));
}

Result<std::unique_ptr<DatagramPort>> DatagramPort::open(EventLoop& loop, const Address& address, NodeId self,
                                                         Mesh& mesh, Deliver deliver) {
  Descriptor socket = HELIO_TRY(bind_udp(address));
  if (self.role != Role::kTor && widen_receive_buffer(socket.get()) < kReceiveBufferBytes)
    log_line(self.name(), fmt::format("bursts of reports may be lost: net.core.rmem_max is under {}",
                                      kReceiveBufferBytes));
  return std::unique_ptr<DatagramPort>(
      new DatagramPort(loop, std::move(socket), self, mesh, std::move(deliver)));
}

DatagramPort::DatagramPort(EventLoop& loop, Descriptor socket, NodeId self, Mesh& mesh, Deliver deliver)
    : socket_(socket.get()),
      watch_(loop, std::move(socket), [this] { receive(); }),
      self_(self),
      mesh_(mesh),
      deliver_(std::move(deliver)) {}

bool DatagramPort::send(NodeId to, const Message& message) {
  if (self_.role != Role::kTor || !std::holds_alternative<Reports>(message)) return false;
  DatagramSession* session = mesh_.datagrams(to);
  if (session == nullptr) return false;
  text_.clear();
  encode_message(message, text_);
  if (text_.size() > kMaxDatagramReportBytes) return false;
  session->seal(HostId(self_.index), text_, datagram_);
  const sockaddr_storage& peer = session->peer_address();
  if (sendto(socket_, datagram_.data(), datagram_.size(), 0, reinterpret_cast<const sockaddr*>(&peer),
             sizeof peer) < 0)
    return false;
  ++packets_.out;
  bytes_out_ += datagram_.size();
  return true;
}

void DatagramPort::receive() {
  std::array<char, kMaxDatagramBytes> buffer{};  // A longer datagram is cut, and then fails its check.
  for (int count = 0; count < kMostDatagramsPerTurn; ++count) {
    const ssize_t size = recv(socket_, buffer.data(), buffer.size(), 0);
    if (size < 0) return;
    take(std::span(buffer).first(static_cast<std::size_t>(size)));
  }
}

void DatagramPort::take(std::span<char> datagram) {
  ++packets_.in;
  bytes_in_ += datagram.size();
  const std::optional<DatagramHeader> header = datagram_header(datagram);
  if (!header) return mesh_.refuse(Refusal::kMalformed);
  const NodeId from{Role::kTor, header->host};
  DatagramSession* session = mesh_.datagrams(from);
  if (session == nullptr) return mesh_.refuse(Refusal::kHandshake);
  const std::optional<std::string_view> text = session->open(datagram);
  if (!text) return mesh_.refuse(Refusal::kMalformed);
  ++accepted_;
  deliver_(from, *text);
}

void DatagramPort::add_to(NetCounters& counters) const {
  counters.packets += packets_;
  counters.datagrams += {accepted_, packets_.out};
  counters.frames_in += packets_.in;
  counters.frames_out += packets_.out;
  counters.reads += packets_.in;
  counters.writes += packets_.out;
  counters.bytes_in += bytes_in_;
  counters.bytes_out += bytes_out_;
}

}  // namespace heliostat
