#include "formats/text/removed_on_signal.h"

#include <unistd.h>

#include <array>
#include <atomic>
#include <climits>
#include <csignal>

namespace heliostat {
namespace {

// A handler may take no lock and follow no pointer that another thread could free, so the names lie in a
// fixed table. A rehearsal has a few drafts open, and a file beyond the table is only left behind.
constexpr std::size_t kMostDrafts = 1024;

struct DraftSlot {
  std::atomic<bool> taken;
  std::atomic<pid_t> owner;  // 0 until the name is written. A child that has just forked owns none.
};

std::array<DraftSlot, kMostDrafts> draft_slots;
std::array<std::array<char, PATH_MAX>, kMostDrafts> draft_names;

void remove_drafts_and_stop(int signal) {
  const pid_t self = getpid();
  for (std::size_t slot = 0; slot < kMostDrafts; ++slot) {
    if (draft_slots[slot].owner == self) unlink(draft_names[slot].data());
  }
  std::ignore = std::signal(signal, SIG_DFL);
  std::ignore = std::raise(signal);
}

void catch_stopping_signals() {
  for (const int signal : {SIGINT, SIGTERM, SIGHUP, SIGQUIT, SIGPIPE}) {
    struct sigaction action{};
    if (sigaction(signal, nullptr, &action) != 0 || action.sa_handler != SIG_DFL) continue;
    action.sa_handler = remove_drafts_and_stop;
    sigaction(signal, &action, nullptr);
  }
}

}  // namespace

RemovedOnSignal::RemovedOnSignal(const std::filesystem::path& file) {
  while (slot_ < kMostDrafts && draft_slots[slot_].taken.exchange(true)) ++slot_;
  if (slot_ == kMostDrafts || file.native().size() >= PATH_MAX) return;
  auto& name = draft_names[slot_];
  name[file.native().copy(name.data(), name.size())] = '\0';
  draft_slots[slot_].owner = getpid();
  catch_stopping_signals();
}

RemovedOnSignal::~RemovedOnSignal() {
  if (slot_ == kMostDrafts) return;
  draft_slots[slot_].owner = 0;
  draft_slots[slot_].taken = false;
}

}  // namespace heliostat
