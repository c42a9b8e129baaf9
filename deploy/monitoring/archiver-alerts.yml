# Prometheus rules for the archiver, whose /metrics they expect under job="escrow-archive".
# docs/archive.md explains them. A cluster with no archiver leaves this file out.
groups:
  - name: escrow-archive
    rules:
      - alert: EscrowArchiverStopped
        expr: up{job="escrow-archive"} == 0 or escrow_archive_copying == 0 or absent(up{job="escrow-archive"})
        for: 2m
        labels: {severity: page}
        annotations:
          summary: An archiver is copying no events
          action: Read its log and start it again, before the events that it lacks fill the sites' disks.

      - alert: EscrowArchiverLagging
        expr: time() - escrow_archive_read_through_timestamp_seconds > 180
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "The archive is minutes behind {{ $labels.site }}"
          action: Its log names a refused token or a site out of reach. The site keeps its events while its disks have room.

      - alert: EscrowArchiverUnheard
        expr: escrow_archive_acknowledging == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.site }} takes none of the archiver's acknowledgements"
          action: Its log says why. It needs the role archive, and a cluster at protocol version 12.
      - alert: EscrowSiteNotArchived
        expr: max by (site) (escrow_archive_site_copied) == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "No archiver copies {{ $labels.site }}"
          action: Give the archiver the cluster file that lists the site.

      - alert: EscrowEventsLost
        # It compares with the last figure from over a day ago, so it also fires after an outage.
        expr: >-
          escrow_archive_gaps
          > (last_over_time(escrow_archive_gaps[90d] offset 1d) or 0 * escrow_archive_gaps)
        labels: {severity: page}
        annotations:
          summary: "Events of {{ $labels.site }} were lost before they were archived"
          action: The archive's table gaps has the times. Adjustments will stand for those events.

      - alert: EscrowArchiverFailing
        expr: time() - escrow_archive_failure_timestamp_seconds < 600
        labels: {severity: ticket}
        annotations:
          summary: "The archiver cannot {{ $labels.work }}: {{ $labels.cause }}"
          action: Put a damaged or missing file back from a backup. The archiver tries again by itself.

      - alert: EscrowExpiryLate
        expr: time() - escrow_archive_next_expiry_timestamp_seconds > 600
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: Purchases that have expired can still be spent
          action: Look for a cut, and read the archiver's log. Its token needs the role withdraw.
