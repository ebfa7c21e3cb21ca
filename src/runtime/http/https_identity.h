#pragma once

#include <boost/asio/ssl/context.hpp>
#include <filesystem>

#include "base/result.h"

namespace heliostat {

// A server's TLS settings, from a file with a key and its certificates. If there are several, each handshake
// shows the one whose dates lie closest around the present.
Result<boost::asio::ssl::context> load_https_identity(const std::filesystem::path& identity);

}  // namespace heliostat
