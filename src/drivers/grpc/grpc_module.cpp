// gNMI over gRPC. It is built as a module, and may use only the standard library and
// drivers/gnmi/transport.h.
#include <absl/synchronization/mutex.h>
#include <gnmi.grpc.pb.h>
#include <grpcpp/grpcpp.h>

#include <algorithm>
#include <condition_variable>
#include <mutex>
#include <thread>

#include "drivers/gnmi/transport.h"

namespace heliostat {
namespace {

using namespace std::chrono_literals;

constexpr int kMostMessageBytes = 64 << 20;

std::string_view take_until(std::string_view& text, auto... ends) {
  const std::string_view taken = text.substr(0, std::min({text.find(ends)...}));
  text.remove_prefix(taken.size());
  return taken;
}

bool skip(std::string_view& text, char letter) {
  if (!text.starts_with(letter)) return false;
  text.remove_prefix(1);
  return true;
}

void encode(std::string_view text, gnmi::Path& path) {
  while (skip(text, '/')) {
    gnmi::PathElem& element = *path.add_elem();
    *element.mutable_name() = take_until(text, '/', '[');
    while (skip(text, '[')) {
      gnmi::PathElem::Key& key = *element.add_key();
      *key.mutable_key() = take_until(text, '=');
      skip(text, '=');
      *key.mutable_value() = take_until(text, ']');
      skip(text, ']');
    }
  }
}

// Into a SetRequest or a Notification, whose prefix stands for so many letters of each path.
void encode_changes(const auto& changes, std::size_t prefix, auto& message) {
  for (const std::string_view path : changes.deletes) encode(path.substr(prefix), *message.add_delete_());
  for (const GnmiUpdate& update : changes.updates) {
    gnmi::Update& encoded = *message.add_update();
    encode(std::string_view(update.path).substr(prefix), *encoded.mutable_path());
    *encoded.mutable_val()->mutable_json_ietf_val() = update.value;
  }
}

// The elements without keys that all of its paths start with.
std::string_view common_prefix(const GnmiNotification& notification) {
  if (notification.updates.empty() || !notification.deletes.empty()) return {};
  std::string_view first = notification.updates.front().path;
  std::string_view prefix = take_until(first, '[');
  for (const GnmiUpdate& update : notification.updates) {
    while (!update.path.starts_with(prefix)) prefix.remove_suffix(1);
  }
  return prefix.contains('/') ? prefix.substr(0, prefix.rfind('/')) : std::string_view();
}

std::string decode(std::string_view prefix, const gnmi::Path& path) {
  constexpr std::size_t kUsualLetters = 128;
  std::string text;
  text.reserve(kUsualLetters);
  text = prefix;
  for (const gnmi::PathElem& element : path.elem()) {
    text.append("/").append(element.name());
    std::vector<const gnmi::PathElem::Key*> keys(element.key().pointer_begin(), element.key().pointer_end());
    std::ranges::sort(keys, {}, &gnmi::PathElem::Key::key);
    for (const auto* key : keys)
      text.append("[").append(key->key()).append("=").append(key->value()).append("]");
  }
  return text;
}

GnmiUpdate decode(std::string_view prefix, const gnmi::Update& update) {
  const gnmi::TypedValue& value = update.val();
  return {decode(prefix, update.path()),
          value.has_string_val() ? '"' + value.string_val() + '"' : value.json_ietf_val() + value.json_val()};
}

void decode_changes(const auto& message, auto& changes) {
  const std::string prefix = decode("", message.prefix());
  for (const gnmi::Path& path : message.delete_()) changes.deletes.push_back(decode(prefix, path));
  for (const gnmi::Update& update : message.update()) changes.updates.push_back(decode(prefix, update));
}

// A message whose many small parts are allocated together.
template <class Message>
class InArena {
 public:
  Message* get() { return message_; }
  Message* operator->() { return message_; }

