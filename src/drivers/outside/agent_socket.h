#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "base/files.h"
#include "base/units.h"

namespace heliostat {

// A Unix socket of type SOCK_SEQPACKET that serves one peer at a time, and never waits.
class AgentSocket {
 public:
  static constexpr std::size_t kLargestPacket = 1 << 16;
  // Several times what all the ports of the largest ToR can be told at once.
  static constexpr std::size_t kMostUnsent = 4096;

  // Replaces a socket that an earlier process left. Only this user and group may connect.
  static Result<AgentSocket> listen(const std::filesystem::path& path);

  // Takes the next peer that is waiting, if there is none now.
  void accept();
  [[nodiscard]] bool connected() const { return peer_.get() >= 0; }
  void hang_up() {
    peer_ = {};
    unsent_.clear();
  }
  // The same, after one last packet. Closing a socket with unread packets would give the peer an error in its
  // place, so the peer has a moment to stop sending.
  void hang_up_with(Time now, std::string_view packet);
  // Ends that moment when it is due.
  void tidy(Time now);

  // Valid until the next call. Of a packet that is too large, it has one byte more than the limit.
  std::optional<std::string_view> receive();
  // What the socket has no room for waits for flush(). Hangs up if the peer is kMostUnsent packets behind.
  void send(std::string_view packet);
  void flush();

 private:
  Descriptor listener_;
  Descriptor peer_;
  std::deque<std::string> unsent_;
  Descriptor parting_;
  Time parting_until_ = kNever;
  std::vector<char> packet_ = std::vector<char>(kLargestPacket + 1);
};

}  // namespace heliostat
