"""What tests and benchmarks share: real servers and clusters."""
