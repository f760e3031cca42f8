"""Calls to the API: logging in, failing over, retrying, and turning refusals into exceptions."""

import itertools
import os
import random
import ssl
import threading
import time
from collections.abc import Iterator, Mapping
from functools import partial
from pathlib import Path
from typing import Any
from urllib.parse import quote_plus, urlencode

import msgspec

from kestrel import __version__
from kestrel.client.connections import BROKEN, CONNECT_TIMEOUT, Absent, Reply, Server, trusting
from kestrel.client.partly_done import NOTHING_DONE, amended
from kestrel.client.per_process import PerProcess
from kestrel.client.profile import Profile
from kestrel.client.session import load_session, renewal_beside, renewing, save_session
from kestrel.model import errors
from kestrel.model.errors import CannotAuthenticate, InvalidObject, KestrelError, ServiceUnavailable

ANSWER_TIMEOUT = 10.0  # Of silence. Doubles with each miss, since a proxy hides the signs of life of a slow call.
PATIENCE = 60.0  # Long enough for the catalogue to fail over.
ABSENCE = 4.0  # Long enough for a killed API to be restarted, if no URL even accepts a connection.
LONGEST_AWAY = 10  # Seconds, whatever a proxy asks for.
TRY_AGAIN = (429, 502, 503, 504)
DOUBT = "An earlier try may have taken effect"
_DECODER = msgspec.json.Decoder()


def route(*parts: object) -> str:
    """A path with each part escaped: route("dids", "demo", "a/b") is /dids/demo/a%2Fb."""
    if "" in parts:  # The path would be another route's.
        raise InvalidObject("A name cannot be empty.")
    return "".join(f"/{quote_plus(str(part))}" for part in parts)


class _Call:
    """What its tries share, even across a new login."""

    def __init__(self) -> None:
        self.id, self.numbers = os.urandom(16).hex(), itertools.count()
        self.doubt: str | None = None


