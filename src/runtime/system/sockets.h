// The rare jobs of an event loop: opening sockets and catching signals. Boost.Asio does them, and only
// sockets.cpp sees it. Sockets are non-blocking.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "base/result.h"
#include "base/units.h"
#include "runtime/system/address.h"
#include "runtime/system/files.h"

namespace heliostat {

// Does those that have to wait, and runs their callbacks.
class SideThread {
 public:
  SideThread();
  ~SideThread();

  void post(std::function<void()> work);
  void on_signal(int signal, std::function<void()> handler);
  // Calls back once, with a TCP connection or why there is none.
  void dial(const Address& address, Duration patience, std::function<void(Result<Descriptor>)> on_done);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

// The host must be numeric.
Result<Descriptor> open_listener(const Address& address);
// These two use a Unix socket in the abstract namespace.
std::optional<Descriptor> open_local_listener(std::string_view name);
std::optional<Descriptor> connect_locally(std::string_view name);

// Whether both ends of a TCP connection are on this machine.
bool is_within_machine(const Descriptor& connection);

// Holds a loopback port, by default any free one. Nothing else is given it, and connections to it are
// refused, but an EventLoop in any process can listen on it.
struct ReservedPort {
  Descriptor holder;
  std::uint16_t port = 0;
};
Result<ReservedPort> reserve_port(const Address& address = {std::string(kLoopback)});

}  // namespace heliostat
