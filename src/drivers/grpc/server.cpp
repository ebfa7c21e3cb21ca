#include <deque>
#include <latch>
#include <mutex>

#include "drivers/grpc/event_thread.h"
#include "drivers/grpc/messages.h"
#include "drivers/grpc/set_bytes.h"

namespace heliostat::grpc_module {
namespace {

using Service = gnmi::gNMI::WithRawMethod_Set<gnmi::gNMI::WithAsyncMethod_Capabilities<
    gnmi::gNMI::WithAsyncMethod_Get<gnmi::gNMI::WithAsyncMethod_Subscribe<gnmi::gNMI::Service>>>>;

grpc::Status status_of(const GnmiError& error) {
  return {static_cast<grpc::StatusCode>(error.code), error.message};
}

grpc::Status not_done(const char* what) { return {grpc::StatusCode::UNIMPLEMENTED, what}; }

grpc::Status check_encoding(const GnmiCapabilities& offered, GnmiEncoding encoding) {
  return std::ranges::count(offered.encodings, encoding) > 0 ? grpc::Status::OK
                                                             : not_done("that encoding is not supported");
}

// The elements without keys that all of its paths start with.
std::string_view common_prefix(const GnmiNotification& notification) {
  if (notification.atomic) return *notification.atomic;
  if (notification.updates.empty() || !notification.deletes.empty()) return {};
  std::string_view first = notification.updates.front().path;
  std::string_view prefix = take_until(first, '[');
  for (const GnmiUpdate& update : notification.updates) {
    while (!update.path.starts_with(prefix)) prefix.remove_suffix(1);
  }
  return prefix.contains('/') ? prefix.substr(0, prefix.rfind('/')) : std::string_view();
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
  encoded.set_atomic(notification.atomic.has_value());
  const Fields fields = scope.old_fields ? Fields::kOld : Fields::kNew;
  encode(prefix, fields, *encoded.mutable_prefix());
  for (const std::string_view path : notification.deletes)
    encode(path.substr(prefix.size()), fields, *encoded.add_delete_());
  for (const GnmiUpdate& update : notification.updates)
    encode(update, prefix.size(), scope.encoding, fields, *encoded.add_update());
}

gnmi::CapabilityResponse encode_capabilities(const GnmiCapabilities& offered) {
  gnmi::CapabilityResponse response;
  gnmi::ModelData& model = *response.add_supported_models();
  model.set_name("sonic-ocs");
  model.set_organization("SONiC");
  for (const GnmiEncoding encoding : offered.encodings)
    response.add_supported_encodings(static_cast<gnmi::Encoding>(encoding));
  response.set_gnmi_version(offered.old_fields ? "0.2.2" : "0.7.0");
  return response;
}

GnmiCapabilities offered_by(GnmiTarget& target) {
  return target.capabilities({}).value_or(GnmiCapabilities());
}

grpc::Status answer_get(GnmiTarget& target, const gnmi::GetRequest& request, gnmi::GetResponse& response) {
  const GnmiCapabilities offered = offered_by(target);
  const auto encoding = static_cast<GnmiEncoding>(request.encoding());
  if (grpc::Status status = check_encoding(offered, encoding); !status.ok()) return status;
  for (const gnmi::Path& path : request.path()) {
    GnmiScope scope{.encoding = encoding, .old_fields = offered.old_fields};
    take_scope(request.prefix(), path, scope);
    const auto values = target.get(scope, decode(decode("", request.prefix()), path), {});
    if (!values) return status_of(values.error());
    encode_notification(*values, scope, *response.add_notification());
  }
  return grpc::Status::OK;
}

grpc::Status read_subscription(const gnmi::SubscribeRequest& request, const GnmiCapabilities& offered,
                               GnmiSubscription& wanted) {
  if (!request.has_subscribe())
    return {grpc::StatusCode::INVALID_ARGUMENT, "the first message must be a subscription list"};
  const gnmi::SubscriptionList& list = request.subscribe();
  const bool once = list.mode() == gnmi::SubscriptionList::ONCE;
  if (!once && list.mode() != gnmi::SubscriptionList::STREAM)
    return not_done("the mode must be STREAM or ONCE");
  wanted.updates_only = list.updates_only();
  for (const gnmi::Subscription& each : list.subscription()) {
    if (!once && each.heartbeat_interval() != 0) return not_done("there are no heartbeats");
    wanted.mode = once ? GnmiMode::kTargetDefined : static_cast<GnmiMode>(each.mode());
    take_scope(list.prefix(), each.path(), wanted.scope);
    wanted.paths.push_back(decode(decode("", list.prefix()), each.path()));
  }
  wanted.scope.encoding = static_cast<GnmiEncoding>(list.encoding());
  wanted.scope.old_fields = offered.old_fields;
  return check_encoding(offered, wanted.scope.encoding);
}

// Each call holds a copy, and the server waits for the last to go. So a call may use the queue while it
// lives.
using ServerHold = std::shared_ptr<void>;

// A call lives for as long as the sequel of one of its operations holds it.
template <class Request, class Response>
struct UnaryCall : std::enable_shared_from_this<UnaryCall<Request, Response>> {
  explicit UnaryCall(ServerHold server) : hold(std::move(server)) {}

