#include "protocol/host_ages.h"

namespace heliostat {

void AgeWriter::write(const HostAge& age, DemandUpdate& update) {
  const auto told = told_.find(age.host);
  if (told != told_.end() && told->second.stamp.incarnation == age.stamp.incarnation &&
      told->second.progress == age.progress && told->second.overflow == age.overflow) {
    update.renewals.push_back({age.host, age.stamp.sequence, age.stamp.sent_at, age.age});
  } else {
    told_[age.host] = update.ages.emplace_back(age);
  }
}

const std::vector<HostAge>& AgeReader::read(const DemandUpdate& update, bool has_gap) {
  if (update.whole) known_.clear();
  ages_ = update.ages;
  for (const HostAge& age : update.ages) known_[age.host] = age;
  if (has_gap) return ages_;
  for (const AgeRenewal& renewal : update.renewals) {
    const auto known = known_.find(renewal.host);
    if (known == known_.end()) continue;
    HostAge& age = ages_.emplace_back(known->second);
    age.stamp.sequence = renewal.sequence;
    age.stamp.sent_at = renewal.sent_at;
    age.age = renewal.age;
  }
  return ages_;
}

}  // namespace heliostat
