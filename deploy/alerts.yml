# Prometheus alert rules for rootfence. docs/monitoring.md says what to do about each.
#
# They expect the nodes under the job "rootfence". A group's gauges come only from its leader, so they are
# taken without `instance`: a change of leader then neither restarts an alert's clock nor raises it twice.
groups:
  - name: rootfence
    rules:
      - alert: RootfenceViewStale
        expr: min without (instance) (rootfence_view_current) == 0
        for: 15s
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.group }} has no current view of the authority, and refuses every effect."

      - alert: RootfenceViewAging
        # Half of the default lease. One old sample is a failover; a tenth of them is a trend.
        expr: quantile_over_time(0.9, (max without (instance) (rootfence_view_age_seconds))[5m:15s]) > 1.5
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "The view of {{ $labels.group }} is often {{ $value | humanizeDuration }} old."

      - alert: RootfencePermitOverdue
        expr: max without (instance) (rootfence_overdue_permits) > 0
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.group }} has permits whose holders are silent. A revoke would wait for them."

      - alert: RootfencePermitOld
        expr: max without (instance) (rootfence_oldest_permit_seconds) > 300
        labels:
          severity: warning
        annotations:
          summary: "A permit at {{ $labels.group }} has been open for {{ $value | humanizeDuration }}."

      - alert: RootfenceRevokePending
        # By age, since a busy cluster always has some revoke under way.
        expr: max without (instance) (rootfence_oldest_pending_revoke_seconds) > 30
        labels:
          severity: critical
        annotations:
          summary: "A revoke at {{ $labels.group }} has waited {{ $value | humanizeDuration }} for its acknowledgement."

      # The seconds until a node refuses new work, which is at its reserve, if its disk goes on filling as in the last hour.
      - record: instance:rootfence_disk_runway:seconds
        expr: clamp_min(rootfence_disk_available_bytes - rootfence_disk_reserve_bytes, 0) / (-deriv(rootfence_disk_available_bytes[1h]) > 0)

      - alert: RootfenceDiskRunway
        expr: instance:rootfence_disk_runway:seconds < 3 * 86400
        for: 1h
        labels:
          severity: warning
        annotations:
          summary: "The disk of {{ $labels.instance }} will be full within three days."

      - alert: RootfenceDiskRunwayShort
        expr: instance:rootfence_disk_runway:seconds < 4 * 3600
        for: 10m
        labels:
          severity: critical
        annotations:
          summary: "The disk of {{ $labels.instance }} will be full within four hours."

      - alert: RootfenceDiskLow
        expr: max without (group, service) (rootfence_replica_low_on_disk) == 1
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.instance }} is low on disk, so its groups refuse new effects and spawns."

      - alert: RootfenceArchiveBehind
        expr: max without (instance) (rootfence_archive_lag_seconds) > 60
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.group }} cannot archive, so its disks fill and a restore would lack its history."

      - alert: RootfenceArchiveDamaged
        expr: max without (instance) (rootfence_archive_damaged_objects) > 0
        for: 5m
        labels:
          severity: critical
        annotations:
          summary: "The archive has lost or damaged objects. Put them back while a backup still has them."

      - alert: RootfenceScrubLate
        expr: min without (instance) (rootfence_archive_scrub_age_seconds) > 14 * 86400
        labels:
          severity: warning
        annotations:
          summary: "The archive has not been read through for two weeks, so decay may go unseen."

      - alert: RootfenceStoreDecayed
        expr: increase(rootfence_store_decayed_total[1d]) > 0
        labels:
          severity: warning
        annotations:
          summary: "The disk of {{ $labels.instance }} has damaged a store within the last day."

      - alert: RootfencePortShort
        expr: rootfence_port_short == 1
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} is short of {{ $labels.resource }} on its {{ $labels.port }} port."

      # The rules above fall silent with the leader that feeds them. These three notice that.
      - alert: RootfenceGroupLeaderless
        expr: |
          max without (instance) (rootfence_replica_leader) == 0
          or max without (instance) (rootfence_replica_leader{group!="control"})
            unless max without (instance) (rootfence_view_current or rootfence_live_roots)
        for: 30s
        labels:
          severity: critical
        annotations:
          summary: "No leader of {{ $labels.group }} answers."

      - alert: RootfenceNodeDown
        expr: up{job="rootfence"} == 0
        for: 2m
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.instance }} does not answer. Restart no other member of its groups."

      - alert: RootfenceNotScraped
        expr: absent(up{job="rootfence"})
        for: 5m
        labels:
          severity: critical
        annotations:
          summary: "Prometheus has no target in the job rootfence."
