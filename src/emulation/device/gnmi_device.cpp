#include "emulation/device/gnmi_device.h"

#include <deque>
#include <list>
#include <map>
#include <mutex>
#include <random>

#include "base/work_list.h"
#include "drivers/gnmi/ocs_terms.h"
#include "emulation/device/ocs_config.h"
#include "emulation/device/state_view.h"
#include "emulation/device/wording.h"
#include "emulation/switch/optics.h"
#include "runtime/system/clock.h"

namespace heliostat {
namespace {

constexpr std::string_view kBlockedStatus = "blocked";
constexpr Duration kLateActing = 50ms;
constexpr Duration kSlowSet = 50ms;
constexpr Duration kLateSet = 500ms;
constexpr Duration kPollPeriod = 1s;
constexpr Duration kMergePeriod = 50ms;
constexpr Duration kSamplePeriod = 100ms;
// Transceivers lock a little sooner than the fabric allows, so that a timer which fires late loses no frames.
constexpr Duration kLockMargin = 50ms;

std::unexpected<GnmiError> unimplemented(std::string message) {
  return std::unexpected(GnmiError{GnmiError::Code::kUnimplemented, std::move(message)});
}

// As JSON. It does not come from the seed, which many devices share.
std::string made_up_address() {
  std::random_device random;
  std::string text = "\"02";
  for (int byte = 1; byte < 6; ++byte) text += fmt::format(":{:02x}", random() % 256);
  return text + '"';
}

struct Subscriber {
  void tell(GnmiTime time, std::span<const PortRow> rows, const Habits& habits) const {
    GnmiNotification notification{.time = time, .updates = view.describe(rows)};
    if (replaced || notification.updates.empty()) return;
    for (GnmiNotification& part : reword_rows(std::move(notification), habits)) each(std::move(part));
  }

  StateView view;
  OnNotification each;
  std::string connection;
  bool replaced = false;
};

class Subscription final : public GnmiStream {
 public:
  explicit Subscription(std::function<void()> end) : end_(std::move(end)) {}
  Subscription(const Subscription&) = delete;
  Subscription& operator=(const Subscription&) = delete;
  ~Subscription() override { end_(); }

 private:
  std::function<void()> end_;
};

class GnmiDevice final : public GnmiTarget {
 public:
  GnmiDevice(GrpcLoop& loop, const Fabric& fabric, const DeviceOptions& options)
      : names_(options.ports),
        habits_(options.habits),
        one_command_(!fabric.demand_aware.overlapping_moves),
        lock_(std::max(fabric.demand_aware.lock - kLockMargin, Duration())),
        longest_hold_(fabric.demand_aware.reconfiguration / 5),
        forwarder_(options.forwarder),
        locked_(options.locked),
        config_(names_, habits_, options.refused),
        optics_(fabric.demand_aware, names_.count, options.seed),
        ports_(names_.count),
        to_forward_(names_.count),
        to_publish_(names_.count),
        outputs_to_publish_(names_.count),
        alarm_(loop, [this] {
          const std::scoped_lock lock(mutex_);
          advance();
        }) {
    const std::scoped_lock lock(mutex_);
    for (const SwitchPort port : options.failed) optics_.set_failed(port, true);
    optics_.apply(clock_now(), {}, {});
    for (const TorId tor : ports_.ids()) to_publish_.add(tor);
    advance();
  }

  GnmiResult<GnmiCapabilities> capabilities(const GnmiPatience& /*patience*/) override {
    GnmiCapabilities offered{{GnmiEncoding::kJson}, habits_.old_fields};
    if (!habits_.json_only)
      offered.encodings.push_back(habits_.proto ? GnmiEncoding::kProto : GnmiEncoding::kJsonIetf);
    return offered;
  }

  // Like SONiC, it checks the id on entry, and only a Set that writes waits for others.
  void start_set(GnmiSet request, const GnmiPatience& /*patience*/, OnSetDone done) override {
    const std::scoped_lock lock(mutex_);
    if (const GnmiResult<> admitted = admit(request); !admitted)
      return done(std::unexpected(admitted.error()));
    const bool late = habits_.late_sets && request.deletes.size() + request.updates.size() > 1;
    waiting_sets_.emplace(clock_now() + (late ? kLateSet : 0s),
                          WaitingSet{std::move(request), std::move(done)});
    advance();
  }

  GnmiResult<GnmiNotification> get(const GnmiScope& scope, const std::string& path,
                                   const GnmiPatience& /*patience*/) override {
    if (scope.target == model_.identity_target && path == model_.identity_path)
      return GnmiNotification{.time = stamp(), .updates = {{path, identity_}}};
    const GnmiResult<StateView> view = StateView::of(scope, {path}, false, names_);
    const std::scoped_lock lock(mutex_);
    if (!view && !check_model_scope(scope)) return std::unexpected(view.error());
    GnmiNotification answer{.time = stamp()};
    if (view) {
      answer.updates = view->describe(all_rows());
    } else {
      answer.updates.push_back(HELIO_TRY(config_.get(path)));
    }
    return habits_.leaf_by_leaf || scope.encoding == GnmiEncoding::kProto ? split_into_leaves(answer)
                                                                          : answer;
  }

