#include "control/controller/state/request_archive.h"

#include <algorithm>
#include <ranges>

namespace heliostat {
namespace {

void forget_oldest(RequestArchive& archive) {
  auto& batches = archive.batches;
  std::size_t held = archive.size();
  auto kept = batches.begin();
  for (; kept != batches.end() && held - kept->size() >= RequestArchive::kLeastKept; ++kept)
    held -= kept->size();
  batches.erase(batches.begin(), kept);
}

}  // namespace

void RequestArchive::add(const RememberedRequest& request) {
  if (batches.empty() || batches.back().size() >= kBatch) {
    forget_oldest(*this);
    batches.emplace_back();
  }
  std::vector<RememberedRequest>& batch = batches.back();
  batch.insert(std::ranges::lower_bound(batch, request.id, {}, &RememberedRequest::id), request);
}

void RequestArchive::add(const RequestArchive& other) {
  batches.insert(batches.end(), other.batches.begin(), other.batches.end());
  forget_oldest(*this);
}

const RememberedRequest* RequestArchive::find(RequestId id) const {
  for (const std::vector<RememberedRequest>& batch : batches | std::views::reverse) {
    const auto found = std::ranges::lower_bound(batch, id, {}, &RememberedRequest::id);
    if (found != batch.end() && found->id == id) return &*found;
  }
  return nullptr;
}

std::size_t RequestArchive::size() const {
  std::size_t held = 0;
  for (const std::vector<RememberedRequest>& batch : batches) held += batch.size();
  return held;
}

bool RequestArchive::well_formed() const {
  return size() <= kLeastKept + 2 * kBatch && std::ranges::all_of(batches, [](const auto& batch) {
           return !batch.empty() && batch.size() <= kBatch &&
                  std::ranges::is_sorted(batch, {}, &RememberedRequest::id);
         });
}

const RememberedRequest* find_remembered(const std::vector<RememberedRequest>& recent,
                                         const RequestArchive& older, RequestId id) {
  const auto found = std::ranges::find(recent, id, &RememberedRequest::id);
  return found != recent.end() ? &*found : older.find(id);
}

}  // namespace heliostat
