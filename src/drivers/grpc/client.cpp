#include <grpcpp/generic/generic_stub.h>

#include <array>
#include <functional>
#include <mutex>
#include <tuple>

#include "drivers/grpc/event_thread.h"
#include "drivers/grpc/messages.h"
#include "drivers/grpc/set_bytes.h"

namespace heliostat::grpc_module {
namespace {

constexpr int kLongestReconnectPauseMs = 1000;

// Longer than the driver's probes are apart, so only a silent device is pinged. A server hangs up at the
// fourth ping with no answer from it in between, so no more than two may fit in the time that a call may
// take.
int keepalive_ms(const GnmiEndpoint& endpoint) {
  return static_cast<int>(std::max(std::chrono::milliseconds(2000), endpoint.timeout / 2).count());
}

std::unexpected<GnmiError> error_of(const grpc::Status& status) {
  if (status.ok()) return std::unexpected(GnmiError{.message = "it ended the subscription"});
  return std::unexpected(
      GnmiError{static_cast<GnmiError::Code>(status.error_code()), status.error_message()});
}

class Call {
 public:
  Call(const GnmiEndpoint& endpoint, const GnmiPatience& patience)
      : on_stop_(patience.stop, [this] { context_.TryCancel(); }) {
    if (patience.timeout != GnmiPatience().timeout)
      context_.set_deadline(std::chrono::system_clock::now() + patience.timeout);
    if (endpoint.username.empty()) return;
    context_.AddMetadata("username", endpoint.username);
    context_.AddMetadata("password", endpoint.password());
  }

  grpc::ClientContext* get() { return &context_; }

 private:
  grpc::ClientContext context_;
  std::stop_callback<std::function<void()>> on_stop_;
};

class ClientStream final : public GnmiStream {
 public:
  ClientStream(gnmi::gNMI::Stub stub, grpc::CompletionQueue& queue, const GnmiEndpoint& endpoint,
               const GnmiSubscription& wanted, const GnmiPatience& patience, OnNotification each)
      : call_(endpoint, patience),
        each_(std::move(each)),
        stream_(stub.PrepareAsyncSubscribe(call_.get(), &queue)) {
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
    stream_->StartCall(tag_of([this, request](bool ok) {
      ok ? stream_->Write(request, tag_of([this](bool /*ok*/) { read(); })) : finish();
    }));
  }
  ClientStream(const ClientStream&) = delete;
  ClientStream& operator=(const ClientStream&) = delete;
  ~ClientStream() override {
    call_.get()->TryCancel();
    ended_.wait();
  }

 private:
  void read() {
    stream_->Read(&response_, tag_of([this](bool ok) {
      if (!ok) return finish();
      old_error_ = decode(response_.error());
      if (old_error_) {
        call_.get()->TryCancel();
        return finish();
      }
      GnmiNotification notification{.time = response_.update().timestamp(),
                                    .synced = response_.sync_response()};
      decode_changes(response_.update(), notification);
      each_(std::move(notification));
      read();
    }));
  }

  void finish() {
    stream_->Finish(&status_, tag_of([this, end = end_](bool /*ok*/) {
      each_(old_error_ ? std::unexpected(*old_error_) : error_of(status_));
      end->set_value();
    }));
  }

  Call call_;
  OnNotification each_;
  std::unique_ptr<grpc::ClientAsyncReaderWriter<gnmi::SubscribeRequest, gnmi::SubscribeResponse>> stream_;
  gnmi::SubscribeResponse response_;
  grpc::Status status_;
  std::optional<GnmiError> old_error_;
  std::shared_ptr<std::promise<void>> end_ = std::make_shared<std::promise<void>>();
  std::future<void> ended_ = end_->get_future();
};

struct BytesCall : Call {
  using Call::Call;

  std::unique_ptr<grpc::GenericClientAsyncResponseReader> reader;
  grpc::ByteBuffer response;
  grpc::Status status;
};

std::shared_ptr<grpc::Channel> open_channel(const GnmiEndpoint& endpoint) {
  grpc::ChannelArguments arguments;
  arguments.SetMaxReceiveMessageSize(kMostMessageBytes);
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  arguments.SetInt(GRPC_ARG_ENABLE_RETRIES, 0);
  arguments.SetInt(GRPC_ARG_ENABLE_CHANNELZ, 0);
  arguments.SetInt(GRPC_ARG_MINIMAL_STACK, 1);
  arguments.SetInt(GRPC_ARG_ENABLE_DEADLINE_CHECKS, 1);
  arguments.SetInt(GRPC_ARG_USE_LOCAL_SUBCHANNEL_POOL, 1);
  arguments.SetInt(GRPC_ARG_HTTP2_BDP_PROBE, 0);
  arguments.SetInt(GRPC_ARG_HTTP2_STREAM_LOOKAHEAD_BYTES, kWindowBytes);
  arguments.SetInt(GRPC_ARG_HTTP2_MAX_FRAME_SIZE, kWindowBytes);
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIME_MS, keepalive_ms(endpoint));
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIMEOUT_MS, static_cast<int>(endpoint.timeout.count()));
  // After a GOAWAY, calls take a new connection. More pings on the old one would end its subscription.
  arguments.SetInt(GRPC_ARG_HTTP2_MAX_PINGS_WITHOUT_DATA, 2);
  arguments.SetInt(GRPC_ARG_MAX_RECONNECT_BACKOFF_MS, kLongestReconnectPauseMs);
  if (!endpoint.server_name.empty()) arguments.SetSslTargetNameOverride(endpoint.server_name);
  const auto credentials =
      endpoint.tls ? grpc::SslCredentials({endpoint.authority, endpoint.key, endpoint.certificate})
                   : grpc::InsecureChannelCredentials();
  return grpc::CreateCustomChannel(endpoint.address, credentials, arguments);
}

