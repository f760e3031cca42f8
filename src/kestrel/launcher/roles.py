"""The parts of Kestrel that need nothing but the catalogue."""

from kestrel.model import node

ROLES = {role: "kestrel.api.server" if role == "api" else f"kestrel.daemons.{role}" for role in node.ROLES}
