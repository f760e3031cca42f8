# Example Prometheus alerts. `severity: page` wakes someone, and `ticket` can wait for the morning.
# Each `runbook` is a heading in docs/runbooks.md. Every API address gives the whole cluster's figures, hence the `max`.
groups:
  - name: kestrel
    rules:
      - alert: KestrelUnreachable
        expr: absent(kestrel_catalogue_up)
        for: 2m
        labels: {severity: page}
        annotations: {summary: No API process answers., runbook: nothing-answers}
      - alert: CatalogueDown
        expr: max(kestrel_catalogue_up) == 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: The catalogue cannot commit., runbook: nothing-answers}
      - alert: StandbyLost
        expr: max(kestrel_catalogue_standbys) < max(max_over_time(kestrel_catalogue_standbys[1d]))
        for: 10m
        labels: {severity: page}
        annotations: {summary: The catalogue has fewer standbys than it had., runbook: nothing-answers}
      - alert: PartMissing
        expr: max by (role) (kestrel_processes) == 0
        for: 5m
        labels: {severity: page}
        annotations: {summary: "No {{ $labels.role }} is running.", runbook: a-queue-grows}
      - alert: FilesLost
        expr: max(kestrel_files_lost) > max(kestrel_files_lost offset 30m)
        for: 5m
        labels: {severity: page}
        annotations: {summary: More files have no good copy., runbook: files-are-lost}
      - alert: StoreSick
        expr: max by (store) (kestrel_store_sick) == 1 unless max by (store) (kestrel_store_downtime) == 1
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.store }} is failing.", runbook: a-store-is-sick}
      - alert: StoreNearlyFull
        expr: max by (store) (kestrel_store_used_bytes / kestrel_store_capacity_bytes) > 0.95
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.store }} is over 95% full.", runbook: a-store-is-full}
      - alert: RulesStuck
        expr: max(kestrel_rules_stuck) > 0
        for: 6h
        labels: {severity: ticket}
        annotations: {summary: Some rules have been stuck for hours., runbook: a-rule-is-stuck}
      - alert: EvaluationBehind
        expr: max(kestrel_queue_oldest_seconds{queue="evaluate"}) > 600
        for: 10m
        labels: {severity: page}
        annotations: {summary: New rules and files are not getting their locks., runbook: a-queue-grows}
      - alert: QueueOld
        expr: max by (queue) (kestrel_queue_oldest_seconds{queue!="evaluate"}) > 86400
        for: 1h
        labels: {severity: ticket}
        annotations: {summary: "Work in the queue {{ $labels.queue }} is a day old.", runbook: a-queue-grows}
      - alert: DeletionLeftPaused
        expr: max(kestrel_deletion_paused) == 1
        for: 24h
        labels: {severity: ticket}
        annotations: {summary: Deletion has been paused for a day., runbook: data-is-being-deleted-by-mistake}
      - alert: DarkFilesHeld
        expr: max by (store) (kestrel_store_dark_files_held) > 0
        labels: {severity: ticket}
        annotations: {summary: "Dark files at {{ $labels.store }} wait for a decision.", runbook: dark-files-wait}
      - alert: AuditOverdue
        expr: time() - max by (store) (kestrel_store_last_audit_timestamp_seconds) > 21 * 86400
        labels: {severity: ticket}
        annotations: {summary: "No dump of {{ $labels.store }} was judged for three weeks.", runbook: dark-files-wait}
      - alert: TransactionStuck
        expr: max(kestrel_catalogue_oldest_transaction_seconds) > 7200 or max(kestrel_catalogue_xid_age) > 1e9
        labels: {severity: page}
        annotations: {summary: Vacuum is being held back., runbook: the-event-feed-stops}
