// A client's calls to one server, over as few connections as will do.
#pragma once

#include <list>

#include "drivers/grpc/grpc_connection.h"

namespace heliostat {

struct GrpcCall {
  std::string_view method;  // A constant.
  std::string request;
  GnmiPatience patience;
  bool logs_in = true;
  bool stays_open = false;                              // As GrpcConnection::call() has it.
  std::function<GnmiResult<>(std::string)> on_message;  // An error ends the call.
  std::function<void(GnmiResult<>)> on_end;             // Exactly once, unless the call is forgotten.
};

// It connects when a call needs that. Calls share one connection, and take another only once the server has
// said that it will go away, or has no room for them. A call is repeated only if the server says that it has
// not seen it. A connection that has been silent is pinged, and closed if it stays so.
//
// It may be made on any thread, but is then only for the loop's. Callbacks may start and forget calls, other
// than their own, and must not destroy the channel.
class GrpcChannel {
 public:
  using CallId = std::uint64_t;

  GrpcChannel(GrpcLoop& loop, GnmiEndpoint endpoint, GrpcTls tls);
  GrpcChannel(const GrpcChannel&) = delete;
  GrpcChannel& operator=(const GrpcChannel&) = delete;
  ~GrpcChannel();

  // `id` is any number that no other call of this channel has had. Calls that wait go in its order.
  void start(CallId id, GrpcCall call);
  // Cancels it, if it still runs, with no further callback.
  void forget(CallId id);

 private:
  struct Link {
    std::optional<GrpcConnection> connection;  // Empty while it is dialled.
    Time began;
    Time pinged_at = kLongAgo;
    bool has_carried = false;  // The server has answered some call on it.
    std::map<GrpcConnection::StreamId, CallId> calls;

    [[nodiscard]] bool opening() const { return !connection || !connection->greeted(); }
  };
  using LinkPlace = std::list<Link>::iterator;

  struct Running {
    GrpcCall call;
    Time deadline = kNever;
    Link* link = nullptr;  // Null while it waits for one.
    GrpcConnection::StreamId stream = 0;
    bool repeated = false;
    std::optional<std::stop_callback<std::function<void()>>> on_stop;
  };

  void place_calls();
  void send(CallId id, Running& running, Link& link);
  void dial();
  Result<> renew_credentials();
  void take_socket(LinkPlace link, Result<Descriptor> socket);
  void take(LinkPlace link, GrpcConnection::Event& event);
  void pause_dials(const Link& link, const GnmiError& error);
  void drop(LinkPlace link, const GnmiError& error);
  void detach(Running& running);
  void end(CallId id, GnmiResult<> status);
  void keep_time();
  void watch_link(LinkPlace link, Time now);
  [[nodiscard]] GnmiError lateness(const Running& running) const;
  [[nodiscard]] const GrpcConnection* open_connection() const;

  GrpcLoop& loop_;
  GnmiEndpoint endpoint_;
  GrpcTls tls_;
  const Duration silence_before_ping_;
  std::list<Link> links_;
  std::map<CallId, Running> calls_;
  std::set<CallId> waiting_;
  bool has_dialled_ = false;
  Time dial_from_ = kLongAgo;  // After an attempt that has failed,
  GnmiError dial_error_;       // for this reason.
  GrpcLoop::Alarm alarm_;
  std::shared_ptr<bool> alive_ = std::make_shared<bool>(true);  // For work that may outlast this.
};

}  // namespace heliostat
