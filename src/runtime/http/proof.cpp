#include "runtime/http/proof.h"

#include <fmt/ranges.h>
#include <openssl/hmac.h>

#include "base/check.h"
#include "base/files.h"
#include "formats/text/json_text.h"
#include "runtime/cluster/credentials.h"

namespace heliostat {
namespace {

std::string hmac_in_hex(std::string_view key, std::string_view text) {
  const std::vector<unsigned char> bytes(text.begin(), text.end());
  std::array<unsigned char, 32> mac{};
  HELIO_CHECK(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), bytes.data(), bytes.size(),
                   mac.data(), nullptr) != nullptr);
  return fmt::format("{:02x}", fmt::join(mac, ""));
}

// From each secret of that replica's that this folder has, the best first. A share lacks the identities of
// the other replicas, but has the viewers' token in common with them.
std::vector<std::string> keys_of(const Cluster& cluster, NodeId replica, std::string_view nonce) {
  std::vector<std::string> keys;
  for (const Result<std::string>& secret : {read_whole_file(identity_file(cluster.credentials(), replica)),
                                            read_token(cluster.credentials(), Credential::kViewer)}) {
    if (secret && !secret->empty())
      keys.push_back(hmac_in_hex(*secret, fmt::format("the live page's key {} {}", replica.name(), nonce)));
  }
  return keys;
}

}  // namespace

Result<Json> page_keys(const Cluster& cluster) {
  const std::string nonce = HELIO_TRY(fresh_token());
  Json by_replica = Json::object();
  for (const Member& member : cluster.members) {
    if (member.id.role != Role::kController) continue;
    if (const std::vector<std::string> keys = keys_of(cluster, member.id, nonce); !keys.empty())
      by_replica[std::to_string(member.id.index)] = keys.front();
  }
  return Json{{"nonce", nonce}, {"keys", by_replica}};
}

Route proof_route(const Cluster& cluster, NodeId self) {
  const auto prove = [&cluster, self](const HttpRequest& request) -> Result<HttpResponse> {
    const auto nonce = request.query.find("nonce");
    const auto challenge = request.query.find("challenge");
    if (nonce == request.query.end() || challenge == request.query.end())
      return bad_input("the parameters nonce and challenge are needed");
    Json proofs = Json::array();
    for (const std::string& key : keys_of(cluster, self, nonce->second))
      proofs.push_back(hmac_in_hex(key, challenge->second));
    return HttpResponse{.body = to_text({{"proofs", proofs}}, -1),
                        .headers = {{"Access-Control-Allow-Origin", "*"}}};
  };
  return {.method = "GET",
          .path = "/v1/proof",
          .access = std::nullopt,
          .parameters = {"nonce", "challenge"},
          .answer = prove,
          .for_any_site = true};
}

}  // namespace heliostat