  std::unique_ptr<GnmiStream> subscribe(const GnmiSubscription& request, const GnmiPatience& /*patience*/,
                                        OnNotification each) override {
    GnmiResult<StateView> view = StateView::of(request.scope, request.paths, habits_.needs_target, names_);
    if (request.mode == (habits_.samples ? GnmiMode::kOnChange : GnmiMode::kSample))
      view = unimplemented("that mode of subscription is not supported");
    if (habits_.proto && request.scope.encoding != GnmiEncoding::kProto)
      view = unimplemented("it streams only PROTO");
    if (!view) {
      each(std::unexpected(view.error()));
      return std::make_unique<GnmiStream>();
    }
    const std::scoped_lock lock(mutex_);
    for (Subscriber& earlier : subscribers_) {
      if (habits_.one_subscribe && earlier.connection == request.connection &&
          !std::exchange(earlier.replaced, true))
        earlier.each(
            std::unexpected(GnmiError{GnmiError::Code::kInvalidArgument, "a later Subscribe replaced it"}));
    }
    const auto subscriber =
        subscribers_.insert(subscribers_.end(), {*std::move(view), std::move(each), request.connection});
    if (!request.updates_only) subscriber->tell(stamp(), all_rows(), habits_);
    subscriber->each(GnmiNotification{.synced = true});
    return std::make_unique<Subscription>([this, subscriber] {
      const std::scoped_lock ending(mutex_);
      subscribers_.erase(subscriber);
    });
  }

 private:
  struct WaitingSet {
    GnmiSet request;
    OnSetDone done;
    bool has_write_lock = false;
    std::optional<GnmiResult<GnmiTime>> answer;  // It has landed, and waits for its mirrors.
  };

  struct Order {
    Time at;
    std::vector<PortSetting> settings;
    std::vector<std::pair<TorId, bool>> output_blocks;
  };

  struct Published {
    TorId peer = kNoTor;
    PortStatus status = PortStatus::kAbsent;
  };

  // Of one ToR. As in SONiC's model, each side has its own block, peer and status. So an input says that it
  // is connected even if its output is blocked.
  struct alignas(32) Ports {
    PortSetting ordered{kNoTor, kNoTor};  // What the hardware has been told.
    bool gave_up = false;
    TorId lit = kNoTor;        // Light passes to this port,
    TorId forwarded = kNoTor;  // and frames do from `locks_at` on.
    bool output_blocked = false;
    Published input;
    Published output;
    Time locks_at = kNever;
  };

  GnmiResult<> admit(const GnmiSet& set) {
    if (habits_.id_first && !habits_.no_arbitration) HELIO_TRY(config_.arbitrate(set));
    if (locked_ != nullptr && *locked_)
      return std::unexpected(
          GnmiError{GnmiError::Code::kFailedPrecondition, "another session holds the configuration"});
    if (set.scope.encoding == GnmiEncoding::kJsonIetf && !set.updates.empty() &&
        (habits_.json_only || habits_.proto))
      return unimplemented("the encoding must be JSON");
    if (habits_.no_arbitration && set.election) return unimplemented("extensions are not supported");
    if (habits_.no_empty_sets && set.empty())
      return std::unexpected(GnmiError{GnmiError::Code::kInvalidArgument, "a Set must have an operation"});
    return config_.admit(set);
  }

  void land_sets(Time now) {
    while (!waiting_sets_.empty() && waiting_sets_.begin()->first <= now) {
      WaitingSet set = std::move(waiting_sets_.extract(waiting_sets_.begin()).mapped());
      if (set.answer) {
        set.done(*set.answer);
      } else if (one_command_ && !set.request.empty() && now < optics_.busy_until()) {
        waiting_sets_.emplace(optics_.busy_until(), std::move(set));
      } else if (habits_.slow_sets && !set.request.empty() && !std::exchange(set.has_write_lock, true)) {
        write_lock_free_at_ = std::max(write_lock_free_at_, now) + kSlowSet;
        waiting_sets_.emplace(write_lock_free_at_, std::move(set));
      } else {
        set.answer = land(now, set.request);
        // A device that takes one command at a time answers it once its mirrors have turned.
        const bool waits = one_command_ && !set.request.empty() && now < optics_.busy_until();
        if (!waits) set.done(*set.answer);
        if (waits) waiting_sets_.emplace(optics_.busy_until(), std::move(set));
      }
    }
  }

