#include "drivers/grpc/grpc_connection.h"

#include <boost/container/small_vector.hpp>

#include "base/check.h"
#include "runtime/system/clock.h"

namespace heliostat {
namespace {

// A burst fits in one window and one frame, so nothing waits for flow control.
constexpr std::uint32_t kWindowBytes = 4 << 20;
constexpr std::uint32_t kMostHeaderBytes = 64 << 10;  // libnghttp2 takes no longer field.
constexpr std::uint32_t kMostCallsOfClient = 1000;
constexpr int kMostIdlePings = 3;  // As stock servers have it.

using HeaderList = boost::container::small_vector<nghttp2_nv, 12>;

// The library never writes to the text. It need not copy a name, which is always a constant.
void add_header(HeaderList& list, std::string_view name, std::string_view value, std::uint8_t flags = 0) {
  const auto bytes = [](std::string_view text) {
    return reinterpret_cast<std::uint8_t*>(const_cast<char*>(text.data()));  // NOLINT(*-const-cast)
  };
  flags |= NGHTTP2_NV_FLAG_NO_COPY_NAME | (name == "password" ? NGHTTP2_NV_FLAG_NO_INDEX : 0);
  list.push_back({bytes(name), bytes(value), name.size(), value.size(), flags});
}

void add_constant_header(HeaderList& list, std::string_view name, std::string_view value) {
  add_header(list, name, value, NGHTTP2_NV_FLAG_NO_COPY_VALUE);
}

std::string_view as_text(const std::uint8_t* bytes, std::size_t size) {
  return {reinterpret_cast<const char*>(bytes), size};
}

GnmiError::Code code_of_reset(std::uint32_t code) {
  using enum GnmiError::Code;
  if (code == NGHTTP2_REFUSED_STREAM) return kUnavailable;
  if (code == NGHTTP2_CANCEL) return kCancelled;
  return code == NGHTTP2_ENHANCE_YOUR_CALM ? kResourceExhausted : kInternal;
}

}  // namespace

// These only note what has happened. The owner hears of it once the library has returned.
struct GrpcConnection::Callbacks {
  static GrpcConnection& of(void* self) { return *static_cast<GrpcConnection*>(self); }

  static int on_headers(nghttp2_session* /*session*/, const nghttp2_frame* frame, void* self) {
    if (frame->hd.type == NGHTTP2_HEADERS && frame->headers.cat == NGHTTP2_HCAT_REQUEST)
      of(self).add_stream(frame->hd.stream_id);
    return 0;
  }
  static int on_header(nghttp2_session* /*session*/, const nghttp2_frame* frame, const std::uint8_t* key,
                       std::size_t key_size, const std::uint8_t* text, std::size_t size,
                       std::uint8_t /*flags*/, void* self) {
    Stream* stream = of(self).find(frame->hd.stream_id);
    if (stream == nullptr) return 0;
    const std::string_view name = as_text(key, key_size);
    if (name == ":path") stream->method = as_text(text, size);
    if (name == "grpc-encoding") stream->reader.set_encoding(as_text(text, size));
    stream->answer.read(name, as_text(text, size));
    return 0;
  }
  static int on_data(nghttp2_session* /*session*/, std::uint8_t /*flags*/, StreamId id,
                     const std::uint8_t* bytes, std::size_t size, void* self) {
    of(self).take_data(id, as_text(bytes, size));
    return 0;
  }
  static int on_frame(nghttp2_session* /*session*/, const nghttp2_frame* frame, void* self) {
    of(self).take_frame(*frame);
    return 0;
  }
  static int on_sent(nghttp2_session* session, const nghttp2_frame* frame, void* self) {
    const nghttp2_frame_hd& head = frame->hd;
    if (head.type == NGHTTP2_HEADERS || head.type == NGHTTP2_DATA) of(self).idle_pings_ = 0;
    if (head.type == NGHTTP2_GOAWAY) {
      of(self).farewell_ = frame->goaway.error_code == NGHTTP2_COMPRESSION_ERROR
                               ? "it sent headers that are damaged, or longer than 64 KiB"
                               : fmt::format("it does not keep to HTTP/2 ({})",
                                             nghttp2_http2_strerror(frame->goaway.error_code));
    }
    // A call is over with its status, whether or not the client has finished sending.
    if (of(self).is_server_ && head.type == NGHTTP2_HEADERS && (head.flags & NGHTTP2_FLAG_END_STREAM) != 0 &&
        nghttp2_session_get_stream_remote_close(session, head.stream_id) == 0)
      nghttp2_submit_rst_stream(session, 0, head.stream_id, NGHTTP2_NO_ERROR);
    return 0;
  }
  static int on_close(nghttp2_session* /*session*/, StreamId id, std::uint32_t code, void* self) {
    of(self).take_close(id, code);
    return 0;
  }
  static ssize_t give_data(nghttp2_session* /*session*/, StreamId id, std::uint8_t* room, std::size_t size,
                           std::uint32_t* flags, nghttp2_data_source* /*source*/, void* self) {
    return of(self).give_data(id, {room, size}, *flags);
  }
  static constexpr nghttp2_data_provider kSource{.read_callback = give_data};

