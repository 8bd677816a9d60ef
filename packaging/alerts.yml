# Prometheus alert rules for Ronde. They expect one scrape job named "ronde" (docs/operate/monitoring.md).
# Rules about the state of a cell take its name from ronde_node_info. A single cluster has no such label.
groups:
  - name: ronde
    rules:
      - alert: RondeNodeDown
        expr: up{job="ronde"} == 0 or ronde_has_lease == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is down or cut off. Its calls have moved."
      - alert: RondeAllNodesDown
        expr: >-
          count by (cell) (last_over_time(ronde_node_info[1d]) and on (job, instance) up)
          unless count by (cell) (ronde_node_info and on (job, instance) ronde_has_lease == 1)
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ with $labels.cell }}Cell {{ . }}: {{ end }}Every node is down or cut off."
      - alert: RondeDirectoryUnreachable
        expr: >-
          sum by (cell) (rate(ronde_directory_errors_total[3m]) * on (job, instance) group_left (cell) ronde_node_info)
          / sum by (cell) (rate(ronde_directory_transactions_total[3m]) * on (job, instance) group_left (cell) ronde_node_info) > 0.5
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ with $labels.cell }}Cell {{ . }}: {{ end }}The directory does not answer. Only calls with a regional ID can start, and no cell is taken over."
      - alert: RondeControlHostsUnreachable
        expr: avg by (cell) (ronde_reaches_monitors * on (job, instance) group_left (cell) ronde_node_info) < 0.5
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ with $labels.cell }}Cell {{ . }}: {{ end }}Most nodes reach no majority of the monitors. New encodes are refused, and none fails over."
      - alert: RondeEtcdUnreachable
        expr: avg by (cell) (ronde_reaches_etcd * on (job, instance) group_left (cell) ronde_node_info) < 0.5
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ with $labels.cell }}Cell {{ . }}: {{ end }}etcd answers less than half of the nodes. No recording starts, and no encode fails over."
      - alert: RondeNodeDetached
        expr: ronde_is_detached == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot reach etcd, and takes no new work."
      - alert: RondeEtcdFull
        expr: sum by (cell) (increase(ronde_metadata_out_of_space_errors_total[5m]) * on (job, instance) group_left (cell) ronde_node_info) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ with $labels.cell }}Cell {{ . }}: {{ end }}etcd has reached its quota. Nodes cannot register, and no encode or recording starts."
      - alert: RondeNodeRevoked
        expr: increase(ronde_membership_self_revocations_total[10m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} was declared failed while it ran. Check its CPU and network."
      - alert: RondeEncoderSlotsLow
        expr: >-
          sum by (cell) (ronde_encoder_slots_used * on (job, instance) group_left (cell) ronde_node_info)
          / sum by (cell) (ronde_encoder_slots * on (job, instance) group_left (cell) ronde_node_info) > 0.85
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ with $labels.cell }}Cell {{ . }}: {{ end }}Over 85% of the encoder slots are in use. Add nodes."
      - alert: RondeRenditionsRefused
        expr: sum(ronde_refused_renditions) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} encodes are refused, so rooms, phones or recordings lack video."
      - alert: RondeNodeOverloaded
        expr: rate(ronde_encoding_pictures_skipped_total[2m]) > 1 or rate(ronde_udp_receive_overflows_total[2m]) > 1
        for: 3m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} drops pictures or packets. Lower its encoder_slots, or add nodes."
      - alert: RondeRecordingsNotSaved
        expr: sum(ronde_unsaved_recordings) > 0
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} active recordings are not being saved."
      - alert: RondeClientsRefused
        expr: sum(rate(ronde_overload_refused_new_calls_total[5m])) + sum(rate(ronde_overload_refused_joins_total[5m])) > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: The cluster is at its admission limit, and refuses calls. Add nodes.
      - alert: RondeVideoShed
        expr: ronde_shedding_depth > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} lacks the capacity for its clients, and sends them less video."
      - alert: RondeRecordingCatalogIncomplete
        expr: max by (cell) (ronde_is_recording_catalog_complete * on (job, instance) group_left (cell) ronde_node_info) == 0
        labels: { severity: critical }
        annotations:
          summary: '{{ with $labels.cell }}Cell {{ . }}: {{ end }}etcd was restored. Recordings are unavailable until "ronde cluster restore" has completed.'
      - alert: RondeRecordingsDegraded
        expr: sum(ronde_degraded_recordings) > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: Repair cannot restore three copies of some recordings. It needs etcd and three nodes with free space.
      - alert: RondeRecordingFramesDropped
        expr: increase(ronde_recording_frames_dropped_total[10m]) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} could not save frames, so a recording has a gap."
      - alert: RondeUploadsDelayed
        expr: sum(ronde_pending_uploads) > 0 and sum(rate(ronde_recording_upload_failures_total[10m])) > 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: Uploads to object storage fail. The recordings stay on the nodes' disks meanwhile.
      - alert: RondeDeletionsDelayed
        expr: sum(rate(ronde_recording_object_deletion_failures_total[10m])) > 0 or sum(rate(ronde_recording_sweep_failures_total[10m])) > 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: Deleted or expired recordings are not removed.
      - alert: RondeDiskErrors
        expr: increase(ronde_recording_disk_write_errors_total[10m]) > 0 or increase(ronde_recording_corrupt_reads_total[10m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "The disk of {{ $labels.instance }} is full or failing."
      - alert: RondeWebhooksDelayed
        expr: sum(ronde_pending_webhook_events) > 0 and sum(rate(ronde_webhook_failed_requests_total[5m])) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The webhook receiver fails. Events are kept for 24 hours.
      - alert: RondeWebhooksLost
        expr: increase(ronde_webhook_events_lost_total[10m]) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} discarded webhook events."
