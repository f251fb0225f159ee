# For promtool test rules. Each rule has a case that fires and one that must not.
rule_files:
  - ../../../deploy/alerts.yml
evaluation_interval: 15s

tests:
  - name: a view that stays stale pages, across a change of leader; a failover does not
    interval: 15s
    input_series:
      - {series: 'rootfence_view_current{group="mail.0", instance="a"}', values: 1 0 stale}
      - {series: 'rootfence_view_current{group="mail.0", instance="b"}', values: _ _ 0 0}
      - {series: 'rootfence_view_current{group="jobs.0", instance="a"}', values: 1 1 0 1}
    alert_rule_test:
      - {eval_time: 15s, alertname: RootfenceViewStale}
      - eval_time: 30s
        alertname: RootfenceViewStale
        exp_alerts:
          - exp_labels: {severity: critical, group: mail.0}
            exp_annotations: {summary: "mail.0 has no current view of the authority, and refuses every effect."}

  - name: an archive that is a minute behind warns; one that catches up does not
    interval: 15s
    input_series:
      - {series: 'rootfence_archive_lag_seconds{group="mail.0", instance="a"}', values: 0+15x6}
      - {series: 'rootfence_archive_lag_seconds{group="jobs.0", instance="a"}', values: 0 15 30 0 0 0 0}
    alert_rule_test:
      - {eval_time: 1m, alertname: RootfenceArchiveBehind}
      - eval_time: 90s
        alertname: RootfenceArchiveBehind
        exp_alerts:
          - exp_labels: {severity: warning, group: mail.0}
            exp_annotations: {summary: "mail.0 cannot archive, so its disks fill and a restore would lack its history."}

  - name: a view that is often old warns; one old sample does not
    interval: 15s
    input_series:
      - {series: 'rootfence_view_age_seconds{group="mail.0", instance="a"}', values: 0.1x20 2x40}
      - {series: 'rootfence_view_age_seconds{group="jobs.0", instance="a"}', values: 0.1x28 2.9 0.1x30}
    alert_rule_test:
      - {eval_time: 8m, alertname: RootfenceViewAging}
      - eval_time: 12m
        alertname: RootfenceViewAging
        exp_alerts:
          - exp_labels: {severity: warning, group: mail.0}
            exp_annotations: {summary: "The view of mail.0 is often 2s old."}

  - name: permits that stay overdue or grow old warn; those that a resolver takes do not
    interval: 15s
    input_series:
      - {series: 'rootfence_overdue_permits{group="mail.0", instance="a"}', values: 0 1x30}
      - {series: 'rootfence_oldest_permit_seconds{group="mail.0", instance="a"}', values: 0+15x30}
      - {series: 'rootfence_overdue_permits{group="jobs.0", instance="a"}', values: 0 0 0 0 4 4 0x20}
      - {series: 'rootfence_oldest_permit_seconds{group="jobs.0", instance="a"}', values: 25x30}
    alert_rule_test:
      - eval_time: 75s
        alertname: RootfencePermitOverdue
        exp_alerts:
          - exp_labels: {severity: warning, group: mail.0}
            exp_annotations: {summary: "mail.0 has permits whose holders are silent. A revoke would wait for them."}
      - {eval_time: 5m, alertname: RootfencePermitOld}
      - eval_time: 6m
        alertname: RootfencePermitOld
        exp_alerts:
          - exp_labels: {severity: warning, group: mail.0}
            exp_annotations: {summary: "A permit at mail.0 has been open for 6m 0s."}

  - name: a revoke that waits pages; a steady stream of quick ones does not
    interval: 15s
    input_series:
      - {series: 'rootfence_oldest_pending_revoke_seconds{group="authority.0", instance="a"}', values: 0+15x4 0}
      - {series: 'rootfence_oldest_pending_revoke_seconds{group="authority.1", instance="a"}', values: 0.02x6}
    alert_rule_test:
      - {eval_time: 30s, alertname: RootfenceRevokePending}
      - eval_time: 45s
        alertname: RootfenceRevokePending
        exp_alerts:
          - exp_labels: {severity: critical, group: authority.0}
            exp_annotations: {summary: "A revoke at authority.0 has waited 45s for its acknowledgement."}
      - {eval_time: 75s, alertname: RootfenceRevokePending}

  - name: runway is counted to the reserve, and only for a disk that fills
    interval: 1m
    input_series:
      - {series: 'rootfence_disk_available_bytes{instance="days"}', values: 100000000000-40000000x120}
      - {series: 'rootfence_disk_reserve_bytes{instance="days"}', values: 536870912x120}
      - {series: 'rootfence_disk_available_bytes{instance="reserve"}', values: 800000000-1000000x120}
      - {series: 'rootfence_disk_reserve_bytes{instance="reserve"}', values: 536870912x120}
      - {series: 'rootfence_disk_available_bytes{instance="months"}', values: 100000000000-1000000x120}
      - {series: 'rootfence_disk_reserve_bytes{instance="months"}', values: 536870912x120}
      - {series: 'rootfence_disk_available_bytes{instance="still"}', values: 1000000000x120}
      - {series: 'rootfence_disk_reserve_bytes{instance="still"}', values: 536870912x120}
      - {series: 'rootfence_disk_available_bytes{instance="freed"}', values: 1000000000+1000000x120}
      - {series: 'rootfence_disk_reserve_bytes{instance="freed"}', values: 536870912x120}
    alert_rule_test:
      - {eval_time: 30m, alertname: RootfenceDiskRunway}
      - eval_time: 90m
        alertname: RootfenceDiskRunway
        exp_alerts:
          - exp_labels: {severity: warning, instance: days}
            exp_annotations: {summary: "The disk of days will be full within three days."}
          - exp_labels: {severity: warning, instance: reserve}
            exp_annotations: {summary: "The disk of reserve will be full within three days."}
      - eval_time: 90m
        alertname: RootfenceDiskRunwayShort
        exp_alerts:
          - exp_labels: {severity: critical, instance: reserve}
            exp_annotations: {summary: "The disk of reserve will be full within four hours."}

  - name: a node that is low on disk pages once, however many groups it holds
    interval: 15s
    input_series:
      - {series: 'rootfence_replica_low_on_disk{group="mail.0", service="mail", instance="a"}', values: 0 1}
      - {series: 'rootfence_replica_low_on_disk{group="jobs.0", service="jobs", instance="a"}', values: 0 1}
      - {series: 'rootfence_replica_low_on_disk{group="mail.0", service="mail", instance="b"}', values: 0 0}
    alert_rule_test:
      - eval_time: 15s
        alertname: RootfenceDiskLow
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: "a is low on disk, so its groups refuse new effects and spawns."}

  - name: a group with no leader, or one that gives no gauges, pages; an election does not
    interval: 15s
    input_series:
      - {series: 'rootfence_replica_leader{group="control", instance="a"}', values: 1 0 0 0}
      - {series: 'rootfence_replica_leader{group="mail.0", instance="a"}', values: 1 1 1 1}
      - {series: 'rootfence_view_current{group="mail.0", instance="a"}', values: 1 stale}
      - {series: 'rootfence_replica_leader{group="authority.0", instance="a"}', values: 1 0 0 0}
      - {series: 'rootfence_replica_leader{group="authority.0", instance="b"}', values: 0 0 1 1}
      - {series: 'rootfence_live_roots{group="authority.0", instance="b"}', values: _ _ 7 7}
    alert_rule_test:
      - {eval_time: 30s, alertname: RootfenceGroupLeaderless}
      - eval_time: 45s
        alertname: RootfenceGroupLeaderless
        exp_alerts:
          - exp_labels: {severity: critical, group: control}
            exp_annotations: {summary: "No leader of control answers."}
          - exp_labels: {severity: critical, group: mail.0}
            exp_annotations: {summary: "No leader of mail.0 answers."}

  - name: damage in the archive pages, across a change of leader, until it is mended
    interval: 1m
    input_series:
      - {series: 'rootfence_archive_damaged_objects{instance="a"}', values: 0 2 2 2 stale}
      - {series: 'rootfence_archive_damaged_objects{instance="b"}', values: _ _ _ _ 2 2 2 2 0}
    alert_rule_test:
      - {eval_time: 4m, alertname: RootfenceArchiveDamaged}
      - eval_time: 7m
        alertname: RootfenceArchiveDamaged
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "The archive has lost or damaged objects. Put them back while a backup still has them."}
      - {eval_time: 8m, alertname: RootfenceArchiveDamaged}

  - name: a scrub that is two weeks old warns
    interval: 1m
    input_series:
      - {series: 'rootfence_archive_scrub_age_seconds{instance="a"}', values: 1209500+60x4}
    alert_rule_test:
      - {eval_time: 1m, alertname: RootfenceScrubLate}
      - eval_time: 3m
        alertname: RootfenceScrubLate
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "The archive has not been read through for two weeks, so decay may go unseen."}

  - name: a store that has decayed warns, although it is repaired
    interval: 1m
    input_series:
      - {series: 'rootfence_store_decayed_total{instance="a"}', values: 0 0 1 1}
      - {series: 'rootfence_store_decayed_total{instance="b"}', values: 0x3}
    alert_rule_test:
      - eval_time: 3m
        alertname: RootfenceStoreDecayed
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "The disk of a has damaged a store within the last day."}

  - name: a port that stays short warns; a burst does not
    interval: 15s
    input_series:
      - {series: 'rootfence_port_short{instance="a", port="client", resource="connections"}', values: 1x8}
      - {series: 'rootfence_port_short{instance="b", port="client", resource="memory"}', values: 0x5 1 1 1}
    alert_rule_test:
      - eval_time: 2m
        alertname: RootfencePortShort
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, port: client, resource: connections}
            exp_annotations: {summary: "a is short of connections on its client port."}

  - name: a node that stays down pages; a restart does not
    interval: 1m
    input_series:
      - {series: 'up{job="rootfence", instance="a"}', values: 1 0 0 0 0 0 0}
      - {series: 'up{job="rootfence", instance="b"}', values: 1 1 1 0 1 1 1}
      - {series: 'up{job="other", instance="c"}', values: 0x6}
    alert_rule_test:
      - eval_time: 3m
        alertname: RootfenceNodeDown
        exp_alerts:
          - exp_labels: {severity: critical, job: rootfence, instance: a}
            exp_annotations: {summary: "a does not answer. Restart no other member of its groups."}
      - {eval_time: 6m, alertname: RootfenceNotScraped}

  - name: a job of another name is noticed
    interval: 1m
    input_series:
      - {series: 'up{job="fence", instance="a"}', values: 1x6}
    alert_rule_test:
      - eval_time: 6m
        alertname: RootfenceNotScraped
        exp_alerts:
          - exp_labels: {severity: critical, job: rootfence}
            exp_annotations: {summary: "Prometheus has no target in the job rootfence."}
