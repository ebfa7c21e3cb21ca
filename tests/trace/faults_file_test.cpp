#include "experiment/trace/faults_file.h"

#include "trace/file_fixture.h"

namespace heliostat {
namespace {

using testing::AllOf;
using testing::HasSubstr;

std::string fault(std::string_view at_ms, std::string_view action, std::string_view target) {
  return fmt::format("[[fault]]\nat_ms = {}\naction = \"{}\"\ntarget = \"{}\"\n", at_ms, action, target);
}

class FaultsFileTest : public FileTest {
 protected:
  Result<std::vector<Fault>> load(std::string_view text) {
    return load_faults(folder_.write("f.toml", text), Fabric{.tors = 64}, Layout{.tors = 64, .hosts = 4});
  }
};

TEST_F(FaultsFileTest, BlamesAMisspeltActionAndNotTheKeysThatGoWithIt) {
  EXPECT_THAT(load("[[fault]]\nat_ms = 1\naction = 'drian'\nspine = 48\n").error().message,
              testing::HasSubstr("f.toml:3:"));
  EXPECT_THAT(load("[[fault]]\nat_ms = 1\nspine = 48\nacton = 'drain'\n").error().message,
              testing::HasSubstr("f.toml:4:"));
}

TEST_F(FaultsFileTest, SortsByTimeAndResolvesTargets) {
  const auto faults = must(load(fault("20", "restart-old", "leader") + fault("10.5", "kill", "leader") +
                                fault("20", "pause", "tor:17") + fault("30", "isolate", "switch:63")));
  ASSERT_EQ(faults.size(), 4);
  EXPECT_EQ(faults[0].at, 10'500us);
  EXPECT_EQ(faults[0].target, std::nullopt);
  EXPECT_EQ(faults[1].action, FaultAction::kRestartOld);
  EXPECT_EQ(faults[2].target, node_of(HostId(1)));
  EXPECT_EQ(faults[3].target, node_of(SpineId(63)));
}

TEST_F(FaultsFileTest, RefusesATargetThatTheClusterLacks) {
  for (const char* target : {"controller:5", "collector:2", "switch:64", "tor:64", "tor", "client:0", "tor:x",
                             "device:16", "device:", "port:48", "port:0:1", "port:64:1", "port:48:64", ""}) {
    EXPECT_THAT(refusal(load(fault("1", "kill", target))),
                AllOf(HasSubstr("f.toml:4: "), HasSubstr("target")))
        << target;
  }
}

TEST_F(FaultsFileTest, ADeviceIsHitThroughItsSwitch) {
  const auto faults = must(load(fault("1", "restart-empty", "device:3")));
  EXPECT_EQ(faults.at(0).device, DeviceId(3));
  EXPECT_EQ(faults.at(0).target, node_of(SpineId(51)));
  EXPECT_THAT(refusal(load(fault("1", "restart-old", "device:3"))), HasSubstr("no old disk"));
}

TEST_F(FaultsFileTest, RepeatsInterleave) {
  const std::string repeats = "times = 2\nevery_ms = 10\n";
  const auto faults =
      must(load(fault("0", "kill", "port:48:7") + repeats + fault("5", "restart", "port:48:7") + repeats));
  ASSERT_EQ(faults.size(), 4);
  EXPECT_EQ(std::tuple(faults[2].at, faults[2].action, faults[2].port),
            std::tuple(10ms, FaultAction::kKill, TorId(7)));
  for (const char* keys :
       {"times = 2\n", "every_ms = 2\n", "times = 0\nevery_ms = 1\n", "times = 999999\nevery_ms = 3600000\n"})
    EXPECT_THAT(refusal(load(fault("0", "kill", "leader") + keys)), HasSubstr("f.toml:")) << keys;
}

TEST_F(FaultsFileTest, ADrainNamesADeviceByItself) {
  const std::string drain = "[[fault]]\nat_ms = 1\naction = \"drain\"\n";
  EXPECT_EQ(must(load(drain + "device = 3\n")).at(0).part, Drain{.spine = SpineId(51)});
  EXPECT_THAT(refusal(load(drain + "device = 16\n")), HasSubstr("no device 16"));
  EXPECT_THAT(refusal(load(drain + "device = 3\nspine = 51\n")), HasSubstr("or else device"));
}

TEST_F(FaultsFileTest, NamesLineAndCause) {
  EXPECT_THAT(refusal(load(fault("-1", "kill", "leader"))),
              AllOf(HasSubstr("f.toml:2: "), HasSubstr("at_ms")));
  EXPECT_THAT(refusal(load(fault("1", "crash", "leader"))),
              AllOf(HasSubstr("f.toml:3: "), HasSubstr("crash")));
  EXPECT_THAT(refusal(load(fault("1", "heal", "leader"))),
              AllOf(HasSubstr("f.toml:4: "), HasSubstr("there is none")));
  EXPECT_THAT(refusal(load(fault("1", "kill", "leader") + "why = 1\n")),
              AllOf(HasSubstr("f.toml:5: "), HasSubstr("why")));
  EXPECT_THAT(refusal(load("[[fault]]\nat_ms = 1\naction = \"kill\"\n")), HasSubstr("target"));
  EXPECT_THAT(refusal(load("[[faults]]\n")), HasSubstr("faults"));
}

}  // namespace
}  // namespace heliostat