 private:
  google::protobuf::Arena arena_;
  Message* message_ = google::protobuf::Arena::CreateMessage<Message>(&arena_);
};

std::unexpected<GnmiError> error_of(const grpc::Status& status) {
  if (status.ok()) return std::unexpected(GnmiError{.message = "it ended the subscription"});
  return std::unexpected(
      GnmiError{static_cast<GnmiError::Code>(status.error_code()), status.error_message()});
}

grpc::Status status_of(const GnmiError& error) {
  return {static_cast<grpc::StatusCode>(error.code), error.message};
}

void log_in(const GnmiEndpoint& endpoint, grpc::ClientContext& context) {
  if (endpoint.username.empty()) return;
  context.AddMetadata("username", endpoint.username);
  context.AddMetadata("password", endpoint.password);
}

class ClientStream final : public GnmiStream {
 public:
  ClientStream(gnmi::gNMI::Stub& stub, const GnmiEndpoint& endpoint, const std::vector<std::string>& paths)
      : stub_(stub) {
    log_in(endpoint, context_);
    gnmi::SubscriptionList& list = *request_.mutable_subscribe();
    list.set_encoding(gnmi::JSON_IETF);
    for (const std::string& path : paths) {
      gnmi::Subscription& subscription = *list.add_subscription();
      encode(path, *subscription.mutable_path());
      subscription.set_mode(gnmi::ON_CHANGE);
    }
  }

  GnmiResult<GnmiNotification> read() override {
    if (!call_) {  // Here, since it may wait.
      call_ = stub_.Subscribe(&context_);
      call_->Write(request_);
    }
    InArena<gnmi::SubscribeResponse> response;
    if (!call_->Read(response.get())) return error_of(call_->Finish());
    GnmiNotification notification{.time = response->update().timestamp(),
                                  .synced = response->sync_response()};
    decode_changes(response->update(), notification);
    return notification;
  }
  void cancel() override { context_.TryCancel(); }

 private:
  gnmi::gNMI::Stub& stub_;
  gnmi::SubscribeRequest request_;
  grpc::ClientContext context_;
  std::unique_ptr<grpc::ClientReaderWriter<gnmi::SubscribeRequest, gnmi::SubscribeResponse>> call_;
};

class Client final : public GnmiTarget {
 public:
  explicit Client(GnmiEndpoint endpoint) : endpoint_(std::move(endpoint)) {
    grpc::ChannelArguments arguments;
    arguments.SetMaxReceiveMessageSize(kMostMessageBytes);
    arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
    arguments.SetInt(GRPC_ARG_INITIAL_RECONNECT_BACKOFF_MS, 100);
    arguments.SetInt(GRPC_ARG_MAX_RECONNECT_BACKOFF_MS, 1000);
    const auto credentials =
        endpoint_.tls ? grpc::SslCredentials({endpoint_.authority, endpoint_.key, endpoint_.certificate})
                      : grpc::InsecureChannelCredentials();
    stub_ = gnmi::gNMI::NewStub(grpc::CreateCustomChannel(endpoint_.address, credentials, arguments));
  }

  GnmiResult<GnmiTime> set(const GnmiSet& set) override {
    InArena<gnmi::SetRequest> request;
    encode_changes(set, 0, *request.get());
    if (set.election) {
      gnmi::Uint128& id = *request->add_extension()->mutable_master_arbitration()->mutable_election_id();
      id.set_high(set.election->high);
      id.set_low(set.election->low);
    }
    grpc::ClientContext context;
    log_in(endpoint_, context);
    context.set_deadline(std::chrono::system_clock::now() + endpoint_.timeout);
    InArena<gnmi::SetResponse> response;
    if (const grpc::Status status = stub_->Set(&context, *request.get(), response.get()); !status.ok())
      return error_of(status);
    return response->timestamp();
  }

  std::unique_ptr<GnmiStream> subscribe(const std::vector<std::string>& paths) override {
    return std::make_unique<ClientStream>(*stub_, endpoint_, paths);
  }

