"""Benchmarks of the transfer scheduler. Run `python -m benchmarks.transfers --help`."""
