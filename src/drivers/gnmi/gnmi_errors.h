// What a device's errors mean.
#pragma once

#include "drivers/gnmi/transport.h"

namespace heliostat {

// The device has heard the Set and is done with it. After any other error, such as UNKNOWN, which a proxy
// gives as well as SONiC, the Set may yet take effect. Neither says how much of it has.
bool is_refusal(const GnmiError& error);
// The device has been claimed with a higher election id. The code alone may also mean a want of rights.
bool is_outranked(const GnmiError& error);
// The same request in other words might succeed. Servers differ too much in their codes to say more.
bool may_be_wording(const GnmiError& error);
// As a clause for an operator, with the remedy if there is one.
std::string explain(const GnmiError& error);

}  // namespace heliostat