  void answer(const Response& response, const grpc::Status& status = {}) {
    writer.Finish(response, status, tag_of([self = this->shared_from_this()](bool /*ok*/) {}));
  }

  ServerHold hold;
  grpc::ServerContext context;
  Request request;
  grpc::ServerAsyncResponseWriter<Response> writer{&context};
};

class SubscribeCall : public std::enable_shared_from_this<SubscribeCall> {
 public:
  explicit SubscribeCall(ServerHold hold) : hold_(std::move(hold)) {}

  // Calls `accepted` when a client has come.
  void await(Service& service, grpc::ServerCompletionQueue& queue, GnmiTarget& target,
             std::function<void()> accepted) {
    const auto self = shared_from_this();
    void* on_end = tag_of([self](bool /*ok*/) {
      self->ended_ = true;
      self->stream_.reset();
    });
    context_.AsyncNotifyWhenDone(on_end);
    service.RequestSubscribe(&context_, &call_, &queue, &queue,
                             tag_of([self, &target, on_end, accepted = std::move(accepted)](bool came) {
                               if (!came)
                                 return sequel_of(on_end).reset();  // A call that never began does not end.
                               accepted();
                               self->call_.Read(&self->request_, tag_of([self, &target](bool /*ok*/) {
                                 self->subscribe(target);
                               }));
                             }));
  }

 private:
  static constexpr std::size_t kMostQueued = 1 << 16;

  void subscribe(GnmiTarget& target) {
    if (ended_) return;
    if (const grpc::Status status = read_subscription(request_, offered_by(target), wanted_); !status.ok()) {
      const std::scoped_lock lock(mutex_);
      last_word_ = status;
      return write_next();
    }
    wanted_.connection = context_.peer();
    stream_ =
        target.subscribe(wanted_, {}, [this](GnmiResult<GnmiNotification> news) { add(std::move(news)); });
  }

  void add(GnmiResult<GnmiNotification> news) {
    const std::scoped_lock lock(mutex_);
    if (last_word_) return;
    if (!news) {
      last_word_ = status_of(news.error());
    } else if (queue_.size() == kMostQueued) {
      queue_.clear();
      last_word_ = grpc::Status(grpc::StatusCode::RESOURCE_EXHAUSTED, "the subscriber reads too slowly");
    } else {
      if (news->synced && request_.subscribe().mode() == gnmi::SubscriptionList::ONCE) last_word_.emplace();
      queue_.push_back(*std::move(news));
    }
    if (!writing_) write_next();
  }

  // With the lock held.
  void write_next() {
    writing_ = !queue_.empty() || last_word_;
    if (!writing_) return;
    if (queue_.empty()) return call_.Finish(*last_word_, tag_of([self = shared_from_this()](bool /*ok*/) {}));
    InArena<gnmi::SubscribeResponse> response;
    if (queue_.front().synced) {
      response->set_sync_response(true);
    } else {
      encode_notification(queue_.front(), wanted_.scope, *response->mutable_update());
    }
    queue_.pop_front();
    call_.Write(*response.get(), tag_of([self = shared_from_this()](bool ok) {
      const std::scoped_lock lock(self->mutex_);
      if (ok) self->write_next();
    }));
  }

