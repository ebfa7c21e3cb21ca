#include "runtime/net/connection.h"

#include <sys/socket.h>

#include <cstring>

#include "base/check.h"

namespace heliostat {
namespace {

constexpr std::size_t kRecordBytes = SSL3_RT_MAX_PLAIN_LENGTH;
constexpr std::size_t kMostReadPerTurn = 256 << 10;
constexpr std::size_t kMostKeptCapacity = 2 << 20;

bool would_block() { return errno == EAGAIN || errno == EINTR; }
std::unexpected<Error> socket_failure() { return failed("{}", std::system_category().message(errno)); }

}  // namespace

void recycle(std::string& buffer) {
  buffer.clear();
  if (buffer.capacity() > kMostKeptCapacity) buffer.shrink_to_fit();
}

Connection::Connection(EventLoop& loop, Descriptor socket, const TlsContext& tls, bool dialling,
                       NetCounters& counters)
    : socket_(socket.get()),
      private_(is_private(socket_)),
      watch_(loop, std::move(socket), [this] { EventLoop::Callback{on_ready_}(); }),
      tls_(tls),
      counters_(counters),
      session_(tls.new_session(dialling)) {
  if (private_) {
    SSL_set_read_ahead(session_.get(), 0);  // What follows the handshake is not for OpenSSL.
  } else {
    tune_tcp(socket_);
  }
  BIO* bio = BIO_new(bio_method());
  HELIO_CHECK(bio != nullptr);
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(session_.get(), bio, bio);
  ++counters_.connections;
}

Connection::~Connection() {
  count_packets();
  --counters_.connections;
}

const BIO_METHOD* Connection::bio_method() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* made = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "connection");
    HELIO_CHECK(made != nullptr);
    BIO_meth_set_read_ex(made, [](BIO* bio, char* into, std::size_t room, std::size_t* count) {
      *count = static_cast<Connection*>(BIO_get_data(bio))->read_socket(into, room);
      *count > 0 ? BIO_clear_retry_flags(bio) : BIO_set_retry_read(bio);
      return *count > 0 ? 1 : 0;
    });
    BIO_meth_set_write_ex(made, [](BIO* bio, const char* bytes, std::size_t size, std::size_t* count) {
      static_cast<Connection*>(BIO_get_data(bio))->output_.append(bytes, size);
      *count = size;
      return 1;
    });
    BIO_meth_set_ctrl(made,
                      [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
    return made;
  }();
  return method;
}

std::size_t Connection::read_socket(char* into, std::size_t room) {
  if (read_allowance_ == 0) return 0;
  ++counters_.reads;
  const ssize_t result = recv(socket_, into, room, 0);
  if (result == 0) read_error_ = failed("it closed the connection").error();
  if (result < 0 && !would_block()) read_error_ = socket_failure().error();
  return count_read(static_cast<std::size_t>(std::max<ssize_t>(result, 0)), room);
}

std::size_t Connection::count_read(std::size_t count, std::size_t room) {
  counters_.bytes_in += count;
  if (private_ && count > 0) ++counters_.packets.in;
  // A short read has emptied the socket, which saves asking again.
  read_allowance_ = count < room ? 0 : read_allowance_ - std::min(read_allowance_, count);
  return count;
}

void Connection::share_memory(EventLoop& loop) {
  if (!private_) return;
  rings_.emplace(loop, socket_, output_);
  std::ignore = write_socket();  // A failure shows when the socket is next read.
}

// What a peer left in the ring is read before its end is reported.
Result<std::size_t> Connection::read_plain(std::span<char> into) {
  std::size_t count = 0;
  if (!reads_ring_) {
    count = rings_ ? HELIO_TRY(read_before_ring(into)) : read_socket(into.data(), into.size());
  } else if (watch_.take_socket_news()) {
    const std::size_t allowance = read_allowance_;
    if (read_socket(into.data(), 1) > 0) return failed("it wrote to both its socket and its ring");
    read_allowance_ = allowance;
  }
  if (reads_ring_) count = count_read(rings_->read(into), into.size());
  if (count == 0 && read_error_) return std::unexpected(*read_error_);
  return count;
}

// A peer that has begun on the ring writes no more to the socket. So if the socket is empty after that, it
// has been read to its end.
Result<std::size_t> Connection::read_before_ring(std::span<char> into) {
  const bool was_joined = rings_->joined();
  if (!HELIO_TRY(rings_->take_offer())) return 0;
  if (!was_joined && rings_->joined())
    watch_.poll(
        [this] { return rings_->has_bytes() || (writes_ring_ && unsent_bytes() > 0 && rings_->has_room()); });
  const bool begun = rings_->joined() && rings_->has_bytes();
  const std::size_t count = read_socket(into.data(), into.size());
  reads_ring_ = count == 0 && (begun || (read_error_ && rings_->joined()));
  return count;
}

Result<std::size_t> Connection::write_some(std::string_view bytes) {
  ++counters_.writes;
  const ssize_t result = writes_ring_ ? static_cast<ssize_t>(rings_->write(bytes))
                                      : ::send(socket_, bytes.data(), bytes.size(), MSG_NOSIGNAL);
  if (result < 0 && !would_block()) return socket_failure();
  const auto count = static_cast<std::size_t>(std::max<ssize_t>(result, 0));
  counters_.bytes_out += count;
  if (private_ && count > 0) ++counters_.packets.out;
  if (count < bytes.size() && !writes_ring_) watch_.await_room();
  return count;
}

