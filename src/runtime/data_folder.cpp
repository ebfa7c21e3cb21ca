#include "runtime/data_folder.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/resource.h>
#include <unistd.h>

#include <boost/algorithm/string/replace.hpp>
#include <condition_variable>
#include <map>
#include <mutex>
#include <thread>

#include "runtime/system/process.h"

namespace heliostat {
namespace {

namespace fs = std::filesystem;

// For the calling thread alone. It still gets a tenth of a core that is in demand.
void give_way() {
  constexpr int kNicer = 10;
  setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) + kNicer);
  set_urgency(Urgency::kBulk);
}

// Names the folder that is open, whatever has its name by now. If it was removed, and another cluster put in
// its place, writes fail and do not land there.
fs::path path_of(const Descriptor& folder) { return fmt::format("/proc/self/fd/{}", folder.get()); }

// Operations that become durable together.
class Batch {
 public:
  explicit Batch(const fs::path& folder) : folder_(folder) {}

  Result<> perform(const std::vector<DiskOp>& operations) {
    for (const DiskOp& operation : operations) {
      HELIO_TRY(operation.kind == DiskOp::Kind::kWrite ? write(operation) : change_entry(operation));
    }
    return sync();
  }

 private:
  Result<> write(const DiskOp& operation) {
    const fs::path path = folder_ / operation.file;
    auto file = written_.find(path);
    if (file == written_.end()) {
      Result<Descriptor> opened = open_file(path, O_WRONLY);
      // If the start of the file has vanished, nothing written after it could be read back.
      if (!opened && operation.offset == 0) {
        opened = open_file(path, O_WRONLY | O_CREAT);
        entries_changed_ = true;
      }
      file = written_.emplace(path, HELIO_TRY(std::move(opened))).first;
    }
    return write_at(file->second, path, static_cast<off_t>(operation.offset), operation.bytes);
  }

  // A sync on each side keeps a power loss from showing this out of its order in the lane.
  Result<> change_entry(const DiskOp& operation) {
    HELIO_TRY(sync());
    const fs::path path = folder_ / operation.file;
    if (operation.kind == DiskOp::Kind::kReplace) {
      HELIO_TRY(replace_whole_file(path, operation.bytes, kPrivateFile));
    } else if (unlink(path.c_str()) != 0 && errno != ENOENT) {
      return system_failure("remove", path.native());
    }
    return sync_path(folder_);
  }

  Result<> sync() {
    for (const auto& [path, file] : written_) HELIO_TRY(sync_data(file, path));
    written_.clear();
    return std::exchange(entries_changed_, false) ? sync_path(folder_) : Result<>();
  }

  const fs::path& folder_;
  std::map<fs::path, Descriptor> written_;
  bool entries_changed_ = false;
};

// After a failed sync the kernel may keep pages that never reached the disk, and call them clean. Dropping
// them makes a restarted process see what a restarted machine would.
Result<std::string> read_from_disk(const fs::path& path) {
  const Descriptor file = HELIO_TRY(open_file(path, O_RDONLY));
  HELIO_TRY(sync_data(file, path));
  posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
  return read_whole_file(path);
}

}  // namespace

class DataFolder::Lane {
 public:
  Lane(const fs::path& name, const Descriptor& folder, DiskOp::Lane lane, OnDone on_done)
      : name_(name),
        folder_(path_of(folder)),
        on_done_(std::move(on_done)),
        thread_([this, lane] { work(lane); }) {}

  ~Lane() {
    {
      const std::lock_guard lock(mutex_);
      stopping_ = true;
    }
    wake_.notify_one();
  }

  void take(std::vector<DiskOp>& operations, DiskOp::Lane lane) {
    std::unique_lock lock(mutex_);
    const std::size_t before = queue_.size();
    for (DiskOp& operation : operations) {
      if (operation.lane == lane) queue_.push_back(std::move(operation));
    }
    if (queue_.size() == before) return;
    lock.unlock();
    wake_.notify_one();
  }

 private:
  // Empty when it is time to stop.
  std::vector<DiskOp> next_batch() {
    std::unique_lock lock(mutex_);
    wake_.wait(lock, [this] { return stopping_ || !queue_.empty(); });
    if (stopping_) return {};
    return std::exchange(queue_, {});
  }

  void work(DiskOp::Lane lane) {
    // Encoding a snapshot takes milliseconds, on a core that a replica's loop may need.
    if (lane == DiskOp::Lane::kBackground) give_way();
    // After a failed sync the kernel may call the lost pages clean, so a later success would prove nothing.
    Result<> health;
    for (std::vector<DiskOp> batch = next_batch(); !batch.empty(); batch = next_batch()) {
      for (DiskOp& operation : batch) operation.prepare();
      if (health) health = Batch(folder_).perform(batch);
      const std::string error =
          health ? "" : boost::replace_all_copy(health.error().message, folder_.string(), name_.string());
      std::vector<DiskDone> done;
      done.reserve(batch.size());
      for (const DiskOp& operation : batch) done.push_back({operation.id, error});
      on_done_(std::move(done));
    }
  }

  const fs::path& name_;
  fs::path folder_;
  OnDone on_done_;
  std::mutex mutex_;
  std::condition_variable wake_;
  std::vector<DiskOp> queue_;
  bool stopping_ = false;
  std::jthread thread_;
};

DataFolder::DataFolder(fs::path path, Descriptor lock, const OnDone& on_done)
    : path_(std::move(path)),
      lock_(std::move(lock)),
      lanes_{std::make_unique<Lane>(path_, lock_, DiskOp::Lane::kLog, on_done),
             std::make_unique<Lane>(path_, lock_, DiskOp::Lane::kBackground, on_done)} {}

DataFolder::~DataFolder() = default;

Result<std::unique_ptr<DataFolder>> DataFolder::open(const fs::path& path, const OnDone& on_done) {
  HELIO_TRY(make_private_folder(path));
  Descriptor lock = HELIO_TRY(open_file(path, O_RDONLY | O_DIRECTORY));
  if (flock(lock.get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno == EWOULDBLOCK) return failed("{}: another process is using this data folder", path.string());
    return system_failure("lock", path.native());
  }
  return std::unique_ptr<DataFolder>(new DataFolder(path, std::move(lock), on_done));
}

Result<DiskImage> DataFolder::read_image() const {
  DiskImage image;
  for (const fs::directory_entry& entry : fs::directory_iterator(path_)) {
    if (!entry.is_regular_file()) continue;
    if (entry.path().native().ends_with(kUnfinishedSuffix)) {
      unlink(entry.path().c_str());
      continue;
    }
    image[entry.path().filename()] = HELIO_TRY(read_from_disk(entry.path()));
  }
  HELIO_TRY(sync_path(path_));
  return image;
}

void DataFolder::submit(std::vector<DiskOp>& operations) {
  for (const DiskOp::Lane lane : {DiskOp::Lane::kLog, DiskOp::Lane::kBackground})
    lanes_[static_cast<std::size_t>(lane)]->take(operations, lane);
  operations.clear();
}

}  // namespace heliostat
