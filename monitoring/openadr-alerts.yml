# For deployments that run `rubicell openadr`. Scrape each instance's `metrics_listen` address.
groups:
  - name: rubicell-openadr
    rules:
      - alert: RubicellOpenAdrRefusal
        expr: max by (target) (rubicell_openadr_refusals) > 0
        labels:
          severity: critical
        annotations:
          summary: "An OpenADR event for {{ $labels.target }} is not followed"
          runbook: docs/openadr.md#refusals
      - alert: RubicellOpenAdrStale
        expr: min by (target) (rubicell_openadr_sync_age_seconds) > 120 or absent(rubicell_openadr_sync_age_seconds)
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: "No instance has handled the OpenADR events of a target without an error for 2 minutes"
          runbook: docs/openadr.md#failures
