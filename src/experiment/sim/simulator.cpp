#include "experiment/sim/simulator.h"

#include <algorithm>
#include <chrono>

#include "base/check.h"

namespace heliostat {

Simulator::Simulator(Conditions& conditions, std::uint64_t seed, std::size_t threads)
    : conditions_(conditions), incarnations_(seed), threads_(threads), pool_(threads, 500us) {}

void Simulator::add(NodeId id, NodeFactory factory) {
  processes_.push_back(std::make_unique<VirtualProcess>(id, std::move(factory), directory_, conditions_));
  const bool is_new = by_id_.emplace(id, processes_.back().get()).second;
  HELIO_CHECK(is_new);
  directory_.emplace(id, &processes_.back()->mailbox());
  restart(id);
}

void Simulator::add_conductor(NodeId id, NodeFactory factory, std::function<Time()> alone_from) {
  HELIO_CHECK(conductor_ == nullptr);
  add(id, std::move(factory));
  conductor_ = &process(id);
  alone_from_ = std::move(alone_from);
}

void Simulator::restart(NodeId id) {
  kill(id);
  process(id).boot(now_, Incarnation(incarnations_.next() | 1));
}

void Simulator::replace_disk(NodeId id, DiskImage disk) {
  kill(id);
  process(id).disk() = std::move(disk);
}

void Simulator::pause(NodeId id) {
  if (node(id) != nullptr) process(id).pause();
}

void Simulator::step(Time limit) {
  HELIO_CHECK(limit >= now_);
  due_.resize(processes_.size());
  std::ranges::transform(processes_, due_.begin(), &VirtualProcess::due);
  now_ = limit;
  for (const Time due : due_) now_ = std::min(now_, due);
  if (now_ == limit) return;

  const Time conductor_due = conductor_ != nullptr ? std::max(conductor_->due(), alone_from_()) : kNever;
  if (conductor_due == now_) return conductor_->run_until(now_ + 1ns);

  window_end_ = std::min({now_ + conditions_.hop(), conductor_due, limit});
  jobs_.clear();
  for (std::size_t job = 0; job < due_.size(); ++job) {
    if (due_[job] < window_end_) jobs_.push_back(job);
  }
  run_jobs();
  now_ = window_end_;
}

// Under light traffic a window holds less work than handing it out takes, and the other threads would only
// spin. Some windows are timed on one thread to find that out.
void Simulator::run_jobs() {
  constexpr Duration kLeastWorkToShare = 80us;
  constexpr std::int64_t kMemory = 32;  // In timed windows.
  constexpr std::uint64_t kSharedForEachTimed = 127;
  const auto run = [this](std::size_t job) { processes_[job]->run_until(window_end_); };
  if (threads_ == 1 || (usual_work_ >= kLeastWorkToShare && ++windows_ % kSharedForEachTimed != 0)) {
    pool_.run(jobs_, run);
    return;
  }
  const auto start = std::chrono::steady_clock::now();
  std::ranges::for_each(jobs_, run);
  // A long one may only have lost its core.
  const Duration took = std::min<Duration>(std::chrono::steady_clock::now() - start, 8 * kLeastWorkToShare);
  usual_work_ += (took - usual_work_) / kMemory;
}

void Simulator::run_until(Time limit) {
  while (now_ < limit) step(limit);
}

std::uint64_t Simulator::digest() const {
  Digest all;
  for (const auto& each : processes_) all.add(each->digest());
  return all.value();
}

std::vector<Note> Simulator::notes() const {
  std::vector<Note> all;
  for (const auto& each : processes_) all.insert(all.end(), each->notes().begin(), each->notes().end());
  std::ranges::stable_sort(all, {}, &Note::at);
  return all;
}

}  // namespace heliostat
