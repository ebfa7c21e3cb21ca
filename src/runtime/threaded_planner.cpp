#include "runtime/threaded_planner.h"

#include <pthread.h>

#include <atomic>
#include <condition_variable>
#include <deque>
#include <future>
#include <mutex>
#include <thread>

#include "runtime/planner_news.h"
#include "runtime/system/huge_pages.h"
#include "runtime/system/linger.h"
#include "runtime/system/process.h"
#include "runtime/system/worker.h"

namespace heliostat {
namespace {

// So many rows are a burst, which does not wait to be asked for.
constexpr std::size_t kRowsOfBurst = 256;
// Past so many rows, each ToR keeps only its last. Past so many other inputs, the planner has hung for a long
// time, and the caller waits for it.
constexpr std::size_t kMostNews = 1 << 16;
constexpr std::size_t kMostStagesAhead = 8;
// After a stage, the thread keeps its core for about two batches.
constexpr Duration kLinger = 1ms;
// About what a planner's tables take. It reads them at random, so huge pages save 5 to 15% of its time.
constexpr std::size_t kBytesATor = 3072;
// Building the next planner would get in the way of the one that has just started.
constexpr Duration kNextBuiltAfter = 200ms;

// A planner, its thread, and what passes between that and the caller's. Calls that Planner has too mean the
// same.
class PlannerThread {
 public:
  PlannerThread(const Fabric& fabric, std::function<void()> wake, CoreChoice cores, Duration build_after)
      : fabric_(fabric),
        wake_(std::move(wake)),
        judge_("judge", cores.all),
        first_wiring_(fabric),
        thread_([this, home = std::move(cores), build_after] {
          pthread_setname_np(pthread_self(), "planner");
          keep_to_cores(home.all);  // Its home may be the leading replica's planner's too.
          prepared_ = prepare(fabric_, build_after);
          HomeCores kept_to(home);
          if (inherit()) work(kept_to, Linger(!home.home.empty()));
        }) {}

  [[nodiscard]] const Fabric& fabric() const { return fabric_; }

  // Comes before any input.
  void start(const Wiring& wiring, Time now) {
    {
      const std::lock_guard lock(mutex_);
      first_wiring_ = wiring;
      started_at_ = now;
    }
    changed_.notify_all();
  }

  ~PlannerThread() {
    {
      const std::lock_guard lock(mutex_);
      stopping_ = true;
    }
    changed_.notify_all();
  }

  // Some come when the machine is in trouble. Waiting for the planner then would cost the leader its term.
  void observe(Observation observation) {
    add_news([&] {
      news_.add(
          [kept = std::move(observation)](Planner& planner) mutable { planner.observe(std::move(kept)); });
    });
  }

  void claim(SharedClaims claims) {
    add_news([&] { news_.add([kept = std::move(claims)](Planner& planner) { planner.claim(kept); }); });
  }

  void set_demand(Time now, std::span<const RowView> rows) {
    add_news([&] { news_.add(now, rows); });
  }
  [[nodiscard]] Explanation explain(Time now, TorId src, TorId dst) {
    if (!has_answer(src, dst)) return Interruption(*this)->explain(now, src, dst);
    return std::exchange(question_, nullptr)->answer;
  }
  bool can_explain(Time now, TorId src, TorId dst) {
    if (question_ && question_->src == src && question_->dst == dst) return question_->answered;
    question_ = std::make_shared<Question>(src, dst);
    add_news([&] {
      news_.add([this, now, question = question_](Planner& planner) {
        question->answer = planner.explain(now, question->src, question->dst);
        question->answered = true;
        wake_();
      });
      asked_ = true;
    });
    changed_.notify_all();
    return false;
  }

  [[nodiscard]] Progress progress() const {
    const std::lock_guard lock(mutex_);
    return progress_;
  }

  Plan plan(Time now) {
    std::unique_lock lock(mutex_);
    Plan plan{
        .began = now,
        .next = asked_ || busy_ ? kNever : next_,
        .overloaded = (overloaded_ && (asked_ || busy_ || news_.rows() > 0)) || keeps_rows_waiting(now)};
    const bool first = !std::exchange(informed_, true);
    if (!stages_.empty()) {
      plan = std::move(stages_.front().plan);
      progress_.carried = stages_.front().carried;
      stages_.pop_front();
      plan.more_ready = !stages_.empty();
      plan.next = plan.more_ready || asked_ || busy_ ? now : next_;
      if (stages_.size() + 1 < kMostStagesAhead) return plan;
    } else if (first || (!busy_ && (now >= next_ || news_.size() > 0))) {
      asked_ = true;
      plan.next = kNever;
    } else {
      return plan;
    }
    lock.unlock();
    changed_.notify_all();
    return plan;
  }

 private:
  struct ReadyStage {
    Plan plan;
    Carried carried;  // Once it has been returned.
  };

