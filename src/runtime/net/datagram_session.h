#pragma once

#include <openssl/ssl.h>
#include <sys/socket.h>

#include <optional>
#include <span>
#include <string>

#include "base/ids.h"
#include "runtime/cluster/openssl.h"

namespace heliostat {

// Starts a datagram, in the clear but authenticated. Little-endian on the wire, as in memory.
struct [[gnu::packed]] DatagramHeader {
  std::uint32_t host = 0;    // The sender.
  std::uint64_t number = 0;  // Counts from 1 in each session.
};

// Protects the datagrams that go beside one TLS connection, from the side that dialled to the other, with
// ChaCha20-Poly1305. The key is exported from the connection, and so ends with it. The header is the nonce.
// Unlike AES-GCM, this cipher needs no new key before its nonces run out, which 64 bits do not.
class DatagramSession {
 public:
  static constexpr std::size_t kTagBytes = 16;
  static constexpr std::size_t kOverheadBytes = sizeof(DatagramHeader) + kTagBytes;

  // The handshake must be over. Null unless the socket is a connected TCP socket.
  static std::unique_ptr<DatagramSession> create(SSL& tls, int socket);

  // For the side that dialled. Replaces the contents of `datagram`.
  void seal(HostId self, std::string_view text, std::string& datagram);
  // For the other side. Decrypts in place. Nothing, unless it is genuine and newer than all before it.
  std::optional<std::string_view> open(std::span<char> datagram);

  // The other end of the connection.
  [[nodiscard]] const sockaddr_storage& peer_address() const { return peer_address_; }

 private:
  DatagramSession() = default;
  // In place. Encrypting writes the tag, and decrypting checks it.
  bool run_cipher(std::span<char> datagram);

  Owned<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> cipher_;
  bool sending_ = false;
  std::uint64_t last_number_ = 0;
  sockaddr_storage peer_address_{};
};

// Nothing if the datagram is too short to have been sealed.
std::optional<DatagramHeader> datagram_header(std::span<const char> datagram);

}  // namespace heliostat
