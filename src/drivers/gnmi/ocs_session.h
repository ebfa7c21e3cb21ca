#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <set>

#include "agents/switch/switch_driver.h"
#include "base/work_list.h"
#include "drivers/gnmi/devices_file.h"

namespace heliostat {

// One unbroken contact with a gNMI device: turns settings into Sets, and notifications into news. It has no
// I/O or clock, and is not thread-safe. One Set is under way at a time, and the next takes all that has
// gathered.
//
// Notifications are not ordered with Sets, so "tuned" may speak of an earlier setting. It counts only if the
// status has changed to it, with the wanted peer, later than the device took the port's Set before this one.
class OcsSession {
 public:
  // The device's settings outlive this. A move that has no result after `patience` has failed.
  OcsSession(const DeviceSettings& device, Duration patience);

  [[nodiscard]] std::vector<std::string> subscription() const;
  // Fails if the device's ports are not the cabled ones.
  Result<> take(const GnmiNotification& notification);
  [[nodiscard]] bool synced() const { return synced_; }

  // These two are a SwitchDriver's. Settings count from the poll that has given the contents.
  void apply(Time now, std::span<const PortSetting> batch);
  Time poll(Time now, DeviceNews& news);
  [[nodiscard]] bool has_news() const {
    return (synced_ && !announced_) || failures_changed_ || !to_judge_.empty();
  }

  [[nodiscard]] bool has_work() const { return !to_send_.empty(); }
  GnmiSet next_set();
  // The device has taken the last Set.
  void set_done(GnmiTime time);

 private:
  enum class Status : std::uint8_t { kDark, kTuning, kTuned, kFailed };
  enum class Progress : std::uint8_t { kIdle, kQueued, kAwaited, kTuned };

  // A port that light enters.
  struct Port {
    PortSetting wanted;
    Progress progress = Progress::kIdle;
    Time overdue_at;

    std::string set_peer;  // What the device has been told, or was found to hold.
    std::optional<bool> set_blocked;
    GnmiTime last_set_at = 0;
    GnmiTime news_after = 0;

    std::string peer;  // What the device says.
    Status status = Status::kDark;
    GnmiTime changed_at = 0;
    std::string changed_peer;  // The peer when the status last changed.
    bool gave_up = false;      // It went from tuning to dark.
  };

  void take_leaf(std::string_view path, std::string_view value,
                 std::vector<std::pair<SwitchPort, Status>>& statuses);
  void take_status(SwitchPort which, Status status, GnmiTime time);
  [[nodiscard]] Result<> check_cabling() const;
  std::vector<PortSetting> adopt();
  void judge(TorId src, std::vector<PortReport>& reports);
  // Returns false if the port needs another Set.
  bool add_to_set(TorId src, GnmiSet& set);

  const OcsModel& model_;
  const Cabling& cabling_;
  Duration patience_;
  PathPattern status_path_;
  PathPattern peer_path_;
  boost::unordered_flat_map<std::string_view, SwitchPort> by_name_;
  IdVector<TorId, Port> ports_;
  std::set<SwitchPort> unheard_;
  std::set<SwitchPort> failed_;
  WorkList<TorId> to_send_;
  WorkList<TorId> to_judge_;
  std::vector<TorId> in_last_set_;
  std::deque<std::pair<Time, TorId>> deadlines_;
  bool synced_ = false;
  bool announced_ = false;
  bool failures_changed_ = false;
};

}  // namespace heliostat
