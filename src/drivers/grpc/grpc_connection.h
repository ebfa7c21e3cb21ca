// One HTTP/2 connection that carries gRPC's calls, at either end. libnghttp2 does the frames, the compression
// of headers and the flow control.
#pragma once

#include <nghttp2/nghttp2.h>

#include <deque>
#include <map>

#include "drivers/grpc/grpc_framing.h"
#include "drivers/grpc/grpc_loop.h"
#include "drivers/grpc/grpc_socket.h"

namespace heliostat {

// Only for the loop's thread. No call waits, and none calls back before it returns. The owner may do anything
// from within its callback, even destroy the connection.
class GrpcConnection {
 public:
  static constexpr std::size_t kMostAnswerBytes = 64 << 20;
  static constexpr std::size_t kMostRequestBytes = 4 << 20;  // As stock servers have it.

  using StreamId = std::int32_t;
  using Header = std::pair<std::string_view, std::string_view>;  // The name is a constant, in lower case.

  struct Event {
    enum class Kind : std::uint8_t {
      kMessage,  // A server is given only the first of each call.
      kEnd,      // Of a call. One that the owner has cancelled has none.
      kUnseen,   // The same, from a server that has not begun the call, so it is safe to repeat.
      kRoom,     // Something has changed of what may_call() and has_room() say.
      kClosed,   // The last event. Calls that were still open have no end of their own.
    };
    Kind kind{};
    StreamId stream = 0;
    std::string message;
    std::string method;   // At a server.
    GnmiResult<> status;  // Of an end, or of the connection.
  };

  GrpcConnection(GrpcLoop& loop, Descriptor socket, GrpcSide side, SSL_CTX* tls,
                 std::function<void(Event&)> on_event);
  GrpcConnection(const GrpcConnection&) = delete;
  GrpcConnection& operator=(const GrpcConnection&) = delete;
  ~GrpcConnection();

  // The peer's settings have come, so it does speak HTTP/2.
  [[nodiscard]] bool greeted() const { return greeted_; }
  [[nodiscard]] Time heard_at() const { return heard_at_; }
  // Since the last frame of a call. A server hangs up on a client that sends too many.
  [[nodiscard]] int idle_pings() const { return idle_pings_; }

  // For a client. It may call until the server says that it will go away.
  [[nodiscard]] bool may_call() const;
  [[nodiscard]] bool has_room() const { return greeted_ && may_call() && streams_.size() < most_streams(); }
  [[nodiscard]] std::size_t most_streams() const;
  // Needs room. `headers` come before those that every call has. With `stays_open`, the server is not told
  // that this was the only message.
  StreamId call(std::span<const Header> headers, std::string_view message, bool stays_open);
  void cancel(StreamId id);
  void ping();

  // For a server. These do nothing once the call has ended.
  void reply(StreamId id, std::string_view message);
  void finish(StreamId id, const GnmiResult<>& status);

 private:
  struct Stream {
    GrpcMessageReader reader;
    GrpcStatusReader answer;
    std::string method;
    std::string out;
    std::size_t sent = 0;                // Of that.
    std::optional<GnmiResult<>> ending;  // Follows it.
    bool asked = false;                  // A server has had the request,
    bool answered = false;               // and has sent its headers.
  };
  struct Callbacks;

  Stream* find(StreamId id);
  Stream& add_stream(StreamId id);
  void take_frame(const nghttp2_frame& frame);
  void take_data(StreamId id, std::string_view bytes);
  void take_close(StreamId id, std::uint32_t code);
  void end_call(StreamId id, GnmiResult<> status, bool server_has_ended);
  void send_answer(StreamId id, Stream& stream);
  ssize_t give_data(StreamId id, std::span<std::uint8_t> room, std::uint32_t& flags);
  void serve_socket();
  void write_soon();
  void write();
  void close(std::string reason);
  void deliver();

  GrpcLoop& loop_;
  const bool is_server_;
  std::function<void(Event&)> on_event_;
  std::optional<GrpcSocket> socket_;  // Until it closes.
  Owned<nghttp2_session, nghttp2_session_del> session_;
  std::map<StreamId, Stream> streams_;
  std::deque<Event> events_;
  std::string farewell_;  // Why either end has said that it goes away.
  Time heard_at_;
  int idle_pings_ = 0;
  bool greeted_ = false;
  bool will_write_ = false;
  std::shared_ptr<bool> alive_ = std::make_shared<bool>(true);  // For work that may outlast this.
};

}  // namespace heliostat
