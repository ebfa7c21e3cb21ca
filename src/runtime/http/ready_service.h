#pragma once

#include <functional>
#include <utility>

#include "runtime/http/message.h"

namespace heliostat {

// Serves GET /readyz and nothing else. It takes no token, so it says no more than its status code does.
class ReadyService final : public HttpService {
 public:
  // `ready` is called from any thread, and must not block.
  explicit ReadyService(std::function<bool()> ready) : ready_(std::move(ready)) {}

  Screening screen(const HttpRequest& head) override;
  bool still_admits(const HttpRequest& /*head*/) override { return true; }
  HttpResponse answer(const HttpRequest& request) override;

 private:
  std::function<bool()> ready_;
};

}  // namespace heliostat
