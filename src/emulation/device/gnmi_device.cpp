#include "emulation/device/gnmi_device.h"

#include <condition_variable>
#include <deque>
#include <list>
#include <mutex>
#include <thread>

#include "base/result.h"
#include "base/work_list.h"
#include "emulation/device/ocs_config.h"
#include "emulation/switch/optics.h"

namespace heliostat {
namespace {

constexpr std::size_t kMostQueuedNotifications = 1 << 16;
constexpr std::size_t kPortsPerNotification = 256;

Time steady_now() { return Time(std::chrono::steady_clock::now().time_since_epoch()); }

// Whether `path` is at or below `wanted`, in which a key may be * or left out. Neither names modules.
bool is_under(std::string_view path, std::string_view wanted) {
  for (;;) {
    const auto same = std::ranges::mismatch(path, wanted).in1 - path.begin();
    path.remove_prefix(same);
    wanted.remove_prefix(same);
    if (wanted.empty()) return path.empty() || path.starts_with('/') || path.starts_with('[');
    const bool any_key = wanted.starts_with("*]");
    if (!any_key && !(path.starts_with('[') && wanted.starts_with('/'))) return false;
    path.remove_prefix(std::min(path.size(), path.find(']') + 1));
    wanted.remove_prefix(any_key ? 2 : 0);
  }
}

// What one subscriber has yet to read.
class Subscriber {
 public:
  explicit Subscriber(const std::vector<std::string>& paths) {
    for (const std::string& path : paths) paths_.push_back(without_modules(path));
  }

  void add(GnmiNotification notification) {
    std::erase_if(notification.updates, [&](const GnmiUpdate& update) {
      const std::string path = without_modules(update.path);
      return std::ranges::none_of(paths_, [&](const std::string& wanted) { return is_under(path, wanted); });
    });
    if (notification.updates.empty() && !notification.synced) return;
    std::unique_lock lock(mutex_);
    if (queue_.size() >= kMostQueuedNotifications)
      end_ = {GnmiError::Code::kResourceExhausted, "the subscriber reads too slowly"};
    if (!end_) queue_.push_back(std::move(notification));
    lock.unlock();
    changed_.notify_one();
  }
  GnmiResult<GnmiNotification> read() {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [&] { return end_ || !queue_.empty(); });
    if (end_) return std::unexpected(*end_);
    GnmiNotification first = std::move(queue_.front());
    queue_.pop_front();
    return first;
  }
  void cancel() {
    const std::scoped_lock lock(mutex_);
    end_ = GnmiError{.message = "cancelled"};
    changed_.notify_one();
  }

 private:
  std::vector<std::string> paths_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<GnmiNotification> queue_;
  std::optional<GnmiError> end_;
};

struct SubscriberStream final : GnmiStream {
  GnmiResult<GnmiNotification> read() override { return subscriber->read(); }
  void cancel() override { subscriber->cancel(); }

  std::shared_ptr<Subscriber> subscriber;
};

class GnmiDevice final : public GnmiTarget {
 public:
  GnmiDevice(const Fabric& fabric, const DeviceOptions& options)
      : forwarder_(options.forwarder),
        config_(fabric.tors),
        optics_(fabric, options.seed),
        gave_up_(fabric.tors, false),
        published_(fabric.tors),
        forwarded_(fabric.tors, kNoTor),
        touched_(fabric.tors) {
    for (const SwitchPort port : options.failed) optics_.set_failed(port, true);
    optics_.apply(steady_now(), {}, {});
    advance();
    timer_ = std::jthread([this](const std::stop_token& stop) { keep_time(stop); });
  }

  GnmiResult<GnmiTime> set(const GnmiSet& request) override {
    const std::scoped_lock lock(mutex_);
    const Time now = steady_now();
    const std::vector<PortSetting> changes = HELIO_TRY(config_.apply(request));
    optics_.apply(now, {}, changes);
    for (const PortSetting& change : changes) {
      gave_up_[change.src] = false;
      touched_.add(change.src);
    }
    publish();
    const GnmiTime taken_at = stamp_;
    const Time was_due = due_;
    advance();
    if (due_ < was_due) changed_.notify_one();
    return taken_at;
  }

  std::unique_ptr<GnmiStream> subscribe(const std::vector<std::string>& paths) override {
    auto stream = std::make_unique<SubscriberStream>();
    stream->subscriber = std::make_shared<Subscriber>(paths);
    const std::scoped_lock lock(mutex_);
    GnmiNotification some{.time = stamp_};
    for (const TorId tor : forwarded_.ids()) {
      describe_a(tor, {}, some);
      describe_b(tor, some);
      if ((tor.value + 1) % kPortsPerNotification == 0)
        stream->subscriber->add(std::exchange(some, {.time = stamp_}));
    }
    stream->subscriber->add(std::move(some));
    stream->subscriber->add({.synced = true});
    subscribers_.push_back(stream->subscriber);
    return stream;
  }

