"""Durations, sizes and other values as people write them."""

import re
from contextlib import suppress
from datetime import datetime, timedelta
from decimal import Decimal
from ipaddress import IPv4Network, IPv6Network, ip_network

from kestrel.model.errors import InvalidObject

Network = IPv4Network | IPv6Network

_QUANTITY = re.compile(r"\s*(\d{1,20}(?:\.\d{1,20})?)\s*([A-Za-z]*)\s*")
_DAY = 86400
_SECONDS = {
    spelling: seconds
    for spellings, seconds in [
        ("ms", Decimal("0.001")),
        ("s sec second seconds", Decimal(1)),
        ("min minute minutes", Decimal(60)),
        ("h hour hours", Decimal(3600)),
        ("d day days", Decimal(_DAY)),
        ("w week weeks", Decimal(7 * _DAY)),
        ("month months", Decimal(30 * _DAY)),
        ("y year years", Decimal(365 * _DAY)),
    ]
    for spelling in spellings.split()
}
_BYTES = {"b": 1} | {
    f"{prefix}{suffix}": base**power
    for power, prefix in enumerate("kmgtpe", start=1)
    for suffix, base in (("b", 1000), ("ib", 1024))
}
LONGEST = timedelta(days=365 * 1000)


def parse_duration(text: str) -> timedelta:
    """For what someone has just typed."""
    check_point(text)
    return read_duration(text)


def check_point(text: str) -> None:
    """Refuses a duration such as 1.000d, and passes any other text."""
    match = _QUANTITY.fullmatch(text)
    if match and _SECONDS.get(match[2].lower(), 0) >= _DAY and re.fullmatch(r"[1-9]\d{0,2}\.\d{3}", match[1]):
        raise InvalidObject(f"The point in {text!r} could mark thousands. Leave it out, or give fewer decimals.")


def read_duration(text: str) -> timedelta:
    """For text that may have been stored, so it must take all that any release took."""
    match = _QUANTITY.fullmatch(text)
    if match and match[2].lower() == "m":  # The difference decides when data goes.
        raise InvalidObject(f"{text!r} could be minutes or months: write {match[1]}min or {match[1]}months.")
    if not match or match[2].lower() not in _SECONDS:
        raise InvalidObject(f"{text!r} is not a duration: give a number and a unit, such as 30s, 10min, 12h or 180d.")
    seconds = Decimal(match[1]) * _SECONDS[match[2].lower()]
    if seconds > LONGEST.total_seconds():
        raise InvalidObject(f"{text!r} is longer than 1,000 years.")
    return timedelta(seconds=float(seconds))


def lifetime_of(seconds: float | None) -> timedelta | None:
    if seconds is not None and not 0 <= seconds <= LONGEST.total_seconds():
        raise InvalidObject(f"A lifetime is from 0 seconds to 1,000 years, not {seconds:g} seconds.")
    return None if seconds is None else timedelta(seconds=seconds)


def parse_size(text: str) -> int:
    match = _QUANTITY.fullmatch(text)
    if not match or match[2].lower() not in _BYTES:
        raise InvalidObject(f"{text!r} is not a size: give a number and a unit, such as 500B, 20GiB or 50TB.")
    size = int(Decimal(match[1]) * _BYTES[match[2].lower()])
    if size >= 2**63:
        raise InvalidObject(f"{text!r} is more than the largest size, 9 EB.")
    return size


def parse_limit(text: str) -> int | None:
    return None if text.lower() == "unlimited" else parse_size(text)


def parse_flag(text: str) -> bool:
    if text.lower() not in ("true", "false"):
        raise InvalidObject(f"{text!r} is neither true nor false.")
    return text.lower() == "true"


def parse_positive(text: str) -> int:
    if not (text.isdecimal() and len(text) < 10 and int(text) > 0):
        raise InvalidObject(f"{text!r} is not a whole number from 1 to 999999999.")
    return int(text)


def parse_share(text: str) -> float:
    if not re.fullmatch(r"(100|\d?\d(\.\d+)?)%", text):
        raise InvalidObject(f"{text!r} is not a percentage from 0% to 100%.")
    return float(text[:-1]) / 100


def parse_networks(text: str) -> tuple[Network, ...]:
    try:
        return tuple(map(ip_network, text.replace(",", " ").split()))
    except ValueError:
        raise InvalidObject(f"{text!r} is not a list of addresses, such as 192.0.2.7, 10.1.0.0/16.") from None


def parse_period(text: str) -> timedelta | None:
    return None if text.lower() == "never" else read_duration(text)


def parse_moment(text: str) -> datetime | None:
    return None if text.lower() == "never" else parse_time(text)


def parse_time(text: str) -> datetime:
    with suppress(ValueError):
        if (moment := datetime.fromisoformat(text)).tzinfo:
            return moment
    raise InvalidObject(f"{text!r} is not a time with a zone, such as 2027-01-05T12:00:00Z.")


def format_size(size: float) -> str:
    for unit in ("B", "kB", "MB", "GB", "TB", "PB"):
        if abs(size) < 999.5:
            return f"{size:.3g} {unit}"
        size /= 1000
    return f"{size:.3g} EB"


def exact_size(size: int) -> str:
    """With every digit, so that `parse_size` gives the same again."""
    power = min((len(str(size)) - 1) // 3, 6)
    digits = f"{Decimal(size).scaleb(-3 * power).normalize():f}"
    return f"{digits} {('B', 'kB', 'MB', 'GB', 'TB', 'PB', 'EB')[power]}"


def format_duration(duration: timedelta) -> str:
    seconds = duration.total_seconds()
    for unit, length in (("d", _DAY), ("h", 3600), ("min", 60)):
        if seconds >= length:
            return f"{round(seconds / length, 1):g} {unit}"
    return f"{round(seconds, 2):g} s"
