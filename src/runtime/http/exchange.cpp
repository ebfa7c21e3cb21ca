#include "runtime/http/exchange.h"

#include <boost/asio/redirect_error.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http.hpp>
#include <thread>

#include "base/units.h"
#include "runtime/http/request_body.h"
#include "runtime/system/clock.h"
#include "runtime/system/tcp.h"

namespace heliostat {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
using asio::awaitable;
using TlsStream = asio::ssl::stream<beast::tcp_stream&>;

constexpr Duration kHeadPatience = 5s;
constexpr Duration kBodyPatience = 120s;
constexpr Duration kLinger = 1s;
// A client may close its end after the request, and still read a prompt answer.
constexpr Duration kHalfClosedPatience = 1s;
constexpr std::size_t kBodyBufferBytes = 64 << 10;
constexpr std::size_t kShortBodyBytes = 64;

HttpResponse unreadable(beast::error_code error, const Caller& caller = {}) {
  const bool over_limit = error == http::error::header_limit || error == http::error::body_limit ||
                          error == http::error::buffer_overflow;
  return over_limit ? too_large(caller.most_body_bytes())
                    : http_error(HttpStatus::kBadRequest, "the request is malformed or cut short");
}

template <class Stream>
class Exchange {
 public:
  Exchange(Stream& stream, ExchangeContext& context, std::string address)
      : stream_(stream),
        socket_(beast::get_lowest_layer(stream)),
        context_(context),
        slot_(context.limits, address, [this] { close(); }, [this] { review(); }) {
    request_.address = std::move(address);
    request_.abandoned = abandon_.get_token();
    parser_.header_limit(kMaxHttpHeadBytes);
    parser_.body_limit(UINT64_MAX);  // Until the request has been screened.
  }

  awaitable<void> run() {
    socket_.expires_after(kHeadPatience);
    if constexpr (kSecure) {
      co_await stream_.async_handshake(TlsStream::server, noting_error());
      if (error_) co_return;
    }
    HttpResponse response = co_await respond();
    body_.reset();
    co_await send(std::move(response));
    if (!error_) co_await finish();
  }

 private:
  static constexpr bool kSecure = std::is_same_v<Stream, TlsStream>;

  auto noting_error() { return asio::redirect_error(asio::use_awaitable, error_); }

  void close() {
    socket_.close();
    abandon_.request_stop();
  }

  void review() {
    if (!outlives_token_ && !context_.service->still_admits(request_)) return slot_.close();
    if (!has_given_up(socket_.socket().native_handle())) return;
    const Time now = clock_now();
    given_up_at_ = std::min(given_up_at_, now);
    if (now - given_up_at_ >= kHalfClosedPatience) abandon_.request_stop();
  }

  awaitable<HttpResponse> respond() {
    co_await http::async_read_header(stream_, buffer_, parser_, noting_error());
    if (error_) co_return unreadable(error_);
    take_head();
    Screening screened = context_.service->screen(request_);
    if (!screened) co_return std::move(screened.error());
    const Caller& caller = *screened;
    if (request_.method != "POST" && !parser_.is_done()) co_await read_short_body();
    if (error_) co_return unreadable(error_, caller);
    if (caller.credential.empty()) co_return context_.service->answer(request_);
    if (const Result<> room = slot_.assign_to(caller); !room)
      co_return too_many_requests(room.error().message);
    context_.on_caller();
    patience_ = kBodyPatience;
    if (request_.method == "POST") {
      if (parser_.content_length().value_or(0) > caller.most_body_bytes())
        co_return too_large(caller.most_body_bytes());
      body_.emplace(context_.body_bytes[caller.credential], caller.most_body_bytes());
      RequestBody::Done read = co_await read_body(caller.most_body_bytes());
      if (!read) co_return std::move(read.error());
      if (error_) co_return unreadable(error_, caller);
    }
    outlives_token_ = caller.may_revoke_itself;
    co_return co_await answer_on_thread();
  }

  void take_head() {
    const auto& head = parser_.get();
    head_only_ = head.method() == http::verb::head;
    request_.method = head_only_ ? "GET" : std::string(head.method_string());
    request_.set_target(head.target());
    request_.host = head[http::field::host];
    request_.origin = head[http::field::origin];
    request_.authorization = head[http::field::authorization];
    request_.content_type = head[http::field::content_type];
  }

  awaitable<void> invite_body() {
    static constexpr std::string_view kGoOn = "HTTP/1.1 100 Continue\r\n\r\n";
    if (beast::iequals(parser_.get()[http::field::expect], "100-continue"))
      co_await asio::async_write(stream_, asio::buffer(kGoOn), noting_error());
  }

