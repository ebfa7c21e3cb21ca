#pragma once

#include <atomic>

#include "runtime/http/message.h"

namespace heliostat {

// A request's body. It takes memory only as bytes arrive, from an allowance that it shares with the other
// requests of its credential. Belongs to one thread at a time.
class RequestBody {
 public:
  static constexpr std::size_t kAllowance = std::size_t{256} << 20;
  using Done = std::expected<void, HttpResponse>;

  // `in_use` counts what is taken of the allowance, and outlives this.
  RequestBody(std::atomic<std::size_t>& in_use, std::size_t most_bytes)
      : in_use_(in_use), most_(most_bytes) {}
  RequestBody(const RequestBody&) = delete;
  RequestBody& operator=(const RequestBody&) = delete;
  ~RequestBody() { in_use_ -= taken_; }

  Done append(std::string_view bytes);
  // If it is gzip or zstd, replaces it with its contents, under the same limits.
  Done unpack();
  [[nodiscard]] std::string_view text() const { return {bytes_.data(), bytes_.size()}; }

 private:
  std::atomic<std::size_t>& in_use_;
  std::size_t most_;
  std::size_t taken_ = 0;
  std::vector<char> bytes_;
};

HttpResponse too_large(std::size_t most_body_bytes);

}  // namespace heliostat
