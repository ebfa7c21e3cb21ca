#include <nlohmann/json.hpp>

#include "cli/cluster_option.h"
#include "emulation/feeders/pinger.h"
#include "runtime/clients/revocation_probe.h"
#include "runtime/clients/token_permission.h"
#include "runtime/net/tls.h"
#include "runtime/runtime.h"

namespace heliostat {
namespace {

class Ping : public Command {
 public:
  Usage usage() override {
    const auto paths = enum_names(ProbeVia{});
    return {"ping",
            "Send a payload from one ToR to another, through the switches",
            {{"SRC", &src_, "The ToR that sends it", true},
             {"DST", &dst_, "The ToR that receives it", true},
             {"--via",
              &via_,
              "The kind of path; by default the first that the fabric has of packet, static and rotor",
              false,
              {paths.begin(), paths.end()}},
             {"--payload", &payload_, "The text to carry"},
             {.name = "--timeout-ms",
              .target = &timeout_ms_,
              .help = "How long to keep trying",
              .range = {{1, 3'600'000}}},
             {"--json", &json_, "Print the reply as JSON"},
             cluster_.option(),
             cluster_.token_option()},
            {"heliostat ping 0 17 --via rotor"}};
  }

  Result<> run() override {
    const Cluster cluster = HELIO_TRY(cluster_.load());
    if (via_.empty()) via_ = name_of(usual_path(cluster.site->fabric));
    Pinger pinger(*cluster.site, HELIO_TRY(request(cluster.site->fabric)));
    const std::unique_ptr<Runtime> runtime = HELIO_TRY(Runtime::create(cluster));
    HELIO_TRY(runtime->run(pinger, [&] { return pinger.outcome().has_value(); }));
    Result<PingReply> reply = *pinger.outcome();
    if (!reply) HELIO_TRY(check_token_allows(cluster, Permission::kOperate));
    for (const std::int64_t tor : {src_, dst_}) {
      const NodeId host = node_of(cluster.site->layout.host_of(TorId(tor)));
      const std::string trouble = runtime->transport().trouble(host);
      if (!reply && !trouble.empty())
        return failed("cannot reach {}, the host of ToR {}: {}", host.name(), tor,
                      trouble == kRevoked ? why_turned_away(cluster) : trouble);
    }
    print(HELIO_TRY(std::move(reply)));
    return {};
  }

 private:
  static ProbeVia usual_path(const Fabric& fabric) {
    if (fabric.packet.exists()) return ProbeVia::kPacket;
    return fabric.statics.spines > 0 ? ProbeVia::kStatic : ProbeVia::kRotor;
  }

  [[nodiscard]] Result<PingRequest> request(const Fabric& fabric) const {
    for (const std::int64_t tor : {src_, dst_}) {
      if (tor < 0 || std::cmp_greater_equal(tor, fabric.tors))
        return bad_input("there is no ToR {}: they run from 0 to {}", tor, fabric.tors - 1);
    }
    if (src_ == dst_) return bad_input("SRC and DST are the same ToR, so nothing would enter the fabric");
    if (payload_.size() > kMaxProbePayload)
      return bad_input("the payload is over {} bytes", kMaxProbePayload);
    return PingRequest{.src = TorId(src_),
                       .dst = TorId(dst_),
                       .via = HELIO_TRY(parse_enum<ProbeVia>(via_)),
                       .payload = payload_,
                       .id = fresh_incarnation().value,
                       .timeout = std::chrono::milliseconds(timeout_ms_)};
  }

  void print(const PingReply& reply) const {
    std::string text = fmt::format("ToR {}", src_);
    nlohmann::ordered_json route = nlohmann::ordered_json::array();
    for (const ProbeHop& hop : reply.route) {
      const bool packet = via_ == name_of(ProbeVia::kPacket);
      text += fmt::format(" > {} > ToR {}", packet ? "packet network" : fmt::format("spine {}", hop.spine),
                          hop.to);
      route.push_back({{"spine", packet ? nlohmann::ordered_json() : nlohmann::ordered_json(hop.spine.value)},
                       {"tor", hop.to.value}});
    }
    if (!json_)
      return fmt::print("{}: {} bytes arrived intact in {:.2f} ms\n", text, reply.payload.size(),
                        in_ms(reply.elapsed));
    const nlohmann::ordered_json json{{"src", src_},
                                      {"dst", dst_},
                                      {"via", via_},
                                      {"route", route},
                                      {"payload", reply.payload},
                                      {"elapsed_us", whole_us(reply.elapsed)},
                                      {"attempts", reply.attempts}};
    fmt::print("{}\n", json.dump(-1, ' ', false, nlohmann::ordered_json::error_handler_t::replace));
  }

  ClusterOption cluster_;
  std::int64_t src_ = 0;
  std::int64_t dst_ = 0;
  std::string via_;
  std::string payload_ = "heliostat";
  std::int64_t timeout_ms_ = 2000;
  bool json_ = false;
};

const RegisterCommand<Ping> kRegisteredPing;

}  // namespace
}  // namespace heliostat
