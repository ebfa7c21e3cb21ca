#include <condition_variable>
#include <mutex>
#include <thread>

#include "drivers/grpc/messages.h"
#include "drivers/grpc/set_bytes.h"

namespace heliostat::grpc_module {
namespace {

using namespace std::chrono_literals;

grpc::Status status_of(const GnmiError& error) {
  return {static_cast<grpc::StatusCode>(error.code), error.message};
}

grpc::Status not_done(const char* what) { return {grpc::StatusCode::UNIMPLEMENTED, what}; }

grpc::Status check_encoding(gnmi::Encoding encoding) {
  return encoding == gnmi::JSON || encoding == gnmi::JSON_IETF
             ? grpc::Status::OK
             : not_done("the encoding must be JSON or JSON_IETF");
}

// The origin may stand in the prefix or in the paths.
void take_scope(const gnmi::Path& prefix, const gnmi::Path& path, GnmiScope& scope) {
  scope.target = prefix.target();
  for (const std::string* origin : {&prefix.origin(), &path.origin()}) {
    if (!origin->empty()) scope.origin = *origin;
  }
}

void encode_notification(const GnmiNotification& notification, const GnmiScope& scope,
                         gnmi::Notification& encoded) {
  const std::string_view prefix = common_prefix(notification);
  encoded.set_timestamp(notification.time);
  encode_scope(scope, encoded);
  encode(prefix, *encoded.mutable_prefix());
  encode_changes(notification, prefix.size(), encoded);
}

// A handler that waits for news does not learn that its caller has gone, unless it looks.
std::jthread stop_when_abandoned(const grpc::ServerContext& context, std::stop_source& call) {
  return std::jthread([&](const std::stop_token& stop) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any never;
    while (!stop.stop_requested() && !context.IsCancelled())
      never.wait_for(lock, stop, 200ms, [] { return false; });
    call.request_stop();
  });
}

class Server final : public GnmiServer, gnmi::gNMI::Service {
 public:
  Server(const GnmiEndpoint& endpoint, GnmiTarget& target) : target_(target) {
    constexpr int kSetIndex = 2;  // Among the service's methods.
    // NOLINTNEXTLINE(cppcoreguidelines-owning-memory): the service takes it.
    MarkMethodStreamed(kSetIndex,
                       new grpc::internal::StreamedUnaryHandler<grpc::ByteBuffer, grpc::ByteBuffer>(
                           [this](grpc::ServerContext* /*context*/, auto* call) { return take_set(*call); }));
    grpc::SslServerCredentialsOptions tls(endpoint.authority.empty()
                                              ? GRPC_SSL_DONT_REQUEST_CLIENT_CERTIFICATE
                                              : GRPC_SSL_REQUEST_AND_REQUIRE_CLIENT_CERTIFICATE_AND_VERIFY);
    tls.pem_root_certs = endpoint.authority;
    tls.pem_key_cert_pairs.push_back({endpoint.key, endpoint.certificate});
    server_ =
        grpc::ServerBuilder()
            .AddListeningPort(endpoint.address, endpoint.tls ? grpc::SslServerCredentials(tls)
                                                             : grpc::InsecureServerCredentials())
            .AddChannelArgument(GRPC_ARG_ALLOW_REUSEPORT, 0)
            .AddChannelArgument(GRPC_ARG_HTTP2_MAX_PING_STRIKES, 0)
            .AddChannelArgument(GRPC_ARG_HTTP2_BDP_PROBE, 0)
            .AddChannelArgument(GRPC_ARG_HTTP2_STREAM_LOOKAHEAD_BYTES, kWindowBytes)
            .AddChannelArgument(GRPC_ARG_HTTP2_MAX_FRAME_SIZE, kWindowBytes)
            .SetMaxReceiveMessageSize(kMostMessageBytes)
            .SetSyncServerOption(grpc::ServerBuilder::MAX_POLLERS, 4)  // Fewer start a thread for most calls.
            .RegisterService(this)
            .BuildAndStart();
  }
  Server(const Server&) = delete;
  Server& operator=(const Server&) = delete;
  ~Server() override {
    if (server_) server_->Shutdown(std::chrono::system_clock::now());
  }

