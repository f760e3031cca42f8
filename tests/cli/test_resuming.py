"""A download keeps what has come, and gets the rest from whichever store can send it."""

import os
import re
import threading
import time
import zlib
from contextlib import ExitStack, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from types import SimpleNamespace

import pytest

from kestrel.client import Profile, reading
from kestrel.client.crew import Crew
from kestrel.client.download import Download
from kestrel.model.names import Did

DATA = os.urandom(1_000_000)
DAMAGED = bytes([DATA[0] ^ 1]) + DATA[1:]
FILE = Did("t", "f")


class Store(BaseHTTPRequestHandler):
    def do_GET(self):
        how, asked = self.server.how, re.fullmatch(r"bytes=(\d+)-\d+", self.headers.get("Range", ""))
        self.server.starts.append(start := int(asked[1]) if asked and how.ranges else 0)
        start += how.shift * bool(start)
        self.send_response(206 if start else 200)
        self.send_header("Content-Length", len(how.data) - start)
        if start:
            self.send_header("Content-Range", f"bytes {start}-{len(how.data) - 1}/{len(how.data)}")
        self.end_headers()
        body = how.data[start:][: how.cut if len(self.server.starts) <= how.cuts else None]
        with suppress(ConnectionError):
            for at in range(0, len(body), how.step):
                self.wfile.write(body[at : at + how.step])
                time.sleep(how.pause)

    def log_message(self, *_):
        pass


@pytest.fixture
def store():
    def start(data=DATA, cut=None, cuts=99, ranges=True, shift=0, step=10**6, pause=0):
        server = stack.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), Store))
        server.starts = []
        server.how = SimpleNamespace(data=data, cut=cut, cuts=cuts, ranges=ranges, shift=shift, step=step, pause=pause)
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        stack.callback(server.shutdown)
        return server

    with ExitStack() as stack:
        yield start


def download(folder, **stores):
    """Returns the stores that were reported. The file must arrive, with nothing beside it."""
    sources = [
        {"store": name, "tape": False, "url": f"http://127.0.0.1:{one.server_port}"} for name, one in stores.items()
    ]
    api = SimpleNamespace(profile=Profile(("http://127.0.0.1",)), post=lambda *_: [{"did": "t:f", "sources": sources}])
    files = {FILE: SimpleNamespace(bytes=len(DATA), adler32=f"{zlib.adler32(DATA):x}", md5=None)}
    moved = []
    watcher = SimpleNamespace(expect=lambda *_: None, advance=lambda _, size: moved.append(size))
    done = Download(api, Crew(1, watcher), files, folder, where=None, site=None, overwrite=False).run()
    assert (done.failed, [path.read_bytes() == DATA for path in folder.iterdir()]) == ({}, [True])
    assert sum(moved) == len(DATA)
    return {store for _, store in done.reported}


def test_a_store_that_cuts_every_connection_sends_each_byte_once(store, tmp_path):
    assert not download(tmp_path, A=(a := store(cut=200_000)))
    assert a.starts == [0, 200_000, 400_000, 600_000, 800_000]


def test_what_one_try_fetched_is_kept_for_the_next(store, tmp_path):
    assert not download(tmp_path, A=(a := store(cut=1000, cuts=2)))
    assert a.starts == [0, 1000, 2000]


def test_a_store_that_ignores_ranges_still_sends_the_rest(store, tmp_path):
    assert not download(tmp_path, A=store(cut=1000), B=store(ranges=False))


def test_another_range_than_was_asked_for_is_not_taken(store, tmp_path):
    assert not download(tmp_path, A=store(cut=1000), B=store(shift=1), C=(c := store()))
    assert c.starts == [1000]


def test_a_crawling_store_is_left_for_another(store, tmp_path, monkeypatch):
    monkeypatch.setattr(reading, "HASTY", 1)
    assert not download(tmp_path, A=store(step=1000, pause=0.1), B=(b := store()))
    assert 0 < b.starts[0] < len(DATA) / 2


def test_a_crawling_store_is_used_again_if_no_other_will_do(store, tmp_path, monkeypatch):
    monkeypatch.setattr(reading, "HASTY", 1)
    a, b = store(step=1000, pause=0.1), store(cut=0)
    b.get_request = lambda accept=b.get_request: (setattr(a.how, "pause", 0), accept())[1]
    assert not download(tmp_path, A=a, B=b)
    assert len(b.starts) == 1 and len(a.starts) == 2 and a.starts[1]


@pytest.mark.parametrize("damaged", "AB")
def test_only_a_store_that_sent_all_the_wrong_bytes_is_reported(store, tmp_path, damaged):
    if damaged == "A":
        assert download(tmp_path, A=store(DAMAGED, cut=1000, cuts=1), B=store()) == {"A"}
    else:
        assert not download(tmp_path, A=store(cut=1000, cuts=1), B=store(DATA[:-1] + bytes([DATA[-1] ^ 1])))


def test_a_copy_of_another_size_adds_nothing_and_is_reported(store, tmp_path):
    assert download(tmp_path, A=store(cut=1000), B=store(DATA + b"x"), C=(c := store())) == {"B"}
    assert c.starts == [1000]