  // Enough to see whether it says anything. The caller may have no token, so it gets only the head's time.
  awaitable<void> read_short_body() {
    co_await invite_body();
    auto& room = parser_.get().body();
    room.data = short_body_.data();
    room.size = short_body_.size();
    if (!error_) co_await http::async_read(stream_, buffer_, parser_, noting_error());
    if (error_ == http::error::need_buffer) error_.clear();
    request_.body = {short_body_.data(), short_body_.size() - room.size};
    request_.body_unread = !parser_.is_done();
  }

  awaitable<RequestBody::Done> read_body(std::size_t most_bytes) {
    socket_.expires_after(patience_);
    parser_.body_limit(most_bytes);
    buffer_.max_size(kBodyBufferBytes);
    buffer_.reserve(kBodyBufferBytes);
    co_await invite_body();
    // The parser's own string would take at once all the memory that the client declares.
    for (std::vector<char> block(kBodyBufferBytes); !error_ && !parser_.is_done();) {
      auto& room = parser_.get().body();
      room.data = block.data();
      room.size = block.size();
      co_await http::async_read(stream_, buffer_, parser_, noting_error());
      if (error_ == http::error::need_buffer) error_.clear();
      if (RequestBody::Done added = body_->append({block.data(), block.size() - room.size}); !added)
        co_return added;
    }
    co_return RequestBody::Done();
  }

  awaitable<HttpResponse> answer_on_thread() {
    asio::steady_timer answered(socket_.get_executor(), asio::steady_timer::time_point::max());
    HttpResponse response;
    std::jthread worker;
    try {
      worker = std::jthread([&, executor = answered.get_executor()] {
        response = answer_or_explain();
        asio::post(executor, [&] { answered.cancel(); });
      });
    } catch (const std::system_error& error) {
      co_return http_error(HttpStatus::kUnavailable, fmt::format("cannot start a thread: {}", error.what()));
    }
    co_await answered.async_wait(noting_error());
    worker.join();
    co_return response;
  }

  // Running out of memory or descriptors in one request must not end the node.
  HttpResponse answer_or_explain() {
    try {
      if (body_) {
        if (RequestBody::Done unpacked = body_->unpack(); !unpacked) return std::move(unpacked.error());
        request_.body = body_->text();
      }
      return context_.service->answer(request_);
    } catch (const std::exception& error) {
      return http_error(HttpStatus::kInternalError, error.what());
    }
  }

  awaitable<void> send(HttpResponse ours) {
    http::response<http::string_body> response;
    response.result(static_cast<unsigned>(ours.status));
    response.set(http::field::content_type, ours.content_type);
    response.set(http::field::cache_control, "no-store");
    response.set("X-Content-Type-Options", "nosniff");
    for (const auto& [name, value] : ours.headers) response.set(name, value);
    response.keep_alive(false);
    response.content_length(ours.body.size());
    if (!head_only_) response.body() = std::move(ours.body);
    socket_.expires_after(patience_);
    co_await http::async_write(stream_, response, noting_error());
  }

  // Closing with input unread would reset the connection, and could cost the client the response.
  awaitable<void> finish() {
    socket_.expires_after(kLinger);
    if constexpr (kSecure) co_await stream_.async_shutdown(noting_error());
    ::shutdown(socket_.socket().native_handle(), SHUT_WR);
    buffer_.clear();
    const asio::mutable_buffer unread = buffer_.prepare(kMaxHttpHeadBytes);
    error_.clear();
    while (!error_) co_await socket_.async_read_some(unread, noting_error());
  }

  Stream& stream_;
  beast::tcp_stream& socket_;
  ExchangeContext& context_;
  ConnectionLimits::Slot slot_;
  beast::flat_buffer buffer_{kMaxHttpHeadBytes};
  http::request_parser<http::buffer_body> parser_;
  std::optional<RequestBody> body_;
  std::array<char, kShortBodyBytes> short_body_{};
  HttpRequest request_;
  std::stop_source abandon_;
  Time given_up_at_ = kNever;
  bool outlives_token_ = false;
  bool head_only_ = false;
  Duration patience_ = kHeadPatience;  // For the body, and again for the response.
  beast::error_code error_;            // Of the last operation.
};

}  // namespace

awaitable<void> serve_exchange(asio::ip::tcp::socket socket, ExchangeContext& context) {
  beast::error_code error;
  const std::string address = socket.remote_endpoint(error).address().to_string();
  if (error || socket.set_option(asio::ip::tcp::no_delay(true), error)) co_return;
  if (context.stopping || socket.set_option(asio::socket_base::keep_alive(true), error)) co_return;
  probe_seldom(socket.native_handle());
  beast::tcp_stream plain(std::move(socket));
  if (context.tls) {
    TlsStream secure(plain, *context.tls);
    Exchange exchange(secure, context, address);
    co_await exchange.run();
  } else {
    Exchange exchange(plain, context, address);
    co_await exchange.run();
  }
}

}  // namespace heliostat