  ServerHold hold_;
  grpc::ServerContext context_;
  grpc::ServerAsyncReaderWriter<gnmi::SubscribeResponse, gnmi::SubscribeRequest> call_{&context_};
  gnmi::SubscribeRequest request_;
  GnmiSubscription wanted_;
  std::unique_ptr<GnmiStream> stream_;
  bool ended_ = false;
  std::mutex mutex_;  // Guards all that follows.
  std::deque<GnmiNotification> queue_;
  std::optional<grpc::Status> last_word_;  // Follows the queue.
  bool writing_ = false;
};

class Server final : public GnmiServer {
 public:
  Server(const GnmiEndpoint& endpoint, GnmiTarget& target) : target_(target) {
    grpc::ServerBuilder builder;
    queue_ = builder.AddCompletionQueue();
    grpc::SslServerCredentialsOptions tls(endpoint.authority.empty()
                                              ? GRPC_SSL_DONT_REQUEST_CLIENT_CERTIFICATE
                                              : GRPC_SSL_REQUEST_AND_REQUIRE_CLIENT_CERTIFICATE_AND_VERIFY);
    tls.pem_root_certs = endpoint.authority;
    tls.pem_key_cert_pairs.push_back({endpoint.key, endpoint.certificate});
    server_ = builder
                  .AddListeningPort(endpoint.address, endpoint.tls ? grpc::SslServerCredentials(tls)
                                                                   : grpc::InsecureServerCredentials())
                  .AddChannelArgument(GRPC_ARG_ALLOW_REUSEPORT, 0)
                  .AddChannelArgument(GRPC_ARG_ENABLE_CHANNELZ, 0)
                  .AddChannelArgument(GRPC_ARG_MINIMAL_STACK, 1)
                  .AddChannelArgument(GRPC_ARG_HTTP2_BDP_PROBE, 0)
                  .AddChannelArgument(GRPC_ARG_HTTP2_STREAM_LOOKAHEAD_BYTES, kWindowBytes)
                  .AddChannelArgument(GRPC_ARG_HTTP2_MAX_FRAME_SIZE, kWindowBytes)
                  .SetMaxReceiveMessageSize(GRPC_DEFAULT_MAX_RECV_MESSAGE_LENGTH)
                  .RegisterService(&service_)
                  .BuildAndStart();
    thread_.emplace(*queue_);
    const ServerHold hold(&calls_gone_, [](std::latch* gone) { gone->count_down(); });
    if (!server_) return;
    serve<gnmi::CapabilityRequest, gnmi::CapabilityResponse>(
        hold, &Service::RequestCapabilities,
        [this](const auto& call) { call->answer(encode_capabilities(offered_)); });
    serve<gnmi::GetRequest, gnmi::GetResponse>(hold, &Service::RequestGet, [this](const auto& call) {
      gnmi::GetResponse response;
      const grpc::Status status = answer_get(target_, call->request, response);
      call->answer(response, status);
    });
    serve<grpc::ByteBuffer, grpc::ByteBuffer>(hold, &Service::RequestSet,
                                              [this](const auto& call) { take_set(call); });
    serve_subscriptions(hold);
  }
  Server(const Server&) = delete;
  Server& operator=(const Server&) = delete;
  ~Server() override {
    if (server_) server_->Shutdown(std::chrono::system_clock::now());
    calls_gone_.wait();  // The target still answers a Set that was cancelled.
  }

  [[nodiscard]] bool listening() const { return server_ != nullptr; }

 private:
  template <class Request, class Response>
  void serve(const ServerHold& hold, auto await, auto handle) {
    const auto call = std::make_shared<UnaryCall<Request, Response>>(hold);
    (service_.*await)(&call->context, &call->request, &call->writer, queue_.get(), queue_.get(),
                      tag_of([this, await, handle, call](bool came) {
                        if (!came) return;
                        handle(call);
                        serve<Request, Response>(call->hold, await, handle);
                      }));
  }

  void serve_subscriptions(const ServerHold& hold) {
    std::make_shared<SubscribeCall>(hold)->await(service_, *queue_, target_,
                                                 [this, hold] { serve_subscriptions(hold); });
  }

  void take_set(const std::shared_ptr<UnaryCall<grpc::ByteBuffer, grpc::ByteBuffer>>& call) {
    GnmiResult<ReceivedSet> received = decode_set(call->request);
    if (!received) return call->answer({}, status_of(received.error()));
    target_.start_set(std::move(received->set), {},
                      [call, old = offered_.old_fields,
                       answer = std::move(received->answer)](const GnmiResult<GnmiTime>& time) mutable {
                        if (time) return call->answer(stamp_answer(std::move(answer), *time));
                        old ? call->answer(failed_answer(time.error()))
                            : call->answer({}, status_of(time.error()));
                      });
  }

  GnmiTarget& target_;
  const GnmiCapabilities offered_ = offered_by(target_);
  Service service_;
  std::unique_ptr<grpc::ServerCompletionQueue> queue_;
  std::unique_ptr<grpc::Server> server_;
  std::latch calls_gone_{1};
  std::optional<EventThread> thread_;
};

}  // namespace

std::unique_ptr<GnmiServer> make_server(const GnmiEndpoint& endpoint, GnmiTarget& target) {
  auto server = std::make_unique<Server>(endpoint, target);
  return server->listening() ? std::move(server) : nullptr;
}

}  // namespace heliostat::grpc_module
