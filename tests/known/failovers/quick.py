"""What the scripts on failovers share: a small asyncio HTTP client that tries each call once, and the catalogue's processes."""

import asyncio
import json
import os
import random
import signal
import ssl
import time
import urllib.parse
import zlib
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import cuts


class Reply(NamedTuple):
    status: int  # 0 means no answer.
    body: object
    began: float
    ended: float

    @property
    def ok(self):
        return 200 <= self.status < 300


class Http:
    """Keeps idle connections, and never repeats a call."""

    def __init__(self, ca):
        self.tls, self.idle = ssl.create_default_context(cafile=ca), {}

    async def line(self, where):
        idle = self.idle.setdefault(where, [])
        while idle:
            reader, writer, used = idle.pop(random.randrange(len(idle)))
            if time.monotonic() - used < 20 and not reader.at_eof():
                return reader, writer
            writer.transport.abort()
        return await asyncio.open_connection(*where, ssl=self.tls, limit=1 << 24)

    async def warm(self, url, count):
        where = urllib.parse.urlsplit(url)
        where = where.hostname, where.port
        lines = await asyncio.gather(
            *(asyncio.open_connection(*where, ssl=self.tls, limit=1 << 24) for _ in range(count))
        )
        self.idle.setdefault(where, []).extend((*one, time.monotonic()) for one in lines)

    async def call(self, method, url, body=None, headers=None, timeout=60):
        parts, began, writer = urllib.parse.urlsplit(url), time.time(), None
        data = body if isinstance(body, bytes) else b"" if body is None else json.dumps(body).encode()
        head = f"{method} {parts.path}{'?' * bool(parts.query)}{parts.query} HTTP/1.1\r\nHost: {parts.netloc}\r\nContent-Length: {len(data)}\r\n"
        head += "".join(f"{key}: {value}\r\n" for key, value in (headers or {}).items()) + "\r\n"
        try:
            async with asyncio.timeout(timeout):
                reader, writer = await self.line(where := (parts.hostname, parts.port))
                began = time.time()
                writer.write(head.encode() + data)
                first, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().split("\r\n")
                got = {key.lower(): value.strip() for key, _, value in (line.partition(":") for line in lines)}
                if got.get("transfer-encoding") == "chunked":
                    raw = b""
                    while size := int(await reader.readline(), 16):
                        raw += (await reader.readexactly(size + 2))[:-2]
                    await reader.readline()
                else:
                    raw = await reader.readexactly(int(got.get("content-length", 0)))
        except (OSError, EOFError, ValueError) as error:
            if writer:
                writer.transport.abort()
            return Reply(0, repr(error), began, time.time())
        ended, kind = time.time(), got.get("content-type", "")
        if got.get("connection") == "close":
            writer.transport.abort()
        else:
            self.idle[where].append((reader, writer, time.monotonic()))
        if "json-stream" in kind:
            answer = [json.loads(one) for one in raw.splitlines() if one.strip()]
        else:
            answer = json.loads(raw) if raw and "json" in kind else raw.decode("latin-1")
        return Reply(int(first.split()[1]), answer, began, ended)


def content(did):
    source = random.Random(did)
    return source.randbytes(source.randrange(50, 2000))


def described(did):
    return {"did": did, "bytes": len(data := content(did)), "adler32": f"{zlib.adler32(data):08x}"}


def send(pids, number):
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, number)


def title(pid):
    with suppress(OSError):
        return Path(f"/proc/{pid}/cmdline").read_bytes().replace(b"\0", b" ").decode()
    return ""


def children(pid, *words):
    """Those of a server's processes whose title has any of the words."""
    return [one for one in cuts.family([pid])[1:] if any(word in title(one) for word in words)]


def freeze(pids):
    """With their children. Returns them all."""
    send(pids, signal.SIGSTOP)
    send(everyone := cuts.family(pids), signal.SIGSTOP)
    return everyone


class Nodes:
    """One cell's catalogue nodes, as `kestrel ps` shows them now."""

    def __init__(self, lab, cell=0):
        self.rows = [row for row in json.loads(lab.k("ps", "--json").stdout) if row["pid"]]
        self.servers = [row for row in self.rows if row["role"] == "catalogue" and (row.get("cell") or 0) == cell]
        self.primary = next((row for row in self.servers if row.get("primary")), None)
        self.standbys = [row for row in self.servers if row is not self.primary]

    def machine(self, server):
        """Its PostgreSQL, Patroni, etcd and watchdog."""
        return [row["pid"] for row in self.rows if row["name"].startswith(server["name"])]


def whole(lab, cells=1):
    """Whether every cell has both its standbys."""
    status, text = lab.root.call("GET", "/metrics", timeout=10)
    counts = [
        float(line.split()[1])
        for line in str(text).splitlines()
        if line.startswith(("kestrel_cell_standbys", "kestrel_catalogue_standbys"))
    ]
    return status == 200 and len(counts) >= cells and min(counts) >= 2
