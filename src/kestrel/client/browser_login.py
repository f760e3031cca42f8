"""Signs in at the experiment's OpenID Connect issuer. The browser may be on any machine."""

import time
from collections.abc import Callable

import msgspec

from kestrel.client.profile import Profile
from kestrel.client.transport import Transport
from kestrel.model.errors import CannotAuthenticate, KestrelError, ServiceUnavailable

SLOWER = 5  # Seconds, by RFC 8628.


def is_offered(api: Transport) -> bool:
    try:
        return bool(api.anonymously("GET", "/v1/login/issuers"))
    except ServiceUnavailable:
        raise
    except KestrelError:  # An older server.
        return False


def sign_in(api: Transport, issuer: str | None, show: Callable[[str, str], object]) -> Profile:
    """`show` is given the URL to open, and the code to confirm there."""
    begun = api.anonymously("POST", "/v1/login/device", {"issuer": issuer})
    issuer, code = begun["issuer"], begun["code"]
    show(code["verification_uri_complete"] or code["verification_uri"], code["user_code"])
    interval, end = code["interval"], time.monotonic() + code["expires_in"]
    while time.monotonic() < end:
        time.sleep(interval)
        granted = api.anonymously("POST", "/v1/login/redeem", {"issuer": issuer, "device_code": code["device_code"]})
        if token := granted["access_token"]:
            return msgspec.structs.replace(
                api.profile, token=token, issuer=issuer, refresh_token=granted["refresh_token"]
            )
        interval += SLOWER * (granted["error"] == "slow_down")
    raise CannotAuthenticate("The code expired before anyone signed in with it.")
