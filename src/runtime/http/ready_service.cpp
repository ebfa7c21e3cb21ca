#include "runtime/http/ready_service.h"

#include "formats/text/json_text.h"

namespace heliostat {

Screening ReadyService::screen(const HttpRequest& head) {
  if (head.path != "/readyz")
    return std::unexpected(http_error(HttpStatus::kNotFound, "this port serves only /readyz"));
  // HAProxy asks with OPTIONS unless it is told otherwise.
  if (head.method == "GET" || head.method == "OPTIONS") return Caller();
  HttpResponse refusal = http_error(HttpStatus::kMethodNotAllowed, "use GET");
  refusal.headers.emplace_back("Allow", "GET, HEAD, OPTIONS");
  return std::unexpected(std::move(refusal));
}

HttpResponse ReadyService::answer(const HttpRequest& /*request*/) {
  const bool ready = ready_();
  return {ready ? HttpStatus::kOk : HttpStatus::kUnavailable, to_text({{"ready", ready}}, -1)};
}

}  // namespace heliostat
