"""Accounts, and the people who act as them."""

import re
from dataclasses import dataclass, field
from datetime import datetime
from typing import Literal, NamedTuple

from kestrel.model.errors import AccessDenied, InvalidObject

ROOT = "root"
_NAME = re.compile(r"[A-Za-z0-9][A-Za-z0-9_.-]{0,24}")
_SUBJECT = re.compile(r"/?[A-Za-z0-9.]+=.")

Kind = Literal["user", "group", "service"]
Status = Literal["active", "suspended", "deleted"]


@dataclass(frozen=True, slots=True)
class Account:
    id: int
    name: str
    kind: Kind = "user"
    status: Status = "active"
    admin: bool = False
    email: str | None = None
    share: float = 1.0  # Its weight when accounts compete for a store.
    created_at: datetime | None = None


@dataclass(frozen=True, slots=True)
class Membership:
    """The identity may act as the account."""

    identity: str
    account: str
    password: str | None = field(default=None, repr=False)  # Used only if the identity has none yet.
    preferred: bool = False
    by_group: bool = False


class Caller(NamedTuple):
    id: int  # The account's.
    account: str
    admin: bool
    person: str  # The identity that signed in, under which changes are recorded.

    def require_admin(self) -> None:
        if not self.admin:
            raise AccessDenied(f"Only an administrator may do this, and {self.account} is not one.")

    def require_owner(self, owner: int, thing: str) -> None:
        if owner != self.id and not self.admin:
            raise AccessDenied(f"Only its owner or an administrator may change {thing}, and {self.account} is neither.")


def checked_account(name: str) -> str:
    if not _NAME.fullmatch(name) or name == "whoami":
        raise InvalidObject(
            f"{name!r} is not a valid account: use up to 25 letters, digits and _ . -, starting with a letter or digit."
        )
    return name


def oidc_identity(subject: str, issuer: str) -> str:
    """Spelt as in Rucio."""
    return f"SUB={subject}, ISS={issuer}"


def is_oidc(identity: str) -> bool:
    return identity.startswith("SUB=")


def is_x509(identity: str) -> bool:
    """A certificate's subject, as /DC=org/CN=Mei or as CN=Mei,DC=org."""
    return not is_oidc(identity) and bool(_SUBJECT.match(identity))


def identity_type(identity: str) -> str:
    return "OIDC" if is_oidc(identity) else "X509" if is_x509(identity) else "USERPASS"
