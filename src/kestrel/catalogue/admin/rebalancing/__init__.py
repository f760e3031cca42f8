"""Moves whole datasets off a store: `survey` reads, `choosing` plans, `starting` writes, and `reports` follows."""
