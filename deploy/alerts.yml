groups:
  - name: hopfleet
    rules:
      - alert: HopfleetHasNoQuorum
        expr: absent(hopfleet_replica_up)
        for: 2m
        annotations:
          summary: No replica can read the fleet's state, so nothing is being probed.
      - alert: HopfleetReplicaDown
        expr: max by (replica) (hopfleet_replica_up) == 0
        for: 5m
        annotations:
          summary: "Replica {{ $labels.replica }} is down, catching up or out of disk."
      - alert: HopfleetDiskIsFilling
        # A round writes in bursts and prunes at its end, so the trend is taken over several,
        # and only once there is a day of samples.
        expr: >-
          min by (replica) (hopfleet_replica_disk_free_bytes / hopfleet_replica_disk_bytes) < 0.1
          or min by (replica) (
            predict_linear(hopfleet_replica_disk_free_bytes[1d], 2 * 86400)
            and hopfleet_replica_disk_free_bytes offset 1d
          ) < 0
        for: 30m
        annotations:
          summary: "The disk of {{ $labels.replica }} is nearly full, or will be in two days. Lower `keep_maps`."
      - alert: HopfleetVantageHearsNothing
        expr: max by (agent) (hopfleet_agent_deaf) == 1
        for: 2m
        annotations:
          summary: "{{ $labels.agent }} sends probes and hears no replies. Check its gateway, source address and firewall."
      - alert: HopfleetAgentsDown
        expr: avg(max by (agent) (hopfleet_agent_up)) < 0.95
        for: 10m
        annotations:
          summary: More than 5% of the agents are not asking for work.
      - alert: HopfleetMapIsStale
        expr: time() - max(hopfleet_map_finished_timestamp_seconds) > 7 * 3600
        annotations:
          summary: The latest map is more than seven hours old.
      - alert: HopfleetMapIsIncomplete
        expr: max(hopfleet_map_targets{status="unfinished"}) > 0.05 * max(hopfleet_map_targets{status="traced"})
        annotations:
          summary: The latest map leaves many targets unfinished. `hopfleet unfinished` says why.
      - alert: HopfleetRoundIsLate
        expr: max(hopfleet_round_late_seconds) > 0
        for: 15m
        annotations:
          summary: The round will run into the next one's time. `hopfleet status` names the routers.
      - alert: HopfleetRoundCannotStart
        expr: max(hopfleet_round_refused) == 1
        annotations:
          summary: A round cannot start or is stuck, or a replica is in trouble. `hopfleet status` says why.
      - alert: HopfleetLeftPaused
        expr: max(hopfleet_paused) == 1
        for: 2h
        annotations:
          summary: The fleet has been paused for two hours.
      - alert: HopfleetRouterIsTighterThanConfigured
        expr: max by (router) (hopfleet_router_backed_off) == 1
        for: 5m
        annotations:
          summary: "{{ $labels.router }} drops replies within its budget. Lower its rate in the inventory."
      - alert: HopfleetRouterDropsReplies
        # The running round's count, or the latest map's, which stands until the next.
        expr: max by (router) (hopfleet_router_dropping == 1 or hopfleet_map_router_dropping == 1)
        for: 5m
        annotations:
          summary: "{{ $labels.router }} leaves over a tenth of the probes unanswered. `hopfleet loads` has the counts. Lower its rate in the inventory."
      - alert: HopfleetRouterWasOverrun
        expr: max by (router) (hopfleet_map_router_overrun) == 1
        annotations:
          summary: "The last round asked more of {{ $labels.router }} in one second than its rate allows."
      - alert: HopfleetIsNotMonitoring
        # Remove this one if `monitor` is off.
        expr: min(hopfleet_monitor_silent_seconds) > 60 and on () max(hopfleet_map_version) > 0
        for: 5m
        annotations:
          summary: Nothing is watching the network, so a failure would raise no event.
      - alert: HopfleetVantagesAreUnwatched
        expr: max(hopfleet_unwatched_vantages{why!="new"}) > 0
        for: 10m
        annotations:
          summary: Some vantages cannot watch their paths. `hopfleet status` names them.
      - alert: HopfleetWebhookIsFailing
        expr: min(hopfleet_webhook_waiting_events) > 0
        for: 10m
        annotations:
          summary: The webhook is not taking events. The leader's log says why.
  - name: network
    # These metrics are absent while there is no leader, which must resolve no alert.
    rules:
      - alert: LinkIsDown
        expr: max(hopfleet_open_events{kind="link_down"} or last_over_time(hopfleet_open_events{kind="link_down"}[2m])) > 0
        annotations:
          summary: "{{ $value }} links are down. `hopfleet events` names them."
      - alert: RouterIsDown
        expr: max(hopfleet_open_events{kind="router_down"} or last_over_time(hopfleet_open_events{kind="router_down"}[2m])) > 0
        annotations:
          summary: "{{ $value }} routers are down. `hopfleet events` names them."
      - alert: LinkLosesPackets
        expr: max(hopfleet_open_events{kind="loss"} or last_over_time(hopfleet_open_events{kind="loss"}[2m])) > 0
        annotations:
          summary: "{{ $value }} links on watched paths lose packets. `hopfleet events` names them."
      - alert: WatchedPairIsUnreachable
        expr: max by (vantage, prefix) (hopfleet_pair_reachable or last_over_time(hopfleet_pair_reachable[2m])) == 0
        for: 3m
        annotations:
          summary: "{{ $labels.vantage }} no longer reaches {{ $labels.prefix }}."
      - alert: WatchedPairIsRerouted
        expr: >-
          min by (vantage, prefix) (hopfleet_pair_path_changed or last_over_time(hopfleet_pair_path_changed[2m])) == 1
          unless max by (vantage, prefix) (max_over_time(hopfleet_pair_planned[2m])) == 1
        for: 3m
        annotations:
          summary: "{{ $labels.vantage }} to {{ $labels.prefix }} has left the mapped path."
      - alert: WatchedPairIsSlow
        expr: >-
          min by (vantage, prefix) (hopfleet_pair_rtt_seconds)
          > 0.01 + 1.5 * min by (vantage, prefix) (quantile_over_time(0.5, hopfleet_pair_rtt_seconds[6h]))
          unless max by (vantage, prefix) (max_over_time(hopfleet_pair_planned[2m])) == 1
        for: 5m
        annotations:
          summary: "The round trip from {{ $labels.vantage }} to {{ $labels.prefix }} has risen by half."
