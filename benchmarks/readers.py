"""What a reader costs in CPU, at a real XRootD server on loopback, with files of real size.

python -m benchmarks.readers --files 6 --size 333
"""

import asyncio
import os
import subprocess
import sys
import tempfile
import time
import zlib
from pathlib import Path

import click
import msgspec
import psutil

from kestrel.launcher.processes.ports import free_ports
from kestrel.model.readers import ALIVE_PATH, READ_PATH, Finding, Order
from kestrel.net.client import Http
from kestrel.net.wire import HttpError
from tests.support.standins import Issuer
from tests.support.xrootd import running_xrootd


def cpu_of(processes):
    return [sum(sum(one.cpu_times()[:2]) for one in group) for group in processes]


async def measure(issuer, site, url, sums, processes):
    http, driver = Http(str(issuer.identity.ca_file)), issuer.driver()
    http.tls.load_cert_chain(issuer.identity.cert_file, issuer.identity.key_file)

    async def read(path, md5):
        order = Order("n", driver.sign(site.store, "read", path, time.time() + 300), md5=md5)
        with await http.send("POST", url + READ_PATH, {}, 60, msgspec.json.encode(order)) as reply:
            found = msgspec.json.decode(await reply.read(1 << 20), type=Finding)
        assert (found.bytes, found.adler32) == sums[path], found

    for _ in range(300):
        try:
            with await http.send("GET", url + ALIVE_PATH, {}, 10):
                break
        except HttpError:
            await asyncio.sleep(0.1)
    for md5 in False, False, False, True:
        before, began = cpu_of(processes), time.monotonic()
        await asyncio.gather(*(read(path, md5) for path in sums))
        rate = sum(size for size, _ in sums.values()) / (time.monotonic() - began) / 1e6
        reader, store = ((after - then) / len(sums) for after, then in zip(cpu_of(processes), before, strict=True))
        sums_taken = "with MD5" if md5 else "adler32 "
        print(f"{sums_taken}: {rate:.0f} MB/s; CPU a file: reader {reader:.2f} s, XRootD {store:.2f} s")
    await http.close()
    await driver.close()


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--files", default=6, help="Read at once.")
@click.option("--size", default=333, help="MB.")
def main(files, size):
    with tempfile.TemporaryDirectory() as name, Issuer(folder := Path(name)) as issuer:
        folder.chmod(0o755)
        with running_xrootd(folder / "xrootd", issuer.url, tls := issuer.identity) as site:
            sums, servers, [port] = {}, psutil.Process().children(recursive=True), free_ports(1)
            for number in range(files):
                site.plant(path := f"data/{number}", data := os.urandom(size * 10**6))
                sums[path] = len(data), zlib.adler32(data)
            given = {"CALLERS": tls.ca_file, "CA_FILE": tls.ca_file, "TLS_CERT": tls.cert_file, "TLS_KEY": tls.key_file}
            given |= {"STORE_URLS": site.store.url, "LISTEN": f"127.0.0.1:{port}"}
            environment = os.environ | {f"KESTREL_{key}": str(value) for key, value in given.items()}
            with subprocess.Popen([sys.executable, "-m", "kestrel", "run", "reader"], env=environment) as reader:
                try:
                    processes = [psutil.Process(reader.pid)], servers
                    asyncio.run(measure(issuer, site, f"https://127.0.0.1:{port}", sums, processes))
                finally:
                    reader.terminate()


if __name__ == "__main__":
    main()
