// The members of Message that depend on every kind of message.
#include "protocol/message.h"

namespace heliostat {

Message::Message() = default;
Message::Message(const Message& other) = default;
Message::Message(Message&& other) noexcept = default;
Message& Message::operator=(const Message& other) = default;
Message& Message::operator=(Message&& other) noexcept = default;
Message::~Message() = default;

template <MessageKind Body>
Message::Message(Body&& body) noexcept : MessageBody(std::in_place_type<Body>, std::forward<Body>(body)) {}

template Message::Message(Uplink&&);
template Message::Message(Downlink&&);
template Message::Message(Reports&&);
template Message::Message(ReportsHeard&&);
template Message::Message(DemandUpdate&&);
template Message::Message(DemandInterest&&);
template Message::Message(SwitchCommand&&);
template Message::Message(SwitchStatus&&);
template Message::Message(RaftMessage&&);
template Message::Message(IngressRequest&&);
template Message::Message(IngressReply&&);
template Message::Message(OperatorRequest&&);
template Message::Message(OperatorReply&&);
template Message::Message(ReadOptics&&);
template Message::Message(OpticsView&&);
template Message::Message(RecordRequest&&);
template Message::Message(Record&&);
template Message::Message(SwitchPrepare&&);
template Message::Message(NoticeSync&&);
template Message::Message(Frames&&);
template Message::Message(DeviceFault&&);
template Message::Message(PortFault&&);
template Message::Message(Echo&&);
template Message::Message(ReadDemand&&);
template Message::Message(DemandView&&);
template Message::Message(ReadCounters&&);
template Message::Message(CounterLog&&);
template Message::Message(RevocationsStored&&);
template Message::Message(SwitchRest&&);
template Message::Message(LinkBeat&&);
template Message::Message(HostRecords&&);

}  // namespace heliostat
