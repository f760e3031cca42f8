"""The same canned answers from the stand-ins' own small server on httptools."""

import asyncio

import msgspec

from kestrel.api import server
from kestrel.standin import http, synthetic


async def answer(request):
    body = msgspec.json.decode(await request.read(1 << 20))
    if request.path == "/replicas/list":
        name = body["dids"][0]["name"]
        line = {"name": name, "bytes": synthetic.facts(name)[0], "rses": {"S0": [], "S1": []}}
    else:
        line = {"token": "x", "tokens": dict.fromkeys(body.get("accounts", ()), "x")}
    return http.Response(200, msgspec.json.encode(line), {"Content-Type": "application/json"})


async def main(context):
    host, port = context.config.listen.split(":")
    loop = asyncio.get_running_loop()
    listener = await loop.create_server(lambda: http.Connection(answer), host, int(port), ssl=server._tls(context))
    await listener.serve_forever()


server.main = main