class Transport:
    """Safe to share between threads. Every call may be sent twice, which the API makes harmless."""

    def __init__(self, profile: Profile, *, session_file: Path | None = None, patience: float = PATIENCE) -> None:
        """The token is kept in `session_file`, so that the next process need not log in."""
        tls = trusting(profile.ca_file)
        self._servers = {url: Server(url, tls) for url in profile.urls or ("",)}
        if profile.token and not (profile.token.isascii() and profile.token.isprintable()):
            raise InvalidObject("That is not a token: a token is one line of ASCII.")
        self.profile = profile
        self.patience = patience
        self.doubts = 0  # Calls whose answer came from a repeat, after a try that may have taken effect.
        self._session_file = session_file
        self._renewal_file = session_file and renewal_beside(session_file, profile)
        self._session = load_session(session_file, profile)
        self._logging_in = PerProcess(threading.Lock)

    @property
    def url(self) -> str:
        """The API that is tried first."""
        return self._session.url

    def get(self, path: str, **query: object) -> Any:
        return self.call("GET", path, query=query)

    def post(self, path: str, body: object = None, **query: object) -> Any:
        return self.call("POST", path, body, query=query)

    def put(self, path: str, body: object = None, **query: object) -> Any:
        return self.call("PUT", path, body, query=query)

    def delete(self, path: str, body: object = None, **query: object) -> Any:
        return self.call("DELETE", path, body, query=query)

    def call(
        self,
        method: str,
        path: str,
        body: object = None,
        *,
        query: Mapping[str, object] | None = None,
        timeout: float = ANSWER_TIMEOUT,
    ) -> Any:
        """The decoded answer: a JSON value, a list for a stream of them, or else text.

        `body` is sent as JSON, except that bytes are sent as they are. None in `query` is left out.
        """
        response = self._authorised(method, path, body, query, timeout, streaming=False)
        match response.content_type:
            case "application/json":
                return msgspec.json.decode(response.read())
            case "application/x-json-stream":
                return _DECODER.decode_lines(response.read())
            case _:
                return response.read().decode()

    def stream(
        self,
        method: str,
        path: str,
        body: object = None,
        *,
        query: Mapping[str, object] | None = None,
        timeout: float = PATIENCE,
    ) -> Iterator[Any]:
        """The values of a long listing as they arrive. One that breaks off raises, and is never silently short."""
        response = self._authorised(method, path, body, query, min(timeout, ANSWER_TIMEOUT), streaming=True)
        try:
            response.allow(timeout)
            for lines in response.whole_lines():
                yield from _DECODER.decode_lines(lines)
        except BROKEN as error:
            raise ServiceUnavailable("The listing broke off before its end. Ask again.") from error

    def token(self, *, refused: str | None = None) -> str:
        """A token for the API, from a new login if there is none or the present one was `refused`."""
        with self._logging_in.own:
            if not self._session.token or self._session.token == refused:
                self._session.token = self._renew() if self.profile.refresh_token else self._log_in()
                save_session(self._session_file, self._session)
            return self._session.token

    def close(self) -> None:
        for server in self._servers.values():
            server.close()

    def _log_in(self) -> str:
        if self.profile.username is None or self.profile.password is None:
            raise CannotAuthenticate(f"Your login has expired or was revoked. Run: kestrel login {self.url}")
        credentials = {key: getattr(self.profile, key) for key in ("username", "password", "account")}
        return str(self.anonymously("POST", "/v1/login", credentials)["token"])

    def renewal(self) -> dict[str, str | None]:
        """The issuer, and the latest refresh token of any process."""
        saved = load_session(self._renewal_file, self.profile).refresh_token
        return {
            "issuer": self.profile.issuer,
            "refresh_token": saved or self._session.refresh_token or self.profile.refresh_token,
        }

    def _renew(self) -> str:
        with renewing(self._renewal_file):
            try:
                granted = self.anonymously("POST", "/v1/login/renew", renewal := self.renewal())
            except CannotAuthenticate as error:
                raise CannotAuthenticate(f"{error.message} Run: kestrel login {self.url}") from None
            self._session.refresh_token = granted["refresh_token"] or renewal["refresh_token"]
            save_session(self._renewal_file, self._session)
        return str(granted["access_token"])

    def anonymously(self, method: str, path: str, body: object = None) -> Any:
        """A call that needs no token."""
        content = None if body is None else msgspec.json.encode(body)
        response = self._persist(method, path, content, {}, ANSWER_TIMEOUT, False, _Call())
        if response.status != 200:
            raise _refusal(response)
        return msgspec.json.decode(response.read() or b"null")

    def _authorised(
        self, method: str, path: str, body: object, query: Mapping[str, object] | None, timeout: float, streaming: bool
    ) -> Reply:
        if given := {key: value for key, value in (query or {}).items() if value is not None}:
            path = f"{path}?{urlencode(given, doseq=True)}"
        content = body if body is None or isinstance(body, bytes) else msgspec.json.encode(body)
        token, call = None, _Call()
        for _ in range(2):
            token = self.token(refused=token)
            response = self._persist(method, path, content, {"X-Rucio-Auth-Token": token}, timeout, streaming, call)
            if response.status != 401:
                break
            if self.profile.password is None and not self.profile.refresh_token:
                raise CannotAuthenticate(f"{_refusal(response).message} Run: kestrel login {self.url}")
        self.doubts += bool(response.doubt)
        if response.status >= 300:
            raise amended(_refusal(response), response.doubt)
        return response

    def _persist(
        self,
        method: str,
        path: str,
        body: bytes | None,
        headers: dict[str, str],
        timeout: float,
        streaming: bool,
        call: _Call,
    ) -> Reply:
        """Takes the URLs in turn until one gives an answer that is worth believing."""
        headers = headers | {"User-Agent": f"kestrel/{__version__}"}
        if self.profile.account:
            headers["X-Rucio-Account"] = quote_plus(self.profile.account)
        urls, url = list(self._servers), self.url
        if several := len(urls) > 1:
            headers["Prefer"] = "wait=0"  # A server that cannot reach the catalogue may be the only one.
        started, allowed, tries = time.monotonic(), min(ABSENCE, self.patience), 0
        while True:
            away = 0
            headers["X-Kestrel-Try"] = f"{call.id}/{next(call.numbers)}"
            try:
                response = self._servers[url].send(
                    method,
                    path,
                    body,
                    headers,
                    timeout,
                    to_connect=CONNECT_TIMEOUT / 2 if tries < len(urls) - 1 else CONNECT_TIMEOUT,
                    is_frozen=partial(self._is_frozen, url) if several else None,
                )
                if not streaming or response.status != 200:
                    response.read()
            except BROKEN as error:
                failure = _unreachable(url, error)
                if not isinstance(error, Absent):
                    allowed, call.doubt = self.patience, DOUBT
                if isinstance(error, TimeoutError) and (tries + 1) % len(urls) == 0:
                    timeout *= 2
            else:
                if response.status not in TRY_AGAIN:
                    self._prefer(url)
                    response.doubt = call.doubt
                    return response
                failure, allowed = amended(_refusal(response), call.doubt), self.patience
                away = _absence_asked_for(response)
                if response.status != 429 and not NOTHING_DONE.search(failure.message):
                    call.doubt = DOUBT
            tries += 1
            url = urls[(urls.index(url) + 1) % len(urls)]
            if tries % len(urls) == 0:
                if time.monotonic() - started >= allowed or isinstance(failure, InvalidObject):
                    raise failure
                time.sleep(away + random.uniform(0.5, 1) * min(0.05 * 2 ** (tries // len(urls)), 1))

    def _is_frozen(self, url: str) -> bool:
        """If no other answers either, they may all be busy, or the fault may be at this end."""
        others = (server for each, server in self._servers.items() if each != url)
        return not self._servers[url].is_there() and any(server.is_there() for server in others)

    def _prefer(self, url: str) -> None:
        if url != self.url:
            self._session.url = url
            save_session(self._session_file, self._session)


def _absence_asked_for(response: Reply) -> int:
    """Every refusal asks for a second, which the usual pauses come to. A swamped server asks for more."""
    asked = response.headers.get("Retry-After", "")
    return min(max(int(asked[:9]) - 1, 0), LONGEST_AWAY) if asked.isdecimal() else 0


def _unreachable(url: str, error: Exception) -> KestrelError:
    if isinstance(error, ssl.SSLCertVerificationError):
        return InvalidObject(
            f"The certificate of {url} is not trusted: {error.verify_message.rstrip('.')}. "
            "To name a private authority: kestrel login URL --ca-file FILE"
        )
    if isinstance(error, ssl.SSLError) and error.reason == "WRONG_VERSION_NUMBER":
        return InvalidObject(f"{url} does not speak TLS.")
    cause = "timed out" if isinstance(error, TimeoutError) else "the connection broke"
    cause = error.strerror or cause if isinstance(error, Absent) else cause
    stopped = isinstance(error, Absent) and "//127.0.0.1:" in url
    hint = " If the cluster on this machine was stopped, `kestrel up` resumes it." if stopped else ""
    return ServiceUnavailable(f"Kestrel is not answering at {url}: {cause}. It is safe to try again.{hint}")


class _Refusal(msgspec.Struct):
    kind: str = msgspec.field(name="ExceptionClass")
    message: str = msgspec.field(name="ExceptionMessage")
    details: dict[str, Any] = {}


def _refusal(response: Reply) -> KestrelError:
    try:
        refusal = msgspec.json.decode(response.read(), type=_Refusal)
    except msgspec.DecodeError:
        fallback = ServiceUnavailable if response.status in TRY_AGAIN else KestrelError
        return fallback(f"The server answered {response.status} {response.reason}, and not as Kestrel does.")
    return error_named(refusal.kind, refusal.message, refusal.details)


def error_named(kind: str, message: str, details: Mapping[str, object]) -> KestrelError:
    known = getattr(errors, kind, None)
    error = known(message) if isinstance(known, type) and issubclass(known, KestrelError) else KestrelError(message)
    error.details = dict(details)
    return error
