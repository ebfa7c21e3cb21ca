#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

namespace heliostat {

// Runs slow jobs in order, on a thread that starts with the first. One caller at a time.
class Worker {
 public:
  // The thread keeps to `cores`, if any are named, and not to those of its caller.
  Worker(std::string name, std::vector<int> cores);
  // Waits for the job in hand, and drops the rest.
  ~Worker();

  void add(std::move_only_function<void()> job);

 private:
  struct Thread;

  std::string name_;
  std::vector<int> cores_;
  std::unique_ptr<Thread> thread_;
};

}  // namespace heliostat
