# Prometheus alerts for a cluster started with --metrics and scraped as job "weir".
# Three nodes report the cluster's own figures, hence max().
groups:
  - name: weir
    rules:
      - alert: WeirFilesLost
        expr: max(weir_cluster_lost_files) > 0
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} committed files have no copy on a running node. `weir status` names them."

      - alert: WeirCatalogSilent
        expr: max(weir_cluster_catalog_answers) == 0 or absent(weir_cluster_catalog_answers)
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "A part of the catalog has no quorum, so programs wait. Start the nodes that are down."

      - alert: WeirWritersStalled
        expr: weir_stalled_writers > 0
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "Writers on {{ $labels.instance }} wait for room. `weir status` says which."

      - alert: WeirNightStuck
        expr: max(weir_cluster_night_stuck) > 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "The night cannot go on by itself. `weir status` says why."

      # Set this to a few times the length of a scan.
      - alert: WeirScanOverdue
        expr: max(weir_cluster_oldest_unfired_seconds) > 900
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "A scan has not fired after {{ $value | humanizeDuration }}. `weir status` says what it lacks, and `weir tasks` what runs."

      - alert: WeirNodeOut
        expr: up{job="weir"} == 0 or weir_serving == 0
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} is not a member of the cluster."

      - alert: WeirNodeSlow
        expr: avg_over_time(weir_slow[10m]) > 0.5
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} keeps falling behind its peers. `weir status` names the step."

      - alert: WeirSecondCopiesMissing
        expr: max(weir_cluster_under_replicated_files) > 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $value }} files have had one copy for ten minutes."

      - alert: WeirFilesFailed
        expr: max(weir_cluster_files{state="failed"}) > 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $value }} failed files have not been written again. `weir why PATH` gives each cause."

      - alert: WeirScansShort
        expr: max(delta(weir_cluster_short_scans[15m])) > 0
        labels: { severity: ticket }
        annotations:
          summary: "Scans have fired short. `weir progress --troubled` says what each lacks."

      - alert: WeirScansLate
        expr: max(weir_cluster_recent_late_scans) > 3
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $value }} of the last 32 scans were late. `weir progress --troubled` says where the time went."

      - alert: WeirSpillFilling
        expr: weir_spill_limit_bytes > 0 and predict_linear(weir_spill_bytes[10m], 1800) > weir_spill_limit_bytes
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The spill of {{ $labels.instance }} will be full in half an hour."

      - alert: WeirDiskFault
        expr: weir_disk_problems > 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} cannot write to its disk or to save_to. `weir status` has the error."