  [[nodiscard]] bool listening() const { return server_ != nullptr; }

 private:
  grpc::Status Capabilities(grpc::ServerContext* /*context*/, const gnmi::CapabilityRequest* /*request*/,
                            gnmi::CapabilityResponse* response) override {
    gnmi::ModelData& model = *response->add_supported_models();
    model.set_name("sonic-ocs");
    model.set_organization("SONiC");
    response->add_supported_encodings(gnmi::JSON);
    response->add_supported_encodings(gnmi::JSON_IETF);
    response->set_gnmi_version("0.7.0");
    return grpc::Status::OK;
  }

  grpc::Status Get(grpc::ServerContext* /*context*/, const gnmi::GetRequest* request,
                   gnmi::GetResponse* response) override {
    if (grpc::Status status = check_encoding(request->encoding()); !status.ok()) return status;
    for (const gnmi::Path& path : request->path()) {
      GnmiScope scope;
      take_scope(request->prefix(), path, scope);
      const auto values = target_.get(scope, decode(decode("", request->prefix()), path), {});
      if (!values) return status_of(values.error());
      encode_notification(*values, scope, *response->add_notification());
    }
    return grpc::Status::OK;
  }

  grpc::Status take_set(grpc::ServerUnaryStreamer<grpc::ByteBuffer, grpc::ByteBuffer>& call) {
    grpc::ByteBuffer request;
    if (!call.Read(&request)) return {grpc::StatusCode::INVALID_ARGUMENT, "a Set needs a request"};
    const GnmiResult<grpc::ByteBuffer> response = answer_set(request, target_);
    if (!response) return status_of(response.error());
    call.WriteLast(*response, {});
    return grpc::Status::OK;
  }

  grpc::Status Subscribe(
      grpc::ServerContext* context,
      grpc::ServerReaderWriter<gnmi::SubscribeResponse, gnmi::SubscribeRequest>* call) override {
    gnmi::SubscribeRequest request;
    if (!call->Read(&request) || !request.has_subscribe())
      return {grpc::StatusCode::INVALID_ARGUMENT, "the first message must be a subscription list"};
    const gnmi::SubscriptionList& list = request.subscribe();
    const bool once = list.mode() == gnmi::SubscriptionList::ONCE;
    if (!once && list.mode() != gnmi::SubscriptionList::STREAM)
      return not_done("the mode must be STREAM or ONCE");
    if (grpc::Status status = check_encoding(list.encoding()); !status.ok()) return status;
    GnmiSubscription wanted{.updates_only = list.updates_only()};
    for (const gnmi::Subscription& each : list.subscription()) {
      if (!once && (each.mode() > gnmi::ON_CHANGE || each.heartbeat_interval() != 0))
        return not_done("values are sent only on change, with no samples or heartbeats");
      take_scope(list.prefix(), each.path(), wanted.scope);
      wanted.paths.push_back(decode(decode("", list.prefix()), each.path()));
    }

    std::stop_source abandoned;
    const std::unique_ptr<GnmiStream> stream = target_.subscribe(wanted, {.stop = abandoned.get_token()});
    const std::jthread watcher = stop_when_abandoned(*context, abandoned);
    for (;;) {
      const GnmiResult<GnmiNotification> notification = stream->read();
      if (!notification) return status_of(notification.error());
      InArena<gnmi::SubscribeResponse> response;
      if (notification->synced) {
        response->set_sync_response(true);
      } else {
        encode_notification(*notification, wanted.scope, *response->mutable_update());
      }
      if (!call->Write(*response.get()) || (once && notification->synced)) return grpc::Status::OK;
    }
  }

  GnmiTarget& target_;
  std::unique_ptr<grpc::Server> server_;
};

}  // namespace

std::unique_ptr<GnmiServer> make_server(const GnmiEndpoint& endpoint, GnmiTarget& target) {
  auto server = std::make_unique<Server>(endpoint, target);
  return server->listening() ? std::move(server) : nullptr;
}

}  // namespace heliostat::grpc_module
