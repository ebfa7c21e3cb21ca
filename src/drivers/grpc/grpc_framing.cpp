#include "drivers/grpc/grpc_framing.h"

#include <fmt/format.h>
#define ZLIB_CONST
#include <zlib.h>

#include <boost/endian/conversion.hpp>
#include <charconv>
#include <utility>

namespace heliostat {
namespace {

constexpr std::size_t kGrpcPrefixBytes = 5;  // Whether the message is compressed, and its length.

std::optional<int> whole_number(std::string_view text, int base = 10) {
  int number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number, base);
  return error == std::errc() && end == text.end() && number >= 0 ? std::optional(number) : std::nullopt;
}

// A percent sign that begins no escape stands for itself.
std::string decode_grpc_text(std::string_view text) {
  std::string decoded;
  while (!text.empty()) {
    const auto byte = text.size() > 2 && text[0] == '%' ? whole_number(text.substr(1, 2), 16) : std::nullopt;
    decoded += byte ? static_cast<char>(*byte) : text[0];
    text.remove_prefix(byte ? 3 : 1);
  }
  return decoded;
}

// As gRPC's specification has it, for the answers of proxies.
GnmiError::Code code_of_http(int status) {
  using enum GnmiError::Code;
  switch (status) {
    case 400:
      return kInternal;
    case 401:
      return kUnauthenticated;
    case 403:
      return kPermissionDenied;
    case 404:
      return kUnimplemented;
    case 429:
    case 502:
    case 503:
    case 504:
      return kUnavailable;
    default:
      return kUnknown;
  }
}

}  // namespace

void append_grpc_message(std::string_view message, std::string& stream) {
  std::array<unsigned char, kGrpcPrefixBytes> prefix{};
  boost::endian::store_big_u32(&prefix[1], message.size());
  stream.reserve(stream.size() + prefix.size() + message.size());
  stream.append(prefix.begin(), prefix.end()).append(message);
}

GnmiResult<> GrpcMessageReader::read(std::string_view bytes, const std::function<void(std::string)>& take) {
  const auto fill = [&](std::string& part, std::size_t size) {
    const std::string_view more = bytes.substr(0, size - part.size());
    bytes.remove_prefix(more.size());
    return part.append(more).size() == size;
  };
  while (fill(prefix_, kGrpcPrefixBytes)) {
    const std::size_t size = boost::endian::load_big_u32(reinterpret_cast<unsigned char*>(&prefix_[1]));
    if (size > most_bytes_) return too_large();
    if (!fill(body_, size)) break;
    if (prefix_[0] != 0) body_ = HELIO_TRY(inflated());
    prefix_.clear();
    take(std::exchange(body_, {}));
  }
  return {};
}

GnmiResult<std::string> GrpcMessageReader::inflated() const {
  const auto unreadable = [&](std::string_view why) {
    return std::unexpected(GnmiError{GnmiError::Code::kInternal,
                                     fmt::format("a message is compressed as \"{}\", {}", encoding_, why)});
  };
  if (encoding_ != "gzip" && encoding_ != "deflate") return unreadable("and only gzip and deflate are read");
  constexpr int kGzipWrapper = 16;
  constexpr std::size_t kStepBytes = 64 << 10;
  z_stream stream{.next_in = reinterpret_cast<const Bytef*>(body_.data()),
                  .avail_in = static_cast<uInt>(body_.size())};
  int outcome = inflateInit2(&stream, MAX_WBITS + (encoding_ == "gzip" ? kGzipWrapper : 0));
  std::string plain;
  while (outcome == Z_OK && stream.total_out <= most_bytes_) {
    plain.resize(stream.total_out + kStepBytes);
    stream.next_out = reinterpret_cast<Bytef*>(&plain[stream.total_out]);
    stream.avail_out = kStepBytes;
    outcome = inflate(&stream, Z_NO_FLUSH);
  }
  plain.resize(stream.total_out);
  inflateEnd(&stream);
  if (plain.size() > most_bytes_) return too_large();
  if (outcome != Z_STREAM_END) return unreadable("but is damaged");
  return plain;
}

std::unexpected<GnmiError> GrpcMessageReader::too_large() const {
  return std::unexpected(GnmiError{GnmiError::Code::kResourceExhausted,
                                   fmt::format("it sent a message of over {} MiB", most_bytes_ >> 20)});
}

void GrpcStatusReader::read(std::string_view name, std::string_view value) {
  if (name == ":status") http_status_ = whole_number(value).value_or(0);
  if (name == "content-type") grpc_content_ = value.starts_with("application/grpc");
  if (name == "grpc-status") code_ = whole_number(value);
  if (name == "grpc-message") message_ = decode_grpc_text(value);
}

GnmiResult<> GrpcStatusReader::status() const {
  using enum GnmiError::Code;
  if (!code_) {
    return std::unexpected(
        GnmiError{code_of_http(http_status_),
                  fmt::format("it answered HTTP {}, with no status of gRPC", http_status_)});
  }
  if (code_ == 0) return {};
  const bool known = *code_ <= std::to_underlying(kUnauthenticated);
  return std::unexpected(GnmiError{known ? static_cast<GnmiError::Code>(*code_) : kUnknown, message_});
}

std::string encode_grpc_text(std::string_view text) {
  constexpr std::size_t kMostLetters = 2000;  // Stock clients take 8 KiB of headers, and a letter may need 3.
  std::string encoded;
  for (const unsigned char letter : text.substr(0, kMostLetters)) {
    const bool plain = letter >= ' ' && letter <= '~' && letter != '%';
    encoded += plain ? std::string(1, static_cast<char>(letter)) : fmt::format("%{:02X}", letter);
  }
  return encoded;
}

std::string encode_grpc_timeout(std::chrono::nanoseconds timeout) {
  constexpr std::int64_t kMostUnits = 99'999'999;
  const std::int64_t ms = std::chrono::ceil<std::chrono::milliseconds>(timeout).count();
  return fmt::format("{}m", std::clamp<std::int64_t>(ms, 1, kMostUnits));
}

}  // namespace heliostat
