# Example alerts, for targets labelled as `heliostat cluster prometheus` labels them. Each cluster is one job.
# A spare that runs may be no member of the cluster, so it counts only if it leads.
# Each runbook_url is a task in the installed manual. Replace their prefix if you serve that elsewhere.
groups:
  - name: heliostat
    rules:
      - record: job:heliostat_tor_retarget_seconds:p99
        expr: histogram_quantile(0.99, sum by (job, le) (rate(heliostat_tor_retarget_seconds_bucket[1m])))

      # The verdict of `heliostat status`, by any replica that gives one. The other alerts name causes, or warn earlier.
      - alert: HeliostatUnhealthy
        expr: min by (job) (heliostat_cluster_healthy{role!="spare"}) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: The cluster is not healthy. `heliostat status` says why
          runbook_url: file:///usr/share/doc/heliostat/docs/operating.md#troubles

      - alert: HeliostatDarkLinkPackets
        expr: heliostat_dark_link_packets_total > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has seen packets sent into a dark link, which breaks a promise"
          runbook_url: file:///usr/share/doc/heliostat/docs/promises.md#1-no-traffic-meets-a-dark-link

      # Any replica that has heard the leader accept schedules may speak for it.
      - alert: HeliostatSchedulesRefused
        expr: >
          count by (job) (up{role="controller"})
          unless on (job) (heliostat_controller_leading == 1 and heliostat_controller_refusing == 0)
          unless on (job) heliostat_cluster_troubles{kind="refusing"} == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No replica accepts schedules, so circuits no longer move. `heliostat status` says why
          runbook_url: file:///usr/share/doc/heliostat/docs/recovery.md#recovery

      - alert: HeliostatNodeDown
        expr: up{role=~"controller|collector|switch|tor|gateway"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer"
          runbook_url: file:///usr/share/doc/heliostat/docs/operating.md#troubles

      - alert: HeliostatReplicaUntrusted
        expr: heliostat_controller_trusted{role!="spare"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} runs, but does not count toward a majority"
          runbook_url: file:///usr/share/doc/heliostat/docs/recovery.md#a-replica-is-still-missing-after-a-power-cut

      - alert: HeliostatTooFewVoters
        expr: >
          heliostat_controller_voters < clamp_max(heliostat_controller_voters_wanted, 3)
          and heliostat_controller_leading == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "With {{ $value }} voters, one more failure stops the controller. `heliostat replica add` adds one"
          runbook_url: file:///usr/share/doc/heliostat/docs/operating.md#replicas

      - alert: HeliostatSettingsDiffer
        expr: >
          max by (job) (heliostat_controller_settings_checksum{role!="spare"})
          != min by (job) (heliostat_controller_settings_checksum{role!="spare"})
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The replicas run with different fabric files. `heliostat status` names the settings
          runbook_url: file:///usr/share/doc/heliostat/docs/maintenance.md#changing-settings

      # By job, so that a change of leader does not restart the wait.
      - alert: HeliostatPlanningPaused
        expr: max by (job) (heliostat_controller_planning_paused and heliostat_controller_leading == 1) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Circuits no longer follow the traffic. `heliostat schedule resume` starts planning again
          runbook_url: file:///usr/share/doc/heliostat/docs/operating.md#schedules

      - alert: HeliostatFrequentElections
        expr: >-
          max by (job) (heliostat_controller_term{role!="spare"}
            or (heliostat_controller_term and heliostat_controller_leading == 1))
          - min_over_time((max by (job) (heliostat_controller_term{role!="spare"}
            or (heliostat_controller_term and heliostat_controller_leading == 1)) > 0)[10m:5s]) > 5
        labels: {severity: warning}
        annotations:
          summary: The leader keeps changing. The election timeout may be too short for these machines
          runbook_url: file:///usr/share/doc/heliostat/docs/monitoring.md#finding-what-is-slow

      - alert: HeliostatStaleDemand
        expr: heliostat_controller_stale_hosts > 0 and heliostat_controller_leading == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The demand of {{ $value }} ToR hosts is too old to act on"
          runbook_url: file:///usr/share/doc/heliostat/docs/operating.md#troubles

      - alert: HeliostatStuckPorts
        expr: heliostat_switch_stuck_ports > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Ports of {{ $labels.instance }} keep waiting for ToRs to release them"
          runbook_url: file:///usr/share/doc/heliostat/docs/monitoring.md#finding-what-is-slow

      # An agent does not try its device until a leader has given it an epoch.
      - alert: HeliostatDeviceLost
        expr: (heliostat_switch_device_reachable == 0 or heliostat_switch_lost_devices > 0) unless heliostat_switch_epoch == 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot reach an optical switch. `heliostat status` names it"
          runbook_url: file:///usr/share/doc/heliostat/docs/equipment.md#when-a-device-fails

      # The leader keeps off a slow device, whose agent then forgets that it was slow until it is used again.
      - alert: HeliostatSlowDevice
        expr: max_over_time(heliostat_switch_device_slow[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "Device {{ $labels.device }} takes over three times as long to move as the fabric file says"
          runbook_url: file:///usr/share/doc/heliostat/docs/equipment.md#a-slow-device

      - alert: HeliostatFailedPorts
        expr: heliostat_switch_failed_ports > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value }} failed ports. `heliostat status` names them"
          runbook_url: file:///usr/share/doc/heliostat/docs/equipment.md#when-a-device-fails

      - alert: HeliostatFailedFibres
        expr: heliostat_switch_failed_fibres > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value }} failed fibres. `heliostat status` names them"
          runbook_url: file:///usr/share/doc/heliostat/docs/equipment.md#when-a-device-fails

      - alert: HeliostatBadPort
        expr: heliostat_switch_bad_ports > 0
        for: 10s
        labels: {severity: warning}
        annotations:
          summary: "On {{ $labels.instance }}, {{ $labels.port }} keeps failing, or may be losing packets"
          runbook_url: file:///usr/share/doc/heliostat/docs/equipment.md#bad-ports

      - alert: HeliostatSlowRetargets
        expr: job:heliostat_tor_retarget_seconds:p99 > max by (job) (heliostat_tor_retarget_floor_seconds) + 0.03
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Over 1% of retargets take 30 ms more than the dark time and the time to lock
          runbook_url: file:///usr/share/doc/heliostat/docs/monitoring.md#finding-what-is-slow

      - alert: HeliostatSlowLinks
        expr: max by (job) (heliostat_cluster_troubles{kind="slow_links", role!="spare"}) > 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: Retargeting is slow, as the leader's links are, and no other replica is better placed
          runbook_url: file:///usr/share/doc/heliostat/docs/monitoring.md#finding-what-is-slow

      - alert: HeliostatOverloaded
        expr: max by (job) (heliostat_cluster_troubles{kind="overloaded", role!="spare"}) > 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: Demand changes faster than the leader can plan
          runbook_url: file:///usr/share/doc/heliostat/docs/monitoring.md#finding-what-is-slow

      - alert: HeliostatDrops
        expr: >
          sum by (job, cause) (rate(heliostat_dropped_bytes_total[1m]))
          > on (job) group_left 0.001 * sum by (job) (rate(heliostat_accepted_bytes_total[1m]))
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Over 0.1% of traffic is dropped as {{ $labels.cause }}"
          runbook_url: file:///usr/share/doc/heliostat/docs/monitoring.md#finding-who-drops

      # Real ToRs count only their drops, so this has a rate for its threshold, and no share.
      - alert: HeliostatRackDrops
        expr: >
          8 * rate(heliostat_tor_dropped_bytes_total[1m]) > 1e9
          unless on (job, instance) heliostat_accepted_bytes_total
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} drops over 1 Gb/s"
          runbook_url: file:///usr/share/doc/heliostat/docs/monitoring.md#finding-who-drops