  struct Question {
    TorId src;
    TorId dst;
    Explanation answer;
    std::atomic<bool> answered = false;
  };

  [[nodiscard]] bool has_answer(TorId src, TorId dst) const {
    return question_ && question_->src == src && question_->dst == dst && question_->answered;
  }

  // A slow thread may finish all that it is given, and yet too late. Only the length of a turn counts: on a
  // busy machine, one with little to do may wait as long for a core before it starts.
  [[nodiscard]] bool keeps_rows_waiting(Time now) const {
    return news_.rows() > 0 && turn_began_.load() < now - rows_are_late_after(fabric_);
  }

  // Lends the planner to the caller's thread, with all news taken in. Waits for one stage at most.
  class Interruption {
   public:
    explicit Interruption(PlannerThread& owner) : owner_(owner), lock_(owner.mutex_) {
      owner.interrupted_ = true;
      owner.changed_.wait(lock_, [&] { return !owner.busy_; });
      owner.taken_.move_into(*owner.planner_);
      owner.news_.move_into(*owner.planner_);
      owner.take_progress();
    }
    Interruption(const Interruption&) = delete;
    Interruption& operator=(const Interruption&) = delete;
    ~Interruption() {
      owner_.interrupted_ = false;
      owner_.next_ = kLongAgo;
      if (owner_.asked_) owner_.changed_.notify_all();
    }

    Planner* operator->() const { return owner_.planner_.get(); }

   private:
    PlannerThread& owner_;
    std::unique_lock<std::mutex> lock_;
  };

  void add_news(const auto& add) {
    std::unique_lock lock(mutex_);
    add();
    if (news_.rows() > kMostNews + fabric_.tors) news_.drop_outdated_rows(fabric_.tors);
    const bool too_much = news_.size() - news_.rows() > kMostNews;
    const bool burst = news_.rows() >= kRowsOfBurst && !asked_.exchange(true);
    lock.unlock();
    if (burst) changed_.notify_all();
    if (too_much) const Interruption taken_in(*this);
  }

  // What the planner has carried counts only once the caller has had all stages so far. Returns whether the
  // caller should look at the progress.
  bool take_progress() {
    Progress progress = planner_->progress();
    if (!stages_.empty()) stages_.back().carried = std::exchange(progress.carried, progress_.carried);
    const bool is_news = progress.carried != progress_.carried || progress.rests != progress_.rests;
    progress_ = std::move(progress);
    return is_news;
  }

  [[nodiscard]] bool started_or_stopping() const { return started_at_ != kNever || stopping_; }

  PreparedPlanner prepare(const Fabric& fabric, Duration after) {
    std::unique_lock lock(mutex_);
    changed_.wait_for(lock, after, [&] { return started_or_stopping(); });
    if (stopping_) return {};
    const bool has_time = started_at_ == kNever;
    lock.unlock();
    if (has_time) prepare_huge_pages(kBytesATor * fabric.tors);
    PreparedPlanner prepared =
        prepare_planner(fabric, {.run_elsewhere = [this](auto job) { judge_.add(std::move(job)); }});
    PlannerNews news;
    news.make_room(2 * fabric.tors);
    taken_.make_room(2 * fabric.tors);
    lock.lock();
    if (started_at_ == kNever) std::swap(news_, news);
    return prepared;
  }

  bool inherit() {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [&] { return started_or_stopping(); });
    if (stopping_) return false;
    lock.unlock();
    planner_ = prepared_(first_wiring_, started_at_);
    return true;
  }

  void work(HomeCores& home, Linger linger) {
    std::unique_lock lock(mutex_);
    busy_ = false;
    changed_.notify_all();
    wake_();
    RowSlices slices(fabric_);
    for (bool informed = false;;) {
      changed_.wait(
          lock, [&] { return stopping_ || (asked_ && !interrupted_ && stages_.size() < kMostStagesAhead); });
      if (stopping_) return;
      if (taken_.size() == 0) std::swap(taken_, news_);
      // The first plan must see every row, or it would take busy circuits for idle.
      const std::size_t most_rows =
          informed ? slices.most_rows(clock_now(), taken_.rows() + news_.rows()) : PlannerNews::kAllRows;
      informed = informed_;
      asked_ = false;
      busy_ = true;
      lock.unlock();

      turn_began_ = clock_now();
      taken_.move_into(*planner_, most_rows);
      const Time now = clock_now();
      Plan plan = informed ? planner_->plan(now) : Plan();
      const Time ended = clock_now();
      if (informed) planner_->plan_took(ended - now);
      plan.work = 0;  // It has taken its time already.
      const bool active = !plan.stage.changes.empty();

      lock.lock();
      busy_ = false;
      overloaded_ = plan.overloaded || keeps_rows_waiting(ended) || taken_.rows() > 0 ||
                    stages_.size() + 1 >= kMostStagesAhead;
      plan.overloaded = overloaded_;
      turn_began_ = kNever;
      const Time next = next_ = plan.next;
      if (next <= now || taken_.size() > 0 || news_.rows() >= kRowsOfBurst) asked_ = true;
      if (active) stages_.push_back({std::move(plan)});
      const bool has_progress = take_progress();
      lock.unlock();
      changed_.notify_all();
      if (active || next > now || has_progress) wake_();
      home.review(now);
      if (!active || !linger.until([&] { return asked_ && lock.try_lock(); }, kLinger)) lock.lock();
    }
  }

