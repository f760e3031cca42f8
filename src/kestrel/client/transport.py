"""Calls to the API: logging in, failing over, retrying, and turning refusals into exceptions."""

import random
import ssl
import threading
import time
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import IO, Any
from urllib.parse import quote_plus, urlencode

import msgspec
import urllib3
from urllib3.exceptions import ConnectTimeoutError, HTTPError, NewConnectionError, ReadTimeoutError, SSLError

from kestrel import __version__
from kestrel.client.profile import Profile
from kestrel.client.session import load_session, save_session
from kestrel.model import errors
from kestrel.model.errors import CannotAuthenticate, InvalidObject, KestrelError, ServiceUnavailable

CONNECT_TIMEOUT = 3.0  # Includes the TLS handshake, which is where a hung server shows on a new connection.
ANSWER_TIMEOUT = 10.0  # Doubles with each miss, so that a slow call ends up being waited for.
PATIENCE = 60.0  # Long enough for the catalogue to fail over.
ABSENCE = 4.0  # Long enough for a killed API to be restarted, if no URL even accepts a connection.
CONNECTIONS = 32
TRY_AGAIN = (429, 502, 503, 504)


def route(*parts: object) -> str:
    """A path with each part escaped: route("dids", "demo", "a/b") is /dids/demo/a%2Fb."""
    return "".join(f"/{quote_plus(str(part))}" for part in parts)


def trusting(ca_file: str | None) -> ssl.SSLContext:
    try:
        return ssl.create_default_context(cafile=ca_file)
    except OSError as error:
        raise InvalidObject(f"Cannot read the certificate authority in {ca_file}: {error.strerror}.") from None


class Transport:
    """Safe to share between threads. Every call may be sent twice, which the API makes harmless."""

    def __init__(self, profile: Profile, *, session_file: Path | None = None, patience: float = PATIENCE) -> None:
        """The token is kept in `session_file`, so that the next process need not log in."""
        for url in profile.urls or ("",):
            if not url.startswith(("https://", "http://")):
                raise InvalidObject(f"{url!r} is not a URL: write it as https://HOST:PORT.")
        self.profile = profile
        self.patience = patience
        self._session_file = session_file
        self._session = load_session(session_file, profile)
        self._logging_in = threading.Lock()
        self._pool = urllib3.PoolManager(maxsize=CONNECTIONS, ssl_context=trusting(profile.ca_file), retries=False)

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

        `body` is sent as JSON, except that bytes, or a Path's, are sent as they are. None in `query` is left out.
        """
        response = self._authorised(method, path, body, query, timeout, streaming=False)
        match response.headers.get("Content-Type", "").partition(";")[0]:
            case "application/json":
                return msgspec.json.decode(response.data)
            case "application/x-json-stream":
                return msgspec.json.Decoder().decode_lines(response.data)
            case _:
                return response.data.decode()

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
        with self._authorised(method, path, body, query, timeout, streaming=True) as response:
            try:
                yield from (msgspec.json.decode(line) for line in response if line.strip())
            except HTTPError as error:
                raise ServiceUnavailable("The listing broke off before its end. Ask again.") from error

    def token(self, *, refused: str | None = None) -> str:
        """A token for the API, from a new login if there is none or the present one was `refused`."""
        with self._logging_in:
            if not self._session.token or self._session.token == refused:
                self._session.token = self._log_in()
                save_session(self._session_file, self._session)
            return self._session.token

    def close(self) -> None:
        self._pool.clear()

    def _log_in(self) -> str:
        if self.profile.username is None or self.profile.password is None:
            raise CannotAuthenticate(f"Your login has expired or was revoked. Run: kestrel login {self.url}")
        credentials = {key: getattr(self.profile, key) for key in ("username", "password", "account")}
        response = self._persist("POST", "/v1/login", msgspec.json.encode(credentials), {}, ANSWER_TIMEOUT, False)
        if response.status != 200:
            raise _refusal(response)
        return str(msgspec.json.decode(response.data)["token"])

    def _authorised(
        self, method: str, path: str, body: object, query: Mapping[str, object] | None, timeout: float, streaming: bool
    ) -> urllib3.BaseHTTPResponse:
        if given := {key: value for key, value in (query or {}).items() if value is not None}:
            path = f"{path}?{urlencode(given, doseq=True)}"
        token = None
        for _ in range(2):
            token = self.token(refused=token)
            headers = {"X-Rucio-Auth-Token": token}
            if isinstance(body, Path):
                headers["Content-Length"] = str(body.stat().st_size)
                with body.open("rb") as file:
                    response = self._persist(method, path, file, headers, timeout, streaming)
            else:
                content = body if body is None or isinstance(body, bytes) else msgspec.json.encode(body)
                response = self._persist(method, path, content, headers, timeout, streaming)
            if response.status != 401:
                break
        if response.status >= 300:
            raise _refusal(response)
        return response

    def _persist(
        self,
        method: str,
        path: str,
        body: bytes | IO[bytes] | None,
        headers: dict[str, str],
        timeout: float,
        streaming: bool,
    ) -> urllib3.BaseHTTPResponse:
        """Takes the URLs in turn until one gives an answer that is worth believing."""
        headers = headers | {"User-Agent": f"kestrel/{__version__}"}
        if self.profile.account:
            headers["X-Rucio-Account"] = self.profile.account
        urls, url = self.profile.urls, self.url
        started, allowed, tries = time.monotonic(), min(ABSENCE, self.patience), 0
        while True:
            if body is not None and not isinstance(body, bytes):
                body.seek(0)
            try:
                response = self._pool.request(
                    method,
                    url.rstrip("/") + path,
                    body=body,
                    headers=headers,
                    timeout=urllib3.Timeout(connect=CONNECT_TIMEOUT, read=timeout),
                    preload_content=not streaming,
                    redirect=False,
                )
            except HTTPError as error:
                failure = _unreachable(url, error)
                if not isinstance(error, NewConnectionError):
                    allowed = self.patience
                if isinstance(error, ReadTimeoutError) and (tries + 1) % len(urls) == 0:
                    timeout *= 2
            else:
                if response.status not in TRY_AGAIN:
                    self._prefer(url)
                    return response
                failure, allowed = _refusal(response), self.patience
            tries += 1
            url = urls[(urls.index(url) + 1) % len(urls)]
            if tries % len(urls) == 0:
                if time.monotonic() - started >= allowed or isinstance(failure, InvalidObject):
                    raise failure
                time.sleep(random.uniform(0.5, 1) * min(0.05 * 2 ** (tries // len(urls)), 1))

    def _prefer(self, url: str) -> None:
        if url != self.url:
            self._session.url = url
            save_session(self._session_file, self._session)


def cause_of(error: Exception) -> str:
    """Why a request got no answer, without the URL that urllib3's own messages quote."""
    if isinstance(error, NewConnectionError):
        return getattr(error.__cause__, "strerror", None) or "no connection"
    if isinstance(error, ReadTimeoutError | ConnectTimeoutError):
        return "timed out"
    if isinstance(error, SSLError) and isinstance(error.args[0], ssl.SSLCertVerificationError):
        return f"its certificate is not trusted ({error.args[0].verify_message})"
    return "the connection broke"


