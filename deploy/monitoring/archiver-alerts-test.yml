# For `promtool test rules`. Each alert is silent while all is well, and then fires.
rule_files: [archiver-alerts.yml]
tests:
  - name: it stops
    interval: 1m
    input_series:
      - {series: 'up{job="escrow-archive"}', values: '1x10 0x20'}
    promql_expr_test:
      - expr: count(ALERTS{alertname="EscrowArchiverStopped", alertstate="firing"})
        eval_time: 10m
      - expr: count(ALERTS{alertname="EscrowArchiverStopped", alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{}', value: 1}]

  - name: it stops reading a site
    interval: 1m
    input_series:
      - {series: 'escrow_archive_read_through_timestamp_seconds{site="sin"}', values: '0+60x10 600x20'}
    promql_expr_test:
      - expr: count(ALERTS{alertname="EscrowArchiverLagging", alertstate="firing"})
        eval_time: 10m
      - expr: count(ALERTS{alertname="EscrowArchiverLagging", alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{}', value: 1}]

  - name: a site does not hear it
    interval: 1m
    input_series:
      - {series: 'escrow_archive_acknowledging{site="sin"}', values: '1x10 0x20'}
    promql_expr_test:
      - expr: count(ALERTS{alertname="EscrowArchiverUnheard", alertstate="firing"})
        eval_time: 10m
      - expr: count(ALERTS{alertname="EscrowArchiverUnheard", alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{}', value: 1}]

  - name: it leaves a site out
    interval: 1m
    input_series:
      - {series: 'escrow_archive_site_copied{site="sin"}', values: '1x10 0x20'}
    promql_expr_test:
      - expr: count(ALERTS{alertname="EscrowSiteNotArchived", alertstate="firing"})
        eval_time: 10m
      - expr: count(ALERTS{alertname="EscrowSiteNotArchived", alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{}', value: 1}]

  - name: it comes back to a gap
    interval: 1m
    input_series:
      - {series: 'escrow_archive_gaps{site="sin"}', values: '0x10 _x10 1x10'}
    promql_expr_test:
      - expr: count(ALERTS{alertname="EscrowEventsLost", alertstate="firing"})
        eval_time: 10m
      - expr: count(ALERTS{alertname="EscrowEventsLost", alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{}', value: 1}]

  - name: nothing expires
    interval: 1m
    input_series:
      - {series: 'escrow_archive_next_expiry_timestamp_seconds', values: '600x30'}
    promql_expr_test:
      - expr: count(ALERTS{alertname="EscrowExpiryLate", alertstate="firing"})
        eval_time: 10m
      - expr: count(ALERTS{alertname="EscrowExpiryLate", alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{}', value: 1}]

  - name: a merge fails for ten minutes
    interval: 1m
    input_series:
      - {series: 'escrow_archive_failure_timestamp_seconds{work="merge files"}', values: '0+60x10 600x20'}
    promql_expr_test:
      - expr: count(ALERTS{alertname="EscrowArchiverFailing", alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{}', value: 1}]
      - expr: count(ALERTS{alertname="EscrowArchiverFailing", alertstate="firing"})
        eval_time: 30m
