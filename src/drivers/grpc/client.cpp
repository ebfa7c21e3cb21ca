#include "drivers/grpc/client.h"

#include <array>

#include "base/check.h"
#include "drivers/grpc/grpc_channel.h"
#include "drivers/grpc/messages.h"
#include "drivers/grpc/set_bytes.h"

namespace heliostat::gnmi_wire {
namespace {

std::string encode_subscription(const GnmiSubscription& wanted) {
  gnmi::SubscribeRequest request;
  gnmi::SubscriptionList& list = *request.mutable_subscribe();
  encode_scope(wanted.scope, list);
  list.set_encoding(static_cast<gnmi::Encoding>(wanted.scope.encoding));
  list.set_updates_only(wanted.updates_only);
  for (const std::string& path : wanted.paths) {
    gnmi::Subscription& subscription = *list.add_subscription();
    encode(path, request_fields(wanted.scope), *subscription.mutable_path());
    subscription.set_mode(static_cast<gnmi::SubscriptionMode>(wanted.mode));
    subscription.set_sample_interval(wanted.sample_interval.count());
  }
  return request.SerializeAsString();
}

GnmiResult<GnmiNotification> decode_notification(std::string_view bytes) {
  InArena<gnmi::SubscribeResponse> response;
  HELIO_TRY(parse(bytes, *response.get()));
  if (std::optional<GnmiError> error = decode(response->error())) return std::unexpected(*std::move(error));
  GnmiNotification notification{.time = response->update().timestamp(), .synced = response->sync_response()};
  decode_changes(response->update(), notification);
  return notification;
}

class Client final : public GnmiTarget {
 public:
  Client(GrpcLoop& loop, const GnmiEndpoint& endpoint, GrpcTls tls)
      : loop_(loop), channel_(std::make_unique<GrpcChannel>(loop, endpoint, std::move(tls))) {}
  Client(const Client&) = delete;
  Client& operator=(const Client&) = delete;
  ~Client() override {
    loop_.dispatch_and_wait([this] { channel_.reset(); });
  }

  void start_set(GnmiSet set, const GnmiPatience& patience, OnSetDone done) override {
    ask({kSetMethod, encode_set(set), patience},
        [done = std::move(done)](const GnmiResult<std::string>& answer) {
          done(answer ? decode_set_answer(*answer) : std::unexpected(answer.error()));
        });
  }

  // A server that lacks gRPC's health service says so, which will do.
  GnmiResult<std::string> knock(const GnmiPatience& patience) override {
    return ask_and_wait({.method = "/grpc.health.v1.Health/Check", .patience = patience, .logs_in = false});
  }

  GnmiResult<GnmiCapabilities> capabilities(const GnmiPatience& patience) override {
    gnmi::CapabilityResponse response;
    const std::string answer = HELIO_TRY(ask_and_wait({kCapabilitiesMethod, "", patience}));
    HELIO_TRY(parse(answer, response));
    GnmiCapabilities found{.old_fields = std::ranges::any_of(
                               std::array{"0.1.", "0.2.", "0.3."},
                               [&](const char* old) { return response.gnmi_version().starts_with(old); })};
    for (const int encoding : response.supported_encodings())
      found.encodings.push_back(static_cast<GnmiEncoding>(encoding));
    return found;
  }

  GnmiResult<GnmiNotification> get(const GnmiScope& scope, const std::string& path,
                                   const GnmiPatience& patience) override {
    gnmi::GetRequest request;
    encode_scope(scope, request);
    encode(path, request_fields(scope), *request.add_path());
    request.set_encoding(static_cast<gnmi::Encoding>(scope.encoding));
    const std::string answer = HELIO_TRY(ask_and_wait({kGetMethod, request.SerializeAsString(), patience}));
    gnmi::GetResponse response;
    HELIO_TRY(parse(answer, response));
    if (const std::optional<GnmiError> error = decode(response.error())) return std::unexpected(*error);
    GnmiNotification all;
    for (const gnmi::Notification& each : response.notification()) decode_changes(each, all);
    return all;
  }

  std::unique_ptr<GnmiStream> subscribe(const GnmiSubscription& request, const GnmiPatience& patience,
                                        OnNotification each) override {
    const auto listener = std::make_shared<OnNotification>(std::move(each));
    GrpcCall call{kSubscribeMethod, encode_subscription(request), patience};
    call.stays_open = true;
    call.on_message = [listener](const std::string& bytes) -> GnmiResult<> {
      (*listener)(HELIO_TRY(decode_notification(bytes)));
      return {};
    };
    call.on_end = [listener](const GnmiResult<>& status) {
      (*listener)(
          std::unexpected(status ? GnmiError{.message = "it ended the subscription"} : status.error()));
    };
    return std::make_unique<Stream>(*this, start(std::move(call)));
  }

 private:
  class Stream final : public GnmiStream {
   public:
    Stream(Client& client, GrpcChannel::CallId id) : client_(client), id_(id) {}
    Stream(const Stream&) = delete;
    Stream& operator=(const Stream&) = delete;
    ~Stream() override {
      client_.loop_.dispatch_and_wait([this] { client_.channel_->forget(id_); });
    }

   private:
    Client& client_;
    GrpcChannel::CallId id_;
  };

  GrpcChannel::CallId start(GrpcCall call) {
    const GrpcChannel::CallId id = ++calls_;
    if (loop_.is_here()) {
      channel_->start(id, std::move(call));
    } else {
      loop_.post([this, id, call = std::move(call)]() mutable { channel_->start(id, std::move(call)); });
    }
    return id;
  }

  // For a call that has exactly one answer.
  void ask(GrpcCall call, std::function<void(GnmiResult<std::string>)> done) {
    const auto answer = std::make_shared<std::optional<std::string>>();
    const auto miscounted = [] {
      return std::unexpected(GnmiError{GnmiError::Code::kInternal, "it did not send exactly one answer"});
    };
    call.on_message = [answer, miscounted](std::string bytes) {
      return std::exchange(*answer, std::move(bytes)) ? miscounted() : GnmiResult<>();
    };
    call.on_end = [answer, miscounted, done = std::move(done)](const GnmiResult<>& status) {
      if (!status) return done(std::unexpected(status.error()));
      *answer ? done(std::move(**answer)) : done(miscounted());
    };
    start(std::move(call));
  }

  GnmiResult<std::string> ask_and_wait(GrpcCall call) {
    HELIO_CHECK(!loop_.is_here());
    const auto answer = std::make_shared<std::promise<GnmiResult<std::string>>>();
    ask(std::move(call), [answer](GnmiResult<std::string> given) { answer->set_value(std::move(given)); });
    return answer->get_future().get();
  }

  GrpcLoop& loop_;
  std::unique_ptr<GrpcChannel> channel_;
  std::atomic<GrpcChannel::CallId> calls_ = 0;
};

}  // namespace
}  // namespace heliostat::gnmi_wire

namespace heliostat {

Result<std::unique_ptr<GnmiTarget>> make_gnmi_client(GrpcLoop& loop, const GnmiEndpoint& endpoint) {
  return std::make_unique<gnmi_wire::Client>(loop, endpoint,
                                             HELIO_TRY(make_grpc_tls(endpoint, GrpcSide::kClient)));
}

}  // namespace heliostat
