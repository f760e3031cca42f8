"""Names that XRootD passes on as raw bytes, in redirects and listings."""

import asyncio
from urllib.parse import quote

import pytest

from kestrel.net.client import Http
from kestrel.storage.webdav.driver import _nodes_by_path


@pytest.mark.parametrize("escaping", [False, True])
@pytest.mark.parametrize("name", ["run%207.dat", "a%41", "100%", "%25", "données.dat", "run 7.dat", "a#b", "plain"])
async def test_a_redirect_leads_to_the_file_that_was_asked_for(name, escaping):
    path, asked, http = f"/data/{quote(name)}", [], Http(None)

    async def serve(reader, writer):
        asked.append((await reader.readuntil(b"\r\n\r\n")).split()[1].decode())
        location = f"Location: http://127.0.0.1:{port}{path if escaping else f'/data/{name}'}?key=a%20b"
        status = "200 OK" if asked[1:] else f"307 Moved\r\n{location}"
        writer.write(f"HTTP/1.1 {status}\r\nContent-Length: 0\r\nConnection: close\r\n\r\n".encode())
        writer.close()

    async with await asyncio.start_server(serve, "127.0.0.1", 0) as server:
        port = server.sockets[0].getsockname()[1]
        with await http.send("DELETE", f"http://127.0.0.1:{port}{path}", {}, 10):
            assert asked == [path, f"{path}?key=a%20b"]
        await http.close()


@pytest.mark.parametrize("odd", [b"r\xe9sum\xe9.txt", b"bell\x07"])
def test_one_odd_name_hides_no_other_in_a_listing(odd):
    entry = b"<response><href>/%s</href><collection/></response>"
    body = b'<?xml version="1.0" encoding="utf-8"?><multistatus xmlns="DAV:">%s</multistatus>'
    listed = _nodes_by_path(body % (entry % odd + entry % "é".encode() + entry % b".kestrel-1"))
    assert len(listed) == 3 and {"é", ".kestrel-1"} < listed.keys()
