"""The cluster's measures, for the status, the dashboard and the metrics."""
