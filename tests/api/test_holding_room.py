"""No peer keeps room, a turn or memory that it is not using."""

import http.client
import json
import socket
import ssl
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from urllib.parse import urlsplit

import psutil
import psycopg
import pytest

from tests.support.api import ROOT_PASSWORD, running_api
from tests.support.cluster import wait_until
from tests.support.database import fresh_database

PRELUDE = """
from kestrel.api import call, table

@table.route("POST", "/large", table.Who.USER)
async def large(call: call.Call, body: list[int]) -> str:
    return "x" * 20_000_000
"""


@pytest.fixture(scope="module")
def root(catalogue_url, folder):
    with running_api(catalogue_url, folder, PRELUDE) as http:
        http.ok("POST", "/v1/apply", {"grid": "[accounts.ann]\n[accounts.bob]"})
        yield http


def begun(root, method, path, body=None, source="127.0.0.1", **headers):
    tls, address = ssl.create_default_context(cafile=root.ca_file), urlsplit(root.url).netloc
    connection = http.client.HTTPSConnection(address, context=tls, source_address=(source, 0))
    connection.putrequest(method, path)
    for name, value in ({"Content-Length": len(body)} if body else {}).items() | headers.items():
        connection.putheader(name.replace("_", "-"), value)
    connection.endheaders(body)
    return connection


@pytest.mark.parametrize("signed_in", [False, True])
def test_bodies_that_are_announced_and_never_sent_keep_nobody_out(root, signed_in):
    with ExitStack() as idle:
        for source, account in (("127.0.0.2", "ann"), ("127.0.0.3", "bob")):
            user = root.acting_as(account)
            user.ok("GET", "/scopes")
            path, token = ("/large", user.token) if signed_in else ("/traces", "")
            for _ in range(40):
                headers = {"Transfer_Encoding": "chunked", "X_Rucio_Auth_Token": token}
                idle.enter_context(closing(begun(root, "POST", path, source=source, **headers)))
        time.sleep(0.5)
        assert root("GET", "/scopes").status_code == 200


def test_callers_with_no_token_leave_room_for_accounts(root):
    root.ok("PUT", "/v1/settings", {"api.calls_at_once": "20"})
    root.ok("GET", "/ready")
    with ExitStack() as idle:
        for number in range(30):
            idle.enter_context(
                closing(begun(root, "POST", "/traces", source=f"127.0.1.{number + 1}", Content_Length=9))
            )
        time.sleep(0.5)
        status = root("GET", "/scopes").status_code
    time.sleep(0.5)
    root.ok("PUT", "/v1/settings", {"api.calls_at_once": "10000"})
    root.ok("GET", "/ready")
    assert status == 200


def test_a_reader_that_is_paused_does_not_keep_its_turn(root):
    ann, body = root.acting_as("ann"), json.dumps([0] * 21_000).encode()
    with closing(begun(ann, "POST", "/large", body, X_Rucio_Auth_Token=ann.token)) as paused:
        paused.sock.sendall(b"POST /large HTTP/1.1\r\nHost: x\r\nX-Rucio-Auth-Token: %b\r\n" % ann.token.encode())
        paused.sock.sendall(b"Content-Length: %d\r\n\r\n%b" % (len(body), body))
        time.sleep(1.5)
        assert ann("POST", "/large", data=body, timeout=20).ok


def test_a_closed_connection_does_not_keep_its_largest_answer(root, folder):
    api = psutil.Process(int((folder / "api.pid").read_text()))
    root.ok("POST", "/large", [])
    before = api.memory_info().rss
    for _ in range(20):
        root.ok("POST", "/large", [])
    assert api.memory_info().rss - before < 150_000_000


def test_a_slow_reader_gets_the_whole_answer_on_a_connection_that_then_closes(postgres_server, tmp_path):
    hasty = """
import uvloop
accept = uvloop.Loop.connect_accepted_socket
uvloop.Loop.connect_accepted_socket = lambda *given, **named: accept(*given, **named, ssl_shutdown_timeout=0.3)
"""
    with fresh_database(postgres_server) as url, running_api(url, tmp_path, PRELUDE + hasty) as root:
        plain = socket.socket()
        plain.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
        plain.connect(("127.0.0.1", urlsplit(root.url).port))
        with ssl.create_default_context(cafile=root.ca_file).wrap_socket(plain, server_hostname="127.0.0.1") as line:
            line.sendall(b"POST /large HTTP/1.0\r\nX-Rucio-Auth-Token: %b\r\n" % root.token.encode())
            line.sendall(b"Content-Length: 2\r\n\r\n[]")
            with line.makefile("rb") as answer:
                size = len(answer.read(13_000_000))
                while piece := answer.read(400_000):  # The server is done with it during one of these pauses.
                    size += len(piece)
                    time.sleep(0.4)
    assert size > 20_000_000


def test_a_sign_in_is_refused_at_once_while_the_catalogue_cannot_commit(postgres_server, tmp_path):
    with fresh_database(postgres_server) as url, running_api(url, tmp_path) as root:
        with psycopg.connect(url) as connection:
            postmaster = psutil.Process(connection.info.backend_pid).parent()
        paused = [postmaster, *postmaster.children()]
        with ExitStack() as outage, ThreadPoolExecutor(6) as threads:
            for process in filter(psutil.Process.is_running, paused):
                with suppress(psutil.NoSuchProcess):
                    process.suspend()
                    outage.callback(resume, process)
            credentials = {"username": "root", "password": "x"}
            replies = threads.map(lambda _: root("POST", "/v1/login", credentials, timeout=15), range(6))
            assert {reply.status_code for reply in replies} == {503}


def resume(process):
    with suppress(psutil.NoSuchProcess):
        process.resume()


@pytest.fixture
def little_room(root):
    root.ok("PUT", "/v1/settings", {"api.calls_at_once": "100"})
    root.ok("GET", "/ready")
    yield
    wait_until(lambda: root("PUT", "/v1/settings", {"api.calls_at_once": "10000"}).ok)
    root.ok("GET", "/ready")


def test_unread_answers_count_only_against_their_own_account(root, little_room):
    ann = root.acting_as("ann")
    with closing(begun(ann, "POST", "/large", b"[]", X_Rucio_Auth_Token=ann.token)) as paused:
        assert paused.getresponse().status == 200
        assert (ann("GET", "/scopes").status_code, root("GET", "/scopes").status_code) == (429, 200)


def test_a_sign_in_takes_its_room_only_once_it_has_come(root, little_room):
    with ExitStack() as idle:
        for number in range(6):
            idle.enter_context(
                closing(begun(root, "POST", "/v1/login", source=f"127.0.2.{number + 1}", Content_Length=9))
            )
        time.sleep(0.5)
        assert root.log_in("root", ROOT_PASSWORD)
