#include "drivers/gnmi/devices_file.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>

#include "fabric/fabric_file.h"

namespace heliostat {
namespace {

using testing::HasSubstr;

// Spines 4 and 5 are each one device, or four with a limit of four ports.
Result<std::map<DeviceId, DeviceSettings>> load_devices_from(const std::string& text, std::size_t ports,
                                                             bool duplex = false) {
  const std::string settings = fmt::format(
      "tors = 8\nstatic.spines = 2\nrotor.spines = 2\ndemand_aware = {{ spines = 2, ports = {}, duplex = {} "
      "}}",
      ports, duplex);
  const Fabric fabric = parse_fabric(settings, "fabric", {}).value();
  const std::string path = fmt::format("{}devices-{}.toml", testing::TempDir(), getpid());
  std::ofstream(path) << "version = 1\n" << text;
  auto devices = load_devices(path, fabric, Cabling(fabric));
  std::filesystem::remove(path);
  return devices;
}

std::string names_for_ports(int last) {
  std::string list;
  for (int port = 1; port <= last; ++port)
    list += fmt::format("{{ port = {0}, a = 'in{0}', b = 'out{0}' }},", port);
  return fmt::format("cabling = [{}]\n", list);
}

TEST(DevicesFile, ASpineOfOneDeviceMayBeNamedEitherWay) {
  const auto devices = load_devices_from(
                           "model.label_path = ''\ndevice = [{ spine = 5, address = 'localhost:1' }, { "
                           "device = 0, address = 'localhost:2' }]",
                           0)
                           .value();
  EXPECT_EQ(devices.at(DeviceId(1)).address, "localhost:1");
  EXPECT_EQ(devices.at(DeviceId(0)).cabling.size(), 8);
  EXPECT_EQ(devices.at(DeviceId(0)).numbering.describe({TorId(7)}), "the port of ToR 7");
}

TEST(DevicesFile, EachDeviceOfASpineHasItsOwnPortsAndMayRenameThem) {
  const std::string entry = "device = [{ device = 6, spine = 5, address = 'localhost:1' }]";
  const DeviceSettings usual = load_devices_from(entry, 4).value().at(DeviceId(6));
  EXPECT_EQ(usual.cabling.size(), 4);
  EXPECT_EQ(usual.name_of({TorId(3), true}), "4B");
  EXPECT_EQ(usual.numbering.describe({TorId(3), true}), "output 4");
  EXPECT_EQ(
      load_devices_from(names_for_ports(6) + entry, 4).value().at(DeviceId(6)).name_of({TorId(3), true}),
      "out4");
}

// Bug 4015.
TEST(DevicesFile, PortsAreTwoWayInEveryEntryOrNoneAndOnlyOnDuplexSpinesOfOneDevice) {
  const auto outcome = [](const char* key, int two_way_ports, std::size_t ports, bool duplex) {
    std::string list;
    for (int port = 0; port < 8; ++port)
      list += fmt::format("{{ {0} = {1}, a = '{1}', b = '{1}{2}' }},", key, port,
                          port < two_way_ports ? "" : "B");
    const auto devices = load_devices_from(
        fmt::format("cabling = [{}]\ndevice = [{{ device = 0, address = 'localhost:1' }}]", list), ports,
        duplex);
    if (!devices) return devices.error().message;
    return std::string(devices->at(DeviceId(0)).two_way ? "two-way" : "one-way");
  };
  EXPECT_EQ(outcome("tor", 8, 0, true), "two-way");
  EXPECT_EQ(outcome("tor", 0, 0, true), "one-way");
  EXPECT_THAT(outcome("tor", 7, 0, true), HasSubstr("in every entry"));
  EXPECT_THAT(outcome("tor", 8, 0, false), HasSubstr("duplex = true"));
  EXPECT_THAT(outcome("port", 8, 6, true), HasSubstr("spines of one device"));
}

TEST(DevicesFile, WhatDoesNotFitTheCablingIsRefused) {
  const auto refusal = [](const std::string& keys, const std::string& more = "") {
    const auto devices =
        load_devices_from(fmt::format("[[device]]\naddress = 'localhost:1'\n{}\n{}", keys, more), 4);
    return devices ? "accepted" : devices.error().message;
  };
  EXPECT_THAT(refusal("spine = 5"), HasSubstr("spine 5 has 4 devices, from 4 to 7"));
  EXPECT_THAT(refusal("device = 8"), HasSubstr("there is no device 8"));
  EXPECT_THAT(refusal("device = 1\nspine = 5"), HasSubstr("device 1 is in spine 4"));
  EXPECT_THAT(refusal("device = 1", "model.block_value = 'off'"), HasSubstr("must be JSON"));
  EXPECT_THAT(refusal("device = 1", "model.unblock_value = 'on'"), HasSubstr("must be JSON"));
  EXPECT_THAT(refusal(""), HasSubstr("give `device`"));
  EXPECT_THAT(refusal("device = 1", "[[device]]\ndevice = 1\naddress = 'localhost:2'"),
              HasSubstr("listed twice"));
  EXPECT_THAT(refusal("device = 1", "[[device]]\ndevice = 2\naddress = 'localhost:1'"),
              HasSubstr("one address"));
  EXPECT_THAT(refusal("device = 1", names_for_ports(3)), HasSubstr("port 4 is not listed"));
  EXPECT_THAT(refusal("device = 1", "cabling = [{ tor = 0, a = '1A', b = '1B' }]"), HasSubstr("as `port`"));
}

TEST(DevicesFile, OneDeviceUnderTwoNamesIsRefused) {
  const auto load = [](const char* first, const char* second) {
    return load_devices_from(fmt::format("device = [{{ spine = 4, address = '{}', plaintext = true }}, {{ "
                                         "spine = 5, address = '{}', plaintext = true }}]",
                                         first, second),
                             0);
  };
  for (const char* same : {"localhost:1", "127.0.0.1:01", "[::ffff:127.0.0.1]:1"}) {
    const auto devices = load("127.0.0.1:1", same);
    ASSERT_FALSE(devices) << same;
    EXPECT_THAT(devices.error().message, HasSubstr("one address, and this is that of 127.0.0.1:1"));
  }
  EXPECT_FALSE(load("[::1]:1", "[0::0:1]:1"));
  EXPECT_TRUE(load("127.0.0.1:1", "localhost:2"));
}

}  // namespace
}  // namespace heliostat
