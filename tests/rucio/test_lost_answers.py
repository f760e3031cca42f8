"""Rucio's client repeats a call whose answer was lost, and does not say that it is a repeat."""

import select
import socket
import socketserver
import threading
from contextlib import contextmanager, suppress
from urllib.parse import urlsplit

import pytest

from tests.rucio.test_daily_work import item
from tests.support.rucio import Rucio


@contextmanager
def losing_answers(cluster, loses):
    """Yields a URL of the API. In place of any answer for which `loses()` is true, the connection ends."""
    url = urlsplit(cluster.url)

    class Relay(socketserver.BaseRequestHandler):
        def handle(self):
            with suppress(OSError), socket.create_connection((url.hostname, url.port)) as api:
                while True:
                    source = select.select([api, self.request], [], [])[0][0]
                    if not (data := source.recv(1 << 16)) or (source is api and loses()):
                        return
                    (self.request if source is api else api).sendall(data)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Relay) as server:
        server.daemon_threads = True
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"https://{url.hostname}:{server.server_address[1]}"
        finally:
            server.shutdown()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="repeat-overrides-undo")
def test_a_repeated_attachment_does_not_override_anothers_detachment(cluster, people, tmp_path):
    cluster.client.create_dataset("mei:member")
    detached = []

    def detach_once():
        if detached or not cluster.sql("SELECT FROM links"):
            return False
        detached.append(cluster.client.detach("mei:top", ["mei:member"]))
        return True

    with (
        losing_answers(cluster, detach_once) as url,
        Rucio(tmp_path, url, cluster.ca_file, "mei", password="mei-secret") as mei,
    ):
        mei.add_container("mei", "top")
        mei.attach_dids("mei", "top", [{"scope": "mei", "name": "member"}])
    assert detached and not cluster.sql("SELECT FROM links")


@pytest.mark.parametrize("by", ["class", "command"])
def test_an_upload_succeeds_although_the_answer_to_its_attachment_is_lost(cluster, people, tmp_path, new_file, by):
    lost, path = [], new_file()

    def lose_once():
        if lost or not cluster.sql("SELECT FROM contents JOIN dids ON id = file WHERE name = %s", [path.name]):
            return False
        lost.append(True)
        return True

    with (
        losing_answers(cluster, lose_once) as url,
        Rucio(tmp_path / "home", url, cluster.ca_file, "mei", password="mei-secret") as mei,
    ):
        if by == "class":
            mei.upload([item(path, by)])
        else:
            done = mei.run("upload", "--rse", "GENEVA_DISK", "--scope", "mei", f"mei:{by}", path)
            errors = [line for line in done.stderr.splitlines() if "ERROR" in line]
            assert done.returncode == 0 and all("ConnectionError" in line for line in errors), done.stderr
        assert [one["name"] for one in mei.list_content("mei", by)] == [path.name]
    assert lost
