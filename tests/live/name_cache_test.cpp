#include "runtime/system/name_cache.h"

#include <gtest/gtest.h>

#include <atomic>
#include <future>
#include <thread>

#include "base/units.h"

namespace heliostat {
namespace {

// The first address, or the error.
std::string found_by(NameCache& names, const std::string& host) {
  const auto found = std::make_shared<std::promise<std::string>>();
  names.find(host, [found](const Result<NameCache::Addresses>& addresses) {
    found->set_value(addresses ? addresses->front() : addresses.error().message);
  });
  return found->get_future().get();
}

TEST(NameCacheTest, ANameThatGetsNoAnswerDelaysNeitherAnotherNorTheEnd) {
  std::promise<void> test_over;
  NameCache names([over = test_over.get_future().share()](const std::string& host) {
    if (host == "dead") over.wait();
    return NameCache::Addresses{"::1"};
  });
  names.find("dead", [](const auto&) { FAIL(); });
  EXPECT_EQ(found_by(names, "alive"), "::1");
}

TEST(NameCacheTest, AKnownNameOutlastsItsServerAndFollowsAMove) {
  const auto lookups = std::make_shared<std::atomic<int>>();
  NameCache names([lookups](const std::string&) -> Result<NameCache::Addresses> {
    const int number = ++*lookups;
    if (number == 2) return failed("no server answers");
    return NameCache::Addresses{number == 1 ? "127.0.0.1" : "127.0.0.2"};
  });
  for (std::string address; (address = found_by(names, "rack")) != "127.0.0.2";
       std::this_thread::sleep_for(20ms))
    ASSERT_EQ(address, "127.0.0.1");
}

}  // namespace
}  // namespace heliostat
