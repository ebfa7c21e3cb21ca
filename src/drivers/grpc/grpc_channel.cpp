#include "drivers/grpc/grpc_channel.h"

#include <algorithm>
#include <boost/container/static_vector.hpp>

#include "drivers/host_names.h"
#include "runtime/system/clock.h"

namespace heliostat {
namespace {

// The driver has at most five calls open, and some connections may be on their way out.
constexpr std::size_t kMostLinks = 8;
constexpr Duration kPauseBetweenDials = 500ms;
// Longer than the driver's probes are apart, so only a silent device is pinged.
constexpr Duration kLeastSilenceBeforePing = 2s;
// A stock server hangs up at the fourth, which would end a subscription that has a connection to itself.
constexpr int kMostPingsOfClient = 2;

}  // namespace

// No more than two pings may fit in the time that a call may take.
GrpcChannel::GrpcChannel(GrpcLoop& loop, GnmiEndpoint endpoint, GrpcTls tls)
    : loop_(loop),
      endpoint_(std::move(endpoint)),
      tls_(std::move(tls)),
      silence_before_ping_(std::max<Duration>(kLeastSilenceBeforePing, endpoint_.timeout / 2)),
      alarm_(loop, [this] { keep_time(); }) {}

GrpcChannel::~GrpcChannel() { *alive_ = false; }

void GrpcChannel::start(CallId id, GrpcCall call) {
  static const GnmiError kStopped{GnmiError::Code::kCancelled, "stopped"};
  if (call.patience.stop.stop_requested()) return call.on_end(std::unexpected(kStopped));
  Running& running = calls_[id];
  running.call = std::move(call);
  const GnmiPatience& patience = running.call.patience;
  if (patience.timeout != GnmiPatience().timeout) running.deadline = clock_now() + patience.timeout;
  alarm_.ring_by(running.deadline);
  // This always posts, since whoever asks for the stop may hold a lock that the call's end needs.
  running.on_stop.emplace(patience.stop, [this, id] {
    loop_.post([this, id, alive = alive_] {
      if (!*alive) return;
      end(id, std::unexpected(kStopped));
      place_calls();
    });
  });
  waiting_.insert(id);
  place_calls();
}

void GrpcChannel::forget(CallId id) {
  if (const auto found = calls_.find(id); found != calls_.end()) found->second.call.on_end = nullptr;
  end(id, {});
  place_calls();
}

// A callback may start calls, and so come here again, so nothing is held across one.
void GrpcChannel::place_calls() {
  while (!waiting_.empty()) {
    const CallId id = *waiting_.begin();
    const auto roomy = std::ranges::find_if(
        links_, [](const Link& link) { return link.connection && link.connection->has_room(); });
    if (roomy != links_.end()) {
      send(id, calls_.at(id), *roomy);
      continue;
    }
    if (std::ranges::any_of(links_, &Link::opening) || links_.size() == kMostLinks) return;
    const GrpcConnection* full = open_connection();
    if (full != nullptr && full->most_streams() == 0) return;  // Another would have no room either.
    if (clock_now() >= dial_from_) return dial();
    if (full != nullptr) return alarm_.ring_by(dial_from_);
    end(id, std::unexpected(dial_error_));
  }
}

const GrpcConnection* GrpcChannel::open_connection() const {
  const auto found = std::ranges::find_if(
      links_, [](const Link& link) { return !link.opening() && link.connection->may_call(); });
  return found == links_.end() ? nullptr : &*found->connection;
}

void GrpcChannel::send(CallId id, Running& running, Link& link) {
  const GrpcCall& call = running.call;
  boost::container::static_vector<GrpcConnection::Header, 6> headers{
      {":scheme", tls_ ? "https" : "http"},
      {":path", call.method},
      {":authority", endpoint_.server_name.empty() ? endpoint_.address : endpoint_.server_name}};
  // The whole timeout, and not what is left of it, is the same for each Set, and so takes one byte to send.
  const std::string timeout = running.deadline == kNever ? "" : encode_grpc_timeout(call.patience.timeout);
  if (!timeout.empty()) headers.emplace_back("grpc-timeout", timeout);
  std::string password;
  if (call.logs_in && !endpoint_.username.empty()) {
    password = endpoint_.password();
    headers.emplace_back("username", endpoint_.username);
    headers.emplace_back("password", password);
  }
  waiting_.erase(id);
  running.link = &link;
  running.stream = link.connection->call({headers.data(), headers.size()}, call.request, call.stays_open);
  link.calls.emplace(running.stream, id);
  if (link.calls.size() == 1 || link.pinged_at > link.connection->heard_at())
    alarm_.ring_by(clock_now() + silence_before_ping_);
}

void GrpcChannel::dial() {
  const auto link = links_.emplace(links_.end());
  link->began = clock_now();
  loop_.events().connect(split_address(endpoint_.address), endpoint_.timeout,
                         [this, link, alive = alive_](Result<Descriptor> socket) {
                           if (*alive) take_socket(link, std::move(socket));
                         });
}

// Each connection but the first reads the files again, so that renewed ones need no new channel.
Result<> GrpcChannel::renew_credentials() {
  if (!std::exchange(has_dialled_, true) || !tls_ || !endpoint_.renew) return {};
  GnmiEndpoint present = endpoint_;
  endpoint_.renew(present);
  const auto files_of = [](const GnmiEndpoint& each) {
    return std::tie(each.authority, each.certificate, each.key);
  };
  if (files_of(present) == files_of(endpoint_)) return {};
  tls_ = HELIO_TRY(make_grpc_tls(present, GrpcSide::kClient));
  endpoint_ = std::move(present);
  return {};
}

void GrpcChannel::take_socket(LinkPlace link, Result<Descriptor> socket) {
  if (!socket) return drop(link, {.message = "cannot connect: " + socket.error().message, .absent = true});
  if (const Result<> renewed = renew_credentials(); !renewed)
    return drop(link, {.message = renewed.error().message});
  link->connection.emplace(loop_, *std::move(socket), GrpcSide::kClient, tls_.get(),
                           [this, link](GrpcConnection::Event& event) { take(link, event); });
  alarm_.ring_by(link->began + silence_before_ping_ + endpoint_.timeout);
}

void GrpcChannel::take(LinkPlace link, GrpcConnection::Event& event) {
  using enum GrpcConnection::Event::Kind;
  if (event.kind == kClosed) return drop(link, event.status.error());
  if (event.kind == kRoom) {
    alarm_.ring_by(clock_now());  // To close it, if it is spent.
    // A server that sends every connection away at once must not be dialled in a tight loop.
    if (!link->connection->may_call()) pause_dials(*link, {.message = "it takes no new call"});
  }
  if (const auto found = link->calls.find(event.stream); found != link->calls.end()) {
    const CallId id = found->second;
    Running& running = calls_.at(id);
    link->has_carried = link->has_carried || event.kind != kUnseen;
    if (event.kind == kMessage) {
      if (GnmiResult<> taken = running.call.on_message(std::move(event.message)); !taken)
        end(id, std::move(taken));
    } else if (event.kind == kUnseen && !std::exchange(running.repeated, true)) {
      detach(running);
      waiting_.insert(id);
    } else {
      end(id, std::move(event.status));
    }
  }
  place_calls();
}

void GrpcChannel::pause_dials(const Link& link, const GnmiError& error) {
  if (link.has_carried) return;
  dial_from_ = clock_now() + kPauseBetweenDials;
  dial_error_ = error;
}

void GrpcChannel::drop(LinkPlace link, const GnmiError& error) {
  pause_dials(*link, error);
  const auto calls = std::move(link->calls);
  for (const auto& [stream, id] : calls) calls_.at(id).link = nullptr;
  links_.erase(link);
  for (const auto& [stream, id] : calls) end(id, std::unexpected(error));
  place_calls();
}

void GrpcChannel::detach(Running& running) {
  Link* link = std::exchange(running.link, nullptr);
  if (link == nullptr) return;
  link->calls.erase(running.stream);
  link->connection->cancel(running.stream);
}

void GrpcChannel::end(CallId id, GnmiResult<> status) {
  const auto ended = calls_.extract(id);
  if (!ended) return;
  Running& running = ended.mapped();
  waiting_.erase(id);
  detach(running);
  running.on_stop.reset();
  if (running.call.on_end) running.call.on_end(std::move(status));
}

void GrpcChannel::keep_time() {
  const Time now = clock_now();
  for (auto link = links_.begin(); link != links_.end();) watch_link(link++, now);
  std::vector<std::pair<CallId, GnmiError>> late;
  for (const auto& [id, running] : calls_)
    running.deadline <= now ? void(late.emplace_back(id, lateness(running)))
                            : alarm_.ring_by(running.deadline);
  for (const auto& [id, error] : late) end(id, std::unexpected(error));
  place_calls();
}

void GrpcChannel::watch_link(LinkPlace link, Time now) {
  if (!link->connection) return;
  GrpcConnection& connection = *link->connection;
  const auto give_up_at = [&](Time limit, const char* reason) {
    now >= limit ? drop(link, {.message = reason}) : alarm_.ring_by(limit);
  };
  if (link->opening())
    return give_up_at(link->began + silence_before_ping_ + endpoint_.timeout, "it has not sent its greeting");
  if (link->pinged_at > connection.heard_at()) {
    alarm_.ring_by(now + silence_before_ping_);  // For the next ping, should this one be answered.
    return give_up_at(link->pinged_at + endpoint_.timeout, "it has not answered a keepalive");
  }
  if (link->calls.empty()) return connection.may_call() ? void() : give_up_at(now, "it takes no new call");
  const Time ping_at = connection.heard_at() + silence_before_ping_;
  if (now < ping_at) return alarm_.ring_by(ping_at);
  alarm_.ring_by(now + std::min<Duration>(silence_before_ping_, endpoint_.timeout));
  if (connection.idle_pings() >= kMostPingsOfClient) return;
  link->pinged_at = now;
  connection.ping();
}

GnmiError GrpcChannel::lateness(const Running& running) const {
  const GrpcConnection* full = running.link == nullptr ? open_connection() : nullptr;
  return {GnmiError::Code::kDeadlineExceeded,
          full == nullptr ? fmt::format("it has not answered in {} ms", running.call.patience.timeout / 1ms)
                          : fmt::format("it takes no more connections, and limits the streams on each to {}",
                                        full->most_streams())};
}

}  // namespace heliostat
