// Turns the numbers that an operator gives into requests, or says what is wrong with them.
#pragma once

#include "fabric/fabric.h"
#include "protocol/node.h"

namespace heliostat {

Result<TorId> tor_id(const Fabric& fabric, std::int64_t number);
// `text` is a date, a Unix time in seconds, or a span before the date `now`, such as -10m.
Result<Time> past_time(std::string_view text, Time now);
// `at` is empty, or such a text.
Result<Explain> explain_request(const Fabric& fabric, std::int64_t src, std::int64_t dst,
                                std::string_view at = "", Time now = {});
// To pin the circuit, or else to unpin it.
Result<SetPins> pin_request(const Fabric& fabric, bool pin, std::int64_t spine, std::int64_t src,
                            std::int64_t dst);
Result<SetDrained> drain_request(const Site& site, bool drained, std::optional<std::int64_t> spine,
                                 std::optional<std::int64_t> tor, std::optional<std::int64_t> device,
                                 std::optional<std::int64_t> last_tor = {});

}  // namespace heliostat
