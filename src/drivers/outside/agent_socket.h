#pragma once

#include <optional>
#include <vector>

#include "base/files.h"
#include "base/units.h"

namespace heliostat {

// A Unix socket of type SOCK_SEQPACKET that serves one peer at a time, and never waits.
class AgentSocket {
 public:
  static constexpr std::size_t kLargestPacket = 1 << 16;

  // Replaces a socket that an earlier process left. Only this user and group may connect.
  static Result<AgentSocket> listen(const std::filesystem::path& path);

  // Takes the next peer that is waiting, if there is none now.
  void accept();
  [[nodiscard]] bool connected() const { return peer_.get() >= 0; }
  void hang_up() { peer_ = {}; }
  // The same, after one last packet. Closing a socket with unread packets would give the peer an error in its
  // place, so the peer has a moment to stop sending.
  void hang_up_with(Time now, std::string_view packet);
  // Ends that moment when it is due.
  void tidy(Time now);

  // Valid until the next call. Of a packet that is too large, it has one byte more than the limit.
  std::optional<std::string_view> receive();
  // Hangs up if the peer has stopped reading.
  void send(std::string_view packet);

 private:
  Descriptor listener_;
  Descriptor peer_;
  Descriptor parting_;
  Time parting_until_ = kNever;
  std::vector<char> packet_ = std::vector<char>(kLargestPacket + 1);
};

}  // namespace heliostat
