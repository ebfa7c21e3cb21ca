#include "drivers/outside/agent_socket.h"

#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

namespace heliostat {

Result<AgentSocket> AgentSocket::listen(const std::filesystem::path& path) {
  sockaddr_un address{.sun_family = AF_UNIX};
  if (path.native().size() >= sizeof(address.sun_path))
    return bad_input("{}: a socket's path has at most {} bytes", path.string(), sizeof(address.sun_path) - 1);
  path.native().copy(address.sun_path, sizeof(address.sun_path));
  std::error_code ignored;
  if (std::filesystem::is_socket(path, ignored)) std::filesystem::remove(path, ignored);
  AgentSocket made;
  made.listener_ = Descriptor(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const int number = made.listener_.get();
  if (number < 0 || bind(number, reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0 ||
      chmod(path.c_str(), 0660) != 0 || ::listen(number, 1) != 0)
    return system_failure("listen on", path.string());
  return made;
}

void AgentSocket::accept() {
  if (!connected())
    peer_ = Descriptor(accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
}

std::optional<std::string_view> AgentSocket::receive() {
  if (!connected()) return std::nullopt;
  const ssize_t size = recv(peer_.get(), packet_.data(), packet_.size(), 0);
  if (size > 0) return std::string_view(packet_.data(), size);
  if (size == 0 || errno != EAGAIN) hang_up();
  return std::nullopt;
}

void AgentSocket::hang_up_with(Time now, std::string_view packet) {
  constexpr Duration kTimeToPart = 1s;
  send(packet);
  tidy(kNever);
  parting_ = std::exchange(peer_, {});
  unsent_.clear();
  parting_until_ = now + kTimeToPart;
  shutdown(parting_.get(), SHUT_WR);
}

void AgentSocket::tidy(Time now) {
  if (parting_.get() < 0 || now < parting_until_) return;
  shutdown(parting_.get(), SHUT_RD);
  while (recv(parting_.get(), packet_.data(), packet_.size(), 0) > 0) continue;
  parting_ = {};
}

void AgentSocket::send(std::string_view packet) {
  if (!connected()) return;
  unsent_.emplace_back(packet);
  flush();
  if (unsent_.size() > kMostUnsent) hang_up();
}

void AgentSocket::flush() {
  for (; !unsent_.empty(); unsent_.pop_front()) {
    if (::send(peer_.get(), unsent_.front().data(), unsent_.front().size(), MSG_NOSIGNAL) >= 0) continue;
    if (errno != EAGAIN) hang_up();
    return;
  }
}

}  // namespace heliostat