def _unreachable(url: str, error: HTTPError) -> KestrelError:
    tls = error.args[0] if isinstance(error, SSLError) else None
    if isinstance(tls, ssl.SSLCertVerificationError):
        return InvalidObject(
            f"Cannot use {url}: {cause_of(error)}. To name a private authority: kestrel login URL --ca-file FILE"
        )
    if isinstance(tls, ssl.SSLError) and tls.reason == "WRONG_VERSION_NUMBER":
        return InvalidObject(f"{url} does not speak TLS.")
    if isinstance(error, ValueError):
        return InvalidObject(f"{url!r} is not a URL: write it as https://HOST:PORT.")
    return ServiceUnavailable(f"Kestrel is not answering at {url}: {cause_of(error)}. It is safe to try again.")


class _Refusal(msgspec.Struct):
    kind: str = msgspec.field(name="ExceptionClass")
    message: str = msgspec.field(name="ExceptionMessage")
    details: dict[str, Any] = {}


def _refusal(response: urllib3.BaseHTTPResponse) -> KestrelError:
    try:
        refusal = msgspec.json.decode(response.data, type=_Refusal)
    except msgspec.DecodeError:
        fallback = ServiceUnavailable if response.status in TRY_AGAIN else KestrelError
        return fallback(f"The server answered {response.status} {response.reason}, and not as Kestrel does.")
    return error_named(refusal.kind, refusal.message, refusal.details)


def error_named(kind: str, message: str, details: Mapping[str, object]) -> KestrelError:
    known = getattr(errors, kind, None)
    error = known(message) if isinstance(known, type) and issubclass(known, KestrelError) else KestrelError(message)
    error.details = dict(details)
    return error
