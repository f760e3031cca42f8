"""No commit is confirmed under a standby's name until two machines' counts have passed it.

Etcd does not wait for the odometer, so a folder that is put back may match its count and yet lack the latest name.
Each odometer therefore counts once more when its member has a new name, and then says so in etcd. Any two members
include one that has said so, and no snapshot of that one's folder without the name passes. See journal/etcd-log.md.
It runs in the odometer's small process, and so uses the standard library alone.
"""

import http.client
import json
import ssl
import time
from base64 import b64encode
from collections.abc import Callable, Mapping
from contextlib import closing, suppress
from typing import Any, NamedTuple

FOLDER = "counted/"
_PATIENCE = 0.5  # Seconds. A request that meets etcd's own election is lost.
_LONGEST_PATIENCE = 4.0
_WATCH_FOR = 5.0


class Member(NamedTuple):
    name: str
    host: str
    port: int
    prefix: str  # Of Patroni's keys.
    ca_file: str
    cert_file: str
    key_file: str


def is_counted(revision: int, said: Mapping[str, int], nodes: int) -> bool:
    """A member of version 0.5 says nothing. Its log is on the node's disk, so it does not go back with the folder."""
    return sum(each < revision for each in said.values()) <= nodes // 2


def keep_saying(member: Member, count: Callable[[], bool]) -> None:
    """`count` returns whether the node's disk has taken it."""
    tls = ssl.create_default_context(cafile=member.ca_file)
    tls.load_cert_chain(member.cert_file, member.key_file)
    name, own = (_encode(member.prefix + key) for key in ("sync", FOLDER + member.name))
    said, patience = None, _PATIENCE
    while True:
        calls = http.client.HTTPSConnection(member.host, member.port, timeout=patience, context=tls)
        watch = http.client.HTTPSConnection(member.host, member.port, timeout=_WATCH_FOR, context=tls)
        with suppress(OSError, http.client.HTTPException, ValueError, KeyError), closing(calls), closing(watch):
            while True:
                found = json.load(_post(calls, "kv/range", {"key": name, "serializable": True}))
                revision = max((int(pair["mod_revision"]) for pair in found.get("kvs", ())), default=0)
                if said is None or revision > said:
                    passed = revision if count() else said or 0
                    if passed != said:
                        patience = min(2 * patience, _LONGEST_PATIENCE)
                        _post(calls, "kv/put", {"key": own, "value": _encode(str(passed))}).read()
                        said, patience = passed, _PATIENCE
                if said is None or revision > said:
                    break
                with closing(watch):
                    _await_change(watch, name, int(found["header"]["revision"]))
        time.sleep(0.1)


def _await_change(connection: http.client.HTTPSConnection, key: str, seen: int) -> None:
    with suppress(TimeoutError):
        for line in _post(connection, "watch", {"create_request": {"key": key, "start_revision": seen + 1}}):
            if not json.loads(line)["result"].get("created"):
                return


def _post(connection: http.client.HTTPSConnection, method: str, body: dict[str, Any]) -> http.client.HTTPResponse:
    connection.request("POST", f"/v3/{method}", json.dumps(body))
    if (response := connection.getresponse()).status != http.HTTPStatus.OK:
        raise ConnectionError(response.reason)
    return response


def _encode(text: str) -> str:
    return b64encode(text.encode()).decode()