  GnmiResult<GnmiTime> land(Time now, const GnmiSet& request) {
    auto [changes, error, output_blocks] = config_.apply(request);
    if (habits_.peer_first) {
      for (const PortSetting& change : changes) to_publish_.add(change.src);
      publish(now);
    }
    orders_.emplace_back(now + (habits_.acts_late ? kLateActing : 0s), std::move(changes),
                         std::move(output_blocks));
    carry_out_orders(now);
    forward(now);
    if (error && habits_.errors_unknown) error->code = GnmiError::Code::kUnknown;
    if (error && habits_.errors_aborted) error->code = GnmiError::Code::kAborted;
    if (error) return std::unexpected(*error);
    return habits_.no_set_time ? 0 : stamp();
  }

  void carry_out_orders(Time now) {
    for (; !orders_.empty() && orders_.front().at <= now; orders_.pop_front()) {
      optics_.apply(now, {}, orders_.front().settings);
      for (const PortSetting& order : orders_.front().settings) {
        const TorId left = std::exchange(ports_[order.src].ordered, order).dst;
        if (left != kNoTor) outputs_to_publish_.add(left);
        touch(order.src, false);
      }
      for (const auto& [dst, blocked] : orders_.front().output_blocks) {
        ports_[dst].output_blocked = blocked;
        to_publish_.add(dst);
        if (const TorId src = optics_.src_of(dst); src != kNoTor) to_forward_.add(src);
      }
    }
  }

  void advance() {
    const Time now = clock_now();
    land_sets(now);
    carry_out_orders(now);
    forward(now);  // A mirror that had turned already is tuned at once.
    DeviceNews news;
    Time due = optics_.poll(now, news);
    for (const PortReport report : news.ports) touch(report.src, !report.tuned);
    if (news.failed) take_failures(*news.failed);
    if (!to_publish_.empty()) unpublished_since_ = std::min(unpublished_since_, now);
    // News of dark ports goes with that of the next light, if that is near.
    const bool at_intervals = habits_.polls || habits_.merges_updates;
    if (at_intervals || !news.ports.empty() || news.failed ||
        due - longest_hold_ > std::min(unpublished_since_, now))
      publish(now);
    if (!waiting_sets_.empty()) due = std::min(due, waiting_sets_.begin()->first);
    if (!locking_.empty()) due = std::min(due, locking_.front().first);
    if (!orders_.empty()) due = std::min(due, orders_.front().at);
    if (!to_publish_.empty() && publish_at_ != kLongAgo) due = std::min(due, publish_at_);
    if (now >= sample_at_) tell_subscribers(all_rows());
    if (habits_.samples) sample_at_ = next_multiple(now, kSamplePeriod);
    alarm_.ring_by(std::min(due, sample_at_));
  }

  void touch(TorId src, bool gave_up) {
    ports_[src].gave_up = gave_up;
    to_forward_.add(src);
    to_publish_.add(src);
  }

  void take_failures(const std::vector<SwitchPort>& failed) {
    std::vector<SwitchPort> flipped;
    std::ranges::set_symmetric_difference(std::exchange(failed_, failed), failed,
                                          std::back_inserter(flipped));
    for (const SwitchPort port : flipped) {
      to_publish_.add(port.tor);
      const TorId src = port.receives ? optics_.matching().src_of(port.tor) : port.tor;
      if (src != kNoTor) touch(src, true);
    }
  }

  void forward(Time now) {
    for (; !locking_.empty() && locking_.front().first <= now; locking_.pop_front())
      to_forward_.add(locking_.front().second);
    std::vector<Forwarder::Path> paths;
    to_forward_.drain([&](TorId src) {
      const TorId dst = optics_.dst_of(src);
      const TorId lit = optics_.tuned(src) && !ports_[dst].output_blocked ? dst : kNoTor;
      Ports& ports = ports_[src];
      if (std::exchange(ports.lit, lit) != lit) {
        ports.locks_at = now + lock_;
        if (lit != kNoTor && lock_ > 0s) locking_.emplace_back(ports.locks_at, src);
      }
      const TorId carried = now >= ports.locks_at ? lit : kNoTor;
      if (std::exchange(ports.forwarded, carried) != carried) paths.push_back({src, carried});
    });
    if (forwarder_ != nullptr && !paths.empty()) forwarder_->forward(paths);
  }

