"""Reads a Rucio server, and changes nothing there."""

import json
import os
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import IO, Any
from urllib.parse import urlencode

from kestrel.client.connections import BROKEN, Reply, Server, trusting
from kestrel.client.profile import client_section
from kestrel.client.transport import TRY_AGAIN, error_named
from kestrel.model.errors import CannotAuthenticate, KestrelError, ServiceUnavailable
from kestrel.model.names import Did

TIMEOUT = 600.0
PAUSES = (0, 0.5, 1, 2, 4)  # Before each try.


def did_of(record: dict[str, Any]) -> str:
    return str(Did(record["scope"], record["name"]))


def named(did: str) -> dict[str, str]:
    return Did(*did.split(":", 1))._asdict()


class Rucio:
    """Threads may share it. Rucio spells an unlimited quota Infinity, which only the standard decoder reads."""

    def __init__(self, config: Path, token_file: Path | None = None) -> None:
        self._config = client_section(config)
        self.url = self._config["rucio_host"].rstrip("/")
        authority = os.path.expandvars(self._config.get("ca_cert", ""))
        folder = os.path.isdir(authority)
        tls = trusting(None if folder else authority or None)
        if folder:
            tls.load_verify_locations(capath=authority)
        self._api, self._auth = Server(self.url, tls), Server(self._config.get("auth_host", self.url), tls)
        self._token_file, self._token = token_file, ""

    def get(self, path: str, **query: str) -> Any:
        [value] = self.values(path, **query)
        return value

    def values(self, path: str, body: object = None, **query: str) -> Iterator[Any]:
        """The answer is saved first, because Rucio would not keep a listing open for as long as its import takes."""
        with tempfile.TemporaryFile() as saved:
            self._persist(f"{path}?{urlencode(query)}" if query else path, body, saved)
            saved.seek(0)
            try:
                yield from (json.loads(line) for line in saved if line.strip())
            except ValueError:
                raise KestrelError(f"The answer to {path} is not what Rucio sends. Is {self.url} its API?") from None

    def _persist(self, path: str, body: object, saved: IO[bytes]) -> None:
        for pause in PAUSES:
            time.sleep(pause)
            saved.truncate(saved.seek(0))
            try:
                reply = self._authorised(path, body)
                saved.writelines(lines + b"\n" for lines in reply.whole_lines() if lines)
            except BROKEN as error:
                cause = str(error)
                continue
            if reply.status == 200:
                return
            cause = f"{reply.status} {reply.headers.get('ExceptionMessage', reply.reason)}"
            if reply.status not in TRY_AGAIN:
                raise error_named(reply.headers.get("ExceptionClass", ""), f"Rucio answered {cause} to {path}.", {})
        raise ServiceUnavailable(f"Rucio is not answering at {self.url}: {cause}. Repeat the command to resume.")

    def _authorised(self, path: str, body: object) -> Reply:
        def send() -> Reply:
            headers = {"X-Rucio-Auth-Token": self._token, "Content-Type": "application/json"}
            method, content = ("GET", None) if body is None else ("POST", json.dumps(body).encode())
            return self._api.send(method, path, content, headers, TIMEOUT)

        if self._token:
            if (reply := send()).status != 401:
                return reply
            reply.read()
        self._token = self._token_file.read_text().strip() if self._token_file else self._log_in()
        return send()

    def _log_in(self) -> str:
        if not ("username" in self._config and "password" in self._config):
            raise CannotAuthenticate("Rucio's configuration has no password. Log in there, and give --token-file.")
        keys = [key for key in ("account", "username", "password", "vo") if key in self._config]
        headers = {f"X-Rucio-{key.title()}": self._config[key] for key in keys}
        reply = self._auth.send("GET", "/auth/userpass", None, headers, TIMEOUT)
        reply.read()
        if not (token := reply.headers.get("X-Rucio-Auth-Token")):
            raise CannotAuthenticate(f"Rucio refused the username and password ({reply.status}).")
        return token
