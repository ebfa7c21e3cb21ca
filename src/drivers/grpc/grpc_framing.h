// What gRPC puts inside HTTP/2: messages with their lengths, and a status in headers.
#pragma once

#include "base/result.h"
#include "drivers/gnmi/transport.h"

namespace heliostat {

inline constexpr std::string_view kGrpcEncodings = "identity,deflate,gzip";

void append_grpc_message(std::string_view message, std::string& stream);

// Cuts one direction of a call into its messages, and inflates those that are compressed.
class GrpcMessageReader {
 public:
  explicit GrpcMessageReader(std::size_t most_bytes) : most_bytes_(most_bytes) {}

  void set_encoding(std::string_view name) { encoding_ = name; }
  // Fails with kResourceExhausted as soon as a message is known to be too large, before it is held.
  GnmiResult<> read(std::string_view bytes, const std::function<void(std::string)>& take);
  [[nodiscard]] bool within_message() const { return !prefix_.empty(); }

 private:
  [[nodiscard]] GnmiResult<std::string> inflated() const;
  [[nodiscard]] std::unexpected<GnmiError> too_large() const;

  std::size_t most_bytes_;
  std::string encoding_;
  std::string prefix_;
  std::string body_;
};

// Gathers the headers and trailers of an answer.
class GrpcStatusReader {
 public:
  void read(std::string_view name, std::string_view value);
  // If not, the body is some web page, and has no messages.
  [[nodiscard]] bool is_grpc() const { return http_status_ == kHttpOk && grpc_content_; }
  // Once the answer has ended.
  [[nodiscard]] GnmiResult<> status() const;

 private:
  static constexpr int kHttpOk = 200;

  int http_status_ = 0;
  bool grpc_content_ = false;
  std::optional<int> code_;
  std::string message_;
};

// For the header `grpc-message`.
std::string encode_grpc_text(std::string_view text);
// For the header `grpc-timeout`.
std::string encode_grpc_timeout(std::chrono::nanoseconds timeout);

}  // namespace heliostat
