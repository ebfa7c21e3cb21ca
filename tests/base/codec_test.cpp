#include "base/codec.h"

#include <gmock/gmock.h>

namespace heliostat {
namespace {

using testing::HasSubstr;

enum class Colour : std::uint8_t { kRed, kGreen };
constexpr auto enum_names(Colour) { return std::to_array<std::string_view>({"red", "green"}); }

struct Inner {
  TorId tor;
  Bytes bytes;
  [[nodiscard]] bool well_formed() const { return bytes >= Bytes(); }
  bool operator==(const Inner&) const = default;
};

struct Nothing {
  bool operator==(const Nothing&) const = default;
};

struct Outer {
  Colour colour{};
  bool flag = false;
  Time at;
  std::vector<Inner> items;
  std::optional<Inner> maybe;
  std::variant<Nothing, Inner, std::string> either;
  std::array<ByteCounter, 2> counters;
  bool operator==(const Outer&) const = default;
};

Outer sample() {
  return {Colour::kGreen,          true,   Time(5ms),   {{TorId(7), Bytes(9)}},
          Inner{kNoTor, Bytes(1)}, "text", {{{1}, {2}}}};
}

TEST(Codec, RoundTrips) { EXPECT_EQ(decode<Outer>(encode(sample())).value(), sample()); }

struct Grown {
  std::uint8_t first = 0;
  Since<kFirstClusterVersion + 1, std::uint16_t> added;
  std::uint8_t last = 0;
  bool operator==(const Grown&) const = default;
};

TEST(Codec, AFieldTakesBytesOnlySinceItsVersion) {
  const auto bytes_in = [](ClusterVersion version) {
    std::string bytes;
    Encoder(bytes, version)(std::vector<Grown>{{1, 0x0302, 4}});
    return bytes;
  };
  constexpr ClusterVersion kOld = kFirstClusterVersion;
  EXPECT_EQ(bytes_in(kOld), std::string("\1\0\0\0\1\4", 6));
  EXPECT_EQ(bytes_in(kOld + 1), std::string("\1\0\0\0\1\2\3\4", 8));
  EXPECT_EQ(decode<std::vector<Grown>>(bytes_in(kOld), {}, kOld).value().at(0), (Grown{1, 0, 4}));
  EXPECT_EQ(decode<std::vector<Grown>>(bytes_in(kOld + 1), {}, kOld + 1).value().at(0),
            (Grown{1, 0x0302, 4}));
}

TEST(Codec, SuchAFieldCannotGoWhereNoVersionIsNamed) { EXPECT_DEATH(encode(Grown()), "kUnversioned"); }

TEST(Codec, RefusesAVersionThatThisReleaseLacks) {
  EXPECT_EQ(decode_versioned<Outer>(encode_versioned(sample(), newest_version())).value(), sample());
  for (const int version : {kFirstClusterVersion - 1, newest_version() + 1}) {
    EXPECT_THAT(decode_versioned<Outer>(encode_versioned(sample(), version)).error().message,
                HasSubstr(fmt::format("cluster version {}", version)));
  }
  EXPECT_FALSE(decode_versioned<Outer>(""));
}

TEST(Codec, LaysFieldsOutInOrderWithoutPadding) {
  EXPECT_EQ(encode(std::vector<Inner>{{TorId(0x0102), Bytes(3)}}),
            std::string("\1\0\0\0\2\1\3\0\0\0\0\0\0\0", 14));
}

TEST(Codec, RefusesEveryTruncationAndTrailingBytes) {
  const std::string bytes = encode(sample());
  for (std::size_t size = 0; size < bytes.size(); ++size) EXPECT_FALSE(decode<Outer>(bytes.substr(0, size)));
  EXPECT_THAT(decode<Outer>(bytes + "x").error().message, HasSubstr("follow its end"));
}

TEST(Codec, RefusesValuesOutOfRange) {
  const auto with_byte = [](std::size_t offset) {
    std::string bytes = encode(sample());
    bytes[offset] = 2;
    return decode<Outer>(bytes).error().message;
  };
  EXPECT_THAT(with_byte(0), HasSubstr("enumeration"));
  EXPECT_THAT(with_byte(1), HasSubstr("flag"));
  EXPECT_THAT(with_byte(13), HasSubstr("count"));
  EXPECT_THAT(decode<Outer>(encode(sample()), {.tors = 7}).error().message, HasSubstr("id is out of range"));
  EXPECT_THAT(decode<Inner>(encode(Inner{TorId(1), Bytes(-1)})).error().message, HasSubstr("impossible"));
}

}  // namespace
}  // namespace heliostat
