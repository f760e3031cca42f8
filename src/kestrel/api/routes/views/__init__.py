"""The service itself: status, events, metrics and the dashboard."""
