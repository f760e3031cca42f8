"""Free space, as the stores themselves report it."""

import asyncio
import json
import ssl
import threading
import time
import zlib
from dataclasses import replace
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from kestrel.catalogue.grid import space_reports, stores
from kestrel.catalogue.lifecycle.adoption import Existing
from kestrel.catalogue.lifecycle.uploads import Upload
from kestrel.catalogue.policy import planning
from kestrel.model.errors import InvalidObject
from kestrel.model.stores import FreeSpace, Store, StoreKind
from kestrel.net.clock import clock
from kestrel.storage.errors import StorageError
from kestrel.storage.webdav import space
from kestrel.verification.adoption import adopt
from kestrel.verification.space import SpaceWatch
from tests.support.rig import did
from tests.support.standins import Issuer

REPORT = "dumps/storagesummary.json"
STORE = Store(1, "A", "https://se/pnfs/exp/disk/")


def report(*shares):
    return json.dumps({"storageservice": {"name": "site", "latestupdate": 1000, "storageshares": shares}}).encode()


def share(free, name="share", age=0, **more):
    return {"name": name, "totalsize": 10**6 + free, "usedsize": 10**6, "timestamp": time.time() - age} | more


async def configure(rig, name, **fields):
    await rig.db.run(lambda tx: stores.change(tx, name, **fields))
    await rig.db.refresh_grid()


async def reporting(start, **fields):
    rig = await start()
    await rig.set("space.every", "0s")
    await configure(rig, "B", space_report=rig.store("B").url + REPORT, **fields)
    return rig


async def free_after_reading(rig, content=None):
    if content:
        rig.sites["B"].plant(REPORT, content)
    await SpaceWatch(rig.context).step()
    await rig.db.refresh_grid()
    return (await rig.db.read(planning.free_space)).get(rig.store("B").id)


async def test_copies_stop_at_the_reported_space_and_go_on_when_it_grows(start):
    rig = await reporting(start)
    await rig.fill("run", "A", 30)
    assert await free_after_reading(rig, report(share(1000, age=60))) == 1000
    rule = await rig.add_rule("run", "B")
    async with rig.running():
        assert "B is full" in await rig.until("SELECT min(error) FROM tasks WHERE job = 'copy' AND attempts >= 2")
        await rig.until_true(lambda: len(rig.events("B")) == 10)
        assert await free_after_reading(rig) == 0, "The old report was taken for news."
        rig.sites["B"].plant(REPORT, report(share(3000)))
        await rig.until_state(rule)
    assert len(rig.events("B")) == 30


async def test_the_lesser_of_the_stated_and_the_reported_capacity_counts(start):
    rig = await reporting(start, capacity=5000)
    await rig.upload("there", "B", b"x" * 100)
    assert await free_after_reading(rig, report(share(9000, age=60))) == 4900
    assert await free_after_reading(rig, report(share(700))) == 700
    await configure(rig, "B", space_report="none")
    assert await free_after_reading(rig) == 4900


async def test_a_report_that_fails_is_shown_and_the_last_one_is_believed_for_a_day(start, monkeypatch):
    rig = await reporting(start)
    assert await free_after_reading(rig) is None and "404" in rig.store("B").report_problem
    assert await free_after_reading(rig, report(share(1, age=90_000))) is None
    assert "a day old" in rig.store("B").report_problem
    assert await free_after_reading(rig, report(share(500, age=3600))) == 500 and not rig.store("B").report_problem
    assert await free_after_reading(rig, b"<html>") == 500 and "cannot be used" in rig.store("B").report_problem
    monkeypatch.setattr(space_reports, "BELIEVED_FOR", space_reports.BELIEVED_FOR / 48)
    assert await free_after_reading(rig) is None


async def test_an_answer_from_a_former_address_is_dropped(start):
    rig = await reporting(start)
    late = space_reports.Reading(rig.store("B"), FreeSpace(5, clock.now()))
    await configure(rig, "B", space_report="")
    await rig.db.run(lambda tx: space_reports.note(tx, [late], {}))
    assert await free_after_reading(rig) is None


async def test_a_report_may_not_lie_where_it_would_be_cleaned_up(start):
    rig = await start()
    for url, why in ((rig.store("B").url + "space.json", "dark file"), ("http://127.0.0.1/x", "https URL")):
        with pytest.raises(InvalidObject, match=why):
            await configure(rig, "B", space_report=url)


