"""Kestrel's side of the comparison with Rucio. docs/performance/rucio.md gives the method and both sides' figures."""
