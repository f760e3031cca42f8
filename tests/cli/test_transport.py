"""The client against small servers that misbehave on cue."""

import json
import os
import socket
import threading
import time
import zlib
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from types import SimpleNamespace

import pytest

from kestrel.client import Client, Profile, read_rucio_config, route, transport
from kestrel.client.crew import Crew
from kestrel.client.download import Download
from kestrel.client.stores import HASTY, PATIENT, SILENCES, StoreFailure, Stores, sum_up
from kestrel.launcher.processes.ports import free_ports
from kestrel.model.errors import (
    CannotAuthenticate,
    DataIdentifierNotFound,
    InsufficientAccountLimit,
    InvalidObject,
    KestrelError,
    ServiceUnavailable,
)
from kestrel.model.names import Did


class Scripted(BaseHTTPRequestHandler):
    """Answers from the server's `script`, and after that with the token that it was given."""

    protocol_version = "HTTP/1.1"

    def handle(self):
        with suppress(ConnectionError):  # Else a client that hangs up prints a traceback among the results.
            super().handle()

    def do_POST(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.server.seen.append((self.path, body))
        self.server.peers[self.path] = self.client_address
        if self.path == "/v1/login":
            self.answer(200, {"token": f"token-{len(self.server.seen)}"})
        elif not self.server.script:
            self.answer(200, self.headers["X-Rucio-Auth-Token"])
        elif isinstance(step := self.server.script.pop(0), bytes):
            self.wfile.write(step)
            self.close_connection = True
        else:
            self.answer(*step)

    do_GET = do_PUT = do_POST

    def answer(self, status, value):
        content = json.dumps(value).encode()
        head = f"HTTP/1.1 {status} X\r\nContent-Type: application/json\r\nContent-Length: {len(content)}\r\n\r\n"
        self.wfile.write(head.encode() + content)

    def log_message(self, *_):
        pass


@pytest.fixture
def server():
    with ThreadingHTTPServer(("127.0.0.1", 0), Scripted) as running:
        running.peers = {}
        running.script, running.seen, running.url = [], [], f"http://127.0.0.1:{running.server_port}"
        threading.Thread(target=running.serve_forever, args=(0.01,), daemon=True).start()
        yield running
        running.shutdown()


def refusal(kind, message="No.", **details):
    return {"ExceptionClass": kind, "ExceptionMessage": message, "details": details}


OVERLOADED = (503, refusal("ServiceUnavailable", "This server is overloaded. Nothing was changed; try again shortly."))


def test_a_refusal_is_raised_as_its_class_and_not_repeated(server):
    server.script = [(409, refusal("InsufficientAccountLimit", "It needs 42 TB.", needed=42))]
    with pytest.raises(InsufficientAccountLimit, match="It needs 42 TB") as raised:
        Client.at(server.url, token="t").post("/x")
    assert raised.value.details == {"needed": 42}
    assert len(server.seen) == 1


def test_a_foreign_error_is_still_a_kestrel_error(server):
    server.script = [(404, "Not here"), (409, refusal("ClassVar"))]
    for message in ("answered 404", "No."):
        with pytest.raises(KestrelError, match=message):
            Client.at(server.url, token="t").post("/x")


def test_a_busy_server_and_a_lost_answer_get_the_same_body_again(server):
    server.script = [(503, refusal("ServiceUnavailable")), b"", (429, refusal("TooManyRequests"))]
    assert Client.at(server.url, token="t").post("/x", b"lines") == "t"
    assert server.seen == [("/x", b"lines")] * 4


@pytest.mark.parametrize("frozen", [True, False])
def test_it_leaves_a_frozen_server_long_before_its_timeout_but_not_one_that_is_at_work(server, frozen):
    thawed, probed = threading.Event(), threading.Semaphore(0)

    class Slow(Scripted):
        def do_GET(self):
            probed.release()
            if frozen:
                thawed.wait(60)
            self.answer(200, "alive")

        def do_POST(self):
            assert thawed.wait(60) if frozen else probed.acquire(timeout=60)
            self.answer(200, "slow")

    with ThreadingHTTPServer(("127.0.0.1", 0), Slow) as first:
        threading.Thread(target=first.serve_forever, args=(0.01,), daemon=True).start()
        client = Client(Profile((f"http://127.0.0.1:{first.server_port}", server.url), token="t"))
        try:
            assert client.call("POST", "/x", timeout=600) == ("t" if frozen else "slow")
        finally:
            thawed.set()
            client.close()
            first.shutdown()


def test_it_fails_over_from_a_dead_and_a_hung_server_and_remembers(server, tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as hung:
        urls = (f"http://127.0.0.1:{free_ports(1)[0]}", f"http://127.0.0.1:{hung.getsockname()[1]}", server.url)
        profile = Profile(urls, token="t")
        assert Client(profile, session_file=tmp_path / "session").call("POST", "/x", timeout=0.3) == "t"
    assert Client(profile, session_file=tmp_path / "session").url == server.url


def test_it_gives_up_when_nobody_listens(monkeypatch):
    monkeypatch.setattr(transport, "ABSENCE", 0.1)
    with pytest.raises(ServiceUnavailable, match="Connection refused"):
        Client.at(f"http://127.0.0.1:{free_ports(1)[0]}", token="t").post("/x")


def test_an_expired_token_is_renewed_with_the_password_and_kept_privately(server, tmp_path):
    profile, file = Profile((server.url,), "mei", "secret"), tmp_path / "session"
    server.script = [(401, refusal("CannotAuthenticate"))]
    assert Client(profile, session_file=file).post("/x") == "token-3"
    assert Client(profile, session_file=file).post("/x") == "token-3"
    assert Client(Profile((server.url,), "bob", "other"), session_file=file).post("/x") == "token-6"
    assert file.stat().st_mode & 0o777 == 0o600
    assert "other" not in file.read_text()
    assert "secret" not in repr(profile)


def test_an_expired_token_without_a_password_says_what_to_do(server):
    server.script = [(401, refusal("CannotAuthenticate"))]
    with pytest.raises(CannotAuthenticate, match="kestrel login"):
        Client.at(server.url, token="t").post("/x")


def test_a_token_that_cannot_be_renewed_is_refused_with_the_servers_reason(server):
    server.script = [(401, refusal("CannotAuthenticate", "The bearer token lacks the scope 'profile'."))]
    with pytest.raises(CannotAuthenticate, match="lacks the scope"):
        Client.at(server.url, token="a.b.c").post("/x")


def test_a_listing_that_breaks_off_is_never_silently_short(server):
    server.script = [b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2\r\n1\n\r\n"]
    with pytest.raises(ServiceUnavailable, match="broke off"):
        list(Client.at(server.url, token="t").stream("POST", "/x"))


def test_names_are_escaped_in_paths(server):
    Client.at(server.url, token="t").post(route("dids", "s", "a/../b c"), where="a&b", unset=None)
    assert server.seen[0][0] == "/dids/s/a%2F..%2Fb+c?where=a%26b"


@pytest.mark.parametrize("url", ["kestrel.example", "https://", "https://127.0.0.1:port"])
def test_a_bad_url_is_named(url):
    with pytest.raises(InvalidObject, match="is not a URL"):
        Client.at(url, token="t").post("/x")


def test_a_config_saved_on_windows_is_read(tmp_path):
    text = "[client]\nRucio_Host = https://a\nkestrel_hosts = https://a https://b\npassword = 100%\nca_cert = ca.pem\n"
    (tmp_path / "rucio.cfg").write_text(text, encoding="utf-8-sig", newline="\r\n")
    expected = Profile(("https://a", "https://b"), password="100%", ca_file=str(tmp_path / "ca.pem"))
    assert read_rucio_config(tmp_path / "rucio.cfg") == expected


def test_a_store_may_redirect_an_upload_to_its_data_server(server, tmp_path):
    (tmp_path / "file").write_bytes(b"events")
    server.script = [b"HTTP/1.1 307 X\r\nLocation: /pool\r\nContent-Length: 0\r\nConnection: close\r\n\r\n", (201, "")]
    moved = []
    Stores(None).put(f"{server.url}/door", tmp_path / "file", sum_up(tmp_path / "file", int), moved.append)
    assert (server.seen, sum(moved)) == ([("/door", b"events"), ("/pool", b"events")], 6)


def test_a_busy_store_is_waited_for_unless_another_has_the_file(server, tmp_path):
    (file := tmp_path / "file").write_bytes(b"events")
    whole = b"HTTP/1.1 200 OK\r\nContent-Length: 6\r\nConnection: close\r\n\r\nevents"
    server.script = [(429, ""), (429, ""), (201, ""), (429, "x" * 2_000_000), whole, (429, "")]
    sent, received = [], []
    Stores(None).put(server.url, file, sum_up(file, int), sent.append)
    with file.open("wb") as into:
        assert Stores(None).get(server.url, into, 3_000_000, received.append, PATIENT).size == 6
        with pytest.raises(StoreFailure, match="429"):
            Stores(None).get(server.url, into, 6, int, HASTY)
    assert (sum(sent), sum(received), file.read_bytes()) == (6, 6, b"events")


def test_a_store_that_sends_too_much_or_too_little_is_noticed(server, tmp_path):
    server.script = [(200, "x" * 5_000_000), b"HTTP/1.1 200 OK\r\nContent-Length: 10\r\n\r\nshort"]
    with (tmp_path / "file").open("wb") as file:
        assert 10 < Stores(None).get(server.url, file, 10, int, 5).size < 3_000_000
        with pytest.raises(StoreFailure) as failure:
            Stores(None).get(f"{server.url}/?authz=secret", file, 10, int, 5)
    assert "secret" not in str(failure.value)


pool = server


def test_a_dead_data_server_is_given_up_and_hides_no_other(server, pool, tmp_path):
    moved = f"HTTP/1.1 307 X\r\nLocation: {pool.url}\r\nContent-Length: 0\r\nConnection: close\r\n\r\n".encode()
    server.script, pool.script = [*[moved] * 20, (200, 7), *[moved] * 40], [b""] * 60
    files = {
        Did("t", f"f{n:02}"): SimpleNamespace(bytes=1, adler32=f"{zlib.adler32(b'7'):x}", md5=None) for n in range(21)
    }
    listed = [{"did": str(did), "sources": [{"store": "A", "tape": False, "url": server.url}]} for did in files]
    api = SimpleNamespace(profile=Profile((server.url,)), post=lambda *_: listed)
    done = Download(api, Crew(1, None), files, tmp_path, where=None, site=None, overwrite=False).run()
    assert (len(done.fetched), len(done.unanswered), len(pool.seen)) == (1, 20, SILENCES)


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="download-never-returns-to-data-server")
def test_a_data_server_that_has_come_back_is_asked_again(server, pool, tmp_path):
    moved = f"HTTP/1.1 307 X\r\nLocation: {pool.url}\r\nContent-Length: 0\r\nConnection: close\r\n\r\n".encode()
    server.script, pool.script = [moved] * 300, [*[b""] * SILENCES, *[(200, 7)] * 100]
    files = {
        Did("t", f"f{n:02}"): SimpleNamespace(bytes=1, adler32=f"{zlib.adler32(b'7'):x}", md5=None) for n in range(100)
    }
    listed = [{"did": str(did), "sources": [{"store": "A", "tape": False, "url": server.url}]} for did in files]
    api = SimpleNamespace(profile=Profile((server.url,)), post=lambda *_: listed)
    assert Download(api, Crew(1, None), files, tmp_path, where=None, site=None, overwrite=False).run().fetched


def test_a_full_local_disk_is_not_blamed_on_the_store(server):
    server.script = [(200, "x" * 2_000_000)]
    with open("/dev/full", "wb", buffering=0) as full, pytest.raises(OSError, match="No space left"):
        Stores(None).get(server.url, full, 3_000_000, int, 5)


def test_a_repeat_does_not_say_that_nothing_was_changed_if_an_earlier_try_may_have_changed_it(server):
    client = Client.at(server.url, token="t")
    gone = (404, refusal("DataIdentifierNotFound", "s:a is not in s:d. Nothing was detached."))
    for earlier in (b"", (503, refusal("ServiceUnavailable", "The catalogue is not answering.")), (504, "Gateway")):
        server.script = [earlier, gone]
        with pytest.raises(DataIdentifierNotFound, match=r"s:d\. An earlier try may have taken effect\.$"):
            client.post("/x")
    server.script = [OVERLOADED, gone]
    with pytest.raises(DataIdentifierNotFound, match="Nothing was detached"):
        client.post("/x")


def test_giving_up_does_not_say_that_nothing_was_changed_if_an_answer_was_lost(server):
    server.script = [b"", OVERLOADED]
    two_urls = Profile((server.url, f"{server.url}/"), token="t")
    with pytest.raises(ServiceUnavailable, match="An earlier try may have taken effect; try again shortly"):
        Client(two_urls, patience=0).post("/x")


def test_a_process_does_not_use_a_connection_that_it_has_inherited(server):
    with Client(Profile((server.url,), token="t")) as client:
        client.get("/first")
        if not (child := os.fork()):
            with suppress(BaseException):
                client.get("/child")
            os._exit(0)
        os.waitpid(child, 0)
        client.get("/parent")
    assert server.peers["/first"] == server.peers["/parent"] != server.peers["/child"]


def test_a_listing_does_not_wait_for_its_head_as_long_as_for_its_body(server, monkeypatch):
    monkeypatch.setattr(transport, "ANSWER_TIMEOUT", 0.3)
    with socket.create_server(("127.0.0.1", 0)) as hung:
        urls = (f"http://127.0.0.1:{hung.getsockname()[1]}", server.url)
        began = time.monotonic()
        with Client(Profile(urls, token="t")) as client:
            assert list(client.stream("GET", "/listing")) == ["t"]
    assert time.monotonic() - began < 20


@pytest.mark.parametrize(("asked", "seconds"), [("1", 0), ("6", 5), ("86400", 10), ("Fri, 1 Jan 2100", 0)])
def test_a_swamped_server_is_left_alone_for_as_long_as_it_asks(server, monkeypatch, asked, seconds):
    server.script = [f"HTTP/1.1 503 X\r\nRetry-After: {asked}\r\nConnection: close\r\n\r\n".encode()]
    monkeypatch.setattr("time.sleep", (pauses := []).append)
    assert Client.at(server.url, token="t").post("/x") == "t"
    assert int(max(pauses)) == seconds
