"""A receiver of the feed's events, and how they are signed for it."""

import hmac
import re
from dataclasses import dataclass, field

from kestrel.model.errors import InvalidObject
from kestrel.model.urls import LOOPBACK

SIGNATURE = "X-Kestrel-Signature"
_URL = re.compile(r"((https?)://([A-Za-z0-9.-]{1,253}|\[[0-9a-fA-F:]{2,39}\])(?::([0-9]{1,5}))?)(/[!-\"$-~]{0,2000})?")


@dataclass(frozen=True, slots=True)
class Webhook:
    id: str
    url: str = field(repr=False)
    kinds: list[str]
    secret: str = field(repr=False)

    @property
    def label(self) -> str:
        return f"{self.id} to {shown_url(self.url)}"

    def signature(self, body: bytes) -> str:
        return "sha256=" + hmac.new(self.secret.encode(), body, "sha256").hexdigest()


def shown_url(url: str) -> str:
    """Many receivers have a token in their path or query."""
    scheme, _, host, *rest = url.split("/", 3)
    return f"{scheme}//{host}/{'...' * any(rest)}"


def check_url(url: str) -> None:
    if not (parts := _URL.fullmatch(url)) or not 0 < int(parts[4] or 1) < 65536:
        raise InvalidObject("A webhook's URL is https://HOST[:PORT][/PATH], with no user, password, space or #.")
    if parts[2] == "http" and not LOOPBACK.fullmatch(parts[3]):
        raise InvalidObject("A webhook needs https. Plain http is allowed only on loopback.")


def check_secret(secret: str) -> None:
    if not re.fullmatch(r"[!-~]{16,200}", secret):
        raise InvalidObject("A webhook's secret has 16 to 200 ASCII characters, and no space.")
