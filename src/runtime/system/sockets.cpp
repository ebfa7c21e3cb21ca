#include "runtime/system/sockets.h"

#include <atomic>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ip/v6_only.hpp>
#include <boost/asio/local/stream_protocol.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/signal_set.hpp>
#include <boost/asio/steady_timer.hpp>
#include <list>
#include <thread>
#include <vector>

#include "runtime/system/name_cache.h"
#include "runtime/system/tcp.h"

namespace heliostat {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;

using Local = asio::local::stream_protocol;

// In Linux's abstract namespace, so that it needs no file and ends with its process.
Local::endpoint local_endpoint(std::string_view name) { return {fmt::format("{}heliostat/{}", '\0', name)}; }

Descriptor release(auto& socket) {
  socket.non_blocking(true);
  return Descriptor(socket.release());
}

struct SignalHandler {
  SignalHandler(asio::io_context& io, int signal, std::function<void()> callback)
      : signals(io, signal), handler(std::move(callback)) {}

  asio::signal_set signals;
  std::function<void()> handler;

  void await_next() {
    signals.async_wait([this](error_code error, int /*signal*/) {
      if (error) return;
      handler();
      await_next();
    });
  }
};

// The kernel waits a second to repeat a lost opening packet. So while there is no answer, further attempts
// join the first at growing intervals, taking the host's addresses in turn, and the first to connect wins.
class Dial : public std::enable_shared_from_this<Dial> {
 public:
  Dial(asio::io_context& io, std::atomic<int>& unanswered, std::function<void(Result<Descriptor>)> on_done)
      : timer_(io), unanswered_(unanswered), on_done_(std::move(on_done)) {
    ++unanswered_;
  }

  void start(const Result<NameCache::Addresses>& hosts, std::uint16_t port, Duration patience) {
    if (!hosts) return finish(std::unexpected(hosts.error()));
    patience_ = patience;
    for (const std::string& host : *hosts) endpoints_.emplace_back(asio::ip::make_address(host), port);
    attempt_and_wait(kFirstInterval);
  }

 private:
  static constexpr Duration kFirstInterval = 30ms;

  // When many dials go unanswered at once, their packets are more likely queued than lost, and further
  // attempts would only add to the queue. So each dial beyond a few asks for a longer silence.
  [[nodiscard]] bool may_be_lost(Duration silence) const {
    constexpr int kFew = 4;
    return silence > kFirstInterval * (unanswered_.load() - kFew);
  }

  void attempt_and_wait(Duration interval) {
    if (patience_ <= 0s) return finish(failed("{}", error_code(asio::error::timed_out).message()));
    if (attempts_.size() < endpoints_.size() || may_be_lost(interval / 2)) attempt();
    timer_.expires_after(std::min(interval, patience_));
    patience_ -= interval;
    timer_.async_wait([self = shared_from_this(), interval](error_code) {
      if (self->on_done_) self->attempt_and_wait(2 * interval);
    });
  }

  void attempt() {
    const tcp::endpoint& endpoint = endpoints_[attempts_.size() % endpoints_.size()];
    tcp::socket& socket = attempts_.emplace_back(timer_.get_executor());
    error_code ignored;  // Connecting tries again, and reports it.
    if (!socket.open(endpoint.protocol(), ignored)) resend_soon(socket.native_handle());
    socket.async_connect(endpoint, [self = shared_from_this(), &socket](error_code error) {
      if (self->on_done_) error ? self->attempt_failed(error) : self->finish(release(socket));
    });
  }

  void attempt_failed(error_code error) {
    ++failures_;
    if (attempts_.size() < endpoints_.size()) return attempt();
    if (failures_ == attempts_.size()) finish(failed("{}", error.message()));
  }

  void finish(Result<Descriptor> outcome) {
    timer_.cancel();
    attempts_.clear();
    --unanswered_;
    std::exchange(on_done_, nullptr)(std::move(outcome));
  }

