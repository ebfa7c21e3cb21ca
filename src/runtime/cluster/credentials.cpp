#include "runtime/cluster/credentials.h"

#include <fcntl.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>
#include <unistd.h>
#include <xxhash.h>

#include "runtime/cluster/openssl.h"
#include "runtime/cluster/tokens.h"
#include "runtime/system/files.h"

namespace heliostat {
namespace {

namespace fs = std::filesystem;

// Valid from well before now, for an HTTPS client whose date is wrong.
struct Days {
  int from = -365;
  int until = 20 * 365;
};
// Safari takes no certificate that lasts over 825 days, and none can be signed later. So a replica also gets
// a series of short ones for the same key, each half over when the next begins.
constexpr int kBrowserDays = 800;

struct Identity {
  Owned<EVP_PKEY, EVP_PKEY_free> key{EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256")};
  Owned<X509, X509_free> certificate{X509_new()};
};

struct Extension {
  int id = 0;
  std::string value;
};

bool describe(const Identity& subject, const std::string& name, Days days = {}) {
  X509* certificate = subject.certificate.get();
  std::uint64_t serial = 0;
  return subject.key && certificate != nullptr &&
         RAND_bytes(reinterpret_cast<unsigned char*>(&serial), sizeof serial) == 1 &&
         ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), serial | 1) == 1 &&
         X509_set_version(certificate, X509_VERSION_3) == 1 &&
         X509_time_adj_ex(X509_getm_notBefore(certificate), days.from, 0, nullptr) != nullptr &&
         X509_time_adj_ex(X509_getm_notAfter(certificate), days.until, 0, nullptr) != nullptr &&
         X509_set_pubkey(certificate, subject.key.get()) == 1 &&
         X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), NID_commonName, MBSTRING_ASC,
                                    reinterpret_cast<const unsigned char*>(name.c_str()), -1, -1, 0) == 1;
}

bool sign(const Identity& subject, const Identity& issuer, const std::vector<Extension>& extensions) {
  X509* certificate = subject.certificate.get();
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer.certificate.get(), certificate, nullptr, nullptr, 0);
  for (const auto& [id, value] : extensions) {
    const Owned<X509_EXTENSION, X509_EXTENSION_free> made(
        X509V3_EXT_conf_nid(nullptr, &context, id, value.c_str()));
    if (!made || X509_add_ext(certificate, made.get(), -1) != 1) return false;
  }
  return X509_set_issuer_name(certificate, X509_get_subject_name(issuer.certificate.get())) == 1 &&
         X509_sign(certificate, issuer.key.get(), EVP_sha256()) > 0;
}

Result<> write_pem(const fs::path& path, const Identity& identity, bool with_key,
                   std::span<const Identity> series = {}) {
  const Descriptor file =
      HELIO_TRY(open_file(path, O_WRONLY | O_CREAT | O_EXCL, with_key ? kPrivateFile : kPublicFile));
  const Owned<BIO, BIO_free> out(BIO_new_fd(file.get(), BIO_NOCLOSE));
  if (out && PEM_write_bio_X509(out.get(), identity.certificate.get()) == 1 &&
      (!with_key ||
       PEM_write_bio_PrivateKey(out.get(), identity.key.get(), nullptr, nullptr, 0, nullptr, nullptr) == 1) &&
      std::ranges::all_of(series, [&](const Identity& each) {
        return PEM_write_bio_X509(out.get(), each.certificate.get()) == 1;
      })) {
    return sync_data(file, path);
  }
  return failed("cannot write {}: {}", path.string(), take_openssl_error());
}

// So that HTTPS clients, which know a node by its host, can check the same certificate.
std::string host_names(const std::string& host) {
  const Owned<ASN1_OCTET_STRING, ASN1_OCTET_STRING_free> numeric(a2i_IPADDRESS(host.c_str()));
  return fmt::format("{}:{},DNS:localhost,IP:{}", numeric ? "IP" : "DNS", host, kLoopback);
}

Result<> issue(const fs::path& path, const std::string& name, std::vector<Extension> extensions,
               const Identity& authority, bool for_browsers = false) {
  extensions.push_back({NID_basic_constraints, "critical,CA:FALSE"});
  extensions.push_back({NID_authority_key_identifier, "keyid"});
  const Identity identity;
  bool made = describe(identity, name) && sign(identity, authority, extensions);
  std::vector<Identity> series;
  for (int from = Days().from; made && for_browsers && from < Days().until; from += kBrowserDays / 2) {
    series.push_back({.key = Owned<EVP_PKEY, EVP_PKEY_free>(EVP_PKEY_dup(identity.key.get()))});
    made = describe(series.back(), name, {from, from + kBrowserDays}) &&
           sign(series.back(), authority, extensions);
  }
  if (!made) return failed("cannot make a certificate for {}: {}", name, take_openssl_error());
  return write_pem(path, identity, true, series);
}

Result<Identity> make_authority(const std::string& name) {
  Identity authority;
  if (describe(authority, name) && sign(authority, authority,
                                        {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                                         {NID_key_usage, "critical,keyCertSign"},
                                         {NID_subject_key_identifier, "hash"},
                                         {NID_netscape_comment, "Made by Heliostat 0.6.0 or later"}}))
    return authority;
  return failed("cannot make a certificate authority: {}", take_openssl_error());
}

Result<> issue_to_members(const fs::path& credentials, std::span<const Member> members,
                          const Identity& authority) {
  for (const Member& member : members) {
    HELIO_TRY(issue(identity_file(credentials, member.id), member.id.name(),
                    {{NID_ext_key_usage, "serverAuth,clientAuth"},
                     {NID_subject_alt_name, host_names(member.address.host)}},
                    authority, member.id.role == Role::kController));
  }
  return {};
}

