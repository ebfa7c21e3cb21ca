#include "drivers/gnmi/certificate_check.h"

#include <fmt/chrono.h>
#include <openssl/err.h>
#include <openssl/pem.h>

namespace heliostat {
namespace {

auto reader_of(const std::string& pem) {
  return std::unique_ptr<BIO, decltype(&BIO_free)>(BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())),
                                                   BIO_free);
}

// A file of authorities may keep old ones beside a good one.
Result<> check_dates(const std::filesystem::path& path, const std::string& pem, bool any_will_do) {
  const auto text = reader_of(pem);
  Result<> outcome = failed("{} holds no certificate", path.string());
  for (;;) {
    const std::unique_ptr<X509, decltype(&X509_free)> certificate(
        PEM_read_bio_X509(text.get(), nullptr, nullptr, nullptr), X509_free);
    ERR_clear_error();
    if (!certificate) return outcome;
    const ASN1_TIME* start = X509_get0_notBefore(certificate.get());
    const ASN1_TIME* end = X509_get0_notAfter(certificate.get());
    const bool early = X509_cmp_current_time(start) > 0;
    if (!early && X509_cmp_current_time(end) > 0) return {};
    std::tm date{};
    ASN1_TIME_to_tm(early ? start : end, &date);
    outcome = failed("the certificate in {} {} {:%F %T} UTC", path.string(),
                     early ? "is not valid until" : "expired on", date);
    if (!any_will_do) return outcome;
  }
}

}  // namespace

Result<> check_certificate_dates(const DeviceSettings& device, const GnmiEndpoint& endpoint) {
  if (!device.tls.certificate.empty())
    HELIO_TRY(check_dates(device.tls.certificate, endpoint.certificate, false));
  return device.tls.authority.empty() ? Result<>()
                                      : check_dates(device.tls.authority, endpoint.authority, true);
}

Result<> check_key(const DeviceSettings& device, const GnmiEndpoint& endpoint) {
  if (device.tls.key.empty()) return {};
  pem_password_cb* const no_passphrase = [](char* /*to*/, int /*size*/, int /*writing*/, void* /*data*/) {
    return -1;
  };
  const std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> key(
      PEM_read_bio_PrivateKey(reader_of(endpoint.key).get(), nullptr, no_passphrase, nullptr), EVP_PKEY_free);
  const std::unique_ptr<X509, decltype(&X509_free)> certificate(
      PEM_read_bio_X509(reader_of(endpoint.certificate).get(), nullptr, nullptr, nullptr), X509_free);
  const bool fits = key && certificate && X509_check_private_key(certificate.get(), key.get()) == 1;
  ERR_clear_error();
  if (!key) return failed("{} holds no key, or one with a passphrase", device.tls.key.string());
  if (fits) return {};
  return failed("{} is not the key of a certificate in {}", device.tls.key.string(),
                device.tls.certificate.string());
}

}  // namespace heliostat
