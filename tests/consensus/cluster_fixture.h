#pragma once

#include <gmock/gmock.h>

#include "consensus/cluster.h"

namespace heliostat {

// A settled cluster that replica 0 leads. The test fails if the referee sees a breach.
class SettledCluster : public testing::Test, public Cluster {
 protected:
  explicit SettledCluster(std::size_t replicas) : Cluster({.replicas = replicas, .snapshot_every_kib = 64}) {}

  void SetUp() override {
    ASSERT_TRUE(settle());
    ASSERT_EQ(leader(), 0);
  }
  void TearDown() override { EXPECT_EQ(referee.breach(), ""); }

  // In virtual time.
  Duration time_until(const std::function<bool()>& condition) {
    const Time start = now();
    EXPECT_TRUE(run_until(condition));
    return now() - start;
  }
  Duration time_until_successor() {
    return time_until([&] { return leader() > 0; });
  }

  // Returns the refusal, or nothing.
  std::string ask(int id, const std::function<Result<>(Raft&)>& command) {
    Result<> result;
    with(id, [&](Raft& replica) { result = command(replica); });
    return result ? "" : result.error().message;
  }

  void commit_kib(int count) {
    for (int i = 0; i < count; ++i)
      ASSERT_TRUE(commit(fmt::format("{:<1024}", now().time_since_epoch().count())));
  }
};

template <std::size_t kReplicas, class Base = SettledCluster>
class ClusterOf : public Base {
 protected:
  ClusterOf() : Base(kReplicas) {}
};

using Single = ClusterOf<1>;
using Three = ClusterOf<3>;
using Five = ClusterOf<5>;

}  // namespace heliostat
