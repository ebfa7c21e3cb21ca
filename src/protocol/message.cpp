#include "protocol/message.h"

#include "base/codec.h"
#include "base/overloaded.h"

namespace heliostat {
namespace {

template <class... Types>
bool is_one_of(const Message& message) {
  return (std::holds_alternative<Types>(message) || ...);
}

template <class... Types>
constexpr std::uint64_t kinds_among() {
  return []<std::size_t... kKind>(std::index_sequence<kKind...>) {
    const auto listed = []<class Kind>(Kind* /*tag*/) { return (std::is_same_v<Kind, Types> || ...); };
    return ((std::uint64_t{listed(static_cast<std::variant_alternative_t<kKind, MessageBody>*>(nullptr))}
             << kKind) |
            ...);
  }(std::make_index_sequence<std::variant_size_v<MessageBody>>());
}

bool is_bulk_kind(std::size_t kind) {
  constexpr std::uint64_t kBulk =
      kinds_among<Frames, LinkBeat, IngressRequest, IngressReply, OperatorRequest, OperatorReply, ReadOptics,
                  OpticsView, RecordRequest, Record, NoticeSync, ReadDemand, DemandView, ReadCounters,
                  CounterLog, HostRecords>();
  return kind < std::variant_size_v<MessageBody> && ((kBulk >> kind) & 1U) != 0;
}

}  // namespace

void encode_message(const Message& message, std::string& out, ClusterVersion version) {
  encode_versioned_to(out, message, version);
}

Result<Message> decode_message(std::string_view bytes, const IdLimits& limits) {
  return decode_versioned<Message>(bytes, limits);
}

bool may_send(Role role, const Message& message) {
  if (is_one_of<RecordRequest, Record>(message)) return true;
  switch (role) {
    case Role::kController:
      return is_one_of<DemandInterest, SwitchCommand, SwitchPrepare, SwitchRest, RaftMessage, OperatorReply,
                       NoticeSync, Echo>(message);
    case Role::kCollector:
      return is_one_of<ReportsHeard, DemandUpdate, DemandView, HostRecords, Echo, RevocationsStored>(message);
    case Role::kSwitch:
      return is_one_of<Downlink, Frames, LinkBeat, SwitchStatus, OpticsView, Echo, RevocationsStored>(
          message);
    case Role::kTor:
      return is_one_of<Uplink, Frames, LinkBeat, Reports, IngressReply, CounterLog>(message);
    case Role::kClient:
      return is_one_of<IngressRequest, OperatorRequest, ReadOptics, ReadDemand, ReadCounters, DeviceFault,
                       PortFault>(message);
    case Role::kGateway:
      return false;
  }
  return false;
}

bool is_bulk(const Message& message) { return is_bulk_kind(message.index()); }

// After its version, an encoding starts with the number of its alternative, lowest byte first.
bool is_bulk_encoded(std::string_view bytes) {
  bytes = without_version(bytes);
  return !bytes.empty() && is_bulk_kind(static_cast<unsigned char>(bytes.front()));
}

bool is_burst(const Message& message) {
  constexpr std::size_t kSpines = 16;
  if (const auto* prepare = std::get_if<SwitchPrepare>(&message))
    return prepare->circuits.size() >= kChangesOfBurst / kSpines;
  const auto* raft = std::get_if<RaftMessage>(&message);
  const auto* append = raft != nullptr ? std::get_if<Append>(&raft->body) : nullptr;
  return append != nullptr && std::ranges::any_of(append->entries, [](const LogEntry& entry) {
           const auto* fragment = std::get_if<Fragment>(&entry.content);
           return fragment != nullptr && fragment->bytes.size() >= kChangesOfBurst * sizeof(Change);
         });
}

bool is_urgent(const Message& message) {
  return std::visit(Overloaded{
                        [](const Uplink& up) { return !up.releases.empty(); },
                        [](const Downlink& down) {
                          return !down.confirmations.empty() || !down.release_requests.empty() ||
                                 !down.rests.empty();
                        },
                        [](const Frames& frames) { return frames.traffic.urgent(); },
                        [](const LinkBeat& /*beat*/) { return false; },
                        [](const auto& /*other*/) { return true; },
                    },
                    message);
}

}  // namespace heliostat
