#pragma once

#include <optional>
#include <string>

#include "runtime/net/counters.h"
#include "runtime/net/frame.h"
#include "runtime/net/ring_pair.h"
#include "runtime/net/tls.h"
#include "runtime/system/event_loop.h"

namespace heliostat {

// Frames over TLS over one socket. Never blocks. After any error, destroy it.
//
// On a private socket (see is_private()), TLS only proves who the two ends are, and frames then go as they
// are.
//
// OpenSSL reads from the socket straight into its own buffer. What it writes is gathered here, so that any
// number of records take one system call.
class Connection {
 public:
  // Each side replaces its key after sending this many TLS records, which hold about 1 GiB at most.
  static constexpr std::size_t kRecordsPerKey = 1 << 16;

  Connection(EventLoop& loop, Descriptor socket, const TlsContext& tls, bool dialling, NetCounters& counters);
  ~Connection();

  // The loop calls this when it is time to call exchange(). It may replace itself, or destroy the connection.
  void on_ready(EventLoop::Callback callback) { on_ready_ = std::move(callback); }

  [[nodiscard]] int socket() const { return socket_; }

  // Before the first exchange(), if this end dials.
  void introduce_as_emulator() { dial_as_emulator(*session_); }
  // Takes the handshake as far as it can go, and sends what was waiting for room.
  Result<> exchange();
  // Empty until the handshake is over.
  [[nodiscard]] const std::optional<Holder>& peer() const { return peer_; }
  // Moves the frames of a private socket to shared memory. Both ends must call it, or neither, right after
  // the handshake.
  void share_memory(EventLoop& loop);

  // After exchange(): the next whole frame, valid until the next call, or nothing if it has yet to arrive.
  Result<std::optional<Frame>> next_frame();

  // Whole frames, after the handshake. What the socket has no room for is kept.
  Result<> send(std::string_view frames);
  [[nodiscard]] std::size_t unsent_bytes() const { return output_.size() - output_sent_; }

  // Sets the least wait before a lost packet is sent again.
  void resend_after(Duration wait) const;

  // Brings the packets in `counters` up to date.
  void count_packets();

 private:
  static const BIO_METHOD* bio_method();
  std::size_t read_socket(char* into, std::size_t room);
  Result<std::size_t> read_plain(std::span<char> into);
  Result<std::size_t> read_before_ring(std::span<char> into);
  std::size_t count_read(std::size_t count, std::size_t room);
  Result<std::size_t> write_some(std::string_view bytes);
  Result<> write_socket();
  Result<> shake_hands();
  Result<> encrypt(std::string_view frames);
  Result<bool> read_more();
  // After a TLS call that made no progress. Succeeds if it only needs more input.
  Result<> check_stall();

  int socket_;
  bool private_;
  EventLoop::Callback on_ready_;
  EventLoop::Watch watch_;
  const TlsContext& tls_;
  NetCounters& counters_;
  TlsSession session_;
  std::optional<Holder> peer_;
  std::size_t records_under_key_ = 0;
  PacketCounts packets_;
  std::optional<RingPair> rings_;
  bool reads_ring_ = false;  // All that the peer wrote to the socket has been read.
  bool writes_ring_ = false;

  std::size_t read_allowance_ = 0;  // Bytes that may still be read before the loop's next turn.
  std::optional<Error> read_error_;
  std::string input_;  // Plain text, of which [input_begin_, input_end_) is waiting.
  std::size_t input_begin_ = 0;
  std::size_t input_end_ = 0;
  std::string output_;  // Cipher text.
  std::size_t output_sent_ = 0;
};

// Empties a buffer, and gives back its memory if a rare, large message has swollen it.
void recycle(std::string& buffer);

}  // namespace heliostat
