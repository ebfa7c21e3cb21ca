#include "runtime/http/proof.h"

#include <fmt/ranges.h>
#include <openssl/hmac.h>

#include "base/check.h"
#include "formats/text/json_text.h"

namespace heliostat {
namespace {

std::string hmac_in_hex(std::string_view key, std::string_view text) {
  const std::vector<unsigned char> bytes(text.begin(), text.end());
  std::array<unsigned char, 32> mac{};
  HELIO_CHECK(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), bytes.data(), bytes.size(),
                   mac.data(), nullptr) != nullptr);
  return fmt::format("{:02x}", fmt::join(mac, ""));
}

}  // namespace

std::string proof_key(const Cluster& cluster) {
  const Result<std::string> token = read_token(cluster.credentials(), Credential::kViewer);
  return token ? hmac_in_hex(*token, "the live page's proof") : "";
}

Route proof_route(const Cluster& cluster, NodeId self) {
  const auto prove = [&cluster, self](const HttpRequest& request) -> Result<HttpResponse> {
    const auto challenge = request.query.find("challenge");
    if (challenge == request.query.end()) return bad_input("the parameter challenge is missing");
    const std::string key = proof_key(cluster);
    const std::string proof = key.empty() ? "" : hmac_in_hex(key, self.name() + " " + challenge->second);
    return HttpResponse{.body = to_text({{"proof", proof}}, -1),
                        .headers = {{"Access-Control-Allow-Origin", "*"}}};
  };
  return {.method = "GET",
          .path = "/v1/proof",
          .access = std::nullopt,
          .parameters = {"challenge"},
          .answer = prove,
          .for_any_site = true};
}

}  // namespace heliostat
