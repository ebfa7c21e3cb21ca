#pragma once

#include <list>

#include "runtime/net/connection.h"

namespace heliostat {

// Where accepted connections wait until they have proved who they are. Few may wait, and they get
// little of the loop's time.
class Acceptor {
 public:
  static constexpr std::size_t kMostWaiting = 256;
  // Long, because starting over would add work for a peer that is slow from having too much.
  static constexpr Duration kHandshakePatience = 30s;
  // A step costs about a millisecond, during which the node's real peers wait.
  static constexpr int kStepsPerTurn = 2;

  // Takes over a connection whose handshake is done, unless it returns an error.
  using Admit = std::function<Result<>(std::unique_ptr<Connection>&)>;

  Acceptor(EventLoop& loop, const TlsContext& tls, NetCounters& counters, Admit admit);

  Result<> listen(const Address& address);
  // Also takes connections on a Unix socket, as local_socket.h describes.
  void listen_locally();
  // Call it once a turn. Turns away those whose time is up, and returns when the next one's is.
  Time end_turn(Time now);

 private:
  struct Stranger {
    std::unique_ptr<Connection> connection;
    Time deadline;
    bool answered = false;  // It has been told the Unix socket's name.
    bool shaking = false;
  };
  using Place = std::list<Stranger>::iterator;

  void accept(Descriptor socket);
  void greet(Place stranger);
  void serve(Place stranger);
  void refuse(Place stranger);

  EventLoop& loop_;
  const TlsContext& tls_;
  NetCounters& counters_;
  Admit admit_;
  std::string local_name_;       // Empty without a Unix socket.
  std::list<Stranger> waiting_;  // Oldest first.
  int steps_left_ = kStepsPerTurn;
};

}  // namespace heliostat
