groups:
  - name: rubicell
    rules:
      - alert: RubicellNodeDown
        expr: up{job="rubicell"} == 0
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} does not answer"
          runbook: docs/monitoring.md#runbook
      - alert: RubicellJournalWithoutLeader
        expr: rubicell_journal_has_leader == 0
        for: 30s
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.instance }} has no leader"
          runbook: docs/monitoring.md#runbook
      - alert: RubicellReplicaRecovering
        expr: rubicell_journal_is_recovering == 1
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} is still recovering"
          runbook: docs/monitoring.md#runbook
      - alert: RubicellSlowHost
        expr: rubicell_link_slow == 1
        for: 15s
        labels:
          severity: warning
        annotations:
          summary: "The host of {{ $labels.instance }} is slow"
          runbook: docs/monitoring.md#runbook
      - alert: RubicellReplicaUnreachable
        expr: rubicell_link_is_unreachable * on (replica) group_left () max by (replica) (rubicell_journal_replica) == 1
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} cannot reach {{ $labels.replica }}, which is running"
          runbook: docs/monitoring.md#runbook
      - alert: RubicellReplicaLagging
        expr: rubicell_journal_is_lagging * rubicell_journal_has_leader == 1
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} does not keep up with its journal"
          runbook: docs/monitoring.md#runbook
      - alert: RubicellFrequentElections
        expr: changes(rubicell_journal_term[15m]) > 4
        labels:
          severity: warning
        annotations:
          summary: "The journal of {{ $labels.instance }} keeps changing its leader"
          runbook: docs/monitoring.md#runbook
      - alert: RubicellSlowAcknowledgements
        expr: sum(increase(rubicell_api_acknowledgement_seconds_count[5m])) - sum(increase(rubicell_api_acknowledgement_seconds_bucket{le="0.5"}[5m])) > 0.5
        labels:
          severity: critical
        annotations:
          summary: "An acknowledgement took more than 500 ms"
          runbook: docs/monitoring.md#runbook
      - alert: RubicellInstructionsNotJournaled
        expr: sum by (reason) (increase(rubicell_api_instructions_total{reason=~"no_quorum|overloaded|pending"}[5m])) > 0
        labels:
          severity: critical
        annotations:
          summary: "Instructions were answered with {{ $labels.reason }}"
          runbook: docs/monitoring.md#runbook
      - alert: RubicellInstructionUnsent
        expr: time() - max(rubicell_dispatch_last_unsent_timestamp_seconds) < 900
        labels:
          severity: critical
        annotations:
          summary: "An accepted instruction ended without reaching any battery"
          runbook: docs/monitoring.md#runbook
      - alert: RubicellGatewayWithoutGrant
        expr: rubicell_gateway_has_grant == 0
        for: 15s
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.instance }} cannot send setpoints"
          runbook: docs/monitoring.md#runbook
      - alert: RubicellGatewaySaturated
        expr: avg_over_time(rubicell_gateway_is_saturated[2m]) > 0.25
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} has no spare CPU time, and takes no new connection"
          runbook: docs/monitoring.md#runbook
      - alert: RubicellReadingsNotCommitted
        expr: rubicell_gateway_stalled_shards > 0 or (rubicell_gateway_readings_pending > 0 and rate(rubicell_gateway_readings_committed_total[2m]) == 0)
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.instance }} commits no readings to at least one shard"
          runbook: docs/monitoring.md#runbook
      - alert: RubicellBatteriesNotEnrolled
        expr: sum(rate(rubicell_gateway_messages_not_enrolled_total[5m])) > 0 or max(rubicell_metering_quarantined_readings) > 0
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "A hub has sent readings of batteries that are not enrolled to it"
          runbook: docs/monitoring.md#runbook
      - alert: RubicellClockWrong
        expr: abs(rubicell_journal_clock_offset_seconds) > 1 or delta(rubicell_journal_clock_steps[15m]) > 0
        for: 30s
        labels:
          severity: warning
        annotations:
          summary: "The clock of {{ $labels.instance }} has stepped or differs from journal time"
          runbook: docs/monitoring.md#runbook
      - alert: RubicellBatteryClocksWrong
        expr: sum(rate(rubicell_gateway_readings_skewed_total[2m])) > 0
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "Some batteries label their readings over 30 s early or late"
          runbook: docs/monitoring.md#runbook
      - alert: RubicellSealWithoutShard
        expr: max(rubicell_dispatch_seal_missing_shards) > 0
        for: 30s
        labels:
          severity: warning
        annotations:
          summary: "A seal is waiting for a metering shard, or went without it"
          runbook: docs/monitoring.md#runbook
      - alert: RubicellPeriodNotSealed
        expr: time() - (max(rubicell_dispatch_sealed_until_timestamp_seconds) or vector(0)) > 2100
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: "No period has been sealed for over 35 minutes"
          runbook: docs/monitoring.md#runbook
      - alert: RubicellStatementLate
        expr: max(rubicell_dispatch_last_seal_number) > (max(rubicell_settler_complete_seal) or vector(0))
        for: 10m
        labels:
          severity: critical
        annotations:
          summary: "A sealed period has no published statement"
          runbook: docs/monitoring.md#runbook
      - alert: RubicellSettlersDisagree
        expr: rubicell_settler_disagreeing_peers > 0
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.instance }} computed another result than a peer"
          runbook: docs/monitoring.md#runbook
      - alert: RubicellSettlerFailing
        expr: rubicell_settler_replay_failing + rubicell_settler_keys_failing + rubicell_settler_report_failing + rubicell_settler_prefetch_failing + rubicell_settler_measurements_failing > 0
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} cannot replay, sign, report or copy files"
          runbook: docs/monitoring.md#runbook
      - alert: RubicellArchiveFailing
        expr: rubicell_settler_archive_failing + rubicell_settler_restrictions_failing + rubicell_settler_snapshots_failing + rubicell_settler_scrub_failing > 0
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} cannot write or check the archive"
          runbook: docs/monitoring.md#runbook
      - alert: RubicellArchiveBehind
        expr: rubicell_settler_complete_seal - rubicell_settler_archived_seal > 1
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} has published seals that it has not archived"
          runbook: docs/monitoring.md#runbook
      - alert: RubicellArchiveRepaired
        expr: delta(rubicell_settler_archive_repaired_files[1h]) > 0
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} repaired a missing or damaged object in the archive"
          runbook: docs/monitoring.md#runbook
      - alert: RubicellArchiveDataLost
        expr: rubicell_settler_archive_lost_files > 0
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.instance }} cannot repair a missing or damaged object in the archive"
          runbook: docs/monitoring.md#runbook
      - alert: RubicellCorrectionFailing
        expr: rubicell_settler_corrections_failing == 1
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} cannot compute a correction"
          runbook: docs/monitoring.md#runbook
      - alert: RubicellCorrectionPending
        expr: rubicell_settler_pending_corrections > 0
        for: 30m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} has had unpublished corrections for half an hour"
          runbook: docs/monitoring.md#runbook
      - alert: RubicellRegionShort
        expr: abs(rubicell_region_power_watts{kind="shortfall"}) > ignoring (kind) 0.02 * abs(rubicell_region_power_watts{kind="instructed"})
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: "Region {{ $labels.region }} delivers over 2% less than it was instructed"
          runbook: docs/monitoring.md#runbook
      - alert: RubicellRegionUnavailable
        expr: sum by (region) (rubicell_region_batteries{state="available"}) < 0.9 * sum by (region) (rubicell_region_batteries{state!="excluded"})
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "Under 90% of the batteries of region {{ $labels.region }} are available"
          runbook: docs/monitoring.md#runbook
      - alert: RubicellDiskFilling
        expr: disk_free_bytes{job="rubicell"} / disk_total_bytes < 0.15
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} has under 15% of its disk free"
          runbook: docs/monitoring.md#runbook
      - alert: RubicellCertificateExpiring
        expr: rubicell_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels:
          severity: warning
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days"
          runbook: docs/monitoring.md#runbook
