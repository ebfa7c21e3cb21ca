#include "runtime/net/datagram_session.h"

#include <array>
#include <cstring>

#include "base/check.h"

namespace heliostat {
namespace {

constexpr std::string_view kKeyLabel = "EXPERIMENTAL heliostat datagrams";
static_assert(sizeof(DatagramHeader) == 12, "the size of the cipher's nonce");

}  // namespace

std::unique_ptr<DatagramSession> DatagramSession::create(SSL& tls, int socket) {
  std::unique_ptr<DatagramSession> made(new DatagramSession);
  socklen_t size = sizeof made->peer_address_;
  if (getpeername(socket, reinterpret_cast<sockaddr*>(&made->peer_address_), &size) != 0 ||
      made->peer_address_.ss_family == AF_UNIX) {
    return nullptr;
  }
  made->sending_ = SSL_is_server(&tls) == 0;
  made->cipher_.reset(EVP_CIPHER_CTX_new());
  std::array<unsigned char, 32> key{};
  HELIO_CHECK(made->cipher_ != nullptr);
  HELIO_CHECK(SSL_export_keying_material(&tls, key.data(), key.size(), kKeyLabel.data(), kKeyLabel.size(),
                                         nullptr, 0, 0) == 1);
  HELIO_CHECK(EVP_CipherInit_ex2(made->cipher_.get(), EVP_chacha20_poly1305(), key.data(), nullptr,
                                 made->sending_ ? 1 : 0, nullptr) == 1);
  OPENSSL_cleanse(key.data(), key.size());
  return made;
}

void DatagramSession::seal(HostId self, std::string_view text, std::string& datagram) {
  HELIO_CHECK(sending_);  // Two senders under one key could repeat a nonce.
  const DatagramHeader header{self.value, ++last_number_};
  datagram.assign(reinterpret_cast<const char*>(&header), sizeof header).append(text).append(kTagBytes, '\0');
  HELIO_CHECK(run_cipher(datagram));
}

std::optional<std::string_view> DatagramSession::open(std::span<char> datagram) {
  const std::optional<DatagramHeader> header = datagram_header(datagram);
  if (sending_ || !header || header->number <= last_number_ || !run_cipher(datagram)) {
    ERR_clear_error();  // Or the thread's next TLS call would take it for its own.
    return std::nullopt;
  }
  last_number_ = header->number;
  return std::string_view(datagram.data() + sizeof(DatagramHeader), datagram.size() - kOverheadBytes);
}

bool DatagramSession::run_cipher(std::span<char> datagram) {
  EVP_CIPHER_CTX* cipher = cipher_.get();
  auto* const nonce = reinterpret_cast<unsigned char*>(datagram.data());
  unsigned char* const text = nonce + sizeof(DatagramHeader);
  const auto size = static_cast<int>(datagram.size() - kOverheadBytes);
  unsigned char* const tag = text + size;
  constexpr int kSameDirection = -1;
  int written = 0;
  return EVP_CipherInit_ex2(cipher, nullptr, nullptr, nonce, kSameDirection, nullptr) == 1 &&
         (sending_ || EVP_CIPHER_CTX_ctrl(cipher, EVP_CTRL_AEAD_SET_TAG, kTagBytes, tag) == 1) &&
         EVP_CipherUpdate(cipher, text, &written, text, size) == 1 &&
         EVP_CipherFinal_ex(cipher, tag, &written) == 1 &&
         (!sending_ || EVP_CIPHER_CTX_ctrl(cipher, EVP_CTRL_AEAD_GET_TAG, kTagBytes, tag) == 1);
}

std::optional<DatagramHeader> datagram_header(std::span<const char> datagram) {
  if (datagram.size() < DatagramSession::kOverheadBytes) return std::nullopt;
  DatagramHeader header;
  std::memcpy(&header, datagram.data(), sizeof header);
  return header;
}

}  // namespace heliostat
