#include "deploy/log_limit.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include "base/files.h"

namespace heliostat {
namespace {

TEST(LogLimit, KeepsTheNewestLinesWhileAWriterHasTheFileOpen) {
  const std::string path = fmt::format("{}limited-{}.log", testing::TempDir(), getpid());
  const Descriptor writer = open_file(path, O_WRONLY | O_CREAT | O_APPEND).value();
  std::string all;
  for (int number = 0; number < 1000; ++number) {
    const std::string line = fmt::format("line {}\n", number);
    ASSERT_EQ(write(writer.get(), line.data(), line.size()), std::ssize(line));
    all += line;
    ASSERT_TRUE(limit_log(path, 1000));
  }
  const std::string kept = read_whole_file(path + ".1").value() + read_whole_file(path).value();
  EXPECT_TRUE(all.ends_with(kept));
  EXPECT_GT(kept.size(), 1000);
  EXPECT_LT(kept.size(), 2010);
  for (const std::string& name : {path, path + ".1"}) std::filesystem::remove(name);
}

}  // namespace
}  // namespace heliostat
