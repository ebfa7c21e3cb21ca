#include "runtime/system/worker.h"

#include <pthread.h>

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

#include "runtime/system/process.h"

namespace heliostat {

struct Worker::Thread {
  boost::asio::thread_pool pool{1};
};

Worker::Worker(std::string name, std::vector<int> cores) : name_(std::move(name)), cores_(std::move(cores)) {}

Worker::~Worker() = default;

void Worker::add(std::move_only_function<void()> job) {
  if (!thread_) {
    thread_ = std::make_unique<Thread>();
    boost::asio::post(thread_->pool, [this] {
      pthread_setname_np(pthread_self(), name_.c_str());
      keep_to_cores(cores_);
    });
  }
  boost::asio::post(thread_->pool, std::move(job));
}

}  // namespace heliostat
