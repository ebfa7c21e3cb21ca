#include "runtime/threaded_forecasts.h"

#include <pthread.h>

#include <atomic>
#include <boost/container/static_vector.hpp>
#include <condition_variable>
#include <mutex>
#include <thread>

#include "base/prefetch.h"
#include "base/work_list.h"
#include "runtime/system/clock.h"
#include "runtime/system/process.h"

namespace heliostat {
namespace {

// A burst's rows are copied over several turns of the loop, which has commits to send meanwhile.
constexpr std::size_t kRowsPerTurn = 256;
constexpr std::size_t kRowsAhead = 8;

class ThreadedForecasts final : public Forecasts {
 public:
  ThreadedForecasts(const Fabric& fabric, std::function<void()> wake)
      : Forecasts(fabric),
        wake_(std::move(wake)),
        period_(fabric.flight_time() / Forecaster::kPassesAFlight),
        changed_(fabric.tors),
        rows_(fabric.tors),
        thread_([this](const std::stop_token& stop) { work(stop); }) {}

  ~ThreadedForecasts() override { release(); }

  void heard(TorId tor) override { changed_.add(tor); }

  // Rows go a period after the first of them changed, by when the loop has passed them to the planner.
  Forecaster::Slice advance(Time now, const Forecaster::RowReader& rows) override {
    if (due_ == kNever && !changed_.empty()) due_ = now + period_;
    const bool hands_over = now >= due_;
    const bool was_held = reservation_.owns_lock();
    if (was_held) release();
    Forecaster::Slice slice{.next = due_};
    if (!hands_over && !was_held && !has_news_) return slice;
    std::unique_lock lock(mailbox_);
    slice.news.swap(news_);
    has_news_ = false;
    if (!hands_over && !was_held) return slice;
    // A thread that is behind gets only the newest rows, once it has caught up.
    if (left_ == 0 && inbox_.empty()) left_ = changed_.size();
    boost::container::static_vector<RowView, kRowsPerTurn> views;
    for (; views.size() < kRowsPerTurn && left_ > 0; --left_) views.push_back(rows(changed_.pop()));
    for_each_ahead<kRowsAhead>(
        views, [](const RowView& row) { prefetch(row.pairs); }, [&](const RowView& row) { inbox_.add(row); });
    slice.next = due_ = left_ > 0 ? now : changed_.empty() ? kNever : now + period_;
    if (left_ > 0 && !was_held) return slice;
    asked_ = true;
    lock.unlock();
    mail_.notify_one();
    return slice;
  }

  [[nodiscard]] GuessTotals totals() override {
    if (reservation_ || reservation_.try_lock()) totals_ = forecaster().totals();
    if (reservation_ && !wanted_) reservation_.unlock();
    return totals_;
  }

  bool reserve() override {
    wanted_ = true;
    return reservation_ || reservation_.try_lock();
  }

 private:
  void release() {
    if (reservation_) reservation_.unlock();
    wanted_ = false;
    wanted_.notify_one();
  }

  void work(const std::stop_token& stop) {
    pthread_setname_np(pthread_self(), "forecaster");
    set_urgency(Urgency::kBulk);
    DemandRows arrived;
    Time next = kNever;
    std::unique_lock lock(mailbox_);
    while (!stop.stop_requested()) {
      if (const Time now = clock_now(); now < next)
        mail_.wait_for(lock, stop, std::min(next, now + 1s) - now, [&] { return asked_; });
      asked_ = false;
      std::swap(arrived, inbox_);
      lock.unlock();
      const Forecaster::Slice slice = run_slice(arrived);
      if (wanted_) wake_();
      next = slice.next;
      lock.lock();
      news_.insert(news_.end(), slice.news.begin(), slice.news.end());
      if (!news_.empty() && !has_news_.exchange(true)) wake_();
    }
  }

  // Empties `arrived`.
  Forecaster::Slice run_slice(DemandRows& arrived) {
    const auto load = [&](const RowView& row) {
      prefetch(std::as_bytes(std::span(&rows_[row.src], 1)).first<4 * kCacheLineBytes>());
    };
    for_each_ahead<kRowsAhead>(arrived, load, [&](const RowView& row) { rows_[row.src].assign(row); });
    wanted_.wait(true);
    const std::lock_guard lock(working_);
    for (const DemandRows::Head& head : arrived.heads) forecaster().heard(head.src);
    arrived.heads.clear();
    arrived.pairs.clear();
    return forecaster().advance(clock_now(), [&](TorId tor) { return rows_[tor].view(); });
  }

  const std::function<void()> wake_;
  const Duration period_;

  // The caller's thread only.
  WorkList<TorId> changed_;
  Time due_ = kNever;
  std::size_t left_ = 0;  // Of the rows that are being handed over.
  GuessTotals totals_;

  IdVector<TorId, DemandRow> rows_;                                      // The other thread's only.
  std::mutex working_;                                                   // Guards the forecaster.
  std::unique_lock<std::mutex> reservation_{working_, std::defer_lock};  // The caller's.
  std::atomic<bool> wanted_ = false;  // By the caller, so no further slice starts.

  std::mutex mailbox_;  // Guards what follows.
  std::condition_variable_any mail_;
  DemandRows inbox_;
  bool asked_ = false;
  std::vector<Expectation> news_;
  std::atomic<bool> has_news_ = false;  // May be peeked at without the mutex.
  std::jthread thread_;
};

}  // namespace

std::unique_ptr<Forecasts> forecast_on_own_thread(const Fabric& fabric, std::function<void()> wake) {
  return std::make_unique<ThreadedForecasts>(fabric, std::move(wake));
}

}  // namespace heliostat
