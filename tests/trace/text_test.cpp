#include <zlib.h>
#include <zstd.h>

#include "formats/text/fields.h"
#include "formats/text/line_reader.h"
#include "formats/text/output_file.h"
#include "trace/file_fixture.h"

namespace heliostat {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using Lines = std::vector<std::string>;

Result<> append_lines(LineReader& reader, Lines& lines) {
  while (const auto line = HELIO_TRY(reader.next()))
    lines.push_back(fmt::format("{}:{}", reader.line_number(), *line));
  return {};
}

std::string zstd_of(std::string_view text) {
  std::string packed(ZSTD_compressBound(text.size()), '\0');
  packed.resize(ZSTD_compress(packed.data(), packed.size(), text.data(), text.size(), 1));
  return packed;
}

std::string contents(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  return {std::istreambuf_iterator(file), {}};
}

class TextTest : public FileTest {
 protected:
  Result<Lines> read(std::string_view bytes) {
    LineReader reader = HELIO_TRY(LineReader::open(folder_.write("text", bytes)));
    Lines lines;
    HELIO_TRY(append_lines(reader, lines));
    return lines;
  }

  Result<Lines> read_in_chunks(std::string_view bytes) {
    LineReader reader = HELIO_TRY(LineReader::open(folder_.write("text", bytes)));
    Lines lines;
    while (auto chunk = HELIO_TRY(reader.next_chunk())) HELIO_TRY(append_lines(*chunk, lines));
    return lines;
  }

  std::string gzip_of(std::string_view text) {
    gzFile file = gzopen(folder_.path("packed").c_str(), "wb1");
    gzwrite(file, text.data(), static_cast<unsigned>(text.size()));
    gzclose(file);
    return contents(folder_.path("packed"));
  }

