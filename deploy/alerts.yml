# Example Prometheus alerts. `severity: page` wakes someone, `ticket` can wait for the morning, and `info` for longer.
# Kestrel decides what is a problem, and `kestrel status` shows the details. These rules say only how long one may last.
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
      - alert: UrgentProblem
        expr: max by (kind, runbook) (kestrel_problems{severity="urgent"}) > 0
        for: 5m
        labels: {severity: page}
        annotations: &problem {summary: "{{ $labels.kind }}: {{ $value }}. See kestrel status.", runbook: "{{ $labels.runbook }}"}
      - alert: Problem
        expr: max by (kind, runbook) (kestrel_problems{severity="warning", kind!~"rules_stuck|deletion_paused"}) > 0
        for: 30m
        labels: {severity: ticket}
        annotations: *problem
      - alert: LastingProblem  # These two are ordinary for a while.
        expr: max by (kind, runbook) (kestrel_problems{kind=~"rules_stuck|deletion_paused"}) > 0
        for: 6h
        labels: {severity: ticket}
        annotations: *problem
      - alert: Notice
        expr: max by (kind, runbook) (kestrel_problems{severity="notice"}) > 0
        for: 1h
        labels: {severity: info}
        annotations: *problem
      - alert: MoreFilesLost  # An old loss that is still firing must not hide a new one.
        expr: max(kestrel_problems{kind="files_lost"}) > max(kestrel_problems{kind="files_lost"} offset 30m)
        for: 5m
        labels: {severity: page}
        annotations: {summary: More files have no good copy., runbook: files-are-lost}
      - alert: CallsFail
        expr: >
          sum(max by (route, status) (rate(kestrel_api_calls_total{status=~"5..|499"}[5m])))
          > 0.01 * sum(max by (route, status) (rate(kestrel_api_calls_total[5m])))
        for: 10m
        labels: {severity: page}
        annotations: {summary: Over 1% of calls are refused as busy or given up or fail., runbook: calls-fail-or-are-slow}
      - alert: OwnErrors
        expr: max by (route) (increase(kestrel_api_calls_total{status="500"}[1h])) > 0
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.route }} meets errors of Kestrel's own.", runbook: calls-fail-or-are-slow}
      - alert: SlowLookUps
        expr: >
          histogram_quantile(0.99, max by (le) (rate(kestrel_api_call_seconds_bucket{route="POST /replicas/list"}[5m]))) > 0.5
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: Over 1% of look-ups take half a second., runbook: calls-fail-or-are-slow}
