"""What OpenSSL does not take from the folder of authorities: who may sign which subjects, and old sign-ins' ends."""

import logging
import re
from collections.abc import Collection, Iterator
from fnmatch import fnmatchcase
from pathlib import Path

from cryptography import x509

from kestrel.model import subjects
from kestrel.model.errors import CannotAuthenticate

log = logging.getLogger(__name__)

_STATEMENT = re.compile(r"^[ \t]*(access_id_CA|cond_subjects)[ \t]+\w+[ \t]+(?:'(.*)'|(\S.*?))[ \t]*$", re.MULTILINE)
_LIST = re.compile(rb"-----BEGIN X509 CRL-----[^-]*-----END X509 CRL-----")


def parts_of(name: x509.Name) -> subjects.Subject:
    return [[(part.oid.dotted_string, str(part.value)) for part in step] for step in name.rdns]


def link_of(issuer: x509.Name, serial: int) -> str:
    """Names a certificate as a revocation list does."""
    return f"{serial:x} {subjects.spelt(parts_of(issuer))}"


class Policies:
    """The files HASH.signing_policy, as the IGTF ships them."""

    def __init__(self, folder: str) -> None:
        self._patterns: dict[str, list[str]] = {}  # By authority.
        for _, data in _files(folder, "*.signing_policy"):
            patterns: list[str] = []
            for kind, quoted, bare in _STATEMENT.findall("\n".join(data.decode(errors="replace").splitlines())):
                if kind == "access_id_CA":
                    patterns = self._patterns.setdefault(subjects.respelt(quoted or bare), [])
                else:
                    listed = re.findall('"([^"]*)"', quoted or bare) or [quoted or bare]
                    patterns += [subjects.respelt(one).lower().replace("[", "[[]") for one in listed]

    def entitle(self, authority: str, subject: subjects.Subject) -> bool:
        """False if no policy speaks of either. Raises if they are against it."""
        name = subjects.with_slashes(subject)
        may = {one for one, its in self._patterns.items() if any(fnmatchcase(name.lower(), each) for each in its)}
        if authority not in may and (may or authority in self._patterns):
            raise CannotAuthenticate(f"By the signing policies, {authority} may not vouch for {name}.")
        return bool(may)


def revoked_among(folder: str, links: Collection[str]) -> set[str]:
    serials: dict[str, set[int]] = {}
    for serial, _, authority in (link.partition(" ") for link in links):
        serials.setdefault(authority, set()).add(int(serial, 16))
    found = set()
    for path, data in _files(folder, "*.r[0-9]*"):
        try:
            for listed in map(x509.load_pem_x509_crl, _LIST.findall(data)):
                if wanted := serials.get(subjects.spelt(parts_of(listed.issuer))):
                    found |= {link_of(listed.issuer, one) for one in wanted & {its.serial_number for its in listed}}
        except ValueError as error:
            log.error("The revocation list %s cannot be read, and so ends no token: %s", path, error)
    return found


def _files(folder: str, pattern: str) -> Iterator[tuple[Path, bytes]]:
    for path in Path(folder).glob(pattern):
        if path.exists():  # A link may lead nowhere.
            yield path, path.read_bytes()