  void publish(Time now) {
    forward(now);
    if (habits_.polls || habits_.merges_updates) {
      const Duration period = habits_.polls ? kPollPeriod : kMergePeriod;
      const bool waits = publish_at_ != kLongAgo && (publish_at_ == kNever || now < publish_at_);
      publish_at_ =
          waits && !to_publish_.empty() ? std::min(publish_at_, next_multiple(now, period)) : kNever;
      if (waits) return;
    }
    unpublished_since_ = kNever;
    std::vector<PortRow> rows;
    rows.reserve((2 * to_publish_.size()) + outputs_to_publish_.size());
    to_publish_.drain([&](TorId tor) {
      update_input(tor, rows);
      outputs_to_publish_.add(tor);
      if (const TorId dst = optics_.dst_of(tor); dst != kNoTor) outputs_to_publish_.add(dst);
    });
    outputs_to_publish_.drain([&](TorId tor) { update_output(tor, rows); });
    if (!habits_.samples && !rows.empty()) tell_subscribers(rows);
  }

  void tell_subscribers(std::span<const PortRow> rows) const {
    for (const Subscriber& subscriber : subscribers_) subscriber.tell(stamp(), rows, habits_);
  }

  // What the input's mirror is doing.
  [[nodiscard]] PortStatus mirror_status(TorId src) const {
    if (optics_.tuned(src)) return PortStatus::kTuned;
    const Ports& ports = ports_[src];
    const bool rests = ports.ordered.dst == kNoTor || ports.ordered.blocked || ports.gave_up;
    return rests ? PortStatus::kDark : PortStatus::kTuning;
  }

  [[nodiscard]] std::string_view word_for(PortStatus status) const {
    if (status == PortStatus::kTuned) return model_.tuned;
    if (status == PortStatus::kTuning) return model_.tuning;
    return status == PortStatus::kFailed ? model_.failed : kBlockedStatus;
  }

  void update_input(TorId src, std::vector<PortRow>& rows) {
    const TorId peer = (habits_.peer_first ? config_.setting(src) : ports_[src].ordered).dst;
    update_row({src, false}, {peer, mirror_status(src)}, ports_[src].input, rows);
  }

  void update_output(TorId dst, std::vector<PortRow>& rows) {
    const TorId src = optics_.src_of(dst);
    const bool dark = src == kNoTor || ports_[dst].output_blocked;
    update_row({dst, true}, {src, dark ? PortStatus::kDark : mirror_status(src)}, ports_[dst].output, rows);
  }

  void update_row(SwitchPort port, Published present, Published& published,
                  std::vector<PortRow>& rows) const {
    if (optics_.has_failed(port)) present.status = PortStatus::kFailed;
    const bool new_peer = published.peer != present.peer;
    const bool new_status = published.status != present.status;
    published = present;
    if (!new_peer && !new_status) return;
    rows.push_back({port, present.peer, word_for(present.status), new_peer || habits_.atomic,
                    new_status || habits_.atomic});
  }

  [[nodiscard]] std::vector<PortRow> all_rows() const {
    std::vector<PortRow> rows;
    rows.reserve(2 * ports_.size());
    for (const TorId tor : ports_.ids()) {
      rows.push_back({{tor, false}, ports_[tor].input.peer, word_for(ports_[tor].input.status)});
      rows.push_back({{tor, true}, ports_[tor].output.peer, word_for(ports_[tor].output.status)});
    }
    return rows;
  }

  [[nodiscard]] GnmiTime stamp() const {
    const auto now = std::chrono::system_clock::now();
    const Duration time = (habits_.stamps_backwards ? started_ - (now - started_) : now).time_since_epoch();
    return habits_.stamps_in_seconds ? time / 1s : time.count();
  }

  const OcsModel model_;
  const std::string identity_ = made_up_address();
  const PortNames names_;
  const Habits habits_;
  const bool one_command_;
  const Duration lock_;
  const Duration longest_hold_;
  const std::chrono::system_clock::time_point started_ = std::chrono::system_clock::now();
  Forwarder* forwarder_;
  const std::atomic<bool>* locked_;
  std::mutex mutex_;  // Guards all that follows.
  OcsConfig config_;
  std::multimap<Time, WaitingSet> waiting_sets_;  // Past the check of their ids.
  Time write_lock_free_at_ = kLongAgo;
  std::deque<Order> orders_;  // On their way to the hardware.
  Optics optics_;
  IdVector<TorId, Ports> ports_;
  std::vector<SwitchPort> failed_;
  std::deque<std::pair<Time, TorId>> locking_;
  WorkList<TorId> to_forward_;
  WorkList<TorId> to_publish_;
  WorkList<TorId> outputs_to_publish_;  // With the next of those.
  std::list<Subscriber> subscribers_;
  Time publish_at_ = kLongAgo;
  Time unpublished_since_ = kNever;
  Time sample_at_ = kNever;
  GrpcLoop::Alarm alarm_;
};

}  // namespace

std::unique_ptr<GnmiTarget> make_gnmi_device(GrpcLoop& loop, const Fabric& fabric,
                                             const DeviceOptions& options) {
  return std::make_unique<GnmiDevice>(loop, fabric, options);
}

}  // namespace heliostat
