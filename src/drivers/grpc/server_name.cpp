#include "drivers/grpc/server_name.h"

#include <arpa/inet.h>
#include <fmt/ranges.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <array>
#include <vector>

#include "drivers/grpc/grpc_framing.h"
#include "runtime/cluster/openssl.h"

namespace heliostat {
namespace {

std::string_view without_final_dot(std::string_view name) {
  return name.substr(0, name.size() - (name.ends_with('.') ? 1 : 0));
}

bool same_but_for_case(std::string_view one, std::string_view other) {
  const auto lower = [](char letter) { return letter >= 'A' && letter <= 'Z' ? letter - 'A' + 'a' : letter; };
  return std::ranges::equal(one, other, {}, lower, lower);
}

// These two give an empty text for what is malformed.
std::string written_name(const ASN1_STRING* name) {
  unsigned char* bytes = nullptr;
  const int size = ASN1_STRING_to_UTF8(&bytes, name);
  std::string text(bytes, bytes + std::max(size, 0));
  OPENSSL_free(bytes);
  return text;
}

std::string written_address(const ASN1_OCTET_STRING* address) {
  const int size = ASN1_STRING_length(address);
  std::array<char, INET6_ADDRSTRLEN> text{};
  if (size == 4 || size == 16)
    inet_ntop(size == 4 ? AF_INET : AF_INET6, ASN1_STRING_get0_data(address), text.data(), text.size());
  return text.data();
}

// The first common name counts only in a certificate that has no alternative name of any kind.
std::vector<std::string> hosts_listed_in(const X509& certificate, bool with_common_name) {
  const Owned<GENERAL_NAMES, GENERAL_NAMES_free> names(
      static_cast<GENERAL_NAMES*>(X509_get_ext_d2i(&certificate, NID_subject_alt_name, nullptr, nullptr)));
  const int count = sk_GENERAL_NAME_num(names.get());
  std::vector<std::string> hosts;
  for (int i = 0; i < count; ++i) {
    int kind = 0;
    const void* value = GENERAL_NAME_get0_value(sk_GENERAL_NAME_value(names.get(), i), &kind);
    if (kind == GEN_DNS) hosts.push_back(written_name(static_cast<const ASN1_STRING*>(value)));
    if (kind == GEN_IPADD) hosts.push_back(written_address(static_cast<const ASN1_STRING*>(value)));
  }
  const X509_NAME* subject = X509_get_subject_name(&certificate);
  const int place = X509_NAME_get_index_by_NID(subject, NID_commonName, -1);
  if (with_common_name && count <= 0 && place >= 0)
    hosts.push_back(written_name(X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, place))));
  return hosts;
}

}  // namespace

ServerName::ServerName(std::string_view text) {
  if (text.starts_with('[') && text.contains(']')) {
    text = text.substr(1, text.find(']') - 1);
  } else if (std::ranges::count(text, ':') == 1) {
    text = text.substr(0, text.find(':'));
  }
  host_ = without_final_dot(text.substr(0, text.find('%')));
}

bool ServerName::is_numeric() const {
  return host_.contains(':') ||
         (std::ranges::count(host_, '.') == 3 && host_.find_first_not_of("0123456789.") == std::string::npos);
}

// A star stands for the whole first label, and needs two more after it.
bool ServerName::matches(std::string_view listed) const {
  if (is_numeric()) return listed == host_;
  listed = without_final_dot(listed);
  if (!listed.empty() && same_but_for_case(listed, host_)) return true;
  return listed.starts_with("*.") && std::ranges::count(host_, '.') >= 2 &&
         same_but_for_case(listed.substr(1), std::string_view(host_).substr(host_.find('.')));
}

Result<> ServerName::check(const X509& certificate) const {
  constexpr std::size_t kMostShown = 200;
  const std::vector<std::string> hosts = hosts_listed_in(certificate, !is_numeric());
  if (std::ranges::any_of(hosts, [this](const std::string& each) { return matches(each); })) return {};
  if (hosts.empty())
    return failed("it has no DNS or IP entry in subjectAltName, and needs one for {}", host_);
  const std::string listed = fmt::format("{}", fmt::join(hosts, ", "));
  return failed("it is for {}, and not for {} (see server_name)",
                encode_grpc_text(listed.substr(0, kMostShown)), host_);
}

}  // namespace heliostat
