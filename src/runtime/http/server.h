#pragma once

#include <filesystem>
#include <memory>

#include "runtime/http/message.h"
#include "runtime/system/address.h"

namespace heliostat {

// One thread serves every connection without blocking, and each request that shows a credential is answered
// on another. They yield to the process's other threads. Destroying it abandons the requests in hand.
class HttpServer {
 public:
  // Speaks HTTPS if `identity` names a file with a key and its certificate.
  static Result<std::unique_ptr<HttpServer>> start(const Address& address,
                                                   const std::optional<std::filesystem::path>& identity,
                                                   std::unique_ptr<HttpService> service);
  ~HttpServer();

 private:
  class Acceptor;
  explicit HttpServer(std::unique_ptr<Acceptor> acceptor);

  std::unique_ptr<Acceptor> acceptor_;
};

}  // namespace heliostat
