#include "cli/threaded_link_solver.h"

#include <condition_variable>
#include <mutex>
#include <thread>
#include <vector>

#include "base/handoff.h"
#include "emulation/link_model/link_service.h"
#include "runtime/system/clock.h"

namespace heliostat {
namespace {

class ThreadedLinkSolver final : public LinkSolver {
 public:
  ThreadedLinkSolver(const Site& site, std::function<void()> wake) : site_(site), wake_(std::move(wake)) {}

  void hear(HostId from, LoadReport report) override {
    if (!thread_.joinable()) thread_ = std::jthread([this](const std::stop_token& stop) { work(stop); });
    const std::scoped_lock lock(mutex_);
    // The service takes a gap for a lost message, and has the host restate its load.
    if (reports_.size() < kMostReportsOfHost * site_.layout.hosts)
      reports_.emplace_back(from, std::move(report));
    mail_.notify_one();
  }

  Time advance(Time /*now*/, const Answer& answer) override {
    for (auto& [host, news] : answers_.take()) answer(host, std::move(news));
    return kNever;
  }

 private:
  static constexpr std::size_t kMostReportsOfHost = 1024;

  void work(const std::stop_token& stop) {
    LinkService service(site_);
    for (Time next = kNever; !stop.stop_requested();) {
      std::unique_lock lock(mutex_);
      if (const Time now = clock_now(); now < next)
        mail_.wait_for(lock, stop, std::min(next, now + 1h) - now, [&] { return !reports_.empty(); });
      auto reports = std::exchange(reports_, {});
      lock.unlock();
      for (auto& [host, report] : reports) service.hear(host, std::move(report));
      bool answered = false;
      next = service.advance(clock_now(), [&](HostId host, LoadAnswer news) {
        answers_.put({host, std::move(news)});
        answered = true;
      });
      if (answered) wake_();
    }
  }

  const Site& site_;
  const std::function<void()> wake_;
  std::mutex mutex_;  // Guards the reports.
  std::condition_variable_any mail_;
  std::vector<std::pair<HostId, LoadReport>> reports_;
  Handoff<std::pair<HostId, LoadAnswer>> answers_;
  std::jthread thread_;  // Last, so that it stops first.
};

}  // namespace

std::unique_ptr<LinkSolver> solve_links_on_own_thread(const Site& site, std::function<void()> wake) {
  return std::make_unique<ThreadedLinkSolver>(site, std::move(wake));
}

}  // namespace heliostat
