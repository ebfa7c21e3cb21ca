#include "runtime/clients/version_probe.h"

#include <poll.h>
#include <sys/socket.h>

#include <future>

#include "runtime/net/tls.h"
#include "runtime/system/sockets.h"

namespace heliostat {
namespace {

constexpr Duration kProbePatience = 500ms;
constexpr ClusterVersion kLaterVersionsTried = 8;

std::string release_with(ClusterVersion wire_version) {
  if (wire_version == 5) return "Heliostat 0.3.0";
  if (wire_version == 6) return "Heliostat 0.4.0";
  return wire_version < oldest_version() ? "an earlier Heliostat" : "a later Heliostat";
}

// An error if the peer gives no answer either way.
Result<bool> speaks(SideThread& side_thread, const Cluster& cluster, const TlsContext& tls, NodeId node,
                    ClusterVersion wire_version) {
  const auto dialled = std::make_shared<std::promise<Result<Descriptor>>>();
  side_thread.dial(cluster.present_address(node), kProbePatience,
                   [dialled](Result<Descriptor> socket) { dialled->set_value(std::move(socket)); });
  const Descriptor socket = HELIO_TRY(dialled->get_future().get());
  const TlsSession session = tls.new_session(true);
  offer_wire_version(*session, cluster, wire_version);
  // Written through memory, so that a peer that has closed cannot raise SIGPIPE.
  BIO* hello = BIO_new(BIO_s_mem());
  SSL_set_bio(session.get(), BIO_new_socket(socket.get(), BIO_NOCLOSE), hello);
  ERR_clear_error();
  for (bool sent = false; SSL_do_handshake(session.get()) != 1; sent = true) {
    if (ERR_peek_error() != 0)
      return take_tls_error() == kOtherProtocol ? Result<bool>(false) : failed("refused");
    char* bytes = nullptr;
    if (const auto size = BIO_get_mem_data(hello, &bytes); !sent)
      send(socket.get(), bytes, static_cast<std::size_t>(size), MSG_NOSIGNAL);
    pollfd input{socket.get(), POLLIN};
    if (!SSL_want_read(session.get()) || BIO_eof(SSL_get_rbio(session.get())) != 0 ||
        poll(&input, 1, kProbePatience / 1ms) != 1)
      return failed("no answer");
  }
  return true;
}

}  // namespace

OtherVersion find_other_version(const Cluster& cluster, const Transport& transport,
                                std::span<const NodeId> nodes) {
  OtherVersion other;
  for (const NodeId node : nodes) {
    if (transport.trouble(node) == kOtherProtocol) other.nodes.insert(node);
  }
  if (other.nodes.empty()) return {};
  const auto tls = TlsContext::create(cluster, {Role::kClient}, Permission::kView);
  if (!tls) return {};
  SideThread side_thread;
  for (ClusterVersion version = 1; version <= newest_version() + kLaterVersionsTried; ++version) {
    if (version >= oldest_version() && version <= newest_version()) continue;
    const Result<bool> spoken = speaks(side_thread, cluster, **tls, *other.nodes.begin(), version);
    if (!spoken) break;
    other.release = release_with(version);
    if (*spoken) return other;
  }
  return {};
}

}  // namespace heliostat
