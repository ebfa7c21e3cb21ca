// The gRPC client and server, over real sockets. tests/e2e/test_gnmi_servers.py tries each against stock
// gRPC.
#include <gmock/gmock.h>
#include <sys/socket.h>
#include <zlib.h>

#include "drivers/gnmi/gnmi_errors.h"
#include "drivers/grpc/client.h"
#include "drivers/grpc/grpc_framing.h"
#include "drivers/grpc/server.h"

namespace heliostat {
namespace {

using Code = GnmiError::Code;

std::string framed(std::string_view message, bool compressed = false) {
  std::string stream;
  append_grpc_message(message, stream);
  stream[0] = compressed ? 1 : 0;
  return stream;
}

std::string deflated(const std::string& plain) {
  uLongf size = compressBound(plain.size());
  std::string packed(size, '\0');
  compress(reinterpret_cast<Bytef*>(packed.data()), &size, reinterpret_cast<const Bytef*>(plain.data()),
           plain.size());
  return packed.substr(0, size);
}

TEST(GrpcFraming, MessagesMayBeCutAnywhere) {
  const std::string stream = framed("one") + framed("") + framed(deflated("three"), true);
  for (std::size_t cut = 0; cut <= stream.size(); ++cut) {
    GrpcMessageReader reader(100);
    reader.set_encoding("deflate");
    std::vector<std::string> messages;
    for (const std::string& part : {stream.substr(0, cut), stream.substr(cut)})
      ASSERT_TRUE(reader.read(part, [&](std::string message) { messages.push_back(std::move(message)); }));
    EXPECT_THAT(messages, testing::ElementsAre("one", "", "three"));
    EXPECT_FALSE(reader.within_message());
  }
}

// Bug 4013.
TEST(GrpcFraming, AMessageThatIsTooLargeOrUnreadableIsRefusedByName) {
  const auto refusal = [](std::string_view encoding, const std::string& stream) {
    GrpcMessageReader reader(1 << 20);
    reader.set_encoding(encoding);
    const GnmiResult<> read = reader.read(stream, [](const std::string& /*message*/) {});
    return read ? "none" : read.error().message;
  };
  const std::string largest(1 << 20, 'x');
  EXPECT_EQ(refusal("", framed(largest)), "none");
  EXPECT_EQ(refusal("deflate", framed(deflated(largest), true)), "none");
  EXPECT_EQ(refusal("", framed(largest + 'x').substr(0, 5)), "it sent a message of over 1 MiB");
  EXPECT_EQ(refusal("deflate", framed(deflated(largest + 'x'), true)), "it sent a message of over 1 MiB");
  EXPECT_THAT(refusal("snappy", framed("x", true)), testing::HasSubstr("compressed as \"snappy\""));
  EXPECT_THAT(refusal("deflate", framed(deflated(largest).substr(0, 99), true)),
              testing::HasSubstr("damaged"));
}

TEST(GrpcFraming, AnAnswerWithNoStatusOfItsOwnTakesThatOfHttp) {
  const auto error_of = [](std::initializer_list<std::pair<std::string_view, std::string_view>> headers) {
    GrpcStatusReader reader;
    for (const auto& [name, value] : headers) reader.read(name, value);
    return reader.status().error();
  };
  EXPECT_EQ(error_of({{":status", "503"}}).code, Code::kUnavailable);
  EXPECT_EQ(error_of({{":status", "200"}}).code, Code::kUnknown);
  EXPECT_EQ(error_of({{":status", "200"}, {"grpc-status", "fine"}}).code, Code::kUnknown);
  EXPECT_EQ(error_of({{"grpc-status", "256"}}).code, Code::kUnknown);
  EXPECT_EQ(error_of({{"grpc-status", "3"}, {"grpc-message", "caf%C3%A9 at 5%"}}).message,
            "caf\xC3\xA9 at 5%");
}

// The fixture is the server's target. It holds each Set that deletes something, and answers the others.
class GrpcWire : public testing::Test, public GnmiTarget {
 protected:
  void SetUp() override {
    loop_.run_alone();
    serve();
    client_ = make_gnmi_client(loop_, endpoint_).value();
  }
  void TearDown() override {
    client_.reset();
    loop_.halt();
  }
  void serve() {
    loop_.dispatch_and_wait([&] { server_ = serve_gnmi(loop_, endpoint_, *this).value(); });
  }
  std::future<GnmiResult<GnmiTime>> begin_held_set(const GnmiPatience& patience) {
    const auto answer = std::make_shared<std::promise<GnmiResult<GnmiTime>>>();
    client_->start_set({.deletes = {"/held"}}, patience,
                       [answer](const GnmiResult<GnmiTime>& done) { answer->set_value(done); });
    EXPECT_TRUE(client_->capabilities({}));  // The Set has then come too.
    return answer->get_future();
  }

  void start_set(GnmiSet request, const GnmiPatience& /*patience*/, OnSetDone done) override {
    if (!request.deletes.empty()) return held_.push_back(std::move(done));
    done(static_cast<GnmiTime>(request.updates.at(0).value.size()));
  }
  std::unique_ptr<GnmiStream> subscribe(const GnmiSubscription& /*request*/, const GnmiPatience& /*patience*/,
                                        OnNotification each) override {
    for (GnmiTime time = 1; time <= 20; ++time)
      each(GnmiNotification{.time = time, .updates = {{"/a/b[k=1]", std::string(1 << 20, '7')}}});
    each(std::unexpected(GnmiError{Code::kAborted, "100% \xC3\xA9"}));
    return std::make_unique<GnmiStream>();
  }
  GnmiResult<GnmiCapabilities> capabilities(const GnmiPatience& /*patience*/) override {
    return GnmiCapabilities{{GnmiEncoding::kJsonIetf}};
  }
  GnmiResult<GnmiNotification> get(const GnmiScope& /*scope*/, const std::string& /*path*/,
                                   const GnmiPatience& /*patience*/) override {
    return GnmiNotification{.updates = {{"/large", std::string(65 << 20, '7')}}};
  }

