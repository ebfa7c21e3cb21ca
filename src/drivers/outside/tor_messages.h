// The messages of api/tor.proto, and their bytes.
#pragma once

#include <cstdint>
#include <initializer_list>
#include <string>
#include <variant>
#include <vector>

#include "base/result.h"

namespace heliostat::tor_api {

inline constexpr std::uint64_t kVersion = 1;

struct Hello {
  std::uint64_t version = 0;
};
struct Demand {
  struct Pair {
    std::uint64_t dst = 0;
    std::uint64_t bytes = 0;
  };
  struct BadPackets {
    std::uint64_t port = 0;
    std::uint64_t count = 0;
  };
  std::uint64_t clock_us = 0;
  std::vector<Pair> pairs;
  std::uint64_t queued_bytes = 0;
  std::uint64_t dropped_bytes = 0;
  std::vector<BadPackets> bad_packets;
};
struct Release {
  std::uint64_t port = 0;
  std::uint64_t circuit = 0;
};
// Holds nothing for a message that was added later.
using FromAgent = std::variant<std::monostate, Hello, Demand, Release>;

Result<FromAgent> decode(std::string_view bytes);

enum class ToAgent : std::uint8_t { kWelcome = 1, kLease, kConfirmation, kReleaseRequest };
// `fields` are in the order of their numbers, from 1.
std::string encode(ToAgent kind, std::initializer_list<std::uint64_t> fields);
std::string encode_refusal(const std::string& reason);

}  // namespace heliostat::tor_api