Result<> Connection::write_socket() {
  if (unsent_bytes() == 0) return {};
  output_sent_ += HELIO_TRY(write_some(std::string_view(output_).substr(output_sent_)));
  if (unsent_bytes() == 0) {
    recycle(output_);
    output_sent_ = 0;
    return {};
  }
  if (output_sent_ >= unsent_bytes()) output_.erase(0, std::exchange(output_sent_, 0));
  return {};
}

Result<> Connection::check_stall() {
  if (read_error_) return std::unexpected(*read_error_);
  if (SSL_want_read(session_.get()) && ERR_peek_error() == 0) return {};
  if (ERR_peek_error() == 0) return failed("it closed the connection");
  return failed("{}", take_tls_error());
}

Result<> Connection::shake_hands() {
  ERR_clear_error();
  if (SSL_do_handshake(session_.get()) != 1) return check_stall();
  if (private_) {
    // A dialler's handshake ends before its certificate is judged. It stays with TLS for one more record,
    // which is this byte, or the alert that says why it was refused.
    char welcome = 0;
    const bool listening = SSL_is_server(session_.get()) == 1;
    if ((listening ? SSL_write(session_.get(), &welcome, 1) : SSL_read(session_.get(), &welcome, 1)) != 1)
      return check_stall();
  }
  peer_ = HELIO_TRY(tls_.identify(*session_));
  return {};
}

Result<> Connection::exchange() {
  read_allowance_ = kMostReadPerTurn;
  Result<> shaken = peer_ ? Result<>() : shake_hands();
  Result<> written = write_socket();  // After a failed handshake too: the alert tells the peer why.
  return shaken ? written : shaken;
}

Result<bool> Connection::read_more() {
  if (input_begin_ == input_end_) {
    input_begin_ = input_end_ = 0;
    if (input_.size() > kMostKeptCapacity) recycle(input_);
  }
  if (read_allowance_ == 0 && !read_error_ && (private_ || SSL_has_pending(session_.get()) == 0))
    return false;
  if (input_.size() - input_end_ < kRecordBytes) {
    if (input_begin_ > 0)
      std::memmove(input_.data(), input_.data() + input_begin_, input_end_ - input_begin_);
    input_end_ -= std::exchange(input_begin_, 0);
    input_.resize(std::max(input_.size(), input_end_ + kRecordBytes));
  }
  std::size_t count = 0;
  if (private_) {
    count = HELIO_TRY(read_plain(std::span(input_).subspan(input_end_)));
  } else if (SSL_read_ex(session_.get(), input_.data() + input_end_, kRecordBytes, &count) != 1) {
    HELIO_TRY(check_stall());
  }
  input_end_ += count;
  return count > 0;
}

Result<std::optional<Frame>> Connection::next_frame() {
  while (true) {
    const std::string_view waiting(input_.data() + input_begin_, input_end_ - input_begin_);
    FrameHeader header;
    if (waiting.size() >= sizeof header) std::memcpy(&header, waiting.data(), sizeof header);
    if (header.payload_bytes > kMaxMessageBytes) {
      ++counters_.refused[Refusal::kOversized];
      return failed("it sent a frame of {} bytes, and the limit is {}", header.payload_bytes,
                    kMaxMessageBytes);
    }
    if (waiting.size() >= sizeof header + header.payload_bytes) {
      input_begin_ += sizeof header + header.payload_bytes;
      ++counters_.frames_in;
      return Frame{header, waiting.substr(sizeof header, header.payload_bytes)};
    }
    if (!HELIO_TRY(read_more())) return std::nullopt;
  }
}

// OpenSSL never replaces a key by itself, and AES-GCM is safe for only some millions of records under one.
Result<> Connection::encrypt(std::string_view frames) {
  if (records_under_key_ >= kRecordsPerKey && SSL_is_init_finished(session_.get()) == 1) {
    // It goes out with the write below, and needs no answer.
    if (SSL_key_update(session_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) != 1)
      return failed("{}", take_tls_error());
    records_under_key_ = 0;
    ++counters_.key_updates;
  }
  records_under_key_ += (frames.size() + kRecordBytes - 1) / kRecordBytes;
  std::size_t count = 0;
  if (SSL_write_ex(session_.get(), frames.data(), frames.size(), &count) != 1)
    return failed("{}", take_tls_error());
  return {};
}

Result<> Connection::send(std::string_view frames) {
  const bool socket_is_full = unsent_bytes() > 0;
  if (private_) {
    writes_ring_ = writes_ring_ || (!socket_is_full && rings_ && rings_->joined());
    if (!socket_is_full) frames.remove_prefix(HELIO_TRY(write_some(frames)));
    output_.append(frames);
    return {};
  }
  HELIO_TRY(encrypt(frames));
  return socket_is_full ? Result<>() : write_socket();
}

void Connection::resend_after(Duration wait) const {
  if (!private_) resend_soon(socket_, wait);
}

void Connection::count_packets() {
  const PacketCounts before = packets_;
  update_packet_counts(socket_, packets_);
  counters_.packets += {packets_.in - before.in, packets_.out - before.out};
}

}  // namespace heliostat