Owned<X509, X509_free> read_authority(const fs::path& credentials) {
  const std::string text = read_whole_file(authority_file(credentials)).value_or("");
  const Owned<BIO, BIO_free> source(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
  Owned<X509, X509_free> certificate(PEM_read_bio_X509(source.get(), nullptr, nullptr, nullptr));
  if (!certificate) std::ignore = take_openssl_error();
  return certificate;
}

}  // namespace

fs::path authority_file(const fs::path& credentials) { return credentials / "ca.pem"; }

Result<ClusterId> cluster_id(const fs::path& credentials) {
  const fs::path path = authority_file(credentials);
  const std::string text = HELIO_TRY(read_whole_file(path));
  // By what the file means, since an editor or a transfer may have changed its line ends.
  const std::unique_ptr<BIO, decltype(&BIO_free)> source(
      BIO_new_mem_buf(text.data(), static_cast<int>(text.size())), BIO_free);
  unsigned char* bytes = nullptr;
  long size = 0;
  if (PEM_bytes_read_bio(&bytes, &size, nullptr, PEM_STRING_X509, source.get(), nullptr, nullptr) != 1)
    return bad_input("{}: holds no certificate", path.string());
  const ClusterId id(XXH3_64bits(bytes, static_cast<std::size_t>(size)) | 1);
  OPENSSL_free(bytes);
  return id;
}

Result<std::string> first_authority_text(const fs::path& credentials) {
  constexpr std::string_view kBegin = "-----BEGIN ";
  const std::string text = HELIO_TRY(read_whole_file(authority_file(credentials)));
  return text.substr(0, text.find(kBegin, text.find(kBegin) + 1));
}

bool made_after_0_5(const fs::path& credentials) {
  const auto certificate = read_authority(credentials);
  return certificate && X509_get_ext_by_NID(certificate.get(), NID_netscape_comment, -1) >= 0;
}

std::optional<Time> date_of_issue(const fs::path& credentials) {
  const auto certificate = read_authority(credentials);
  std::tm valid_from{};
  if (!certificate || ASN1_TIME_to_tm(X509_get0_notBefore(certificate.get()), &valid_from) != 1)
    return std::nullopt;
  return Time(std::chrono::seconds(timegm(&valid_from)) - std::chrono::days(Days().from));
}

fs::path identity_file(const fs::path& credentials, NodeId id) {
  return credentials / fmt::format("{}.pem", file_stem(id));
}

fs::path identity_file(const fs::path& credentials, Credential kind) {
  return credentials / fmt::format("{}.pem", name_of(kind));
}

Result<fs::path> client_identity_file(const fs::path& credentials, Permission needed) {
  std::vector<std::string> wanted;
  for (const Credential kind : kFolderCredentials) {
    if (!allows(kind, needed)) continue;
    fs::path file = identity_file(credentials, kind);
    if (access(file.c_str(), R_OK) == 0) return file;
    wanted.push_back(fmt::format("{} ({})", file.filename().string(), std::system_category().message(errno)));
  }
  return bad_input("{}: this command needs permission to {}, from {}", credentials.string(), name_of(needed),
                   fmt::join(wanted, " or "));
}

std::vector<fs::path> credential_files(const fs::path& credentials, std::span<const Member> members) {
  std::vector files{authority_file(credentials)};
  for (const Credential kind : kFolderCredentials)
    files.insert(files.end(), {identity_file(credentials, kind), token_file(credentials, kind)});
  for (const Member& member : members) files.push_back(identity_file(credentials, member.id));
  return files;
}

Result<> issue_credentials(const fs::path& credentials, std::span<const Member> members) {
  HELIO_TRY(make_private_folder(credentials));
  const Identity authority = HELIO_TRY(make_authority("Heliostat cluster authority"));
  HELIO_TRY(write_pem(authority_file(credentials), authority, false));
  for (const Credential kind : kFolderCredentials) {
    HELIO_TRY(issue(identity_file(credentials, kind), std::string(name_of(kind)),
                    {{NID_ext_key_usage, "clientAuth"}}, authority));
  }
  HELIO_TRY(issue_to_members(credentials, members, authority));
  HELIO_TRY(issue_tokens(credentials));
  return sync_path(credentials);
}

Result<> issue_further_credentials(const fs::path& credentials, std::span<const Member> members) {
  // A certificate finds its authority by name, so each has its own.
  const std::string listed = HELIO_TRY(read_whole_file(authority_file(credentials)));
  const Identity authority = HELIO_TRY(make_authority(
      fmt::format("Heliostat growth authority {:016x}", XXH3_64bits(listed.data(), listed.size()))));
  const Owned<BIO, BIO_free> pem(BIO_new(BIO_s_mem()));
  if (!pem || PEM_write_bio_X509(pem.get(), authority.certificate.get()) != 1)
    return failed("cannot write a certificate authority: {}", take_openssl_error());
  char* text = nullptr;
  const auto size = static_cast<std::size_t>(BIO_get_mem_data(pem.get(), &text));
  HELIO_TRY(edit_whole_file(authority_file(credentials), [&](const std::string& earlier) {
    return earlier + (earlier.ends_with('\n') ? "" : "\n") + std::string(text, size);
  }));
  for (const Member& member : members) unlink(identity_file(credentials, member.id).c_str());
  HELIO_TRY(issue_to_members(credentials, members, authority));
  return sync_path(credentials);
}

}  // namespace heliostat