  asio::steady_timer timer_;
  std::atomic<int>& unanswered_;                     // The dials of this thread that have not finished.
  std::function<void(Result<Descriptor>)> on_done_;  // Empty once it has been called.
  Duration patience_{};                              // What is left of it.
  std::vector<tcp::endpoint> endpoints_;
  std::list<tcp::socket> attempts_;
  std::size_t failures_ = 0;
};

error_code bind_reusable(tcp::acceptor& socket, const Address& address) {
  error_code error;
  const tcp::endpoint endpoint(asio::ip::make_address(address.host, error), address.port);
  if (!error) error = socket.open(endpoint.protocol(), error);
  if (address.host == kEveryAddress) {
    if (error == asio::error::address_family_not_supported)
      return bind_reusable(socket, {"0.0.0.0", address.port});
    if (!error) error = socket.set_option(asio::ip::v6_only(false), error);
  }
  if (!error) error = socket.set_option(tcp::acceptor::reuse_address(true), error);
  if (!error) error = socket.bind(endpoint, error);
  return error;
}

}  // namespace

struct SideThread::State {
  std::atomic<int> unanswered_dials = 0;
  asio::io_context io{1};
  asio::executor_work_guard<asio::io_context::executor_type> work = asio::make_work_guard(io);
  std::list<SignalHandler> signal_handlers;
  NameCache names;
  std::jthread thread{[this] { io.run(); }};
};

SideThread::SideThread() : state_(std::make_unique<State>()) {}
SideThread::~SideThread() { state_->io.stop(); }

void SideThread::post(std::function<void()> work) { asio::post(state_->io, std::move(work)); }

void SideThread::on_signal(int signal, std::function<void()> handler) {
  state_->signal_handlers.emplace_back(state_->io, signal, std::move(handler)).await_next();
}

void SideThread::dial(const Address& address, Duration patience,
                      std::function<void(Result<Descriptor>)> on_done) {
  const auto dial = std::make_shared<Dial>(state_->io, state_->unanswered_dials, std::move(on_done));
  const auto start = [&io = state_->io, dial, port = address.port,
                      patience](Result<NameCache::Addresses> hosts) {
    asio::post(io, [=] { dial->start(hosts, port, patience); });
  };
  error_code not_numeric;
  asio::ip::make_address(address.host, not_numeric);
  not_numeric ? state_->names.find(address.host, start) : start(NameCache::Addresses{address.host});
}

Result<Descriptor> open_listener(const Address& address) {
  asio::io_context io;
  tcp::acceptor socket(io);
  error_code error = bind_reusable(socket, address);
  if (!error) error = socket.listen(tcp::acceptor::max_listen_connections, error);
  if (error) return failed("cannot listen on {}: {}", address.text(), error.message());
  resend_soon(socket.native_handle());
  return release(socket);
}

std::optional<Descriptor> open_local_listener(std::string_view name) {
  asio::io_context io;
  Local::acceptor socket(io);
  error_code error;
  error = socket.open(Local(), error);
  if (!error) error = socket.bind(local_endpoint(name), error);
  if (!error) error = socket.listen(Local::acceptor::max_listen_connections, error);
  if (error) return std::nullopt;
  return release(socket);
}

// Asio's own connect() would wait for a listener whose queue is full.
std::optional<Descriptor> connect_locally(std::string_view name) {
  Descriptor socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const Local::endpoint endpoint = local_endpoint(name);
  if (::connect(socket.get(), endpoint.data(), static_cast<socklen_t>(endpoint.size())) != 0)
    return std::nullopt;
  return socket;
}

bool is_within_machine(const Descriptor& connection) {
  const auto address_of = [&](auto ask) {
    tcp::endpoint end;
    auto size = static_cast<socklen_t>(end.capacity());
    return ask(connection.get(), end.data(), &size) == 0 ? std::optional(end.address()) : std::nullopt;
  };
  const std::optional<asio::ip::address> peer = address_of(getpeername);
  return peer && (peer->is_loopback() || peer == address_of(getsockname));
}

// Sockets with SO_REUSEADDR may share a port while at most one listens, and the kernel hands out no port
// that is bound.
Result<ReservedPort> reserve_port(const Address& address) {
  asio::io_context io;
  tcp::acceptor socket(io);
  if (const error_code error = bind_reusable(socket, address))
    return failed("cannot reserve {}: {}", address.text(), error.message());
  const std::uint16_t port = socket.local_endpoint().port();
  return ReservedPort{Descriptor(socket.release()), port};
}

}  // namespace heliostat
