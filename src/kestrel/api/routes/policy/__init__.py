"""Rules, subscriptions and erasure."""
