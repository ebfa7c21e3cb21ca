#include "runtime/net/local_socket.h"

#include <fcntl.h>
#include <sys/socket.h>

#include <array>
#include <random>

namespace heliostat {
namespace {

// No TLS record starts with it. It is as long as a header, so that a peer that expects one refuses it at
// once.
constexpr std::string_view kLocalQuery = "?????";
constexpr std::size_t kLocalNameBytes = 32;

bool must_wait() { return errno == EAGAIN || errno == EINTR; }

}  // namespace

std::string random_local_name() {
  std::random_device entropy;
  std::string name;
  while (name.size() < kLocalNameBytes) name += fmt::format("{:08x}", entropy());
  return name;
}

Opening peek_opening(int socket) {
  char first = 0;
  const ssize_t count = recv(socket, &first, 1, MSG_PEEK);
  if (count == 1) return first == kLocalQuery.front() ? Opening::kQuery : Opening::kHandshake;
  return count < 0 && must_wait() ? Opening::kNothingYet : Opening::kClosed;
}

// A failure here or in asking shows when the socket is next read.
void answer_local_query(int socket, std::string name) {
  std::array<char, kLocalQuery.size()> query{};
  name.resize(kLocalNameBytes);
  if (recv(socket, query.data(), query.size(), 0) > 0) send(socket, name.data(), name.size(), MSG_NOSIGNAL);
}

LocalQuery::LocalQuery(EventLoop& loop, Descriptor tcp, Done on_done)
    : socket_(tcp.get()),
      on_done_(std::move(on_done)),
      watch_(loop, std::move(tcp), [this] { read_answer(); }) {
  send(socket_, kLocalQuery.data(), kLocalQuery.size(), MSG_NOSIGNAL);
}

void LocalQuery::read_answer() {
  std::string name(kLocalNameBytes, '\0');
  const ssize_t count = recv(socket_, name.data(), name.size(), 0);
  if (count < 0 && must_wait()) return;
  const Done done = std::move(on_done_);
  if (count <= 0) return done(failed("it closed the connection"));
  if (std::cmp_not_equal(count, name.size())) return done(failed("it speaks another protocol"));
  if (std::optional<Descriptor> local = name.front() != '\0' ? connect_locally(name) : std::nullopt) {
    const linger at_once{.l_onoff = 1};  // A reset, so that no port is held for a minute afterwards.
    setsockopt(socket_, SOL_SOCKET, SO_LINGER, &at_once, sizeof at_once);
    return done(*std::move(local));
  }
  Descriptor kept(fcntl(socket_, F_DUPFD_CLOEXEC, 0));
  kept.get() >= 0 ? done(std::move(kept)) : done(system_failure("keep", "the connection"));
}

}  // namespace heliostat
