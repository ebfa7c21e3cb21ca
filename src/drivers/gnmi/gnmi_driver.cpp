#include "drivers/gnmi/gnmi_driver.h"

#include <condition_variable>
#include <mutex>
#include <thread>

#include "drivers/gnmi/ocs_session.h"

namespace heliostat {
namespace {

constexpr Duration kRetryPause = 100ms;
constexpr Duration kLongestPause = 5s;
// An empty Set this often shows that the device still answers, and still takes us for its master.
constexpr Duration kProbePeriod = 1s;
constexpr int kContactBits = 24;

class GnmiDriver final : public SwitchDriver {
 public:
  GnmiDriver(DeviceSettings device, const DemandAwareSpines& spines, std::unique_ptr<GnmiTarget> target,
             std::function<void()> wake)
      : device_(std::move(device)),
        patience_(device_.timeout + (2 * spines.longest_dark())),
        target_(std::move(target)),
        wake_(std::move(wake)),
        writer_([this](const std::stop_token& stop) { keep_contact(stop); }) {}

  void apply(Time now, Authority authority, std::span<const PortSetting> batch) override {
    {
      const std::scoped_lock lock(mutex_);
      authority_ = authority;
      if (session_) session_->apply(now, batch);
    }
    changed_.notify_one();
  }

  Time poll(Time now, DeviceNews& news) override {
    const std::scoped_lock lock(mutex_);
    news.lost = std::exchange(lost_, false);
    std::ranges::move(std::exchange(notes_, {}), std::back_inserter(news.notes));
    return session_ ? session_->poll(now, news) : kNever;
  }

 private:
  using Lock = std::unique_lock<std::mutex>;

  void keep_contact(const std::stop_token& stop) {
    Lock lock(mutex_);
    changed_.wait(lock, stop, [&] { return authority_ != Authority(); });
    Duration backoff = kRetryPause;
    while (!stop.stop_requested()) {
      const auto began = std::chrono::steady_clock::now();
      const Result<> outcome = hold_contact(lock, stop);
      if (std::chrono::steady_clock::now() - began > kLongestPause) backoff = kRetryPause;
      // A device that answers, and then refuses what we ask, is read again less and less often.
      const Duration pause =
          session_ ? std::exchange(backoff, std::min(2 * backoff, kLongestPause)) : kRetryPause;
      if (session_) {
        lost_ = lost_ || session_->synced();
        ++contacts_;
      }
      session_.reset();
      if (!outcome)
        note(fmt::format("has no contact with the device at {}: {}", device_.address,
                         outcome.error().message));
      wake_();
      changed_.wait_for(lock, stop, pause, [] { return false; });
    }
  }

  // The claim comes first, so that no Set of an earlier agent or contact can land after the contents are
  // read.
  Result<> hold_contact(Lock& lock, const std::stop_token& stop) {
    HELIO_TRY(send(lock, {}));
    session_ = std::make_unique<OcsSession>(device_, patience_);
    reading_ = {};
    const std::unique_ptr<GnmiStream> stream = target_->subscribe(session_->subscription());
    std::thread reader([&] { read(*stream); });
    const Result<> outcome = write(lock, stop);
    lock.unlock();
    stream->cancel();
    reader.join();
    lock.lock();
    return outcome;
  }

  Result<> write(Lock& lock, const std::stop_token& stop) {
    if (!changed_.wait_for(lock, stop, device_.timeout, [&] { return session_->synced() || !reading_; }))
      return failed("it has not sent the state of its ports");
    HELIO_TRY(reading_);
    note(fmt::format("is in contact with the device at {}", device_.address));
    for (;;) {
      changed_.wait_for(lock, stop, kProbePeriod,
                        [&] { return session_->has_work() || claimed_ != authority_ || !reading_; });
      if (stop.stop_requested() || !reading_) return reading_;
      session_->set_done(HELIO_TRY(send(lock, session_->next_set())));
    }
  }

  Result<GnmiTime> send(Lock& lock, GnmiSet set) {
    claimed_ = authority_;
    set.election = {(claimed_.admitted.value << kContactBits) + contacts_, claimed_.token.value};
    lock.unlock();
    const GnmiResult<GnmiTime> time = target_->set(set);
    lock.lock();
    if (time) return *time;
    const bool denied = time.error().code == GnmiError::Code::kPermissionDenied;
    return failed("{}{}", denied ? "it denies us, as it does once another agent has claimed it: " : "",
                  time.error().message);
  }

  void read(GnmiStream& stream) {
    for (bool going = true; going;) {
      const GnmiResult<GnmiNotification> notification = stream.read();
      Lock lock(mutex_);
      reading_ = notification ? session_->take(*notification) : failed("{}", notification.error().message);
      going = reading_.has_value();
      const bool news = session_->synced() && session_->has_news();
      lock.unlock();
      if (!going || notification->synced) changed_.notify_one();
      if (news) wake_();
    }
  }

  void note(std::string text) {
    if (std::exchange(last_note_, text) != text) notes_.push_back(std::move(text));
  }

  const DeviceSettings device_;
  const Duration patience_;
  const std::unique_ptr<GnmiTarget> target_;
  const std::function<void()> wake_;

  std::mutex mutex_;  // Guards all that follows. Only the writer makes and drops sessions.
  std::condition_variable_any changed_;
  Authority authority_;
  Authority claimed_;
  std::uint64_t contacts_ = 0;
  std::unique_ptr<OcsSession> session_;
  Result<> reading_;
  bool lost_ = false;
  std::vector<std::string> notes_;
  std::string last_note_;
  std::jthread writer_;
};

}  // namespace

std::unique_ptr<SwitchDriver> make_gnmi_driver(DeviceSettings device, const DemandAwareSpines& spines,
                                               std::unique_ptr<GnmiTarget> target,
                                               std::function<void()> wake) {
  return std::make_unique<GnmiDriver>(std::move(device), spines, std::move(target), std::move(wake));
}

}  // namespace heliostat
