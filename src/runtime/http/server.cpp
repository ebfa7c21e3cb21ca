#include "runtime/http/server.h"

#include <sys/resource.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <thread>

#include "runtime/http/exchange.h"
#include "runtime/http/https_identity.h"
#include "runtime/system/log.h"
#include "runtime/system/process.h"
#include "runtime/system/sockets.h"
#include "runtime/system/tcp.h"

namespace heliostat {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

// On a core that they share, the node's loop gets three quarters. These threads must not starve,
// or a survey could take live nodes for missing.
constexpr int kNiceness = 5;
constexpr Duration kPauseAfterFailedAccept = 50ms;
constexpr Duration kReviewEvery = 100ms;

}  // namespace

class HttpServer::Acceptor {
 public:
  Acceptor(tcp protocol, Descriptor listener, ExchangeContext context)
      : context_(std::move(context)), listener_(io_, protocol, listener.release()) {
    context_.on_caller = [this] { review_soon(); };
    accept();
    thread_ = std::jthread([this] {
      set_urgency(Urgency::kBulk);
      setpriority(PRIO_PROCESS, 0,
                  getpriority(PRIO_PROCESS, 0) + kNiceness);  // On Linux, of this thread only.
      serve();
    });
  }

  // The thread ends with the last exchange.
  ~Acceptor() {  // NOLINT(bugprone-exception-escape): only for want of memory.
    asio::post(io_, [this] {
      listener_.close();
      context_.limits.close_all();
      context_.stopping = true;
      review_.cancel();
    });
  }

 private:
  // An exchange that finds no memory ends, and the others and the node go on.
  void serve() {
    while (!io_.stopped()) {
      try {
        io_.run();
      } catch (const std::bad_alloc&) {
        log_line("http", "a request found no memory");
      }
    }
  }

  // Finds the connections whose token has been revoked, or whose client has left.
  void review_soon() {
    if (std::exchange(review_due_, true)) return;
    review_.expires_after(kReviewEvery);
    review_.async_wait([this](boost::system::error_code) {
      review_due_ = false;
      context_.limits.review_all();
      if (context_.limits.has_callers()) review_soon();
    });
  }

  void accept() {
    listener_.async_accept([this](boost::system::error_code error, tcp::socket socket) {
      if (!listener_.is_open()) return;
      if (error) {  // Most likely out of descriptors, so trying again at once would spin.
        pause_.expires_after(kPauseAfterFailedAccept);
        return pause_.async_wait([this](boost::system::error_code) { accept(); });
      }
      accept();
      if (!has_given_up(socket.native_handle()))
        asio::co_spawn(io_, serve_exchange(std::move(socket), context_), asio::detached);
    });
  }

  ExchangeContext context_;
  asio::io_context io_{1};
  tcp::acceptor listener_;
  asio::steady_timer pause_{io_};
  asio::steady_timer review_{io_};
  bool review_due_ = false;
  std::jthread thread_;
};

Result<std::unique_ptr<HttpServer>> HttpServer::start(const Address& address,
                                                      const std::optional<std::filesystem::path>& identity,
                                                      std::unique_ptr<HttpService> service) {
  ExchangeContext context{.service = std::move(service)};
  if (identity) context.tls = HELIO_TRY(load_https_identity(*identity));
  Descriptor listener = HELIO_TRY(open_listener(address));
  const tcp protocol = domain_of(listener.get()) == AF_INET6 ? tcp::v6() : tcp::v4();
  return std::unique_ptr<HttpServer>(
      new HttpServer(std::make_unique<Acceptor>(protocol, std::move(listener), std::move(context))));
}

HttpServer::HttpServer(std::unique_ptr<Acceptor> acceptor) : acceptor_(std::move(acceptor)) {}
HttpServer::~HttpServer() = default;

}  // namespace heliostat
