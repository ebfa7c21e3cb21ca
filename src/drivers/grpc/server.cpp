#include "drivers/grpc/server.h"

#include <sys/socket.h>

#include <list>

#include "drivers/grpc/grpc_connection.h"
#include "drivers/grpc/messages.h"
#include "drivers/grpc/set_bytes.h"
#include "drivers/host_names.h"
#include "runtime/system/name_cache.h"

namespace heliostat::gnmi_wire {
namespace {

using StreamId = GrpcConnection::StreamId;

std::unexpected<GnmiError> not_done(const char* what) {
  return std::unexpected(GnmiError{GnmiError::Code::kUnimplemented, what});
}

GnmiResult<> check_encoding(const GnmiCapabilities& offered, GnmiEncoding encoding) {
  if (std::ranges::count(offered.encodings, encoding) > 0) return {};
  return not_done("that encoding is not supported");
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

GnmiResult<std::string> answer_get(GnmiTarget& target, const GnmiCapabilities& offered,
                                   std::string_view bytes) {
  gnmi::GetRequest request;
  HELIO_TRY(parse(bytes, request));
  const auto encoding = static_cast<GnmiEncoding>(request.encoding());
  HELIO_TRY(check_encoding(offered, encoding));
  gnmi::GetResponse response;
  for (const gnmi::Path& path : request.path()) {
    GnmiScope scope{.encoding = encoding, .old_fields = offered.old_fields};
    take_scope(request.prefix(), path, scope);
    const GnmiNotification values =
        HELIO_TRY(target.get(scope, decode(decode("", request.prefix()), path), {}));
    encode_notification(values, scope, *response.add_notification());
  }
  return response.SerializeAsString();
}

// Returns whether the values are wanted only once.
GnmiResult<bool> read_subscription(std::string_view bytes, const GnmiCapabilities& offered,
                                   GnmiSubscription& wanted) {
  gnmi::SubscribeRequest request;
  if (!parse(bytes, request) || !request.has_subscribe()) {
    return std::unexpected(
        GnmiError{GnmiError::Code::kInvalidArgument, "the first message must be a subscription list"});
  }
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
  HELIO_TRY(check_encoding(offered, wanted.scope.encoding));
  return once;
}

// One client's connection. The target may answer a Set after it has gone, so answers hold it only weakly.
class Visitor : public std::enable_shared_from_this<Visitor> {
 public:
  Visitor(GrpcLoop& loop, Descriptor socket, SSL_CTX* tls, GnmiTarget& target, std::function<void()> on_close)
      : target_(target),
        offered_(target.capabilities({}).value_or(GnmiCapabilities())),
        name_(std::to_string(socket.get())),
        on_close_(std::move(on_close)),
        connection_(loop, std::move(socket), GrpcSide::kServer, tls,
                    [this](GrpcConnection::Event& event) { take(event); }) {}

 private:
  void take(const GrpcConnection::Event& event) {
    using enum GrpcConnection::Event::Kind;
    if (event.kind == kClosed) return std::exchange(on_close_, nullptr)();
    if (event.kind == kEnd) subscriptions_.erase(event.stream);
    if (event.kind != kMessage) return;
    if (const GnmiResult<> begun = begin(event.stream, event.method, event.message); !begun)
      connection_.finish(event.stream, begun);
  }

  GnmiResult<> begin(StreamId id, std::string_view method, std::string_view request) {
    if (method == kSetMethod) return begin_set(id, request);
    if (method == kSubscribeMethod) return subscribe(id, request);
    if (method == kGetMethod) return answer(id, HELIO_TRY(answer_get(target_, offered_, request)));
    if (method == kCapabilitiesMethod) return answer(id, encode_capabilities(offered_).SerializeAsString());
    return not_done("there is no such method");
  }

  GnmiResult<> answer(StreamId id, std::string_view response) {
    connection_.reply(id, response);
    connection_.finish(id, {});
    return {};
  }

  GnmiResult<> begin_set(StreamId id, std::string_view request) {
    ReceivedSet received = HELIO_TRY(decode_set(request));
    target_.start_set(std::move(received.set), {},
                      [weak = weak_from_this(), id,
                       response = std::move(received.answer)](const GnmiResult<GnmiTime>& time) mutable {
                        const std::shared_ptr<Visitor> self = weak.lock();
                        if (!self) return;
                        if (!time && !self->offered_.old_fields)
                          return self->connection_.finish(id, std::unexpected(time.error()));
                        std::ignore = self->answer(id, time ? stamp_answer(std::move(response), *time)
                                                            : failed_answer(time.error()));
                      });
    return {};
  }

  GnmiResult<> subscribe(StreamId id, std::string_view request) {
    GnmiSubscription wanted{.connection = name_};
    const bool once = HELIO_TRY(read_subscription(request, offered_, wanted));
    subscriptions_[id] = target_.subscribe(
        wanted, {}, [this, id, once, scope = wanted.scope](const GnmiResult<GnmiNotification>& news) {
          if (!news) return connection_.finish(id, std::unexpected(news.error()));
          InArena<gnmi::SubscribeResponse> response;
          news->synced ? response->set_sync_response(true)
                       : encode_notification(*news, scope, *response->mutable_update());
          connection_.reply(id, response->SerializeAsString());
          if (once && news->synced) connection_.finish(id, {});
        });
    return {};
  }

  GnmiTarget& target_;
  const GnmiCapabilities offered_;
  const std::string name_;
  std::function<void()> on_close_;
  GrpcConnection connection_;
  std::map<StreamId, std::unique_ptr<GnmiStream>> subscriptions_;
};

class Server final : public GnmiServer {
 public:
  Server(GrpcLoop& loop, GrpcTls tls, GnmiTarget& target)
      : loop_(loop), tls_(std::move(tls)), target_(target) {}

  // A name may have addresses that this machine lacks, so one is enough.
  Result<> listen(const Address& address) {
    Result<> outcome;
    const NameCache::Addresses hosts = HELIO_TRY(NameCache::look_up_in_system(address.host));
    for (const std::string& host : hosts) {
      Result<Descriptor> socket = open_listener({host, address.port});
      if (!socket) outcome = std::unexpected(socket.error());
      if (!socket) continue;
      const int number = socket->get();
      listeners_.emplace_back(loop_.events(), *std::move(socket), [this, number] { accept(number); });
    }
    return listeners_.empty() ? outcome : Result<>();
  }

 private:
  void accept(int listener) {
    Descriptor socket(accept4(listener, nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (socket.get() < 0) {
      // Without a descriptor for the newcomer, the loop would spin.
      if ((errno == EMFILE || errno == ENFILE) && !visitors_.empty()) visitors_.pop_back();
      return;
    }
    const auto place = visitors_.emplace(visitors_.end());
    *place = std::make_shared<Visitor>(loop_, std::move(socket), tls_.get(), target_,
                                       [this, place] { visitors_.erase(place); });
  }

  GrpcLoop& loop_;
  GrpcTls tls_;
  GnmiTarget& target_;
  std::list<EventLoop::Watch> listeners_;
  std::list<std::shared_ptr<Visitor>> visitors_;
};

}  // namespace
}  // namespace heliostat::gnmi_wire

namespace heliostat {

Result<std::unique_ptr<GnmiServer>> serve_gnmi(GrpcLoop& loop, const GnmiEndpoint& endpoint,
                                               GnmiTarget& target) {
  auto server = std::make_unique<gnmi_wire::Server>(
      loop, HELIO_TRY(make_grpc_tls(endpoint, GrpcSide::kServer)), target);
  HELIO_TRY(server->listen(split_address(endpoint.address)));
  return server;
}

}  // namespace heliostat
