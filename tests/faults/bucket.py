"""The run's S3 store: a real server, behind a gate that records its writes and deletions as a stand-in does."""

import asyncio
import ssl
import subprocess
import sys
import time
import zlib
from collections import defaultdict
from contextlib import contextmanager
from pathlib import Path

import aiohttp
from aiohttp import web
from yarl import URL

from kestrel.launcher.directory import Directory
from tests.faults import network
from tests.faults.record import Kept, OnDisk, Recorder, StoreEvent
from tests.faults.terms import BUCKET, FROM_A_USER, path_of_part
from tests.faults.user import SCOPE
from tests.support import seaweed

_OF_ONE_HOP = ("connection", "transfer-encoding", "expect")


@contextmanager
def serving(prefix, root, host, port, folder):
    """Runs it on that machine. Yields a function that adds what it holds to the record."""
    seaweed.program()  # The machines reach no network from which to install it.
    command = [*prefix, sys.executable, "-m", "tests.faults.bucket", *map(str, (root, host, port, folder))]
    with subprocess.Popen(
        command, cwd=network.REPOSITORY, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    ) as gate:

        def gather(*, restored=False):
            print(int(restored), file=gate.stdin, flush=True)
            assert gate.stdout.readline(), "The S3 store has ended."

        assert gate.stdout.readline(), "The S3 store did not start."
        yield gather


def grid_entry(host, port):
    keys = f'{{ id = "{seaweed.KEYS.id}", secret = "{seaweed.KEYS.secret}" }}'
    return f'\n[stores.{BUCKET}]\nkind = "s3"\nsettling = "0s"\nurl = "https://{host}:{port}/data/"\nkeys = {keys}\n'


class Gate:
    def __init__(self, bucket, recorder, http):
        self._bucket, self._recorder, self._http = bucket, recorder, http
        self._turns = defaultdict(asyncio.Lock)  # So that what lies at a path after a change is that change's doing.
        self._parts, self._written_at, self._completed = {}, {}, set()

    async def serve(self, request):
        """A user's part is recorded at a path of its own, from which its completion moves it."""
        path, body, write = request.path.removeprefix("/data/"), await request.read(), request.query.get("uploadId")
        if not path.startswith(f"{SCOPE}/") or request.method in ("GET", "HEAD") or "uploads" in request.query:
            return await self._pass_on(request, body)
        part = path_of_part(path, write)
        async with self._turns[path]:
            before, began = await self._facts(path), time.time()
            answer = await self._pass_on(request, body)
            after = await self._facts(path)

            def record(op, at, facts, outcome="ok", **more):
                self._recorder.write(StoreEvent(began, BUCKET, op, at, *facts, outcome, **more))

            if write and request.method == "PUT" and answer.status == 200 and FROM_A_USER in request.headers:
                self._parts[part] = len(body), zlib.adler32(body)
                record("put", part, self._parts[part])
            elif request.method == "DELETE" and part in self._parts and answer.status < 300:
                record("delete", part, (self._parts.pop(part)[0], None))

            written = answer.status == 200 and request.method == ("POST" if write else "PUT")
            anew = written and write not in self._completed  # A completion that is repeated writes nothing.
            if written and write:
                self._completed.add(write)
            if after and not before and request.method == "POST" and self._parts.pop(part, None) == after:
                self._written_at[path] = began
                record("move", path, after, source=part)
            elif after and (after != before or anew):
                self._written_at[path] = began
                record("copy" if request.method == "POST" else "put", path, after)
            elif not after and (before or (request.method == "DELETE" and not write)):
                record("delete", path, (before and before[0], None), "ok" if before else "missing")
        return answer

    async def _pass_on(self, request, body):
        url = URL(self._bucket.server.url + request.raw_path, encoded=True)
        async with self._http.request(
            request.method, url, data=body or None, headers=_onward(request.headers)
        ) as reply:
            return web.Response(status=reply.status, body=await reply.read() or None, headers=_onward(reply.headers))

    async def _facts(self, path):
        answer = await asyncio.to_thread(self._bucket.call, "GET", path)
        if answer.status_code == 404:
            return None
        answer.raise_for_status()
        return len(answer.content), zlib.adler32(answer.content)

    async def gather(self, restored):
        for one in await asyncio.to_thread(self._bucket.glob, f"{SCOPE}/*"):
            async with self._turns[one.path]:
                if facts := await self._facts(one.path):
                    found = BUCKET, one.path, *facts
                    self._recorder.write(Kept(*found) if restored else OnDisk(*found, self._written_at[one.path]))


def _onward(headers):
    return {name: value for name, value in headers.items() if name.lower() not in _OF_ONE_HOP}


async def main(root, host, port, folder):
    tls, identity = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH), Directory(Path(root)).identity
    tls.load_cert_chain(identity.cert_file, identity.key_file)
    with seaweed.Seaweed(Path(folder, "bucket")) as server:
        async with aiohttp.ClientSession(skip_auto_headers=["Content-Type"], auto_decompress=False) as http:
            gate = Gate(server.bucket(BUCKET, "", "data"), Recorder(Path(folder, "record"), "stores"), http)
            application = web.Application(client_max_size=1 << 30)
            application.router.add_route("*", "/{path:.*}", gate.serve)
            await (runner := web.AppRunner(application, shutdown_timeout=1)).setup()
            await web.TCPSite(runner, host, int(port), ssl_context=tls).start()
            print("ready", flush=True)
            while restored := await asyncio.to_thread(sys.stdin.readline):
                await gate.gather(int(restored))
                print("gathered", flush=True)
            await runner.cleanup()


if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))