  const Fabric fabric_;
  const std::function<void()> wake_;
  Worker judge_;              // Only the planner gives it jobs.
  PreparedPlanner prepared_;  // Not freed by the other thread, whose core a successor needs just then.
  std::unique_ptr<Planner> planner_;       // The other thread's while `busy_`, and else guarded as below.
  PlannerNews taken_;                      // Likewise.
  std::shared_ptr<Question> question_;     // The caller's thread only.
  std::atomic<Time> turn_began_ = kNever;  // While the other thread takes in news and plans.

  mutable std::mutex mutex_;  // Guards what follows.
  std::condition_variable changed_;
  Wiring first_wiring_;
  Time started_at_ = kNever;
  bool informed_ = false;  // plan() has been called. Before that, pins and the like may be yet to come.
  PlannerNews news_;
  Time next_ = kLongAgo;  // When to plan again without news.
  bool interrupted_ = false;
  bool overloaded_ = false;          // The planner is, or it waits for the caller to take its stages.
  std::atomic<bool> asked_ = false;  // May be peeked at without the mutex.
  bool busy_ = true;
  bool stopping_ = false;
  std::deque<ReadyStage> stages_;
  Progress progress_{.held = std::make_shared<const std::vector<HeldChange>>()};
  std::jthread thread_;
};

// A thread ends only after its plan, and a leader that waited for a slow one would lose its term. So each is
// awaited by yet another thread, and only this object's own end waits for those.
class RetiredThreads {
 public:
  explicit RetiredThreads(std::vector<int> cores) : cores_(std::move(cores)) {}

  void add(std::unique_ptr<PlannerThread> thread) {
    std::erase_if(ending_,
                  [](const std::future<void>& end) { return end.wait_for(0s) == std::future_status::ready; });
    ending_.push_back(std::async(std::launch::async, [this, thread = std::move(thread)]() mutable {
      keep_to_cores(cores_);
      thread.reset();
    }));
  }

 private:
  const std::vector<int> cores_;
  std::vector<std::future<void>> ending_;
};

class ThreadedPlanner final : public Planner {
 public:
  ThreadedPlanner(std::unique_ptr<PlannerThread> thread, std::shared_ptr<RetiredThreads> retired)
      : thread_(std::move(thread)), retired_(std::move(retired)) {}
  ~ThreadedPlanner() override { retired_->add(std::move(thread_)); }

  void set_demand(Time now, std::span<const RowView> rows) override { thread_->set_demand(now, rows); }
  void observe(Observation observation) override { thread_->observe(std::move(observation)); }
  void claim(SharedClaims claims) override { thread_->claim(std::move(claims)); }
  [[nodiscard]] Progress progress() const override { return thread_->progress(); }
  [[nodiscard]] Explanation explain(Time now, TorId src, TorId dst) override {
    return thread_->explain(now, src, dst);
  }
  bool can_explain(Time now, TorId src, TorId dst) override { return thread_->can_explain(now, src, dst); }
  Plan plan(Time now) override { return thread_->plan(now); }

 private:
  std::unique_ptr<PlannerThread> thread_;
  const std::shared_ptr<RetiredThreads> retired_;
};

}  // namespace

PlannerMaker planners_on_own_threads(const Fabric& fabric, std::function<void()> wake, CoreChoice cores) {
  const auto retired = std::make_shared<RetiredThreads>(cores.all);
  const auto prepare = [wake = std::move(wake), cores = std::move(cores)](const Fabric& settings,
                                                                          Duration after) {
    return std::make_unique<PlannerThread>(settings, wake, cores, after);
  };
  const auto next = std::make_shared<std::unique_ptr<PlannerThread>>(prepare(fabric, 0s));
  return [prepare, next, retired](const Fabric& current, const Wiring& wiring,
                                  Time now) -> std::unique_ptr<Planner> {
    const Fabric& prepared = (*next)->fabric();
    if (prepared.planner != current.planner ||
        prepared.relays_over_circuits() != current.relays_over_circuits())
      retired->add(std::exchange(*next, prepare(current, 0s)));
    (*next)->start(wiring, now);
    return std::make_unique<ThreadedPlanner>(std::exchange(*next, prepare(current, kNextBuiltAfter)),
                                             retired);
  };
}

}  // namespace heliostat
