"""The parts of Kestrel that need nothing but the catalogue."""

ROLES = {
    "api": "kestrel.api.server",
    **{name: f"kestrel.daemons.{name}" for name in ("evaluator", "mover", "verifier", "expirer", "reaper", "auditor")},
}
