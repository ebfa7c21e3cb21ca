// Moves a new connection between two processes of one machine from TCP to a Unix socket, which costs far
// less.
//
// Anybody can bind a free name in the abstract namespace, so a socket's name proves nothing. Each process
// binds a random one for as long as it lives, and tells it to whoever asks at its TCP port.
#pragma once

#include "runtime/system/event_loop.h"

namespace heliostat {

// A fresh name for a Unix socket.
std::string random_local_name();

// What a dialler has sent, before any of it is read.
enum class Opening : std::uint8_t { kNothingYet, kQuery, kClosed, kHandshake };
Opening peek_opening(int socket);
// After Opening::kQuery. An empty name tells the dialler to stay on TCP.
void answer_local_query(int socket, std::string name);

// Asks the other end of a TCP connection for its name. Belongs to its loop's thread.
class LocalQuery {
 public:
  // Gets the Unix socket or, failing that, the TCP connection, with the handshake still to come. It is called
  // from the loop, and must destroy the query.
  using Done = std::function<void(Result<Descriptor>)>;

  LocalQuery(EventLoop& loop, Descriptor tcp, Done on_done);

 private:
  void read_answer();

  int socket_;
  Done on_done_;
  EventLoop::Watch watch_;
};

}  // namespace heliostat
