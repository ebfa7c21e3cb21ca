// Holds this source to the bytes of every released cluster version that it reads: each must decode, and
// encode again as it was. A field that is added, dropped or resized without a Since fails here.
//
// A release freezes its version by running this test with HELIOSTAT_WRITE_GOLDEN=1, and committing the file.
#include <gmock/gmock.h>

#include <boost/algorithm/hex.hpp>
#include <filesystem>
#include <fstream>
#include <map>
#include <sstream>

#include "base/codec.h"
#include "control/consensus/disk_format.h"
#include "control/controller/requests/backup_format.h"
#include "control/controller/state/stored_form.h"
#include "fuzz/arbitrary.h"
#include "protocol/held_keyring.h"
#include "protocol/message.h"

namespace heliostat {
namespace {

struct GoldenFormat {
  // Bytes of some value, which may be one that no reader takes.
  std::function<std::string(Random&)> make;
  // Decodes, and encodes again in the same version.
  std::function<Result<std::string>(std::string_view)> rewrite;
};

template <class T>
T arbitrary(Random& random) {
  T value{};
  make_arbitrary(value, random);
  return value;
}

const Fabric kGoldenFabric{
    .tors = 4, .statics = {.spines = 1}, .rotors = {.spines = 0}, .demand_aware = {.spines = 2}};

std::string golden_message(const Message& message, ClusterVersion version) {
  std::string bytes;
  encode_message(message, bytes, version);
  return bytes;
}

// `save` is given the state that some entries lead to.
std::string of_some_state(Random& random, std::string (*save)(const CommittedState&)) {
  CommittedState state(kGoldenFabric);
  std::ignore = state.apply(Token(1), VersionEntry{.version = newest_version()});
  for (int count = 0; count < 4; ++count) {
    const Result<Entry> entry = decode_entry(encode_entry(arbitrary<Entry>(random)), {4, 3, 4});
    if (!entry || !state.apply(Token(1), *entry)) return "";
  }
  return save(state);
}

const std::map<std::string, GoldenFormat>& golden_formats() {
  using Bytes = Result<std::string>;
  static const std::map<std::string, GoldenFormat> formats{
      {"message",
       {[](Random& random) {
          Message message;
          make_arbitrary<MessageBody>(message, random);
          return golden_message(message, newest_version());
        },
        [](std::string_view bytes) -> Bytes {
          return golden_message(HELIO_TRY(decode_message(bytes, {})), version_of(bytes));
        }}},
      {"entry",
       {[](Random& random) { return encode_entry(arbitrary<Entry>(random), newest_version()); },
        [](std::string_view bytes) -> Bytes {
          return encode_entry(HELIO_TRY(decode_entry(bytes, {})), version_of(bytes));
        }}},
      {"snapshot",
       {[](Random& random) { return of_some_state(random, encode_snapshot); },
        [](std::string_view bytes) -> Bytes {
          CommittedState state(kGoldenFabric);
          HELIO_TRY(restore_snapshot(bytes, {}, state));
          return encode_snapshot(state);
        }}},
      {"backup",
       {[](Random& random) {
          return of_some_state(random, [](const CommittedState& state) {
            return encode_backup(back_up(state, {}), state.version());
          });
        },
        [](std::string_view bytes) -> Bytes {
          return encode_backup(HELIO_TRY(decode_backup(bytes)), version_of(bytes));
        }}},
      {"keyring",
       {[](Random& random) { return encode_versioned(arbitrary<HeldKeyring>(random), newest_version()); },
        [](std::string_view bytes) -> Bytes {
          return encode_versioned(HELIO_TRY(decode_versioned<HeldKeyring>(bytes)), version_of(bytes));
        }}},
      {"log",
       {[](Random& random) { return write_frame(1, arbitrary<LogRecord>(random)); },
        [](std::string_view bytes) -> Bytes {
          const std::vector<DiskFrame> frames = HELIO_TRY(find_frames("log", bytes));
          const std::optional<LogRecord> record = frames.empty() ? std::nullopt : read_log_record(frames[0]);
          if (!record) return bad_input("no record");
          return write_frame(1, *record);
        }}}};
  return formats;
}

// A line for each sample: its format, and its bytes in hex.
std::string golden_text() {
  constexpr int kMostTries = 100'000;
  std::string text;
  for (const auto& [name, format] : golden_formats()) {
    Random random(1);
    // Those with alternatives need enough samples for the alternatives of each.
    int wanted = name == "message" ? 1500 : name == "entry" ? 300 : 30;
    for (int tries = 0; tries < kMostTries && wanted > 0; ++tries) {
      const std::string bytes = format.make(random);
      if (format.rewrite(bytes).value_or("refused") != bytes) continue;
      text += fmt::format("{} {}\n", name, boost::algorithm::hex(bytes));
      --wanted;
    }
    EXPECT_EQ(wanted, 0) << name;
  }
  return text;
}

std::vector<std::string> golden_failures(const std::string& text) {
  std::vector<std::string> failures;
  std::istringstream lines(text);
  for (std::string name, hex; lines >> name >> hex;) {
    const std::string bytes = boost::algorithm::unhex(hex);
    const Result<std::string> again = golden_formats().at(name).rewrite(bytes);
    if (again && *again == bytes) continue;
    failures.push_back(
        fmt::format("{} {:.40}: {}", name, hex, again ? "it is written otherwise" : again.error().message));
  }
  return failures;
}

std::filesystem::path golden_file(ClusterVersion version) {
  return fmt::format("{}/version-{}.txt", HELIOSTAT_GOLDEN_FOLDER, version);
}

TEST(GoldenBytes, EveryReleasedVersionIsReadAndWrittenAsItWas) {
  if (std::getenv("HELIOSTAT_WRITE_GOLDEN") != nullptr) {
    create_directories(golden_file(newest_version()).parent_path());
    std::ofstream(golden_file(newest_version())) << golden_text();
  }
  for (ClusterVersion version = oldest_version(); version <= newest_version(); ++version) {
    if (version == newest_version() && !exists(golden_file(version)))
      GTEST_SKIP() << "the newest version has not been released, so its formats may still change";
    const std::string text = (std::ostringstream() << std::ifstream(golden_file(version)).rdbuf()).str();
    ASSERT_FALSE(text.empty());
    EXPECT_THAT(golden_failures(text), testing::IsEmpty());
  }
}

TEST(GoldenBytes, ShowAFieldThatHasGone) {
  const std::string text = golden_text();
  EXPECT_THAT(golden_failures(text), testing::IsEmpty());
  for (const char* name : {"message", "entry", "snapshot", "backup", "keyring", "log"}) {
    const std::size_t start = text.find(name);
    const std::string line = text.substr(start, text.find('\n', start) - start);
    EXPECT_EQ(golden_failures(line + "FFFFFFFF").size(), 1) << line;
  }
}

}  // namespace
}  // namespace heliostat
