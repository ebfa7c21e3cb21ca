// gNMI over gRPC. It is built as a module, and may use only the standard library and
// drivers/gnmi/transport.h.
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

std::string_view take_until(std::string_view& text, std::string_view ends) {
  const std::string_view taken = text.substr(0, text.find_first_of(ends));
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
    element.set_name(std::string(take_until(text, "/[")));
    while (skip(text, '[')) {
      const std::string key(take_until(text, "="));
      skip(text, '=');
      (*element.mutable_key())[key] = take_until(text, "]");
      skip(text, ']');
    }
  }
}

void encode(const GnmiUpdate& update, gnmi::Update& encoded) {
  encode(update.path, *encoded.mutable_path());
  encoded.mutable_val()->set_json_ietf_val(update.value);
}

// Into a SetRequest or a Notification.
void encode_changes(const auto& changes, auto& message) {
  for (const std::string& path : changes.deletes) encode(path, *message.add_delete_());
  for (const GnmiUpdate& update : changes.updates) encode(update, *message.add_update());
}

std::string decode(const gnmi::Path& prefix, const gnmi::Path& path) {
  std::string text;
  for (const gnmi::Path* part : {&prefix, &path}) {
    for (const gnmi::PathElem& element : part->elem()) {
      text.append("/").append(element.name());
      std::vector<std::pair<std::string, std::string>> keys(element.key().begin(), element.key().end());
      std::ranges::sort(keys);
      for (const auto& [key, value] : keys)
        text.append("[").append(key).append("=").append(value).append("]");
    }
  }
  return text;
}

GnmiUpdate decode(const gnmi::Path& prefix, const gnmi::Update& update) {
  const gnmi::TypedValue& value = update.val();
  return {decode(prefix, update.path()),
          value.has_string_val() ? '"' + value.string_val() + '"' : value.json_ietf_val() + value.json_val()};
}

void decode_changes(const auto& message, auto& changes) {
  for (const gnmi::Path& path : message.delete_()) changes.deletes.push_back(decode(message.prefix(), path));
  for (const gnmi::Update& update : message.update())
    changes.updates.push_back(decode(message.prefix(), update));
}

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
    gnmi::SubscribeResponse response;
    if (!call_->Read(&response)) return error_of(call_->Finish());
    GnmiNotification notification{.time = response.update().timestamp(), .synced = response.sync_response()};
    decode_changes(response.update(), notification);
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
    gnmi::SetRequest request;
    encode_changes(set, request);
    if (set.election) {
      gnmi::Uint128& id = *request.add_extension()->mutable_master_arbitration()->mutable_election_id();
      id.set_high(set.election->high);
      id.set_low(set.election->low);
    }
    grpc::ClientContext context;
    log_in(endpoint_, context);
    context.set_deadline(std::chrono::system_clock::now() + endpoint_.timeout);
    gnmi::SetResponse response;
    if (const grpc::Status status = stub_->Set(&context, request, &response); !status.ok())
      return error_of(status);
    return response.timestamp();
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
    server_ = grpc::ServerBuilder()
                  .AddListeningPort(endpoint.address, endpoint.tls ? grpc::SslServerCredentials(tls)
                                                                   : grpc::InsecureServerCredentials())
                  .AddChannelArgument(GRPC_ARG_ALLOW_REUSEPORT, 0)
                  .SetMaxReceiveMessageSize(kMostMessageBytes)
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
      set.updates.push_back(decode(request->prefix(), update));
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
      paths.push_back(decode(list.prefix(), each.path()));

    const std::unique_ptr<GnmiStream> stream = target_.subscribe(paths);
    const std::jthread watcher = cancel_when_abandoned(*context, *stream);
    for (;;) {
      const GnmiResult<GnmiNotification> notification = stream->read();
      if (!notification) return status_of(notification.error());
      gnmi::SubscribeResponse response;
      if (notification->synced) {
        response.set_sync_response(true);
      } else {
        response.mutable_update()->set_timestamp(notification->time);
        encode_changes(*notification, *response.mutable_update());
      }
      if (!call->Write(response) || (once && notification->synced)) return grpc::Status::OK;
    }
  }

  GnmiTarget& target_;
  std::unique_ptr<grpc::Server> server_;
};

std::unique_ptr<GnmiTarget> make_client(const GnmiEndpoint& endpoint) {
  return std::make_unique<Client>(endpoint);
}

std::unique_ptr<GnmiServer> make_server(const GnmiEndpoint& endpoint, GnmiTarget& target) {
  auto server = std::make_unique<Server>(endpoint, target);
  return server->listening() ? std::move(server) : nullptr;
}

}  // namespace

extern "C" [[gnu::visibility("default")]] const GrpcModule kHeliostatGrpc1{make_client, make_server};

}  // namespace heliostat
