#pragma once

#include <vector>

#include "protocol/route_ranking.h"
#include "runtime/net/gateway_search.h"
#include "runtime/net/hearing.h"
#include "runtime/net/routing.h"

namespace heliostat {

// The gateways that one end of a host keeps connected, and which two are best for each switch.
//
// It asks them all at once, a few times a second, and whenever one in use is silent for longer than usual.
// A gateway's delay is counted from the first answer to that round. So neither a stall of this host nor an
// overload of the whole cluster is held against any gateway, and neither makes the host change.
//
// If none of them hears some switch, it tries the cluster's other gateways too, and keeps those that do.
class GatewayWatch {
 public:
  // `spines` are the switches that this end talks to. The references outlive this.
  GatewayWatch(RoutingPorts& ports, const ControlSettings& control, HostId host, Connections connections,
               GatewayRange range, std::vector<SpineId> spines);

  void connected(NodeId id);
  void lost(NodeId id);
  // Sees every frame from a gateway.
  void take(NodeId id, const Frame& frame);
  // Returns whether choice_for() may have changed.
  bool tick(Time now);
  [[nodiscard]] Time next_tick() const { return due_; }

  [[nodiscard]] GatewayPair choice_for(SpineId spine) const;
  // As in Routing.
  [[nodiscard]] std::vector<SpineId> short_of_routes() const;

 private:
  struct Gateway {
    NodeId id;
    bool connected = false;
    bool usable = false;  // It has answered on this connection, and is not far behind another.
    bool leads = false;   // It is the first choice for some switch.
    bool missed = false;  // The log last said that it was lost.
    Time heard_at = kLongAgo;
    Time asked_at = kNever;  // The oldest question that it has not answered.
    Time repeat_at;
    Time beaten_at = kNever;  // When another answered that one, or a later one.
    Time told_at = kLongAgo;  // When `hearing` came.
    Hearing hearing;
    Time needed_at = kLongAgo;  // Only for one that was found by the search.
  };

  Gateway* find(NodeId id);
  void take_answer(Time now, Gateway& gateway);
  void ask(Time now, Gateway& gateway);
  Time ask_all_if_due(Time now);
  Time judge(Time now);
  Time search(Time now);
  bool put_in_order();
  [[nodiscard]] bool is_passed_over(const Gateway& gateway, SpineId spine) const;
  [[nodiscard]] bool is_needed(const Gateway& gateway) const;
  [[nodiscard]] bool is_heard(SpineId spine) const;

  RoutingPorts& ports_;
  const ControlSettings& control_;
  std::vector<SpineId> spines_;
  std::size_t standing_;  // So many of `gateways_` come first, are ranked, and are kept connected.
  Duration margin_;
  Duration round_period_;
  Duration usual_silence_;
  std::vector<Gateway> gateways_;
  RouteRanking ranking_;
  GatewaySearch search_;
  std::vector<std::size_t> order_;  // Of those that are connected, the best first.
  Time round_at_ = kLongAgo;
  Duration watched_{};  // The ranking's clock. It runs slow where rounds are seldom, so a delay counts for as
                        // many.
  bool wants_round_ = false;
  Duration trip_{};  // The shorter of the last two rounds' first answers.
  Duration last_trip_ = Duration::max();
  bool has_news_ = false;
  Time due_ = kLongAgo;
};

}  // namespace heliostat
