"""A certificate's subject has one spelling here: /DC=org/CN=Mei, or with commas where slashes could mean another."""

import re
from collections.abc import Iterable, Sequence

Part = tuple[str, str]  # An attribute's name or OID, and its value.
Subject = Sequence[Sequence[Part]]  # From the widest on. Hardly any step has several parts.

# As OpenSSL names them, and then as others do.
_NAMES = {
    "0.9.2342.19200300.100.1.1": "UID userId",
    "0.9.2342.19200300.100.1.25": "DC",
    "1.2.840.113549.1.9.1": "emailAddress Email E",
    "1.2.840.113549.1.9.2": "unstructuredName",
    "2.5.4.3": "CN",
    "2.5.4.4": "SN surname",
    "2.5.4.5": "serialNumber",
    "2.5.4.6": "C",
    "2.5.4.7": "L",
    "2.5.4.8": "ST",
    "2.5.4.9": "street",
    "2.5.4.10": "O",
    "2.5.4.11": "OU",
    "2.5.4.12": "title",
    "2.5.4.13": "description",
    "2.5.4.15": "businessCategory",
    "2.5.4.17": "postalCode",
    "2.5.4.41": "name",
    "2.5.4.42": "GN givenName",
    "2.5.4.43": "initials",
    "2.5.4.44": "generationQualifier",
    "2.5.4.46": "dnQualifier",
    "2.5.4.65": "pseudonym",
    "2.5.4.97": "organizationIdentifier",
}
_USUAL = {name.lower(): names.split()[0] for oid, names in _NAMES.items() for name in (oid, *names.split())}
_KEY = "[A-Za-z0-9.]+"
_WITH_COMMAS = re.compile(rf"({_KEY})=(?!#)((?:[^\\,+]|\\.)*)([,+]|\Z)")


def spelt(subject: Subject) -> str:
    """No two subjects are spelt alike."""
    steps = _named(subject)
    values = [value for step in steps for _, value in step]
    if len(values) == len(steps) and all(one.isprintable() and not re.search(r"\\|/[^/]*=", one) for one in values):
        return with_slashes(steps)
    return ",".join("+".join(f"{key}={_escaped(value)}" for key, value in step) for step in reversed(steps))


def with_slashes(subject: Subject) -> str:
    """It escapes nothing, so two subjects may look alike."""
    return "".join(f"/{key}={value}" for step in _named(subject) for key, value in step)


def respelt(text: str) -> str:
    """From either of OpenSSL's spellings. What is neither stays as it is, and no certificate has that subject."""
    try:
        return spelt(_from_slashes(text) if text.startswith("/") else _from_commas(text))
    except ValueError:
        return text


def _named(subject: Subject) -> Subject:
    return [sorted((_USUAL.get(key.lower(), key), value) for key, value in step) for step in subject]


def _from_slashes(text: str) -> Subject:
    before, *words = re.split(rf"(?<!\\)/({_KEY})=", text)
    if before:
        raise ValueError(text)
    values = (_unescaped(value, rb"\\x([0-9A-Fa-f]{2})|\\([/+])") for value in words[1::2])
    return [[part] for part in zip(words[::2], values, strict=True)]


def _from_commas(text: str) -> Subject:
    steps: list[list[Part]] = []
    at, joint = 0, ","
    while joint:
        if not (found := _WITH_COMMAS.match(text, at)):
            raise ValueError(text)
        if joint == ",":
            steps.insert(0, [])
        steps[0].append((found[1], _unescaped(found[2], rb"\\([0-9A-Fa-f]{2})|\\(.)")))
        at, joint = found.end(), found[3]
    return steps


def _unescaped(value: str, escape: bytes) -> str:
    """The escape's groups are a byte in hexadecimal, and a character as it is."""
    return re.sub(escape, lambda found: found[2] or bytes([int(found[1], 16)]), value.encode()).decode()


def _escaped(value: str) -> str:
    text = re.sub(r'[\\,+"<>;]|\A[# ]| \Z', r"\\\g<0>", value)
    return "".join(one if one.isprintable() else _in_hexadecimal(one.encode()) for one in text)


def _in_hexadecimal(data: Iterable[int]) -> str:
    return "".join(f"\\{byte:02X}" for byte in data)
