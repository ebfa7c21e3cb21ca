#include "fabric/toml_limits.h"

#include <gmock/gmock.h>

#include "base/random.h"
#include "fabric/toml_file.h"

namespace heliostat {
namespace {

using testing::HasSubstr;

std::string repeated(std::string_view piece, std::size_t count) {
  std::string text;
  for (std::size_t i = 0; i < count; ++i) text += piece;
  return text;
}

std::string toml_verdict(const std::string& text) {
  const Result<TomlFile> file = TomlFile::parse(text, "f");
  return file ? "parsed" : file.error().message;
}

TEST(TomlLimits, NoQuotedPartHidesTheDotsOfAKey) {
  for (const char* part : {R"(",")", R"("=")", "','", R"("\",")", R"('\')", R"("#")", R"("]")"}) {
    const std::string key = repeated(repeated("a.", 150) + part + ".", 400) + "a";
    for (const std::string& line :
         {key + " = 1", "[" + key + "]", "[[" + key + "]]", "b = {" + key + " = 1}"})
      EXPECT_THAT(toml_verdict("\n" + line), HasSubstr("f:2: more than the limit of 200 dots")) << part;
  }
}

TEST(TomlLimits, TheKeysOfNestedInlineTablesCountTogether) {
  for (const char* gap : {"{", "{b = 1, ", "[\n1,\n{"}) {
    const std::string text = repeated(repeated("a.", 199) + "a = " + gap, 120);
    EXPECT_THAT(toml_verdict(text), HasSubstr("200 dots"));
  }
}

TEST(TomlLimits, DotsInCommentsStringsAndListsOfNumbersAreFree) {
  const std::string dots(300, '.');
  EXPECT_EQ(toml_verdict(fmt::format("# it's {0}\na = '{0}'\nb = \"\"\"\n{0}\"\"\"\"\nc = [{1}]\nd = [{2}]\n",
                                     dots, repeated("1.5, ", 300), repeated("{x.y = 1.5, z.z = 2}, ", 300))),
            "parsed");
  EXPECT_EQ(toml_verdict(repeated("a.", kMaxTomlDots) + "a = 1"), "parsed");
}

TEST(TomlLimits, ATextIsHeldToTheSizeOfAFile) {
  EXPECT_EQ(toml_verdict(std::string(kMaxTomlBytes, '#')), "parsed");
  EXPECT_THAT(toml_verdict(std::string(kMaxTomlBytes + 1, '#')), HasSubstr("limit of 16 MiB"));
  EXPECT_THAT(toml_verdict(repeated("a.a.a = 1\n", kMaxTomlDotsInAllKeys)), HasSubstr("dots in all keys"));
}

TEST(TomlLimits, LongStringsHaveALimitOfTheirOwn) {
  const auto with_string = [](std::size_t bytes, std::size_t comment) {
    return fmt::format("a = '''{}'''\n{}", std::string(bytes, 'x'), std::string(comment, '#'));
  };
  EXPECT_TRUE(check_toml_limits(with_string(kMaxTomlBytes * 2, kMaxTomlBytes / 2), "f"));
  EXPECT_FALSE(check_toml_limits(with_string(kMaxTomlBytes * 2, kMaxTomlBytes), "f"));
  EXPECT_FALSE(check_toml_limits(with_string(kMaxTomlBytesWithStrings, 0), "f"));
  EXPECT_FALSE(check_toml_limits(repeated("'a', ", kMaxTomlBytes / 4), "f"));
}

// Any text that gets a key of 60,000 parts past the check overflows the stack.
TEST(TomlLimits, NoMixOfQuotesAndBracketsGetsADeepKeyThrough) {
  const std::vector<std::string> pieces{"\"", "'", "\"\"\"", "\'\'\'", "\\", "#",    "\n",   "\r\n", ",",
                                        " ",  "{", "}",      "[",      "]",  "b = ", "c = ", "1"};
  const std::string deep = "\n" + repeated("a.", 60'000) + "a = 1";
  Random random(1);
  for (int round = 0; round < 3000; ++round) {
    std::string text = "x = ";
    for (std::size_t left = random.below(7); left > 0; --left) text += pieces[random.below(pieces.size())];
    EXPECT_NE(toml_verdict(text + deep), "parsed") << text;
  }
}

}  // namespace
}  // namespace heliostat
