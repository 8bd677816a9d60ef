# Run with: promtool test rules tests/alerts/alerts_test.yml
rule_files: [../../packaging/alerts.yml]
tests:
  - name: one of two cells has each fault
    interval: 1m
    input_series:
      - { series: 'ronde_node_info{job="ronde",instance="n0",cell="eu-0"}', values: 1x10 }
      - { series: 'ronde_reaches_etcd{job="ronde",instance="n0"}', values: 0x10 }
      - { series: 'ronde_reaches_monitors{job="ronde",instance="n0"}', values: 0x10 }
      - { series: 'ronde_is_recording_catalog_complete{job="ronde",instance="n0"}', values: 0x10 }
      - { series: 'ronde_encoder_slots{job="ronde",instance="n0"}', values: 10x10 }
      - { series: 'ronde_encoder_slots_used{job="ronde",instance="n0"}', values: 9x10 }
      - { series: 'ronde_directory_transactions_total{job="ronde",instance="n0"}', values: 0+1x10 }
      - { series: 'ronde_directory_errors_total{job="ronde",instance="n0"}', values: 0+1x10 }
      - { series: 'ronde_node_info{job="ronde",instance="n1",cell="us-0"}', values: 1x10 }
      - { series: 'ronde_reaches_etcd{job="ronde",instance="n1"}', values: 1x10 }
      - { series: 'ronde_reaches_monitors{job="ronde",instance="n1"}', values: 1x10 }
      - { series: 'ronde_is_recording_catalog_complete{job="ronde",instance="n1"}', values: 1x10 }
      - { series: 'ronde_encoder_slots{job="ronde",instance="n1"}', values: 10x10 }
      - { series: 'ronde_encoder_slots_used{job="ronde",instance="n1"}', values: 0x10 }
      - { series: 'ronde_directory_transactions_total{job="ronde",instance="n1"}', values: 0+1x10 }
      - { series: 'ronde_directory_errors_total{job="ronde",instance="n1"}', values: 0x10 }
    promql_expr_test:
      - expr: count by (alertname, cell) (ALERTS{alertstate="firing", alertname!="RondeNodeDown"})
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="RondeControlHostsUnreachable",cell="eu-0"}', value: 1 }
          - { labels: '{alertname="RondeEtcdUnreachable",cell="eu-0"}', value: 1 }
          - { labels: '{alertname="RondeRecordingCatalogIncomplete",cell="eu-0"}', value: 1 }
          - { labels: '{alertname="RondeEncoderSlotsLow",cell="eu-0"}', value: 1 }
          - { labels: '{alertname="RondeDirectoryUnreachable",cell="eu-0"}', value: 1 }
  - name: a single cluster has each fault
    interval: 1m
    input_series:
      - { series: 'ronde_node_info{job="ronde",instance="n0"}', values: 1x10 }
      - { series: 'ronde_reaches_etcd{job="ronde",instance="n0"}', values: 0x10 }
      - { series: 'ronde_reaches_monitors{job="ronde",instance="n0"}', values: 0x10 }
      - { series: 'ronde_is_recording_catalog_complete{job="ronde",instance="n0"}', values: 0x10 }
      - { series: 'ronde_encoder_slots{job="ronde",instance="n0"}', values: 10x10 }
      - { series: 'ronde_encoder_slots_used{job="ronde",instance="n0"}', values: 9x10 }
      - { series: 'ronde_directory_transactions_total{job="ronde",instance="n0"}', values: 0x10 }
      - { series: 'ronde_directory_errors_total{job="ronde",instance="n0"}', values: 0x10 }
    promql_expr_test:
      - expr: count by (alertname, cell) (ALERTS{alertstate="firing", alertname!="RondeNodeDown"})
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="RondeControlHostsUnreachable"}', value: 1 }
          - { labels: '{alertname="RondeEtcdUnreachable"}', value: 1 }
          - { labels: '{alertname="RondeRecordingCatalogIncomplete"}', value: 1 }
          - { labels: '{alertname="RondeEncoderSlotsLow"}', value: 1 }
  - name: one cell is down, and another is no longer scraped
    interval: 1m
    input_series:
      - { series: 'ronde_node_info{job="ronde",instance="n0",cell="eu-0"}', values: 1 1 stale }
      - { series: 'ronde_has_lease{job="ronde",instance="n0"}', values: 1 1 stale }
      - { series: 'up{job="ronde",instance="n0"}', values: 1 1 0x8 }
      - { series: 'ronde_node_info{job="ronde",instance="n1",cell="us-0"}', values: 1x10 }
      - { series: 'ronde_has_lease{job="ronde",instance="n1"}', values: 1x10 }
      - { series: 'up{job="ronde",instance="n1"}', values: 1x10 }
      - { series: 'ronde_node_info{job="ronde",instance="n2",cell="asia-0"}', values: 1 1 stale }
      - { series: 'ronde_has_lease{job="ronde",instance="n2"}', values: 1 1 stale }
      - { series: 'up{job="ronde",instance="n2"}', values: 1 1 stale }
    promql_expr_test:
      - expr: count by (alertname, cell) (ALERTS{alertstate="firing", alertname!="RondeNodeDown"})
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="RondeAllNodesDown",cell="eu-0"}', value: 1 }
