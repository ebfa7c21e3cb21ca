#include "experiment/sim/virtual_links.h"

#include "base/check.h"

namespace heliostat {

VirtualLinks::Link& VirtualLinks::link_to(NodeId peer) {
  const auto [place, is_new] = links_.try_emplace(peer);
  if (is_new) {
    const auto feeds = [](Role from, Role to) {
      return from == Role::kCollector || (from == Role::kTor && steers(to));
    };
    place->second.pace = conditions_.pace(owner_, peer);
    place->second.carries_demand = feeds(owner_.role, peer.role) || feeds(peer.role, owner_.role);
  }
  return place->second;
}

Time VirtualLinks::receive(Parcel& parcel) {
  // Bytes come in as they go out, so a parcel is late only behind others.
  if (const Duration transfer = std::exchange(parcel.transfer, 0ns); transfer > 0ns) {
    receiving_until_ = std::max(receiving_until_ + transfer, parcel.arrives);
    if (const Time whole = on_whole_microsecond(receiving_until_); whole > parcel.arrives) return whole;
  }
  Link& link = link_to(parcel.from);
  link.open |= parcel.message != nullptr;
  if (!link.carries_demand || std::exchange(parcel.handled, true)) return parcel.arrives;
  return demand_free_at_ = std::max(demand_free_at_, parcel.arrives) + std::exchange(parcel.handling, 0ns);
}

void VirtualLinks::queue(NodeId to, Message message, Bytes size) {
  Link& link = link_to(to);
  if (const auto* reports = std::get_if<Reports>(&message);
      reports != nullptr && conditions_.packs_reports()) {
    std::string packed;
    link.packer.pack(*reports, packed);
    size = Bytes(std::ssize(packed));
  }
  if (auto* echo = std::get_if<Echo>(&message); echo != nullptr && echo->is_answer)
    echo->connection = conditions_.connection(owner_, to);
  if (link.queued.empty()) waiting_.push_back(to);
  link.open = true;
  link.urgent |= is_urgent(message);
  link.queued.push_back({std::make_unique<Message>(std::move(message)), size});
}

Time VirtualLinks::flush(Time now, Time free_at) {
  due_ = kNever;
  // A recorded stage lists its changes in another order, and must still reach each peer at the same time.
  std::ranges::sort(waiting_);
  std::erase_if(waiting_, [&](NodeId peer) {
    Link& link = links_.at(peer);
    if (const Time due = link.pace.due(link.urgent); now < due) {
      due_ = std::min(due_, on_whole_microsecond(due));
      return false;
    }
    link.pace.wrote(now);
    if (link.carries_demand) {
      demand_free_at_ = write(std::max(demand_free_at_, now), peer, link);
    } else {
      free_at = write(free_at, peer, link);
    }
    return true;
  });
  return free_at;
}

Time VirtualLinks::write(Time free_at, NodeId to, Link& link) {
  const Duration jitter = conditions_.jitter(free_at, owner_, to);
  for (auto& [message, size] : link.queued) {
    const Conditions::Handling handling = conditions_.handling(owner_, to, *message);
    free_at += handling.sender;
    const Duration transfer = conditions_.transfer(owner_, to, size);
    if (transfer > 0ns) sending_until_ = std::max(sending_until_, free_at) + transfer;
    const Time sent = transfer > 0ns ? on_whole_microsecond(sending_until_) : free_at;
    link.held_until = std::max(link.held_until, sent + jitter) + handling.first;
    post(link.held_until, to, std::move(message), handling.receiver, transfer);
  }
  link.queued.clear();
  link.urgent = false;
  return free_at;
}

void VirtualLinks::close(Time now) {
  for (auto& [peer, link] : links_) {
    link.queued.clear();
    link.urgent = false;
    link.packer = {};
    if (std::exchange(link.open, false))
      post(std::max(now, link.held_until), peer, nullptr, 0ns, conditions_.transfer(owner_, peer, Bytes()));
  }
  waiting_.clear();
  due_ = kNever;
}

void VirtualLinks::post(Time sets_out, NodeId to, std::unique_ptr<Message> message, Duration handling,
                        Duration transfer) {
  const auto found = directory_.find(to);
  if (found == directory_.end()) return;
  const Conditions::Delays delays = conditions_.carry(sets_out, owner_, to, message.get());
  if (delays.empty()) return;
  const auto deliver = [&](Duration delay, std::unique_ptr<Message> copy) {
    HELIO_CHECK(delay >= 0ns);
    found->second->post(
        {sets_out + conditions_.hop() + delay, owner_, parcels_sent_++, std::move(copy), handling, transfer});
  };
  for (const Duration delay : delays | std::views::drop(1))
    deliver(delay, message ? std::make_unique<Message>(*message) : nullptr);
  deliver(delays.front(), std::move(message));
}

}  // namespace heliostat
