#include "deploy/clone_places.h"

#include <algorithm>

namespace heliostat {

Roster with_voters_first(const Cluster& old, const Membership& members) {
  enum class Use : std::uint8_t { kVoter, kSpare, kRemoved, kAbandoned };
  // A place above every founder and voter has as a rule never been used.
  const std::size_t used =
      std::max<std::size_t>(old.site->fabric.consensus.replicas, std::bit_width(members.voters.bits));
  const auto is_in_use = [&](const Member& member) {
    return member.id.role != Role::kController || members.voters.has(ReplicaId(member.id.index));
  };
  const auto use_of = [&](const Member& place) {
    if (is_in_use(place)) return Use::kVoter;
    if (place.id.index >= used) return Use::kSpare;
    const auto shares_machine = [&](const Member& other) {
      return other.address.host == place.address.host && is_in_use(other);
    };
    return std::ranges::any_of(old.members, shares_machine) ? Use::kRemoved : Use::kAbandoned;
  };

  // Controllers come first among the members. Each swap puts a place of the best kind that is left in a gap.
  const auto others = old.members.begin() + static_cast<std::ptrdiff_t>(old.count(Role::kController));
  std::vector<Member> places(old.members.begin(), others);
  for (auto gap = places.begin(); gap != places.end(); ++gap) {
    const Use best = use_of(*std::ranges::min_element(gap, places.end(), {}, use_of));
    if (use_of(*gap) == best) continue;
    std::swap(*gap, *std::ranges::find(places.rbegin(), places.rend(), best, use_of));
  }
  std::erase_if(places, [&](const Member& place) { return use_of(place) == Use::kAbandoned; });
  for (std::uint32_t number = 0; Member & place : places) place.id.index = number++;

  Roster roster = static_cast<const Roster&>(old);
  roster.members = std::move(places);
  roster.members.insert(roster.members.end(), others, old.members.end());
  return roster;
}

}  // namespace heliostat
