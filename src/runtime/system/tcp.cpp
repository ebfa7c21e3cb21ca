#include "runtime/system/tcp.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <limits>
#include <optional>

namespace heliostat {
namespace {

// Linux 6.15 added these. Older kernels refuse them, and keep their 200 ms and 120 s.
constexpr int kTcpRtoMaxMs = 44;
constexpr int kTcpRtoMinUs = 45;

void set_option(int socket, int level, int name, int value) {
  setsockopt(socket, level, name, &value, sizeof value);
}

// Empty for a Unix socket.
std::optional<tcp_info> read_info(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  if (getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) != 0) return std::nullopt;
  return info;
}

}  // namespace

void tune_tcp(int socket) {
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  // Time for two probes of an idle connection, so that one lost packet does not break it.
  set_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, 2500);
  // Only the dialling side can mend a connection, so it must learn of a break even while it has nothing to
  // say.
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, 1);
  set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, 1);
}

void probe_seldom(int socket) { set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, 30); }

void resend_soon(int socket, Duration least_wait) {
  set_option(socket, IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, 1);  // The first few waits do not double.
  set_option(socket, IPPROTO_TCP, kTcpRtoMinUs, static_cast<int>(least_wait / 1us));
  set_option(socket, IPPROTO_TCP, kTcpRtoMaxMs, 1000);
}

void resend_patiently(int socket) {
  set_option(socket, IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, 0);
  set_option(socket, IPPROTO_TCP, kTcpRtoMinUs, 200'000);  // The most that the kernel takes.
  // Once a round trip outlasts the longest wait, every packet is sent twice, and the copies keep the queue
  // full. A connection that is given up after a set time needs no shorter bound than that.
  int give_up_ms = 0;
  socklen_t size = sizeof give_up_ms;
  if (getsockopt(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, &give_up_ms, &size) == 0 && give_up_ms > 0)
    set_option(socket, IPPROTO_TCP, kTcpRtoMaxMs, give_up_ms);
}

TcpState tcp_state(int socket) {
  const std::optional<tcp_info> info = read_info(socket);
  if (!info) return {};
  return {1us * info->tcpi_rtt, 1us * std::min(info->tcpi_min_rtt, info->tcpi_rtt), info->tcpi_data_segs_out,
          info->tcpi_total_retrans};
}

bool has_small_packets(int socket) {
  constexpr std::uint32_t kLargeBytes = 16'000;
  const std::optional<tcp_info> info = read_info(socket);
  return info && info->tcpi_pmtu < kLargeBytes;
}

std::size_t bytes_per_packet(int socket) {
  const std::optional<tcp_info> info = read_info(socket);
  return info && info->tcpi_snd_mss > 0 ? info->tcpi_snd_mss : std::numeric_limits<std::uint32_t>::max();
}

bool has_given_up(int socket) {
  constexpr std::uint32_t kWhileMs = 250;
  pollfd closed{socket, POLLRDHUP};
  if (poll(&closed, 1, 0) != 1) return false;
  const std::optional<tcp_info> info = read_info(socket);
  return info && info->tcpi_last_data_recv >= kWhileMs;
}

int domain_of(int socket) {
  int domain = AF_UNSPEC;
  socklen_t size = sizeof domain;
  getsockopt(socket, SOL_SOCKET, SO_DOMAIN, &domain, &size);
  return domain;
}

bool is_private(int socket) {
  constexpr uid_t kUnmapped = 65534;  // Stands for every user of another namespace.
  ucred peer{};
  socklen_t size = sizeof peer;
  return domain_of(socket) == AF_UNIX && getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0 &&
         peer.uid == geteuid() && peer.uid != kUnmapped;
}

void update_packet_counts(int socket, PacketCounts& counts) {
  const std::optional<tcp_info> info = read_info(socket);
  if (!info) return;
  counts.in += info->tcpi_segs_in - static_cast<std::uint32_t>(counts.in);
  counts.out += info->tcpi_segs_out - static_cast<std::uint32_t>(counts.out);
}

}  // namespace heliostat
