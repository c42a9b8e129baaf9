# Example Prometheus rules. They expect every node's /metrics to be scraped under job="escrow", with
# a `site` label on each target. docs/runbook.md has a section for each.
groups:
  - name: escrow-page
    rules:
      - alert: EscrowAlarm
        expr: escrow_alarms > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} needs an operator"
          action: Read its log or /v1/status, where each alarm says what to do.

      - alert: EscrowSiteHasNoLeader
        expr: (sum by (site) (escrow_leads) or 0 * count by (site) (up{job="escrow"})) == 0
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.site }} answers no calls"
          action: Bring its nodes back on their own disks. Never restore a backup over a live site.

      - alert: EscrowSiteAwaitsNode
        expr: max by (site, peer_node) (escrow_node_awaited) == 1
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "Nodes of {{ $labels.site }} cannot vote until they hear from {{ $labels.peer_node }}"
          action: >-
            Start that node, or mend its network. If it runs, see whether an alarm blames its release.
            If it is gone for good or never joined, run `escrow declare-lost {{ $labels.peer_node }}`.

      - alert: EscrowSiteNearlyDown
        expr: >-
          sum by (site) (escrow_ready) <= floor(max by (site) (escrow_members) / 2) + 1
          and sum by (site) (escrow_ready) < max by (site) (escrow_members)
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.site }} stops if it loses one more node"
          action: Restart or replace the nodes that are down, and stop any rolling upgrade.

      - alert: EscrowSiteCutOff
        expr: escrow_site_reach{state="cut"} == 1 and on (instance) escrow_leads == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.site }} cannot reach {{ $labels.peer_site }}"
          action: >-
            Mend the network, or the other site. Both keep spending the rights that they hold, and
            settle by themselves afterwards. Watch the disks, since no own ID expires meanwhile.

      - alert: EscrowCallsUndecided
        expr: >-
          sum by (site) (rate(escrow_requests_total{result=~"unavailable|overloaded"}[1m]))
          / sum by (site) (rate(escrow_requests_total[1m])) > 0.01
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Over 1% of calls at {{ $labels.site }} get no decision"
          action: If they are overloaded, shed load or give the leader more CPU. If not, look for a cut.

      - alert: EscrowDiskFilling
        # The trend also notices what the forecast leaves out: backlogs, and other programs' files.
        expr: >-
          escrow_disk_full_in_seconds < 6 * 3600
          or predict_linear(escrow_disk_free_bytes[6h], 6 * 3600) < 0
        for: 15m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} will fill its disk within six hours"
          action: Grow the disk. Delete nothing from the data folder.

      - alert: EscrowSiteDisksFull
        expr: max by (site) (escrow_site_disk_shortage_level) > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.site }} turns new requests away, since its disks are nearly full"
          action: >-
            Grow its disks, or send its callers to other sites. Otherwise it recovers only as old
            request IDs expire, which own IDs do not in a cut or behind a full duplicate index.
            Delete nothing from the data folder.

  - name: escrow-ticket
    rules:
      - alert: EscrowNodeDown
        expr: up{job="escrow"} == 0 or escrow_ready == 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is down, cannot catch up, or has no leader"
          action: Read its log. While the rest of its site is well, it can start on an empty disk.

      - alert: EscrowIdsOutgrowMemory
        # Each new ID costs this node up to so many reads. At a steady rate they take hours to double.
        # The figure leaves out the reads of the duplicate index.
        expr: escrow_id_expected_reads > 0.4 and escrow_id_filters_loading == 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "The request IDs of {{ $labels.instance }} are outgrowing its memory"
          action: Run `escrow size`. Add nodes, or add memory to one node at a time.

      - alert: EscrowSlowAnswers
        expr: >-
          1 - sum by (site) (rate(escrow_request_wait_seconds_bucket{kind="redeem", le="0.5"}[5m]))
          / sum by (site) (rate(escrow_request_wait_seconds_count{kind="redeem"}[5m])) > 0.001
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Over 0.1% of redemptions at {{ $labels.site }} take over 500 ms"
          action: Check the leader's CPU and disk, and the round trips to the steward sites.

      - alert: EscrowLeaderFlapping
        expr: max by (site) (delta(escrow_term[10m])) > 5
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.site }} keeps holding elections"
          action: Look for stalling disks, starved CPUs or packet loss inside the site.

      - alert: EscrowMemberLagging
        expr: escrow_member_lag_entries > 10000
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Node {{ $labels.member }} of {{ $labels.site }} cannot keep up"
          action: Check its disk, CPU and network.

      - alert: EscrowPeersRefused
        expr: rate(escrow_peer_refused_connections_total[5m]) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} keeps refusing a peer"
          action: Its log names the peer and the reason. Compare cluster files and certificates.

      - alert: EscrowCertificateExpiring
        expr: escrow_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The certificate of {{ $labels.instance }} runs out within 30 days"
          action: Delete tls/NAME.pem, run `escrow init DIR`, copy the new pair over and restart it.

      - alert: EscrowTokenExpiring
        # Lower the figure if callers renew short-lived tokens by themselves.
        expr: escrow_token_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "A token in use at {{ $labels.instance }} runs out within 30 days"
          action: Delete tokens/ROLE and run `escrow init DIR`, or use `escrow token issue`, and give callers the new token.

  # Keeps the previous release's name for dashboards that use it.
  - name: escrow-renamed
    rules:
      - record: escrow_stalled_milliseconds_total
        expr: 1000 * escrow_stalled_seconds_total
