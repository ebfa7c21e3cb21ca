#include <fstream>

#include "live/live_fixture.h"

namespace heliostat {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Pair;
using enum DiskOp::Kind;

// Asks for some disk operations at its first tick, and collects the answers.
class Writer : public Node {
 public:
  explicit Writer(std::vector<DiskOp> operations) : operations_(std::move(operations)) {}

  void receive(Time /*now*/, NodeId /*from*/, Message /*message*/, Outbox& /*out*/) override {}
  void disk_done(Time /*now*/, const DiskDone& done) override { answers.push_back(done); }
  Time tick(Time /*now*/, Outbox& out) override {
    out.disk = std::exchange(operations_, {});
    return kNever;
  }

  std::vector<DiskDone> answers;

 private:
  std::vector<DiskOp> operations_;
};

class DataFolderTest : public NetworkTest {
 protected:
  DiskImage boot() {
    runtime_.reset();
    runtime_ = must(Runtime::create(cluster_));
    return must(runtime_->open_disk(data_));
  }

  std::vector<DiskDone> perform(const std::vector<DiskOp>& operations) {
    Writer writer(operations);
    must(runtime_->run(writer, [&] { return writer.answers.size() == operations.size(); }));
    return writer.answers;
  }

  std::filesystem::path data_ = folder_ / "deep" / "data";
  std::unique_ptr<Runtime> runtime_;
};

TEST_F(DataFolderTest, OperationsOfALaneTakeEffectInOrder) {
  EXPECT_THAT(boot(), testing::IsEmpty());
  const std::vector<DiskDone> answers = perform({
      {.id = 0, .kind = kWrite, .file = "log", .bytes = "lost"},
      {.id = 1, .kind = kReplace, .file = "log", .bytes = "abcdef"},
      {.id = 2, .kind = kWrite, .file = "log", .offset = 4, .bytes = "XYZ"},
      {.id = 3, .kind = kWrite, .file = "old", .bytes = "gone"},
      {.id = 4, .kind = kRemove, .file = "old"},
      {.id = 5, .kind = kRemove, .file = "never-there"},
  });
  for (std::size_t i = 0; i < answers.size(); ++i) {
    EXPECT_EQ(answers[i].id, i);
    EXPECT_EQ(answers[i].error, "");
  }
  EXPECT_THAT(boot(), ElementsAre(Pair("log", "abcdXYZ")));
}

TEST_F(DataFolderTest, AWriteFindsTheFileThatTheOtherLaneReplaced) {
  boot();
  perform({{.kind = kWrite, .file = "log", .bytes = "first"}});
  perform({{.kind = kReplace, .lane = DiskOp::Lane::kBackground, .file = "log", .bytes = "second"}});
  perform({{.kind = kWrite, .file = "log", .bytes = "S"}});
  EXPECT_THAT(boot(), ElementsAre(Pair("log", "Second")));
}

TEST_F(DataFolderTest, AReplacementThatWasCutShortIsIgnored) {
  boot();
  perform({{.kind = kReplace, .file = "snapshot", .bytes = "whole"}});
  write("deep/data/snapshot" + std::string(kUnfinishedSuffix), "ha");
  EXPECT_THAT(boot(), ElementsAre(Pair("snapshot", "whole")));
}

TEST_F(DataFolderTest, NothingSucceedsAfterAnError) {
  boot();
  std::filesystem::create_directory(data_ / "log");
  EXPECT_THAT(perform({{.kind = kWrite, .file = "log", .bytes = "x"}})[0].error, HasSubstr("Is a directory"));
  EXPECT_NE(perform({{.kind = kWrite, .file = "other", .bytes = "x"}})[0].error, "");
}

TEST_F(DataFolderTest, DoesNotWriteOnToAFileThatHasVanished) {
  boot();
  perform({{.kind = kWrite, .file = "log", .bytes = "first"}});
  std::filesystem::remove(data_ / "log");
  EXPECT_THAT(perform({{.kind = kWrite, .file = "log", .offset = 5, .bytes = "second"}})[0].error,
              HasSubstr("No such file"));
}

TEST_F(DataFolderTest, DoesNotWriteInAnotherFolderThatHasTakenItsName) {
  for (const DiskOp::Kind kind : {kWrite, kReplace, kRemove}) {
    boot();
    std::filesystem::remove_all(data_);
    std::filesystem::create_directory(data_);
    std::ofstream(data_ / "log") << "theirs";
    const std::string error = perform({{.kind = kind, .file = "log", .bytes = "ours"}})[0].error;
    EXPECT_THAT(boot(), ElementsAre(Pair("log", "theirs")));
    if (kind != kRemove) {
      EXPECT_THAT(error, HasSubstr(data_.string()));
    }
  }
}

TEST_F(DataFolderTest, OnlyOneOwnerAtATime) {
  boot();
  EXPECT_THAT(error_of(must(Runtime::create(cluster_))->open_disk(data_)),
              HasSubstr("another process is using"));
}

}  // namespace
}  // namespace heliostat