  GrpcLoop loop_;
  ReservedPort port_ = reserve_port().value();
  GnmiEndpoint endpoint_{.address = fmt::format("127.0.0.1:{}", port_.port), .timeout = 60s};
  std::vector<OnSetDone> held_;
  std::unique_ptr<GnmiServer> server_;
  std::unique_ptr<GnmiTarget> client_;
};

TEST_F(GrpcWire, AStreamThatIsLargerThanEveryBufferComesWholeAndInOrder) {
  std::vector<GnmiTime> times;
  std::promise<GnmiError> end;
  const auto stream =
      client_->subscribe({.paths = {"/a"}}, {}, [&](const GnmiResult<GnmiNotification>& news) {
        if (!news) return end.set_value(news.error());
        EXPECT_EQ(news->updates.at(0).path, "/a/b[k=1]");
        EXPECT_EQ(news->updates.at(0).value.size(), 1 << 20);
        times.push_back(news->time);
      });
  EXPECT_EQ(end.get_future().get().message, "100% \xC3\xA9");
  EXPECT_EQ(times.size(), 20);
  EXPECT_TRUE(std::ranges::is_sorted(times));
}

// Only a request that was too large is known to have done nothing.
TEST_F(GrpcWire, AMessageOverTheLimitEndsOnlyItsOwnCall) {
  auto held = begin_held_set({});
  EXPECT_EQ(client_->set({.updates = {{"/a", std::string(3 << 20, '7')}}}, {}), 3 << 20);
  EXPECT_TRUE(is_refusal(client_->set({.updates = {{"/a", std::string(5 << 20, '7')}}}, {}).error()));
  const GnmiError error = client_->get({}, "/large", {}).error();
  EXPECT_EQ(error.code, Code::kResourceExhausted);
  EXPECT_FALSE(is_refusal(error));
  loop_.dispatch_and_wait([&] { held_.at(0)(7); });
  EXPECT_EQ(held.get(), 7);
}

TEST_F(GrpcWire, ACallEndsAtItsDeadlineOrWhenStoppedAndItsLateAnswerIsDropped) {
  EXPECT_EQ(begin_held_set({.timeout = 20ms}).get().error().code, Code::kDeadlineExceeded);
  std::stop_source stop;
  auto stopped = begin_held_set({.stop = stop.get_token()});
  stop.request_stop();
  EXPECT_EQ(stopped.get().error().code, Code::kCancelled);
  EXPECT_EQ(client_->capabilities({.stop = stop.get_token()}).error().code, Code::kCancelled);
  loop_.dispatch_and_wait([&] { std::ranges::for_each(held_, [](const OnSetDone& done) { done(7); }); });
  EXPECT_TRUE(client_->capabilities({}));
}

TEST_F(GrpcWire, ASetIsNotRepeatedWhenItsConnectionBreaks) {
  auto held = begin_held_set({});
  loop_.dispatch_and_wait([&] { server_.reset(); });
  const GnmiError error = held.get().error();
  EXPECT_EQ(error.code, Code::kUnavailable);
  EXPECT_FALSE(error.absent);
  EXPECT_TRUE(client_->capabilities({}).error().absent);
  serve();
  while (!client_->capabilities({})) std::this_thread::sleep_for(10ms);
  loop_.dispatch_and_wait([&] { EXPECT_EQ(held_.size(), 1); });
}

TEST_F(GrpcWire, CallsBeyondTheServersLimitOfStreamsTakeAnotherConnection) {
  constexpr std::size_t kCalls = 1500;
  std::atomic<std::size_t> answers = 0;
  for (std::size_t call = 0; call < kCalls; ++call)
    client_->start_set({.deletes = {"/held"}}, {}, [&](const auto& done) { answers += done ? 1 : 0; });
  for (std::size_t seen = 0; seen < kCalls;) loop_.dispatch_and_wait([&] { seen = held_.size(); });
  loop_.dispatch_and_wait([&] { std::ranges::for_each(held_, [](const OnSetDone& done) { done(7); }); });
  while (answers < kCalls) std::this_thread::sleep_for(1ms);
  loop_.dispatch_and_wait([&] { EXPECT_EQ(held_.size(), kCalls); });
}

TEST_F(GrpcWire, AServerThatDoesNotSpeakHttp2IsNamed) {
  const ReservedPort other = reserve_port().value();
  std::vector<Descriptor> accepted;
  loop_.dispatch_and_wait([&] {
    ASSERT_TRUE(loop_.events().listen({std::string(kLoopback), other.port}, [&](Descriptor socket) {
      constexpr std::string_view kPage = "HTTP/1.1 400 Bad Request\r\n\r\n";
      send(socket.get(), kPage.data(), kPage.size(), MSG_NOSIGNAL);
      accepted.push_back(std::move(socket));
    }));
  });
  const GnmiEndpoint endpoint{.address = fmt::format("127.0.0.1:{}", other.port), .timeout = 60s};
  const GnmiError error = make_gnmi_client(loop_, endpoint).value()->capabilities({}).error();
  EXPECT_EQ(error.code, Code::kUnavailable);
  EXPECT_THAT(error.message, testing::HasSubstr("HTTP/2"));
}

}  // namespace
}  // namespace heliostat
