#include <grpcpp/impl/client_unary_call.h>

#include <functional>

#include "drivers/grpc/messages.h"
#include "drivers/grpc/set_bytes.h"

namespace heliostat::grpc_module {
namespace {

// Longer than the driver's probes are apart, so only a silent device is pinged: servers drop clients that
// ping often.
constexpr int kKeepaliveMs = 2000;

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
    context_.AddMetadata("password", endpoint.password);
  }

  grpc::ClientContext* get() { return &context_; }

 private:
  grpc::ClientContext context_;
  std::stop_callback<std::function<void()>> on_stop_;
};

class ClientStream final : public GnmiStream {
 public:
  ClientStream(gnmi::gNMI::Stub& stub, const GnmiEndpoint& endpoint, const GnmiSubscription& wanted,
               const GnmiPatience& patience)
      : call_(endpoint, patience), stream_(stub.Subscribe(call_.get())) {
    gnmi::SubscribeRequest request;
    gnmi::SubscriptionList& list = *request.mutable_subscribe();
    encode_scope(wanted.scope, list);
    list.set_encoding(gnmi::JSON_IETF);
    list.set_updates_only(wanted.updates_only);
    for (const std::string& path : wanted.paths) {
      gnmi::Subscription& subscription = *list.add_subscription();
      encode(path, *subscription.mutable_path());
      subscription.set_mode(gnmi::ON_CHANGE);
    }
    stream_->Write(request);
  }
  ClientStream(const ClientStream&) = delete;
  ClientStream& operator=(const ClientStream&) = delete;
  ~ClientStream() override {
    call_.get()->TryCancel();
    while (!ended_ && read().has_value()) {
    }
  }

  GnmiResult<GnmiNotification> read() override {
    InArena<gnmi::SubscribeResponse> response;
    ended_ = !stream_->Read(response.get());
    if (ended_) return error_of(stream_->Finish());
    GnmiNotification notification{.time = response->update().timestamp(),
                                  .synced = response->sync_response()};
    decode_changes(response->update(), notification);
    return notification;
  }

 private:
  Call call_;
  std::unique_ptr<grpc::ClientReaderWriter<gnmi::SubscribeRequest, gnmi::SubscribeResponse>> stream_;
  bool ended_ = false;
};

class Client final : public GnmiTarget {
 public:
  explicit Client(GnmiEndpoint endpoint) : endpoint_(std::move(endpoint)) {
    grpc::ChannelArguments arguments;
    arguments.SetMaxReceiveMessageSize(kMostMessageBytes);
    arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
    arguments.SetInt(GRPC_ARG_ENABLE_RETRIES, 0);
    arguments.SetInt(GRPC_ARG_USE_LOCAL_SUBCHANNEL_POOL, 1);
    arguments.SetInt(GRPC_ARG_HTTP2_BDP_PROBE, 0);
    arguments.SetInt(GRPC_ARG_HTTP2_STREAM_LOOKAHEAD_BYTES, kWindowBytes);
    arguments.SetInt(GRPC_ARG_HTTP2_MAX_FRAME_SIZE, kWindowBytes);
    arguments.SetInt(GRPC_ARG_KEEPALIVE_TIME_MS, kKeepaliveMs);
    arguments.SetInt(GRPC_ARG_KEEPALIVE_TIMEOUT_MS, static_cast<int>(endpoint_.timeout.count()));
    arguments.SetInt(GRPC_ARG_HTTP2_MAX_PINGS_WITHOUT_DATA, 0);
    const auto credentials =
        endpoint_.tls ? grpc::SslCredentials({endpoint_.authority, endpoint_.key, endpoint_.certificate})
                      : grpc::InsecureChannelCredentials();
    channel_ = grpc::CreateCustomChannel(endpoint_.address, credentials, arguments);
    stub_ = gnmi::gNMI::NewStub(channel_);
  }

  GnmiResult<GnmiTime> set(const GnmiSet& set, const GnmiPatience& patience) override {
    Call call(endpoint_, patience);
    grpc::ByteBuffer response;
    const grpc::internal::RpcMethod method(kSetMethod, grpc::internal::RpcMethod::NORMAL_RPC);
    const grpc::Status status =
        grpc::internal::BlockingUnaryCall(channel_.get(), method, call.get(), encode_set(set), &response);
    return status.ok() ? decode_set_time(response) : error_of(status);
  }

  GnmiResult<GnmiNotification> get(const GnmiScope& scope, const std::string& path,
                                   const GnmiPatience& patience) override {
    gnmi::GetRequest request;
    encode_scope(scope, request);
    encode(path, *request.add_path());
    request.set_encoding(gnmi::JSON_IETF);
    Call call(endpoint_, patience);
    gnmi::GetResponse response;
    if (const grpc::Status status = stub_->Get(call.get(), request, &response); !status.ok())
      return error_of(status);
    GnmiNotification all;
    for (const gnmi::Notification& each : response.notification()) decode_changes(each, all);
    return all;
  }

  std::unique_ptr<GnmiStream> subscribe(const GnmiSubscription& request,
                                        const GnmiPatience& patience) override {
    return std::make_unique<ClientStream>(*stub_, endpoint_, request, patience);
  }

 private:
  GnmiEndpoint endpoint_;
  std::shared_ptr<grpc::Channel> channel_;
  std::unique_ptr<gnmi::gNMI::Stub> stub_;
};

}  // namespace

std::unique_ptr<GnmiTarget> make_client(const GnmiEndpoint& endpoint) {
  return std::make_unique<Client>(endpoint);
}

}  // namespace heliostat::grpc_module
