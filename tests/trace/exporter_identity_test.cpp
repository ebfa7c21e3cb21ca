// Who saw a record: several exporters at one address or in one rack, and several interfaces of one.
#include "trace/import_fixture.h"

namespace heliostat {
namespace {

using enum ImportFormat;
using testing::Contains;
using testing::HasSubstr;

constexpr Bytes kTransfer{30'000'000'000};

// One observer's records of a transfer of 300 s, which it cuts every minute.
struct TransferView {
  std::string fields;  // That say who it is, as JSON members or CSV values.
  int first_cut = 60;
  int percent = 100;  // Of the bytes.
};

class ExporterIdentityTest : public ImportTest {
 protected:
  ExporterIdentityTest() { use_map("prefix,tor\n10.0.1.0/24,1\n10.0.2.0/24,2\n"); }
  void use_map(std::string_view text) { options_.map = folder_.write("map.csv", text); }

  // `row` takes the start and end in milliseconds, the bytes and the view's fields.
  static std::string records(std::string_view row, const std::vector<TransferView>& views) {
    std::string text;
    for (const TransferView& view : views) {
      for (int from = 0, to = view.first_cut; from < 300; from = std::exchange(to, std::min(to + 60, 300))) {
        const auto at = [](int seconds) { return (kSampleEpoch + 1s * seconds + 7ms) / 1ms; };
        text += fmt::format(fmt::runtime(row), at(from), at(to),
                            kTransfer.value / 30'000 * view.percent * (to - from), view.fields);
      }
    }
    return text;
  }
  static std::string json(const std::vector<TransferView>& views) {
    return records(R"({{"TimeFlowStartMs":{},"TimeFlowEndMs":{},"bytes":{},"sampling_rate":1,"src_port":5,)"
                   R"("src_addr":"10.0.1.5","dst_addr":"10.0.2.6","sampler_address":"192.0.2.1",{}}})"
                   "\n",
                   views);
  }
  static std::string csv(std::string_view columns, const std::vector<TransferView>& views) {
    return fmt::format("ts,te,ibyt,sa,da,{}\n", columns) + records("{},{},{},10.0.1.5,10.0.2.6,{}\n", views);
  }

  Bytes kept(ImportFormat format, const std::string& text) {
    import_rows(format, text);
    return report_.kept.bytes;
  }
  void expect_question(ImportFormat format, const std::string& text, Bytes if_copies, Bytes if_parts) {
    options_.repeats.reset();
    EXPECT_THAT(refusal(try_import(format, text)), HasSubstr("--repeats keep if the traffic was split"));
    options_.repeats = Repeats::kSkip;
    EXPECT_EQ(kept(format, text), if_copies);
    options_.repeats = Repeats::kKeep;
    EXPECT_EQ(kept(format, text), if_parts);
  }
};

TEST_F(ExporterIdentityTest, ExportersAtOneAddressCountOnce) {
  for (const char* key : {"observation_domain_id", "ObservationDomainId", "type", "Type"}) {
    const auto id = [&](int value) { return fmt::format(R"("{}":{})", key, value); };
    EXPECT_EQ(kept(kGoflow2, json({{id(3)}, {id(4), 23, 99}})), kTransfer) << key;
  }
  for (const char* column : {"exid", "exporterID", "eng", "engine", "obsDomainID", "version"}) {
    const std::string text =
        csv(fmt::format("sp,dp,ra,{}", column), {{"5,6,192.0.2.1,9"}, {"5,6,192.0.2.1,10", 23, 99}});
    EXPECT_EQ(kept(kNfdump, text), kTransfer) << column;
  }
}

TEST_F(ExporterIdentityTest, SamplesOfTrafficThatTheirExporterAlsoRecordsAreCopies) {
  const std::string sample =
      R"({"type":"SFLOW_5","TimeFlowStartMs":1700000100000,"bytes":1000,"sampling_rate":1000,"src_port":5,)"
      R"("src_addr":"10.0.1.5","dst_addr":"10.0.2.6","sampler_address":"192.0.2.1"})";
  EXPECT_EQ(kept(kGoflow2, json({{R"("type":"IPFIX")"}}) + sample), kTransfer);
}

TEST_F(ExporterIdentityTest, EqualViewsAtOtherInterfacesAreCopies) {
  EXPECT_EQ(kept(kGoflow2, json({{R"("in_if":1,"out_if":2)"}, {R"("in_if":3,"out_if":4)", 23}})), kTransfer);
}

TEST_F(ExporterIdentityTest, TrafficThatMayBeSplitBetweenInterfacesIsReadOnlyAsTheUserSays) {
  for (const char* key : {"in_if", "out_if", "OutIf", "observation_point_id", "src_vlan", "ip_tos"}) {
    const auto id = [&](int value) { return fmt::format(R"("{}":{})", key, value); };
    expect_question(kGoflow2, json({{id(1), 60, 50}, {id(2), 60, 50}}), kTransfer / 2, kTransfer);
  }
  for (const char* column : {"in", "output", "obsPointID", "stos"}) {
    const std::string text =
        csv(fmt::format("sp,dp,ra,{}", column), {{"5,6,192.0.2.1,1", 60, 75}, {"5,6,192.0.2.1,2", 23, 25}});
    expect_question(kNfdump, text, kTransfer / 4 * 3, kTransfer);
  }
}

TEST_F(ExporterIdentityTest, TrafficMayBeSplitBetweenTheLineCardsOfOneSwitch) {
  const auto card = [](int number, int in) {
    return fmt::format(R"("observation_domain_id":{},"in_if":{},"out_if":9)", number, in);
  };
  EXPECT_EQ(kept(kGoflow2, json({{card(1, 1)}, {card(2, 1), 23, 99}})), kTransfer);
  expect_question(kGoflow2, json({{card(1, 1), 60, 50}, {card(2, 2), 60, 50}}), kTransfer / 2, kTransfer);
  expect_question(
      kNfdump,
      csv("sp,dp,ra,exid,in,out", {{"5,6,192.0.2.1,1,1,9", 60, 75}, {"5,6,192.0.2.1,2,2,9", 23, 25}}),
      kTransfer / 4 * 3, kTransfer);
}

TEST_F(ExporterIdentityTest, TwoSwitchesMayNumberTheirInterfacesAlike) {
  EXPECT_EQ(kept(kNfdump, csv("sp,dp,ra,in,out", {{"5,6,192.0.2.1,1,9"}, {"5,6,192.0.2.2,2,9", 23}})),
            kTransfer);
}

TEST_F(ExporterIdentityTest, TwoHostsThatPingEachOtherSendRequestsAndReplies) {
  EXPECT_EQ(kept(kGoflow2, json({{R"("icmp_type":8)"}, {R"("icmp_type":0)", 23}})), kTransfer * 2);
}

TEST_F(ExporterIdentityTest, AnExporterThatSawTheWholeSettlesAnothersParts) {
  const std::string text =
      csv("sp,dp,ra,in", {{"5,6,192.0.2.1,1", 60, 50}, {"5,6,192.0.2.1,2", 9, 50}, {"5,6,192.0.2.2,1", 23}});
  for (const auto repeats :
       {std::optional<Repeats>(), std::optional(Repeats::kKeep), std::optional(Repeats::kSkip)}) {
    options_.repeats = repeats;
    EXPECT_EQ(kept(kNfdump, text), kTransfer);
  }
}

TEST_F(ExporterIdentityTest, AConnectionThatMovesToAnotherInterfaceLosesNothing) {
  EXPECT_EQ(kept(kNfdump,
                 "ts,td,ibyt,sa,da,sp,dp,ra,out\n1700000000.1,9,900,10.0.1.5,10.0.2.6,5,6,192.0.2.1,1\n"
                 "1700000009.1,1,100,10.0.1.5,10.0.2.6,5,6,192.0.2.1,2\n"),
            Bytes(1000));
}

TEST_F(ExporterIdentityTest, WithoutPortsTwoExportersMayHaveSeenDifferentConnections) {
  EXPECT_EQ(kept(kNfdump, csv("ra", {{"192.0.2.1"}, {"192.0.2.2", 23}})), kTransfer);
  expect_question(kNfdump, csv("ra", {{"192.0.2.1", 60, 75}, {"192.0.2.2", 23, 25}}), kTransfer / 4 * 3,
                  kTransfer);
}

TEST_F(ExporterIdentityTest, ARackMayHaveSeveralExporters) {
  use_map("prefix,tor,exporter\n10.0.1.0/24,1,192.0.2.2\n10.0.2.0/24,2,\n10.0.1.0/24,1,192.0.2.1\n");
  const std::string text = csv(
      "sp,dp,ra",
      {{"5,6,192.0.2.1"}, {"5,6,192.0.2.2", 23}, {"7,6,192.0.2.2"}, {"8,6,192.0.2.1"}, {"9,6,192.0.2.3"}});
  EXPECT_EQ(kept(kNfdump, text), kTransfer * 3);
  EXPECT_EQ(report_.skipped[SkipCause::kOtherExporter].bytes, kTransfer);

  use_map("prefix,tor,exporter\n10.0.1.0/24,1,192.0.2.2\n10.0.1.0/24,1,\n");
  EXPECT_THAT(refusal(try_import(kNfdump, text)), HasSubstr("only one of the two names an exporter"));
}

TEST_F(ExporterIdentityTest, ARateThatAnExporterGivesOnlyLaterIsAskedFor) {
  const std::string text =
      goflow2_line({.sampling_rate = 0}) + goflow2_line({.start = 9s, .sampling_rate = 512});
  EXPECT_THAT(refusal(try_import(kGoflow2, text)),
              HasSubstr("in:1: this record has no sampling rate, but others of its exporter have 512. Give "
                        "--sampling-rate"));
  options_.sampling_rate = 512;
  EXPECT_EQ(kept(kGoflow2, text), Bytes(1'024'000));
}

TEST_F(ExporterIdentityTest, NamesAnExporterWhoseBytesTheCollectorCouldNotRead) {
  import_rows(kGoflow2, goflow2_line({}) + goflow2_line({.bytes = 0, .exporter = "192.0.2.2"}));
  EXPECT_THAT(report_.warnings, Contains(HasSubstr("no record from the exporter of line 2 has both bytes")));
}

}  // namespace
}  // namespace heliostat
