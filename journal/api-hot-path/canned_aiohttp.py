"""aiohttp and TLS alone: look-ups are answered from the name, with no token check and no catalogue."""

import msgspec
from aiohttp import web

from kestrel.api import server
from kestrel.standin import synthetic

real = server.Api.answer


async def answer(self, request):
    if request.raw_path != "/replicas/list":
        return await real(self, request)
    name = msgspec.json.decode(await request.content.readany())["dids"][0]["name"]
    line = {"name": name, "bytes": synthetic.facts(name)[0], "rses": {"S0": [], "S1": []}}
    return web.Response(body=msgspec.json.encode(line), headers={"Content-Type": "application/x-json-stream"})


server.Api.answer = answer
