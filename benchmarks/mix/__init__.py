"""The experiment's daily mix, K times over. docs/performance/mix.md gives the method."""