  static std::string numbers(int count, std::string_view line_end) {
    std::string text;
    for (int number = 0; number < count; ++number) text += fmt::format("{:029}{}", number, line_end);
    return text;
  }
};

TEST_F(TextTest, NumbersLinesWhateverEndsThem) {
  EXPECT_THAT(must(read("\xEF\xBB\xBFone\r\n\r\ntwo\r \t\nthree")), ElementsAre("1:one", "3:two", "5:three"));
}

TEST_F(TextTest, LineEndsMayStraddleReadsAndChunks) {
  const Lines expected = must(read(numbers(50'000, "\n")));
  ASSERT_EQ(expected.size(), 50'000);
  EXPECT_EQ(must(read_in_chunks(numbers(50'000, "\r"))), expected);
  // Lines of 31 bytes, shifted so that a CR ends the first read, and then the first chunk.
  for (const std::size_t boundary : {256 << 10, 1 << 20}) {
    const std::string text = std::string((boundary + 1) % 31, ' ') + numbers(50'000, "\r\n");
    ASSERT_EQ(text[boundary - 1], '\r');
    EXPECT_EQ(must(read(text)).back(), expected.back());
    EXPECT_EQ(must(read_in_chunks(text)), must(read(text)));
  }
}

TEST_F(TextTest, RefusesUtf16AndEndlessLines) {
  EXPECT_THAT(refusal(read(std::string_view("a\0b\0", 4))), HasSubstr("text:1: this is not UTF-8"));
  const std::string endless = "a\n" + std::string(2 * kMaxLineBytes, 'x');
  EXPECT_THAT(refusal(read(endless)), HasSubstr("text:2: the line is longer than 4 MiB"));
  EXPECT_EQ(refusal(read_in_chunks(endless)), refusal(read(endless)));
}

TEST_F(TextTest, UnpacksGzipAndZstdOfSeveralMembers) {
  const std::string text = numbers(20'000, "\n");
  const Lines expected = must(read(text + text));
  EXPECT_EQ(must(read(gzip_of(text) + gzip_of(text))), expected);
  EXPECT_EQ(must(read(zstd_of(text) + zstd_of(text))), expected);
}

TEST_F(TextTest, RefusesTextThatFollowsCompressedData) {
  EXPECT_THAT(refusal(read(gzip_of("1\n") + "2\n")), HasSubstr("not gzip follows"));
  EXPECT_THAT(refusal(read(gzip_of("1\n") + "\n2")), HasSubstr("not gzip follows"));
  EXPECT_THAT(refusal(read(gzip_of("1\n") + zstd_of("2\n"))), HasSubstr("not gzip follows"));
  EXPECT_THAT(refusal(read(zstd_of("1\n") + "2\n")), HasSubstr("zstd"));
  EXPECT_EQ(must(read(gzip_of("1\n") + std::string(500, '\0') + "\r\n")), must(read("1\n")));
}

TEST_F(TextTest, RefusesCompressedDataThatIsCutShortOrDamaged) {
  const std::string text = numbers(20'000, "\n");
  for (const std::string& packed : {gzip_of(text), zstd_of(text)}) {
    EXPECT_THAT(refusal(read(packed.substr(0, packed.size() / 2))), HasSubstr("cut short"));
    EXPECT_THAT(refusal(read(packed.substr(0, packed.size() - 1))), HasSubstr("cut short"));
  }
  std::string wrong_checksum = gzip_of(text);
  wrong_checksum[wrong_checksum.size() - 6] ^= 1;
  EXPECT_THAT(refusal(read(wrong_checksum)), HasSubstr("damaged"));
}

TEST_F(TextTest, OutputAppearsOnlyOnCommit) {
  const auto path = folder_.write("out", "old");
  EXPECT_TRUE(must(OutputFile::create(path))->write("abandoned"));
  EXPECT_EQ(contents(path), "old");
  EXPECT_EQ(std::ranges::distance(std::filesystem::directory_iterator(folder_.path(""))), 1);

  const auto file = must(OutputFile::create(path));
  EXPECT_TRUE(file->write("new"));
  EXPECT_EQ(contents(path), "old");
  EXPECT_TRUE(file->commit());
  EXPECT_EQ(contents(path), "new");
}

TEST_F(TextTest, ReadsFilesShorterThanAMagicNumber) {
  for (const std::string text : {"a", "abc", "abcd", "abcde"}) {
    for (const std::string& saved : {text, gzip_of(text), zstd_of(text)})
      EXPECT_THAT(must(read(saved)), ElementsAre("1:" + text));
  }
}

TEST_F(TextTest, OutputFollowsLinksThatLeadNowhereYet) {
  std::filesystem::create_directory(folder_.path("deep"));
  std::filesystem::create_symlink("deep/second", folder_.path("first"));
  std::filesystem::create_symlink("target", folder_.path("deep/second"));
  for (const char* text : {"created", "replaced"}) {
    const auto file = must(OutputFile::create(folder_.path("first")));
    EXPECT_TRUE(file->write(text));
    EXPECT_TRUE(file->commit());
    EXPECT_EQ(contents(folder_.path("deep/target")), text);
    EXPECT_TRUE(is_symlink(folder_.path("first")) && is_symlink(folder_.path("deep/second")));
  }
}

TEST_F(TextTest, OutputRefusesALinkThatCannotBeFollowed) {
  std::filesystem::create_symlink("loop", folder_.path("loop"));
  std::filesystem::create_symlink("gone/file", folder_.path("lost"));
  EXPECT_THAT(refusal(OutputFile::create(folder_.path("loop"))), HasSubstr("symbolic links"));
  EXPECT_THAT(refusal(OutputFile::create(folder_.path("lost"))), HasSubstr("gone/file: cannot create"));
}

TEST_F(TextTest, OutputThatReplacesAPrivateFileIsPrivate) {
  const auto path = folder_.write("out", "old");
  const auto owner_only = std::filesystem::perms::owner_read | std::filesystem::perms::owner_write;
  permissions(path, owner_only);
  EXPECT_TRUE(must(OutputFile::create(path))->commit());
  EXPECT_EQ(status(path).permissions(), owner_only);
}

TEST(Fields, TakesWholeNumbersOnlyWhereTheyAreUnambiguous) {
  for (const char* text : {"1200", "+1200", "1200.0", "1200.000", "1.2e3", "1.200E+03"}) {
    EXPECT_EQ(must(parse_whole(text, 5000)), 1200) << text;
  }
  for (const char* text :
       {"", "12.000", "1,200", "1 200", "12.5", "-1", "5001", "nan", "inf", "0x10", "1e400"}) {
    EXPECT_FALSE(parse_whole(text, 5000)) << text;
  }
}

}  // namespace
}  // namespace heliostat