 private:
  GnmiEndpoint endpoint_;
  std::unique_ptr<gnmi::gNMI::Stub> stub_;
};

// A handler that waits for news does not learn that its caller has gone, unless it looks.
std::jthread cancel_when_abandoned(const grpc::ServerContext& context, GnmiStream& stream) {
  return std::jthread([&](const std::stop_token& stop) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any never;
    while (!stop.stop_requested() && !context.IsCancelled())
      never.wait_for(lock, stop, 200ms, [] { return false; });
    stream.cancel();
  });
}

class Server final : public GnmiServer, gnmi::gNMI::Service {
 public:
  Server(const GnmiEndpoint& endpoint, GnmiTarget& target) : target_(target) {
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
  grpc::Status Set(grpc::ServerContext* /*context*/, const gnmi::SetRequest* request,
                   gnmi::SetResponse* response) override {
    GnmiSet set;
    for (const gnmi::Update& update : request->replace())
      set.updates.push_back(decode(decode("", request->prefix()), update));
    decode_changes(*request, set);
    for (const gnmi::Extension& extension : request->extension()) {
      const gnmi::Uint128& id = extension.master_arbitration().election_id();
      if (extension.has_master_arbitration()) set.election = {id.high(), id.low()};
    }
    const GnmiResult<GnmiTime> time = target_.set(set);
    if (!time) return status_of(time.error());

    response->set_timestamp(*time);
    if (request->has_prefix()) *response->mutable_prefix() = request->prefix();
    const auto done = [&](const gnmi::Path& path, gnmi::UpdateResult::Operation operation) {
      gnmi::UpdateResult& result = *response->add_response();
      *result.mutable_path() = path;
      result.set_op(operation);
    };
    for (const gnmi::Path& path : request->delete_()) done(path, gnmi::UpdateResult::DELETE);
    for (const gnmi::Update& update : request->replace()) done(update.path(), gnmi::UpdateResult::REPLACE);
    for (const gnmi::Update& update : request->update()) done(update.path(), gnmi::UpdateResult::UPDATE);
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
      return {grpc::StatusCode::UNIMPLEMENTED, "the mode must be STREAM or ONCE"};
    std::vector<std::string> paths;
    for (const gnmi::Subscription& each : list.subscription())
      paths.push_back(decode(decode("", list.prefix()), each.path()));

    const std::unique_ptr<GnmiStream> stream = target_.subscribe(paths);
    const std::jthread watcher = cancel_when_abandoned(*context, *stream);
    for (;;) {
      const GnmiResult<GnmiNotification> notification = stream->read();
      if (!notification) return status_of(notification.error());
      InArena<gnmi::SubscribeResponse> response;
      if (notification->synced) {
        response->set_sync_response(true);
      } else {
        gnmi::Notification& encoded = *response->mutable_update();
        const std::string_view prefix = common_prefix(*notification);
        encoded.set_timestamp(notification->time);
        encode(prefix, *encoded.mutable_prefix());
        encode_changes(*notification, prefix.size(), encoded);
      }
      if (!call->Write(*response.get()) || (once && notification->synced)) return grpc::Status::OK;
    }
  }

  GnmiTarget& target_;
  std::unique_ptr<grpc::Server> server_;
};

// Debian builds Abseil with a check of lock order that takes a global lock.
void skip_lock_order_check() { absl::SetMutexDeadlockDetectionMode(absl::OnDeadlockCycle::kIgnore); }

std::unique_ptr<GnmiTarget> make_client(const GnmiEndpoint& endpoint) {
  skip_lock_order_check();
  return std::make_unique<Client>(endpoint);
}

std::unique_ptr<GnmiServer> make_server(const GnmiEndpoint& endpoint, GnmiTarget& target) {
  skip_lock_order_check();
  auto server = std::make_unique<Server>(endpoint, target);
  return server->listening() ? std::move(server) : nullptr;
}

}  // namespace

extern "C" [[gnu::visibility("default")]] const GrpcModule kHeliostatGrpc1{make_client, make_server};

}  // namespace heliostat
