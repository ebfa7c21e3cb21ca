#include "emulation/link_model/steady_losses.h"

#include "emulation/link_model/link_model.h"

namespace heliostat {

// At the limit the model may go round several solutions, so this is the mean of some looks.
SteadyLosses steady_losses(const Site& site, const Outages& outages, std::span<const LoadChange> loads) {
  constexpr Time kBegin{1h};
  constexpr Duration kBetweenLooks = 10ms;
  constexpr std::int64_t kLooksToSettle = 30;
  constexpr std::int64_t kLooks = 10;
  LinkModel model(site);
  model.set_outages(outages);
  IdVector<HostId, std::vector<LoadChange>> reports(site.layout.hosts);
  for (const LoadChange& load : loads) reports[site.layout.host_of(load.src)].emplace_back(load).at = kBegin;
  for (const HostId host : reports.ids()) model.add(host, std::move(reports[host]));
  SteadyLosses losses{IdVector<TorId, Rate>(site.fabric.tors)};
  for (std::int64_t look = 1; look <= kLooksToSettle + kLooks; ++look) {
    while (!model.run_until(kBegin + look * kBetweenLooks)) continue;
    for (const HostId host : reports.ids()) model.take_news(host);
    if (look > kLooksToSettle) losses.total += model.add_losses(losses.unsent);
  }
  losses.total = losses.total / kLooks;
  for (Rate& unsent : losses.unsent) losses.total += unsent = unsent / kLooks;
  losses.work = model.work_so_far();
  return losses;
}

}  // namespace heliostat
