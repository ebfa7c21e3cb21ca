# A cluster is well for 10 minutes, and then has every trouble at once.
rule_files: [../../packaging/alerts.yml]
evaluation_interval: 15s
tests:
  - interval: 15s
    input_series:
      - {series: 'up{job="h", role="controller", instance="controller:0"}', values: 1x80}
      - {series: 'up{job="h", role="tor", instance="tor:0"}', values: 1x10 0 1x28 0x40}
      - {series: 'heliostat_cluster_healthy{job="h", instance="controller:0"}', values: 1x10 0 1x28 0x40}
      - {series: 'heliostat_cluster_troubles{job="h", kind="slow_links", instance="controller:0"}', values: 0x10 1 0x28 1x40}
      - {series: 'heliostat_cluster_troubles{job="h", kind="overloaded", instance="controller:0"}', values: 0x10 1 0x28 1x40}
      - {series: 'heliostat_tor_retarget_floor_seconds{job="h", instance="tor:1"}', values: 0.01x80}
      - {series: 'heliostat_controller_leading{job="h", instance="controller:0"}', values: 1x80}
      - {series: 'heliostat_controller_refusing{job="h", instance="controller:0"}', values: 0x40 1x40}
      - {series: 'heliostat_controller_trusted{job="h", instance="controller:1"}', values: 0x4 1x35 0x40}
      - {series: 'heliostat_controller_term{job="h", instance="controller:0"}', values: 1x20 2x19 3+1x40}
      - {series: 'heliostat_controller_stale_hosts{job="h", instance="controller:0"}', values: 0x40 2x40}
      - {series: 'heliostat_controller_planning_paused{job="h", instance="controller:0"}', values: 0x10 1x10 0x18 1x40}
      - {series: 'heliostat_controller_voters{job="h", instance="controller:0"}', values: 3x40 2x40}
      - {series: 'heliostat_controller_voters_wanted{job="h", instance="controller:0"}', values: 5x80}
      - {series: 'heliostat_controller_settings_checksum{job="h", instance="controller:0"}', values: 7x10 8x70}
      - {series: 'heliostat_controller_settings_checksum{job="h", instance="controller:1"}', values: 7x12 8x27 9x40}
      - {series: 'heliostat_switch_stuck_ports{job="h", instance="switch:48"}', values: 0x40 1x40}
      - {series: 'heliostat_switch_device_reachable{job="h", instance="switch:48"}', values: 1x40 0x40}
      - {series: 'heliostat_switch_device_slow{job="h", instance="switch:48", device="0"}', values: 0x60 1x4 0x15}
      - {series: 'heliostat_switch_failed_ports{job="h", instance="switch:48"}', values: 0x40 1x40}
      - {series: 'heliostat_switch_bad_ports{job="h", instance="switch:48", port="input 1 of device 0"}', values: _x41 1x40}
      - {series: 'heliostat_dark_link_packets_total{job="h", instance="switch:48"}', values: 0x40 1x40}
      - {series: 'heliostat_accepted_bytes_total{job="h", instance="tor:1"}', values: 0+100000x80}
      - {series: 'heliostat_dropped_bytes_total{job="h", cause="no_route"}', values: 0+50x40 2200+200x40}
      - {series: 'heliostat_tor_dropped_bytes_total{job="h", instance="tor:1"}', values: 0+4000000000x80}
      - {series: 'heliostat_tor_dropped_bytes_total{job="h", instance="tor:2"}', values: 0+1000x40 40000+4000000000x40}
      - {series: 'heliostat_tor_retarget_seconds_bucket{job="h", le="0.04"}', values: 0+1000x40 40980+980x40}
      - {series: 'heliostat_tor_retarget_seconds_bucket{job="h", le="0.06"}', values: 0+1000x80}
      - {series: 'heliostat_tor_retarget_seconds_bucket{job="h", le="+Inf"}', values: 0+1000x80}
    promql_expr_test:
      - expr: count_over_time(ALERTS{alertstate="firing"}[10m])
        eval_time: 10m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 18m
        exp_samples:
          - {labels: '{alertname="HeliostatUnhealthy"}', value: 1}
          - {labels: '{alertname="HeliostatRackDrops"}', value: 1}
          - {labels: '{alertname="HeliostatDarkLinkPackets"}', value: 1}
          - {labels: '{alertname="HeliostatSchedulesRefused"}', value: 1}
          - {labels: '{alertname="HeliostatNodeDown"}', value: 1}
          - {labels: '{alertname="HeliostatReplicaUntrusted"}', value: 1}
          - {labels: '{alertname="HeliostatTooFewVoters"}', value: 1}
          - {labels: '{alertname="HeliostatSettingsDiffer"}', value: 1}
          - {labels: '{alertname="HeliostatPlanningPaused"}', value: 1}
          - {labels: '{alertname="HeliostatFrequentElections"}', value: 1}
          - {labels: '{alertname="HeliostatStaleDemand"}', value: 1}
          - {labels: '{alertname="HeliostatStuckPorts"}', value: 1}
          - {labels: '{alertname="HeliostatDeviceLost"}', value: 1}
          - {labels: '{alertname="HeliostatSlowDevice"}', value: 1}
          - {labels: '{alertname="HeliostatFailedPorts"}', value: 1}
          - {labels: '{alertname="HeliostatBadPort"}', value: 1}
          - {labels: '{alertname="HeliostatSlowRetargets"}', value: 1}
          - {labels: '{alertname="HeliostatSlowLinks"}', value: 1}
          - {labels: '{alertname="HeliostatOverloaded"}', value: 1}
          - {labels: '{alertname="HeliostatDrops"}', value: 1}

  - name: With every replica down, none says that it refuses
    interval: 15s
    input_series:
      - {series: 'up{job="h", role="controller", instance="controller:0"}', values: 0x4}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 45s
        exp_samples:
          - {labels: '{alertname="HeliostatSchedulesRefused"}', value: 1}

  - name: The leader is not among the targets, but a follower has heard it accept schedules
    interval: 15s
    input_series:
      - {series: 'up{job="h", role="controller", instance="controller:0"}', values: 1x12}
      - {series: 'up{job="h", role="spare", instance="controller:4"}', values: 0x12}
      - {series: 'heliostat_cluster_healthy{job="h", role="spare", instance="controller:5"}', values: 0x12}
      - {series: 'heliostat_controller_trusted{job="h", role="spare", instance="controller:5"}', values: 0x12}
      - {series: 'heliostat_controller_leading{job="h", instance="controller:0"}', values: 0x12}
      - {series: 'heliostat_cluster_troubles{job="h", instance="controller:0", kind="refusing"}', values: 0x8 1x4}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS)
        eval_time: 2m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="HeliostatSchedulesRefused"}', value: 1}

  - name: Elections count by their terms, though one scrape sees them all, and an empty replica starts from none
    interval: 15s
    input_series:
      - {series: 'heliostat_controller_term{job="burst", instance="controller:0"}', values: 2x4 10x4}
      - {series: 'heliostat_controller_term{job="calm", instance="controller:0"}', values: 40x8}
      - {series: 'heliostat_controller_term{job="calm", instance="controller:1"}', values: 0x4 40x4}
    promql_expr_test:
      - expr: count by (alertname, job) (ALERTS{alertstate="firing", alertname="HeliostatFrequentElections"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="HeliostatFrequentElections", job="burst"}', value: 1}

  - name: The term of a spare neither hides elections nor passes for some, and counts if the spare leads
    interval: 15s
    input_series:
      - {series: 'heliostat_controller_term{job="hidden", instance="controller:0"}', values: 2x4 10x4}
      - {series: 'heliostat_controller_term{job="hidden", role="spare", instance="controller:4"}', values: 40x8}
      - {series: 'heliostat_controller_term{job="calm", instance="controller:0"}', values: 2x8}
      - {series: 'heliostat_controller_term{job="calm", role="spare", instance="controller:4"}', values: _x4 40x4}
      - {series: 'heliostat_controller_term{job="led", role="spare", instance="controller:4"}', values: 2x4 10x4}
      - {series: 'heliostat_controller_leading{job="led", role="spare", instance="controller:4"}', values: 1x8}
    promql_expr_test:
      - expr: count by (job) (ALERTS{alertstate="firing", alertname="HeliostatFrequentElections"})
        eval_time: 2m
        exp_samples:
          - {labels: '{job="hidden"}', value: 1}
          - {labels: '{job="led"}', value: 1}

  - name: A switch that has had no leader since it started has not lost its device
    interval: 15s
    input_series:
      - {series: 'heliostat_switch_device_reachable{job="h", instance="switch:48"}', values: 0x8}
      - {series: 'heliostat_switch_epoch{job="h", instance="switch:48"}', values: 0x8}
      - {series: 'heliostat_switch_device_reachable{job="h", instance="switch:49"}', values: 0x8}
      - {series: 'heliostat_switch_epoch{job="h", instance="switch:49"}', values: 7x8}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertstate="firing", alertname="HeliostatDeviceLost"})
        eval_time: 2m
        exp_samples:
          - {labels: '{instance="switch:49"}', value: 1}

  - name: A spine of several devices has lost one of them, and a fibre
    interval: 15s
    input_series:
      - {series: 'heliostat_switch_device_reachable{job="h", instance="switch:48"}', values: 1x8}
      - {series: 'heliostat_switch_lost_devices{job="h", instance="switch:48"}', values: 1x8}
      - {series: 'heliostat_switch_failed_fibres{job="h", instance="switch:48"}', values: 1x8}
      - {series: 'heliostat_switch_epoch{job="h", instance="switch:48"}', values: 7x8}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", instance="switch:48"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="HeliostatDeviceLost"}', value: 1}
          - {labels: '{alertname="HeliostatFailedFibres"}', value: 1}