def test_the_share_is_found_by_name_or_by_path():
    shares = share(1, "all", path=["/pnfs"]), share(2, "disk", path=["/pnfs/exp/disk"]), share(3, "d", path="/pnfs/e")
    assert space.parse_report(STORE, report(*shares), "").bytes == 2
    assert space.parse_report(STORE, report(*shares), "all").bytes == 1
    overfull = space.parse_report(STORE, report(share(-5, timestamp=None)), "")
    assert (overfull.bytes, overfull.at.timestamp()) == (0, 1000)


@pytest.mark.parametrize(
    ("content", "name"),
    [
        (report(share(1, "one"), share(2, "two")), ""),
        (report(share(1, "one")), "two"),
        (report(), ""),
        (report(share(1, usedsize=None)), ""),
        (report(share(1, totalsize="inf")), ""),
        (report(share(1, timestamp=-1e300)), ""),
        (b"[]", ""),
        (b"\xff", ""),
    ],
)
def test_a_report_that_leaves_doubt_is_refused(content, name):
    with pytest.raises(StorageError, match="cannot be used"):
        space.parse_report(STORE, content, name)


async def test_a_webdav_quota_is_read_and_another_server_gets_no_token(tmp_path):
    seen, answers = [], [b"<d:quota-available-bytes>4200</d:quota-available-bytes>", b"<d:quota-available-bytes/>"]

    class Door(BaseHTTPRequestHandler):
        def do_PROPFIND(self):
            assert b"quota-available-bytes" in self.rfile.read(int(self.headers["Content-Length"]))
            self.answer(207, b'<d:multistatus xmlns:d="DAV:"><d:prop>%s</d:prop></d:multistatus>' % answers.pop(0))

        def do_GET(self):
            self.answer(200, report(share(7, "my share"), share(8)))

        def answer(self, status, body):
            seen.append((self.path, "Authorization" in self.headers))
            self.send_response(status)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    with Issuer(tmp_path) as issuer, ThreadingHTTPServer(("127.0.0.1", 0), Door) as server:
        tls = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
        tls.load_cert_chain(issuer.identity.cert_file, issuer.identity.key_file)
        server.socket = tls.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, args=[0.05], daemon=True).start()
        origin, driver = f"https://localhost:{server.server_port}", issuer.driver()
        store = Store(1, "D", f"{origin}/data/", kind=StoreKind.DCACHE)
        try:
            assert space.has_report(store) and not space.has_report(replace(store, tape=True))
            assert (await space.free_space(driver.session, store)).bytes == 4200
            assert await space.free_space(driver.session, store) is None
            elsewhere = replace(store, space_report=f"{origin}/api/v1/srr#my%20share")
            assert (await space.free_space(driver.session, elsewhere)).bytes == 7
        finally:
            await driver.close()
            server.shutdown()
    assert seen == [("/data/", True), ("/data/", True), ("/api/v1/srr", False)]


@pytest.mark.parametrize("ahead", [3600, 1.7e12], ids=["local time", "milliseconds"])
async def test_a_report_that_is_dated_ahead_is_taken_once_and_shown(start, ahead):
    rig = await reporting(start)
    assert await free_after_reading(rig, report(share(1000, age=-ahead))) == 1000
    await rig.upload("written", "B", b"x" * 400)
    assert await free_after_reading(rig) == 600
    assert "in the future" in rig.store("B").report_problem
    assert await free_after_reading(rig, report(share(50))) == 50 and not rig.store("B").report_problem


async def test_files_that_are_registered_where_they_lie_take_no_reported_space(start):
    rig = await reporting(start)
    assert await free_after_reading(rig, report(share(1000))) == 1000
    rig.sites["B"].plant("old/f", data := b"x" * 700)
    lying = Existing(Upload(did("f"), len(data), zlib.adler32(data), "B", rig.author), "old/f")
    for new in (True, False):
        assert await adopt(rig.context, rig.store("B"), [lying], rig.db.run) == [new]
        assert await free_after_reading(rig) == 1000


async def test_a_report_that_trickles_in_holds_up_no_other_for_long(start):
    rig = await start(C={"rate": 20_000})
    for name, content in (("B", report(share(1000))), ("C", report(share(1, about=" " * 5_000_000)))):
        await configure(rig, name, space_report=rig.store(name).url + REPORT)
        rig.sites[name].plant(REPORT, content)
    rig.context.driver.webdav.session.timeout = 2
    async with asyncio.timeout(60):
        assert await free_after_reading(rig) == 1000
    assert "had not all arrived" in rig.store("C").report_problem
