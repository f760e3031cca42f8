"""Takes over from a running Rucio: reads it through its API, and tells Kestrel through its own."""
