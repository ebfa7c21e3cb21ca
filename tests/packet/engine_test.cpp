// The engine against closed forms. With the default fabric a packet takes 120 ns on a link, so the 4.5 us
// that a rotor slot is lit hold 37 of them.
#include "emulation/packet/engine.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/random.h"

namespace heliostat::packet {
namespace {

using testing::HasSubstr;

constexpr Rate kRotorUplink = Bytes(37 * 1500) / 5us;

Fabric fabric_of(std::size_t tors, std::size_t statics, std::size_t rotors) {
  return {.tors = tors, .statics = {.spines = statics}, .rotors = {.spines = rotors}};
}

TraceRow stream(std::size_t src, TorId dst, Rate rate, Duration duration) {
  return {.duration = duration, .bytes = rate * duration, .src = TorId(src), .dst = dst};
}

TraceRow flow(std::size_t src, TorId dst, Bytes bytes) {
  return {.bytes = bytes, .src = TorId(src), .dst = dst};
}

std::vector<TraceRow> uniform(const Fabric& fabric, Rate rate, Duration duration) {
  std::vector<TraceRow> rows;
  rows.reserve(fabric.tors);
  for (std::size_t src = 0; src < fabric.tors; ++src) rows.push_back(stream(src, kAllTors, rate, duration));
  return rows;
}

std::vector<TraceRow> permutation(const Fabric& fabric, Rate rate, Duration duration) {
  std::vector<TraceRow> rows = uniform(fabric, rate, duration);
  for (TraceRow& row : rows) row.dst = TorId((row.src.value + 5) % fabric.tors);
  return rows;
}

LitCircuit circuit(const Fabric& fabric, int src, int dst, Duration up = 0s, Duration down = 1s) {
  return {{fabric.spines(SpineKind::kDemandAware).front(), TorId(src), TorId(dst)}, up, down};
}

// Also checks what must hold of every run.
Outcome run(const Fabric& fabric, const std::vector<TraceRow>& rows,
            const std::vector<LitCircuit>& circuits = {}) {
  const Trace trace = Trace::from_rows(rows, fabric.tors).value();
  Outcome outcome = simulate(fabric, trace, circuits).value();
  EXPECT_EQ(outcome.accepted, trace.bytes());
  EXPECT_EQ(outcome.accepted, total(outcome.delivered) + total(outcome.dropped));
  EXPECT_LE(outcome.peak_buffer, fabric.buffer);
  EXPECT_EQ(std::ssize(outcome.flows), std::ranges::count(rows, 0ns, &TraceRow::duration));
  return outcome;
}

double ratio(Bytes a, Bytes b) { return static_cast<double>(a.value) / static_cast<double>(b.value); }

// A fabric whose ToRs 0 and 1 are joined by nothing but the circuit given to it.
Fabric circuits_only() { return fabric_of(2, 0, 0); }

TEST(OneCircuit, CarriesAStreamThatFitsWithNoQueue) {
  const Fabric fabric = fabric_of(16, 16, 32);
  const Outcome outcome = run(fabric, {stream(0, TorId(1), gbps(96), 1ms)}, {circuit(fabric, 0, 1)});
  EXPECT_EQ(outcome.delivered[Path::kCircuit], outcome.accepted);
  EXPECT_EQ(outcome.longest_delay, 120ns);
  EXPECT_EQ(outcome.packets, 8000);
}

TEST(OneCircuit, FinishesAFlowInItsSizeOverTheLinkRate) {
  const Fabric fabric = circuits_only();
  const Outcome outcome = run(fabric, {flow(0, TorId(1), Bytes(12'500'000))}, {circuit(fabric, 0, 1, 3ms)});
  EXPECT_EQ(outcome.flows.at(0).completion, 3ms + 1ms);
}

TEST(OneCircuit, SharesEquallyBetweenFlows) {
  const Fabric fabric = circuits_only();
  const Outcome outcome =
      run(fabric, {flow(0, TorId(1), Bytes(12'500'000)), flow(0, TorId(1), Bytes(25'000'000))},
          {circuit(fabric, 0, 1)});
  EXPECT_NEAR(in_ms(outcome.flows.at(0).completion), 2, 0.001);
  EXPECT_EQ(outcome.flows.at(1).completion, 3ms);
}

TEST(OneCircuit, DropsWhatNeitherLinkNorBufferTakes) {
  Fabric fabric = circuits_only();
  fabric.buffer = mib(2);
  const Outcome outcome = run(fabric, {stream(0, TorId(1), gbps(300), 1ms)}, {circuit(fabric, 0, 1)});
  EXPECT_NEAR(ratio(total(outcome.dropped), gbps(200) * 1ms - mib(2)), 1, 0.001);
  EXPECT_NEAR(in_ms(outcome.longest_delay), in_ms(mib(2) / gbps(100)), 0.001);
}

TEST(OneCircuit, IsUsedOnlyWhileLitAndTheRotorsTakeTheRest) {
  const Fabric fabric = fabric_of(16, 16, 32);
  const Outcome outcome =
      run(fabric, {stream(0, TorId(1), gbps(150), 4ms)}, {circuit(fabric, 0, 1, 1ms, 2ms)});
  EXPECT_NEAR(ratio(outcome.delivered[Path::kCircuit], gbps(100) * 1ms), 1, 0.001);
  EXPECT_EQ(outcome.delivered[Path::kCircuit] + outcome.delivered[Path::kRotorDirect], outcome.accepted);
}

TEST(UniformOnRotors, GoesDirectAndWaitsForItsSlot) {
  const Fabric fabric = fabric_of(33, 4, 2);
  const Outcome outcome = run(fabric, uniform(fabric, gbps(90), 4ms));
  EXPECT_EQ(outcome.delivered[Path::kRotorDirect], outcome.accepted);
  // A queue fills for the time that its slot is away, then drains at the link rate less its arrival rate.
  const double cycle_us = 16 * 5;
  const double away_us = cycle_us - 37 * 0.12;
  const double wait_us = away_us * away_us / (2 * cycle_us * (1 - 90.0 / 32 / 100));
  EXPECT_NEAR(in_ms(outcome.mean_delay) * 1000, wait_us, wait_us * 0.02);
}

TEST(UniformOnRotors, SaturatesAtTheLitShareOfEveryUplink) {
  Fabric fabric = fabric_of(17, 0, 4);
  fabric.buffer = mib(1);
  const Outcome outcome = run(fabric, uniform(fabric, gbps(500), 2ms));
  EXPECT_NEAR(ratio(outcome.delivered[Path::kRotorDirect], (kRotorUplink * 4 * 2ms + mib(1)) * 17), 1, 0.01);
}

TEST(UniformOnRotors, SpillsTheRestOntoStaticSpines) {
  const Fabric fabric = fabric_of(17, 8, 4);
  const Outcome outcome = run(fabric, uniform(fabric, gbps(500), 4ms));
  EXPECT_NEAR(ratio(outcome.delivered[Path::kStatic], (gbps(500) - kRotorUplink * 4) * 4ms * 17), 1, 0.04);
  EXPECT_EQ(total(outcome.dropped), Bytes());
}

// Each ToR has 16 slots a cycle. One goes direct, and the rest are paid for twice.
TEST(PermutationOnRotors, SaturatesAtAboutHalfTheUplinks) {
  Fabric fabric = fabric_of(17, 0, 4);
  fabric.buffer = mib(2);
  const Bytes slot_share = kRotorUplink * 4 / 16 * 8ms * 17;
  const Outcome outcome = run(fabric, permutation(fabric, gbps(300), 8ms));
  EXPECT_NEAR(ratio(outcome.delivered[Path::kRotorDirect], slot_share), 1, 0.03);
  EXPECT_NEAR(ratio(outcome.delivered[Path::kRotorRelayed], slot_share * 15 / 2), 1, 0.03);
}

TEST(PermutationOnRotors, FillsItsDirectSlotBeforeItUsesRelays) {
  const Fabric fabric = fabric_of(17, 4, 4);
  const Outcome outcome = run(fabric, permutation(fabric, gbps(100), 4ms));
  EXPECT_NEAR(ratio(outcome.delivered[Path::kRotorDirect], kRotorUplink * 4 / 16 * 4ms * 17), 1, 0.01);
  EXPECT_EQ(outcome.delivered[Path::kRotorDirect] + outcome.delivered[Path::kRotorRelayed], outcome.accepted);
}

TEST(StaticSpines, StoreAndForwardAtEachHop) {
  const Outcome outcome = run(fabric_of(8, 1, 0), {flow(0, TorId(5), Bytes(1500 * 1000))});
  EXPECT_EQ(outcome.flows.at(0).completion, 120ns * (1000 + 4));
}

TEST(Incast, DropsStreamsBeyondTheReceiversUplinks) {
  const Fabric fabric = fabric_of(17, 0, 4);
  std::vector<TraceRow> rows;
  for (std::size_t src = 1; src <= 4; ++src) rows.push_back(stream(src, TorId(0), gbps(200), 10ms));
  EXPECT_NEAR(ratio(total(run(fabric, rows).delivered), kRotorUplink * 4 * 10ms), 1, 0.02);
}

// ToR 31 has two rotors to the receiver, and even those are full of transit if every relay gets its part.
TEST(Incast, SpraysOverAllRelaysAlike) {
  std::vector<TraceRow> rows;
  for (std::size_t src = 1; src < 32; ++src) rows.push_back(stream(src, TorId(0), gbps(200), 1ms));
  const Outcome outcome = run(fabric_of(32, 0, 32), rows);
  EXPECT_LT(outcome.delivered[Path::kRotorDirect], total(outcome.delivered) / 150);
}

TEST(Incast, SlowsFlowsEvenlyToTheReceiversServers) {
  Fabric fabric = fabric_of(17, 4, 4);
  fabric.servers = gbps(200);
  std::vector<TraceRow> rows;
  for (std::size_t src = 1; src <= 4; ++src) rows.push_back(flow(src, TorId(0), gbps(50) * 8ms));
  const Outcome outcome = run(fabric, rows);
  EXPECT_EQ(outcome.resent, Bytes());
  EXPECT_NEAR(in_ms(outcome.flows.back().completion), 8, 0.08);
  EXPECT_NEAR(in_ms(outcome.flows.front().completion), 8, 0.08);
}

Duration spread_of_ends(const Outcome& outcome) {
  return outcome.flows.back().completion - outcome.flows.front().completion;
}

TEST(Incast, SharesEvenlyWhatStreamsLeave) {
  Fabric fabric = fabric_of(16, 0, 8);
  fabric.link = gbps(10);
  fabric.rotors.slot = 50us;
  fabric.rotors.dark = 5us;
  const Bytes each = gbps(12) * 60ms;
  const Outcome outcome =
      run(fabric, {flow(11, TorId(0), each), stream(15, TorId(0), gbps(12), 60ms), flow(14, TorId(0), each)});
  EXPECT_LT(spread_of_ends(outcome), outcome.flows.back().completion / 20);
}

TEST(Incast, SharesEvenlyThoughTransitTakesSomeSourcesOwnLinks) {
  std::vector<TraceRow> rows;
  for (std::size_t src = 1; src <= 3; ++src) rows.push_back(flow(src, TorId(0), gbps(250) * 2ms));
  const Outcome outcome = run(fabric_of(4, 8, 0), rows);
  EXPECT_LT(spread_of_ends(outcome), outcome.flows.back().completion / 20);
}

TEST(Incast, EndsASmallFlowWhoseOwnSlotsAreFullOfTransit) {
  const Outcome outcome =
      run(fabric_of(4, 0, 8), {flow(1, TorId(0), gbps(100) * 1ms), flow(2, TorId(0), gbps(100) * 30ms)});
  EXPECT_LT(outcome.flows.front().completion, 500us);
}

TEST(Engine, AccountsForEveryByteAndRepeatsItself) {
  Bytes resent;
  for (std::uint64_t seed = 0; seed < 120; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    Fabric fabric = fabric_of(2 + random.below(20), random.below(4), random.below(6));
    if (fabric.rotors.spines == 0) ++fabric.statics.spines;
    fabric.buffer = mib(1);
    fabric.servers = gbps(random.between(50, 3000));
    if (seed >= 60) fabric.buffer = Bytes(100'000);  // Which relays fill too.
    fabric.rotors.dark = 500ns * random.between(0, 1);
    std::vector<TraceRow> rows(20);
    for (TraceRow& row : rows) {
      const std::size_t src = random.below(fabric.tors);
      const TorId other((src + 1 + random.below(fabric.tors - 1)) % fabric.tors);
      row = flow(src, random.chance(0.2) ? kAllTors : other,
                 Bytes(random.between(1, 1 << random.between(4, 23))));
      row.start = random.between(0us, 300us);
      row.duration = random.chance(0.5) ? 0us : random.between(1us, 100us);
    }
    const std::vector<LitCircuit> circuits = {circuit(fabric, 0, 1, 20us, 90us),
                                              circuit(fabric, 0, 1, 90us, 200us)};
    const Outcome first = run(fabric, rows, circuits);
    const Outcome second = run(fabric, rows, circuits);
    EXPECT_EQ(first.delivered.items, second.delivered.items);
    EXPECT_EQ(first.flows, second.flows);
    resent += first.resent;
  }
  EXPECT_GT(resent, Bytes());
}

// Each ToR sends to its three neighbours. In the order of the spines, turns could stay in step with the rows.
TEST(Engine, GivesTheSameAnswerForRowsInAnyOrder) {
  Fabric fabric = fabric_of(24, 3, 0);
  std::vector<TraceRow> rows;
  for (const std::size_t shift : {1, 5, 7}) {
    PortMap& ports = fabric.statics.matchings.emplace_back();
    for (std::size_t src = 0; src < fabric.tors; ++src) {
      ports.emplace_back((src + shift) % fabric.tors);
      rows.push_back(stream(src, ports.back(), gbps(90), 300us));
    }
  }
  rows.push_back(flow(3, kAllTors, Bytes(100'000)));
  const auto in_this_order = [&] {
    for (std::size_t line = 0; line < rows.size(); ++line) rows[line].line = line;
    return run(fabric, rows);
  };
  const Outcome first = in_this_order();
  Random(1).shuffle(rows);
  const Outcome second = in_this_order();
  EXPECT_EQ(first.delivered.items, second.delivered.items);
  EXPECT_EQ(first.mean_delay, second.mean_delay);
  EXPECT_EQ(first.flows.at(0).completion, second.flows.at(0).completion);
}

TEST(Engine, ASendersServersLimitItsStreams) {
  Fabric fabric = fabric_of(9, 0, 8);
  fabric.servers = gbps(100);
  fabric.buffer = mib(1);
  const Outcome outcome =
      run(fabric, {stream(0, TorId(1), gbps(90), 5ms), stream(0, TorId(2), gbps(90), 5ms)});
  EXPECT_NEAR(ratio(total(outcome.delivered), (gbps(100) * 5ms) + fabric.buffer), 1, 0.002);
}

TEST(Engine, RefusesWhatItCannotSimulate) {
  const auto refusal = [](const Fabric& fabric, Bytes bytes, const std::vector<LitCircuit>& circuits = {}) {
    const Result<Outcome> outcome =
        simulate(fabric, Trace::from_rows({flow(0, TorId(1), bytes)}, 2).value(), circuits);
    return outcome ? "accepted" : outcome.error().message;
  };
  const Fabric fabric{.tors = 4};
  EXPECT_THAT(refusal({.tors = 257}, mib(1)), HasSubstr("at most 256 ToRs"));
  EXPECT_THAT(refusal(fabric, mib(100'000'000)), HasSubstr("at most 20000000000 packets"));
  EXPECT_THAT(refusal({.tors = 4, .link = gbps(1)}, mib(1)), HasSubstr("does not fit"));
  EXPECT_THAT(refusal(fabric, mib(1), {circuit(fabric, 0, 1), circuit(fabric, 2, 1, 5us)}),
              HasSubstr("from ToR 2 to 1 on spine 48 comes up at 5 us on a port that is in use"));
}

}  // namespace
}  // namespace heliostat::packet
