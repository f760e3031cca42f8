"""How Rucio spells values."""

from datetime import UTC, datetime
from email.utils import format_datetime


def rucio_date(moment: datetime | None) -> str | None:
    return None if moment is None else format_datetime(moment.astimezone(UTC)).replace("+0000", "UTC")


def rucio_value(text: str) -> str | bool:
    """An attribute's value. Kestrel keeps all as text."""
    return {"true": True, "false": False}.get(text.lower(), text)
