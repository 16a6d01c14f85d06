# For `promtool test rules`. A scan is held from minute 0, and the night is stuck from minute 10 to 20.
rule_files: [../../../../examples/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - { series: 'weir_cluster_oldest_unfired_seconds{instance="n1"}', values: 0+60x20 0x9 }
      - { series: 'weir_cluster_night_stuck{instance="n1"}', values: 0x9 1x10 0x9 }
      - { series: 'weir_cluster_night_stuck{instance="n2"}', values: 0x9 1x10 0x9 }
    alert_rule_test:
      - { alertname: WeirNightStuck, eval_time: 12m }
      - alertname: WeirNightStuck
        eval_time: 18m
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations:
              summary: "The night cannot go on by itself. `weir status` says why."
      - { alertname: WeirNightStuck, eval_time: 25m }
      - { alertname: WeirScanOverdue, eval_time: 12m }
      - alertname: WeirScanOverdue
        eval_time: 18m
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations:
              summary: "A scan has not fired after 18m 0s. `weir status` says what it lacks, and `weir tasks` what runs."
      - { alertname: WeirScanOverdue, eval_time: 25m }
