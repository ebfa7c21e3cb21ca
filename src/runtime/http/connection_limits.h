#pragma once

#include <cstdint>
#include <functional>
#include <list>
#include <map>
#include <string>

#include "runtime/http/message.h"

namespace heliostat {

// Shares a server's connections out, so that no caller can take another's. Those that have shown no
// credential compete only with each other, and each credential and each job has an allowance of its own.
// All are smaller under a low limit on open files. Belongs to one thread.
class ConnectionLimits {
 public:
  static constexpr std::size_t kMostAnonymous = 256;
  static constexpr std::size_t kMostPerCaller = 64;
  static constexpr std::size_t kMostPerJob = 8;
  static constexpr std::size_t kMostForJobs = 256;  // Of one credential.

  // Counts one connection for as long as it lives. It starts as anonymous, and if there are too many of
  // those, it closes the oldest from the address that has most.
  class Slot {
   public:
    Slot(ConnectionLimits& limits, std::string address, std::function<void()> close,
         std::function<void()> review);
    Slot(const Slot&) = delete;
    Slot& operator=(const Slot&) = delete;
    ~Slot() { release(); }

    // Moves it to a caller's allowance. Fails if that is used up, or the connection has been closed.
    [[nodiscard]] Result<> assign_to(const Caller& caller);
    void close();

   private:
    friend class ConnectionLimits;
    using Groups = std::map<std::string, std::list<Slot*>>;  // Oldest first, and none empty.
    void join(Groups& groups, std::string key);
    void release();

    ConnectionLimits& limits_;
    const std::uint64_t number_ = limits_.opened_++;
    std::function<void()> close_;
    std::function<void()> review_;
    Groups* groups_ = nullptr;  // Null once it is closed.
    std::string key_;
  };

  void close_all();
  // Has each connection that has shown a credential look at itself. It may close.
  void review_all();
  [[nodiscard]] bool has_callers() const { return !by_caller_.empty(); }

 private:
  void make_room();
  [[nodiscard]] Result<> check_room(const Caller& caller) const;

  std::uint64_t opened_ = 0;
  Slot::Groups by_address_;
  Slot::Groups by_caller_;
};

}  // namespace heliostat