  static nghttp2_session* make_session(GrpcConnection& self) {
    nghttp2_session_callbacks* on = nullptr;
    nghttp2_option* options = nullptr;
    HELIO_CHECK(nghttp2_session_callbacks_new(&on) == 0 && nghttp2_option_new(&options) == 0);
    nghttp2_session_callbacks_set_on_begin_headers_callback(on, on_headers);
    nghttp2_session_callbacks_set_on_header_callback(on, on_header);
    // A server may leave letters in its error's text that HTTP forbids. Its code still counts.
    nghttp2_session_callbacks_set_on_invalid_header_callback(on, on_header);
    nghttp2_session_callbacks_set_on_data_chunk_recv_callback(on, on_data);
    nghttp2_session_callbacks_set_on_frame_recv_callback(on, on_frame);
    nghttp2_session_callbacks_set_on_frame_send_callback(on, on_sent);
    nghttp2_session_callbacks_set_on_stream_close_callback(on, on_close);
    nghttp2_option_set_no_closed_streams(options, 1);
    nghttp2_session* session = nullptr;
    const auto make = self.is_server_ ? nghttp2_session_server_new2 : nghttp2_session_client_new2;
    HELIO_CHECK(make(&session, on, &self, options) == 0);
    nghttp2_option_del(options);
    nghttp2_session_callbacks_del(on);
    return session;
  }
};

GrpcConnection::GrpcConnection(GrpcLoop& loop, Descriptor socket, GrpcSide side, SSL_CTX* tls,
                               std::function<void(Event&)> on_event)
    : loop_(loop),
      is_server_(side == GrpcSide::kServer),
      on_event_(std::move(on_event)),
      socket_(std::in_place, loop.events(), std::move(socket), side, tls, [this] { serve_socket(); }),
      session_(Callbacks::make_session(*this)),
      heard_at_(clock_now()) {
  using Setting = nghttp2_settings_entry;
  const std::array settings{Setting{NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE, kWindowBytes},
                            Setting{NGHTTP2_SETTINGS_MAX_FRAME_SIZE, kWindowBytes},
                            Setting{NGHTTP2_SETTINGS_MAX_HEADER_LIST_SIZE, kMostHeaderBytes},
                            is_server_ ? Setting{NGHTTP2_SETTINGS_MAX_CONCURRENT_STREAMS, kMostCallsOfClient}
                                       : Setting{NGHTTP2_SETTINGS_ENABLE_PUSH, 0}};
  nghttp2_submit_settings(session_.get(), 0, settings.data(), settings.size());
  nghttp2_session_set_local_window_size(session_.get(), 0, 0, kWindowBytes);
  write_soon();
}

GrpcConnection::~GrpcConnection() { *alive_ = false; }

bool GrpcConnection::may_call() const {
  return socket_ && nghttp2_session_check_request_allowed(session_.get()) != 0;
}

std::size_t GrpcConnection::most_streams() const {
  return nghttp2_session_get_remote_settings(session_.get(), NGHTTP2_SETTINGS_MAX_CONCURRENT_STREAMS);
}

GrpcConnection::StreamId GrpcConnection::call(std::span<const Header> headers, std::string_view message,
                                              bool stays_open) {
  HeaderList list;
  add_constant_header(list, ":method", "POST");
  for (const auto& [name, value] : headers) add_header(list, name, value);
  add_constant_header(list, "te", "trailers");
  add_constant_header(list, "content-type", "application/grpc");
  add_constant_header(list, "grpc-accept-encoding", kGrpcEncodings);
  add_constant_header(list, "user-agent", "heliostat");
  const StreamId id =
      nghttp2_submit_request(session_.get(), nullptr, list.data(), list.size(), &Callbacks::kSource, nullptr);
  HELIO_CHECK(id > 0);
  Stream& stream = add_stream(id);
  append_grpc_message(message, stream.out);
  if (!stays_open) stream.ending.emplace();
  write_soon();
  return id;
}

void GrpcConnection::cancel(StreamId id) {
  std::erase_if(events_, [&](const Event& event) { return event.stream == id; });
  if (streams_.erase(id) == 0) return;
  nghttp2_submit_rst_stream(session_.get(), 0, id, NGHTTP2_CANCEL);
  write_soon();
}

void GrpcConnection::ping() {
  ++idle_pings_;
  nghttp2_submit_ping(session_.get(), 0, nullptr);
  write_soon();
}

void GrpcConnection::reply(StreamId id, std::string_view message) {
  Stream* stream = find(id);
  if (stream == nullptr || stream->ending) return;
  if (stream->out.size() - stream->sent > kMostAnswerBytes) {
    return finish(
        id, std::unexpected(GnmiError{GnmiError::Code::kResourceExhausted, "the client reads too slowly"}));
  }
  if (stream->sent > stream->out.size() / 2) stream->out.erase(0, std::exchange(stream->sent, 0));
  append_grpc_message(message, stream->out);
  send_answer(id, *stream);
}

void GrpcConnection::finish(StreamId id, const GnmiResult<>& status) {
  Stream* stream = find(id);
  if (stream == nullptr || stream->ending) return;
  stream->ending = status;
  send_answer(id, *stream);
}

void GrpcConnection::send_answer(StreamId id, Stream& stream) {
  if (std::exchange(stream.answered, true)) {
    nghttp2_session_resume_data(session_.get(), id);
  } else {
    HeaderList list;
    add_constant_header(list, ":status", "200");
    add_constant_header(list, "content-type", "application/grpc");
    nghttp2_submit_response(session_.get(), id, list.data(), list.size(), &Callbacks::kSource);
  }
  write_soon();
}

ssize_t GrpcConnection::give_data(StreamId id, std::span<std::uint8_t> room, std::uint32_t& flags) {
  Stream* stream = find(id);
  if (stream == nullptr) return NGHTTP2_ERR_DEFERRED;  // It is being reset.
  const std::size_t size = stream->out.copy(reinterpret_cast<char*>(room.data()), room.size(), stream->sent);
  stream->sent += size;
  if (stream->sent < stream->out.size()) return static_cast<ssize_t>(size);
  stream->out.clear();
  stream->sent = 0;
  if (!stream->ending) return size > 0 ? static_cast<ssize_t>(size) : ssize_t{NGHTTP2_ERR_DEFERRED};
  flags |= NGHTTP2_DATA_FLAG_EOF;
  if (!is_server_) return static_cast<ssize_t>(size);
  flags |= NGHTTP2_DATA_FLAG_NO_END_STREAM;
  const GnmiResult<>& status = *stream->ending;
  const std::string code = std::to_string(status ? 0 : std::to_underlying(status.error().code));
  const std::string text = status ? "" : encode_grpc_text(status.error().message);
  HeaderList list;
  add_header(list, "grpc-status", code);
  if (!text.empty()) add_header(list, "grpc-message", text);
  nghttp2_submit_trailer(session_.get(), id, list.data(), list.size());
  return static_cast<ssize_t>(size);
}

GrpcConnection::Stream* GrpcConnection::find(StreamId id) {
  const auto found = streams_.find(id);
  return found == streams_.end() ? nullptr : &found->second;
}

GrpcConnection::Stream& GrpcConnection::add_stream(StreamId id) {
  const GrpcMessageReader reader(is_server_ ? kMostRequestBytes : kMostAnswerBytes);
  return streams_.emplace(id, Stream{reader}).first->second;
}

void GrpcConnection::take_data(StreamId id, std::string_view bytes) {
  Stream* stream = find(id);
  if (stream == nullptr || (is_server_ ? stream->asked || stream->ending : !stream->answer.is_grpc())) return;
  GnmiResult<> read = stream->reader.read(bytes, [&](std::string message) {
    if (!is_server_ || !std::exchange(stream->asked, true))
      events_.push_back({Event::Kind::kMessage, id, std::move(message), std::move(stream->method)});
  });
  if (read) return;
  if (!is_server_) return end_call(id, std::move(read), /*server_has_ended=*/false);
  // Clients know by these words that it was the request which was too large, and so has done nothing.
  if (read.error().code == GnmiError::Code::kResourceExhausted)
    read.error().message = fmt::format("Received message larger than max ({} bytes)", kMostRequestBytes);
  finish(id, read);
}

void GrpcConnection::take_frame(const nghttp2_frame& frame) {
  const nghttp2_frame_hd& head = frame.hd;
  const bool acknowledges = (head.flags & NGHTTP2_FLAG_ACK) != 0;
  if (head.type == NGHTTP2_PING && !acknowledges && is_server_ && ++idle_pings_ > kMostIdlePings)
    nghttp2_session_terminate_session(session_.get(), NGHTTP2_ENHANCE_YOUR_CALM);
  if (head.type == NGHTTP2_GOAWAY && frame.goaway.error_code != NGHTTP2_NO_ERROR) {
    farewell_ =
        fmt::format("it hung up with {} {}", nghttp2_http2_strerror(frame.goaway.error_code),
                    encode_grpc_text(as_text(frame.goaway.opaque_data, frame.goaway.opaque_data_len)));
  }
  greeted_ = greeted_ || head.type == NGHTTP2_SETTINGS;
  if (head.type == NGHTTP2_GOAWAY || (head.type == NGHTTP2_SETTINGS && !acknowledges))
    events_.push_back({Event::Kind::kRoom});
  if (head.type != NGHTTP2_HEADERS && head.type != NGHTTP2_DATA) return;
  if (!is_server_) idle_pings_ = 0;
  const Stream* stream = find(head.stream_id);
  if (stream == nullptr || (head.flags & NGHTTP2_FLAG_END_STREAM) == 0) return;
  const auto broken = [](const char* why) {
    return std::unexpected(GnmiError{GnmiError::Code::kInternal, why});
  };
  if (is_server_) return stream->asked ? void() : finish(head.stream_id, broken("the call has no request"));
  GnmiResult<> status = stream->answer.status();
  if (status && stream->reader.within_message()) status = broken("its answer ends within a message");
  end_call(head.stream_id, std::move(status), /*server_has_ended=*/true);
}

// Servers hang up on a client that resets many streams, so only one that would stay open is reset. The
// library cannot be asked whether the server has ended: it notes that only after the frame's callback.
void GrpcConnection::end_call(StreamId id, GnmiResult<> status, bool server_has_ended) {
  streams_.erase(id);
  events_.push_back({.kind = Event::Kind::kEnd, .stream = id, .status = std::move(status)});
  if (!server_has_ended || nghttp2_session_get_stream_local_close(session_.get(), id) == 0)
    nghttp2_submit_rst_stream(session_.get(), 0, id, NGHTTP2_CANCEL);
}

// The library also gives REFUSED_STREAM to each call that a GOAWAY has left out.
void GrpcConnection::take_close(StreamId id, std::uint32_t code) {
  const auto gone = streams_.extract(id);
  if (!gone) return;
  Event& event = events_.emplace_back(Event{Event::Kind::kEnd, id});
  if (is_server_) return;
  if (code == NGHTTP2_REFUSED_STREAM && !gone.mapped().answer.is_grpc()) event.kind = Event::Kind::kUnseen;
  event.status = std::unexpected(
      GnmiError{code_of_reset(code), fmt::format("it reset the call with {}", nghttp2_http2_strerror(code))});
}

void GrpcConnection::serve_socket() {
  const Result<> read = socket_->read([this](std::string_view bytes) -> Result<> {
    heard_at_ = clock_now();
    const ssize_t taken = nghttp2_session_mem_recv(
        session_.get(), reinterpret_cast<const std::uint8_t*>(bytes.data()), bytes.size());
    if (taken >= 0) return {};
    return failed("it does not keep to HTTP/2 ({})", nghttp2_strerror(static_cast<int>(taken)));
  });
  if (read) {
    write_soon();
  } else {
    socket_->write();  // TLS may have an alert that says why.
    close(read.error().message);
  }
  deliver();
}

void GrpcConnection::write_soon() {
  if (!loop_.in_turn()) {
    write();
    if (!events_.empty()) loop_.post([this, alive = alive_] { *alive ? deliver() : void(); });
  } else if (!std::exchange(will_write_, true)) {
    loop_.at_end_of_turn([this, alive = alive_] {
      if (!*alive) return;
      will_write_ = false;
      write();
      deliver();
    });
  }
}

// What the socket cannot take stays with its call, so that a cancelled call sends no more of it.
void GrpcConnection::write() {
  if (!socket_) return;
  for (ssize_t size = 1; size > 0;) {
    const std::uint8_t* bytes = nullptr;
    while (socket_->unsent() < kWindowBytes && (size = nghttp2_session_mem_send(session_.get(), &bytes)) > 0)
      socket_->add(as_text(bytes, size));
    if (size < 0) return close(nghttp2_strerror(static_cast<int>(size)));
    socket_->write();
    if (socket_->unsent() > 0) break;
  }
  if (nghttp2_session_want_read(session_.get()) == 0 && nghttp2_session_want_write(session_.get()) == 0)
    close("it closed the connection");
}

void GrpcConnection::close(std::string reason) {
  socket_.reset();
  streams_.clear();
  const GnmiError error{.message = farewell_.empty() ? std::move(reason) : farewell_};
  events_.push_back({.kind = Event::Kind::kClosed, .status = std::unexpected(error)});
}

void GrpcConnection::deliver() {
  if (events_.empty()) return;
  // Copies, since the owner may destroy this.
  const std::shared_ptr<bool> alive = alive_;
  const std::function<void(Event&)> on_event = on_event_;
  while (*alive && !events_.empty()) {
    Event event = std::move(events_.front());
    events_.pop_front();
    on_event(event);
  }
}

}  // namespace heliostat
