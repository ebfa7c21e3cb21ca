// One request and its response, on one connection. Boost.Beast parses and writes them, and only exchange.cpp
// sees it.
#pragma once

#include <boost/asio/awaitable.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/context.hpp>

#include "runtime/http/connection_limits.h"
#include "runtime/http/message.h"

namespace heliostat {

// What a server's exchanges share. It outlives them, and belongs to the thread that runs them.
struct ExchangeContext {
  std::unique_ptr<HttpService> service;
  std::optional<boost::asio::ssl::context> tls;  // Empty for plain HTTP.
  ConnectionLimits limits;
  std::map<std::string, std::atomic<std::size_t>> body_bytes;  // By credential.
  bool stopping = false;
  std::function<void()> on_caller;  // A connection has shown a credential.
};

boost::asio::awaitable<void> serve_exchange(boost::asio::ip::tcp::socket socket, ExchangeContext& context);

}  // namespace heliostat
