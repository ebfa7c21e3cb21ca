// Everything that one process can say to another.
#pragma once

#include <string>
#include <string_view>
#include <variant>

#include "base/cluster_version.h"
#include "base/id_limits.h"
#include "base/result.h"
#include "protocol/demand_view.h"
#include "protocol/echo.h"
#include "protocol/ingress.h"
#include "protocol/link.h"
#include "protocol/operator.h"
#include "protocol/raft_messages.h"
#include "protocol/record.h"
#include "protocol/reports.h"
#include "protocol/switch_control.h"
#include "protocol/traffic.h"

namespace heliostat {

template <class T, class Variant>
inline constexpr bool kIsAlternative = false;
template <class T, class... Alternatives>
inline constexpr bool kIsAlternative<T, std::variant<Alternatives...>> =
    (std::is_same_v<T, Alternatives> || ...);

// The position of an alternative is its number on the wire. message_kinds.cpp must name each too.
using MessageBody =
    std::variant<Uplink, Downlink, Reports, ReportsHeard, DemandUpdate, DemandInterest, SwitchCommand,
                 SwitchStatus, RaftMessage, IngressRequest, IngressReply, OperatorRequest, OperatorReply,
                 ReadOptics, OpticsView, RecordRequest, Record, SwitchPrepare, NoticeSync, Frames,
                 DeviceFault, PortFault, Echo, ReadDemand, DemandView, ReadCounters, CounterLog,
                 RevocationsStored, SwitchRest, LinkBeat, HostRecords>;

template <class T>
concept MessageKind = kIsAlternative<T, MessageBody>;

// Use it as that variant. It is a class only so that its constructors and destructor are compiled once.
// Inline, any of them would instantiate those of all messages, which takes seconds in each source file.
class Message : public MessageBody {
 public:
  Message();
  template <MessageKind Body>
  Message(Body&& body) noexcept;  // NOLINT(bugprone-forwarding-reference-overload): it takes rvalues only.
  template <MessageKind Body>
  Message(const Body& body) : Message(Body(body)) {}
  Message(const Message& other);
  Message(Message&& other) noexcept;
  Message& operator=(const Message& other);
  Message& operator=(Message&& other) noexcept;
  ~Message();
};

inline constexpr std::size_t kMaxMessageBytes = 128 << 20;

// Appends to `out`. The bytes name their version, since a gateway passes them on unread, and a stream may
// repeat them after the cluster has been finalized.
void encode_message(const Message& message, std::string& out, ClusterVersion version = oldest_version());
Result<Message> decode_message(std::string_view bytes, const IdLimits& limits);

// Whether a node of this role may send such a message. A runtime refuses and counts the rest.
bool may_send(Role role, const Message& message);

// A live process reads and writes control before bulk, which no retarget waits for. Messages keep their order
// only within a class.
bool is_bulk(const Message& message);
// The same, without decoding it.
bool is_bulk_encoded(std::string_view bytes);

// Whether a retarget or a probe waits on it. A relay may hold other messages back to share a packet.
bool is_urgent(const Message& message);

// So many changes in one stage show that a burst has begun.
inline constexpr std::size_t kChangesOfBurst = 768;
// Whether it is so large that more will follow within a moment, and be waited for.
bool is_burst(const Message& message);

}  // namespace heliostat