class Client final : public GnmiTarget {
 public:
  explicit Client(GnmiEndpoint endpoint)
      : endpoint_(std::move(endpoint)), opened_with_(endpoint_), channel_(open_channel(endpoint_)) {}

  void start_set(GnmiSet set, const GnmiPatience& patience, OnSetDone done) override {
    const auto call = std::make_shared<BytesCall>(endpoint_, patience);
    call->reader =
        grpc::GenericStub(channel()).PrepareUnaryCall(call->get(), kSetMethod, encode_set(set), &queue_);
    call->reader->StartCall();
    call->reader->Finish(&call->response, &call->status, tag_of([call, done = std::move(done)](bool /*ok*/) {
      done(call->status.ok() ? decode_set_answer(call->response) : error_of(call->status));
    }));
  }

  // A server that lacks gRPC's health service says so, which will do.
  void knock(const GnmiPatience& patience) override {
    const auto call = std::make_shared<BytesCall>(GnmiEndpoint(), patience);
    const auto answered = std::make_shared<std::promise<void>>();
    const grpc::Slice nothing;
    call->reader = grpc::GenericStub(channel()).PrepareUnaryCall(call->get(), "/grpc.health.v1.Health/Check",
                                                                 grpc::ByteBuffer(&nothing, 1), &queue_);
    call->reader->StartCall();
    call->reader->Finish(&call->response, &call->status,
                         tag_of([call, answered](bool /*ok*/) { answered->set_value(); }));
    answered->get_future().wait();
  }

  GnmiResult<GnmiCapabilities> capabilities(const GnmiPatience& patience) override {
    Call call(endpoint_, patience);
    gnmi::CapabilityResponse response;
    if (const grpc::Status status = stub().Capabilities(call.get(), {}, &response); !status.ok())
      return after_failure(status);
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
    Call call(endpoint_, patience);
    gnmi::GetResponse response;
    if (const grpc::Status status = stub().Get(call.get(), request, &response); !status.ok())
      return after_failure(status);
    if (const std::optional<GnmiError> error = decode(response.error())) return std::unexpected(*error);
    GnmiNotification all;
    for (const gnmi::Notification& each : response.notification()) decode_changes(each, all);
    return all;
  }

  std::unique_ptr<GnmiStream> subscribe(const GnmiSubscription& request, const GnmiPatience& patience,
                                        OnNotification each) override {
    return std::make_unique<ClientStream>(stub(), queue_, endpoint_, request, patience, std::move(each));
  }

 private:
  // A call keeps its channel alive.
  std::shared_ptr<grpc::Channel> channel() {
    const std::scoped_lock lock(mutex_);
    return channel_;
  }
  gnmi::gNMI::Stub stub() { return {channel()}; }

  // After a GOAWAY a channel connects again by itself, but with the certificates that it was opened with. So
  // renewed ones get a new channel, while a subscription runs on in the old.
  std::unexpected<GnmiError> after_failure(const grpc::Status& status) {
    if (status.error_code() != grpc::UNAVAILABLE || !endpoint_.tls || !endpoint_.renew)
      return error_of(status);
    GnmiEndpoint present = endpoint_;
    endpoint_.renew(present);
    const auto files_of = [](const GnmiEndpoint& each) {
      return std::tie(each.authority, each.certificate, each.key);
    };
    const std::scoped_lock lock(mutex_);
    if (files_of(present) != files_of(opened_with_)) {
      channel_ = open_channel(present);
      opened_with_ = std::move(present);
    }
    return error_of(status);
  }

  const GnmiEndpoint endpoint_;
  std::mutex mutex_;  // Guards the next two.
  GnmiEndpoint opened_with_;
  std::shared_ptr<grpc::Channel> channel_;
  grpc::CompletionQueue queue_;
  EventThread thread_{queue_};
};

}  // namespace

std::unique_ptr<GnmiTarget> make_client(const GnmiEndpoint& endpoint) {
  return std::make_unique<Client>(endpoint);
}

}  // namespace heliostat::grpc_module
