// Which socket two processes of one machine end up on.
#include "runtime/net/local_socket.h"

#include <fstream>
#include <set>

#include "live/live_fixture.h"
#include "runtime/net/frame.h"

namespace heliostat {
namespace {

// The names that this process listens on, found as any user of the machine could find them.
std::set<std::string> own_local_names() {
  std::set<std::string> sockets;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    std::error_code ignored;
    sockets.insert(std::filesystem::read_symlink(entry, ignored));
  }
  constexpr std::string_view kPrefix = "@heliostat/";
  std::set<std::string> names;
  std::ifstream table("/proc/net/unix");
  std::string inode;
  for (std::string word; table >> word; inode = word) {
    if (word.starts_with(kPrefix) && sockets.contains("socket:[" + inode + "]"))
      names.insert(word.substr(kPrefix.size()));
  }
  return names;
}

class LocalSocketTest : public NetworkTest {
 protected:
  // What one more message adds to the bytes on the socket, beside its frame. TLS would add some.
  std::size_t overhead(Endpoint& host, Endpoint& spine) {
    connect(host, spine);
    const std::uint64_t before = host.counters().bytes_out;
    host.transport->send(kSwitch, numbered<Uplink>(2));
    EXPECT_TRUE(eventually([&] { return !spine.heard.empty(); }));
    std::string text;
    encode_message(numbered<Uplink>(2), text);
    return host.counters().bytes_out - before - sizeof(FrameHeader) - text.size();
  }
};

TEST_F(LocalSocketTest, AStrangerOnAPeersFormerNameCutsNothingOff) {
  Endpoint& first_boot = start(kSwitch);
  const std::set<std::string> names = own_local_names();
  ASSERT_EQ(names.size(), 1);
  Endpoint& host = start(kHost);
  connect(host, first_boot);
  kill(first_boot);
  const std::optional<Descriptor> stranger = open_local_listener(*names.begin());
  ASSERT_TRUE(stranger);

  Endpoint& spine = start(kSwitch);
  EXPECT_EQ(overhead(host, spine), 0);
  EXPECT_EQ(spine.counters().refused[Refusal::kHandshake], 0);
  EXPECT_EQ(spine.counters().connections, 1);
}

TEST_F(LocalSocketTest, APeerWithoutAUnixSocketIsReachedOverTcpWithNothingLost) {
  other_cluster_ = cluster_;
  other_cluster_.local_sockets = false;
  Endpoint& spine = start(kSwitch, other_cluster_);
  Endpoint& host = start(kHost);
  host.transport->send(kSwitch, numbered<Uplink>(7));
  ASSERT_TRUE(eventually([&] { return !spine.heard.empty(); }));
  EXPECT_THAT(host.lost, testing::IsEmpty());
  EXPECT_GT(overhead(host, spine), 0);
}

}  // namespace
}  // namespace heliostat
