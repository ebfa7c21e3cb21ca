// The bytes of one gRPC connection, with or without TLS.
#pragma once

#include <openssl/ssl.h>

#include "drivers/gnmi/transport.h"
#include "runtime/cluster/openssl.h"
#include "runtime/system/event_loop.h"

namespace heliostat {

enum class GrpcSide : std::uint8_t { kClient, kServer };

// Null if the endpoint has no TLS. It holds the endpoint's credentials, and the name that a server must have.
using GrpcTls = Owned<SSL_CTX, SSL_CTX_free>;
Result<GrpcTls> make_grpc_tls(const GnmiEndpoint& endpoint, GrpcSide side);

// TLS works on memory, so a turn costs one system call to read and one to write, with it or without.
class GrpcSocket {
 public:
  // `on_ready` is called when there is input, or room for what write() has left.
  GrpcSocket(EventLoop& loop, Descriptor socket, GrpcSide side, SSL_CTX* tls, EventLoop::Callback on_ready);

  // Gives `take` what has come, in parts. Fails once the connection has, or if `take` does.
  Result<> read(const std::function<Result<>(std::string_view)>& take);
  void add(std::string_view bytes) { (tls_ ? plain_ : wire_).append(bytes); }
  // Sends as much of what was added as the kernel takes. If the connection is broken, read() says so.
  void write();
  [[nodiscard]] std::size_t unsent() const { return plain_.size() + wire_.size(); }

 private:
  Result<> decrypt(std::string_view sealed, std::span<char> buffer,
                   const std::function<Result<>(std::string_view)>& take);

  int socket_;
  EventLoop::Watch watch_;
  Owned<SSL, SSL_free> tls_;
  bool trusted_ = false;  // The handshake has passed every check. Until then, nothing is read or sent.
  std::string plain_;     // Waits to be encrypted.
  std::string wire_;
};

}  // namespace heliostat