 private:
  // Of a port on side A. By default, unlike any real one.
  struct State {
    TorId peer = kAllTors;
    std::string_view status;
  };

  void keep_time(const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    while (!stop.stop_requested()) {
      const Time due = due_;
      const Time now = steady_now();
      changed_.wait_for(lock, stop, std::min(due, now + 1h) - now, [&] { return due_ < due; });
      advance();
    }
  }

  void advance() {
    DeviceNews news;
    due_ = optics_.poll(steady_now(), news);
    for (const PortReport report : news.ports) {
      gave_up_[report.src] = !report.tuned;
      touched_.add(report.src);
    }
    if (news.failed) {
      std::ranges::set_symmetric_difference(failed_, *news.failed, std::back_inserter(flipped_));
      failed_ = *news.failed;
    }
    for (const SwitchPort port : flipped_) {
      const TorId src = port.receives ? optics_.matching().src_of(port.tor) : port.tor;
      if (src == kNoTor) continue;
      gave_up_[src] = true;
      touched_.add(src);
    }
    if (!touched_.empty() || !flipped_.empty()) publish();
  }

  void publish() {
    GnmiNotification notification;
    std::vector<Forwarder::Path> paths;
    touched_.drain([&](TorId src) {
      describe_a(src, std::exchange(published_[src], state_of(src)), notification);
      const TorId lit = optics_.tuned(src) ? optics_.matching().dst_of(src) : kNoTor;
      if (std::exchange(forwarded_[src], lit) != lit) paths.push_back({src, lit});
    });
    for (const SwitchPort port : std::exchange(flipped_, {})) {
      if (port.receives) describe_b(port.tor, notification);
    }
    if (forwarder_ != nullptr && !paths.empty()) forwarder_->forward(paths);
    const Duration unix_time = std::chrono::system_clock::now().time_since_epoch();
    notification.time = stamp_ = std::max(stamp_ + 1, unix_time.count());
    std::erase_if(subscribers_, [&](const std::weak_ptr<Subscriber>& each) {
      const std::shared_ptr<Subscriber> subscriber = each.lock();
      if (subscriber) subscriber->add(notification);
      return !subscriber;
    });
  }

  [[nodiscard]] State state_of(TorId src) const {
    const PortSetting setting = config_.setting(src);
    std::string_view status = optics_.tuned(src) ? model_.tuned : model_.tuning;
    if (setting.dst == kNoTor || setting.blocked || (gave_up_[src] && !optics_.tuned(src)))
      status = "blocked";
    if (optics_.has_failed({src, false})) status = model_.failed;
    return {setting.dst, status};
  }
  // The leaves that differ from `known`.
  void describe_a(TorId src, State known, GnmiNotification& notification) const {
    const auto [peer, status] = state_of(src);
    if (peer != known.peer)
      add_leaf(model_.peer_path, {src, false}, peer == kNoTor ? "" : port_name({peer, true}), notification);
    if (status != known.status) add_leaf(model_.status_path, {src, false}, status, notification);
  }
  // The state of a circuit shows on side A. Side B is "blocked" unless it has failed.
  void describe_b(TorId dst, GnmiNotification& notification) const {
    add_leaf(model_.status_path, {dst, true}, optics_.has_failed({dst, true}) ? model_.failed : "blocked",
             notification);
  }
  static void add_leaf(const std::string& pattern, SwitchPort port, std::string_view text,
                       GnmiNotification& notification) {
    notification.updates.push_back({for_port(pattern, port_name(port)), fmt::format("\"{}\"", text)});
  }

  const OcsModel model_;
  Forwarder* forwarder_;
  std::mutex mutex_;  // Guards all that follows.
  std::condition_variable_any changed_;
  OcsConfig config_;
  Optics optics_;
  IdVector<TorId, bool> gave_up_;
  IdVector<TorId, State> published_;
  IdVector<TorId, TorId> forwarded_;
  std::vector<SwitchPort> failed_;
  std::vector<SwitchPort> flipped_;  // These two are yet to be published.
  WorkList<TorId> touched_;
  std::list<std::weak_ptr<Subscriber>> subscribers_;
  GnmiTime stamp_ = 0;
  Time due_ = kNever;
  std::jthread timer_;
};

}  // namespace

std::unique_ptr<GnmiTarget> make_gnmi_device(const Fabric& fabric, const DeviceOptions& options) {
  return std::make_unique<GnmiDevice>(fabric, options);
}

}  // namespace heliostat
