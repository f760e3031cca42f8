"""A client that records every call. It shares no code with Kestrel's own."""

import asyncio
import configparser
import itertools
import json
import random
import secrets
import ssl
import time
import zlib
from contextlib import asynccontextmanager, suppress
from functools import partial
from urllib.parse import parse_qsl, urlsplit

import aiohttp
import msgspec

from tests.faults.record import NEVER, Call
from tests.faults.terms import FROM_A_USER, path_of_part

TRY_SECONDS = 4  # With the wait for a connection, as aiohttp has it, which is hardest on the API.
PATIENCE_SECONDS = 60
CONNECTIONS = 100  # To each API server.
REPEATED = (429, 502, 503, 504)
QUESTIONS = ("look up", "files", "progress", "quotas", "labels", "events", "its effect", "use token", "stores")
QUESTIONS += ("held", "lost files", "written off", "sole copies", "problems")
UNNUMBERED = ("add rule", "erase")  # Their own ids must be enough to make a late try harmless.
ONCE = "single try"
PROBE = "probe"  # It is not repeated either.
LATE = "late try"
MEDDLED_SHARE = 0.06  # Of the tries of writes, behind a proxy.
HELD_SECONDS = (0.05, 0.5, 3, 8, 15, 40)


class HeldBackError(OSError):
    pass


class AnswerDroppedError(OSError):
    pass


class UnsentError(TimeoutError):
    """The try ran out while it waited in this client for a connection."""


class UnconnectedError(TimeoutError):
    """It ran out while a connection was being made."""


class SentLateError(TimeoutError):
    """It ran out less than a second after it was sent."""


def _stages():
    """Notes how far each try has come, and when."""

    async def note(stage, _, context, __):
        if context.trace_request_ctx is not None:
            context.trace_request_ctx[stage] = time.monotonic()

    config = aiohttp.TraceConfig()
    config.on_connection_create_start.append(partial(note, "connecting"))
    config.on_request_headers_sent.append(partial(note, "sent"))
    return config


def path_of(url):
    parts = urlsplit(url)
    return path_of_part(parts.path.removeprefix("/data/"), dict(parse_qsl(parts.query)).get("uploadId"))


class Session:
    """Each try goes to a random API server, so an answer from one is followed by a question to another.

    The last server gets only questions. On a deposed primary, writes that cannot commit would use up its connections.
    """

    def __init__(self, config_file, recorder, *, proxy=False, signs_in_again=False):
        """With `proxy`, some tries of writes are held back or lose their answer, and the client sees a failure.

        It `signs_in_again` only if cell 0 is to be restored, which ends all sign-ins.
        """
        self._config_file, self._signs_in_again, self._signing_in = config_file, signs_in_again, asyncio.Lock()
        self._servers = self._config["kestrel_hosts"].split()
        self._numbers = itertools.count()
        self._tokens = {}
        self._proxy, self._held = proxy, set()
        self.recorder = recorder

    @property
    def _config(self):
        config = configparser.ConfigParser(interpolation=None)
        config.read(self._config_file)
        return config["client"]

    async def __aenter__(self):
        context = ssl.create_default_context(cafile=self._config["ca_cert"])
        connector = aiohttp.TCPConnector(ssl=context, limit=0, limit_per_host=CONNECTIONS)
        timeout = aiohttp.ClientTimeout(TRY_SECONDS)
        self._http = aiohttp.ClientSession(connector=connector, timeout=timeout, trace_configs=[_stages()])
        return self

    async def __aexit__(self, *_):
        await asyncio.gather(*self._held)
        await self._http.close()

    async def sign_in(self, accounts):
        login = {"username": self._config["username"], "password": self._config["password"]}
        self._tokens["root"] = (await self._secret("/v1/login", login))["token"]
        self._tokens |= (await self._secret("/v1/tokens", {"accounts": accounts}))["tokens"]

    async def _sign_in_again(self):
        if not self._signing_in.locked():
            async with self._signing_in:
                with suppress(AssertionError):  # The operator has yet to give access back.
                    await self.sign_in([name for name in self._tokens if not name.startswith(("root", "token-"))])
                await asyncio.sleep(3)

    @asynccontextmanager
    async def another_token(self, account):
        """Yields a name that stands for it, in the place of an account's."""
        name = f"token-{secrets.token_hex(6)}"
        try:
            self._tokens[name] = (await self._secret("/v1/tokens", {"accounts": [account]}))["tokens"][account]
        except AssertionError as refusal:
            if not (self._signs_in_again and "is suspended" in str(refusal)):
                raise
            raise asyncio.CancelledError from None  # The restore has done that, and the story ends.
        self._begin("got token", {"account": name})
        try:
            yield name
        finally:
            del self._tokens[name]

    async def _secret(self, path, body):
        while not (call := await self._repeat(Call("", "", {}, time.time()), "POST", path, body, "root")).status:
            pass
        assert call.done, call.answer
        return call.answer

    async def call(self, op, method, path, body=None, *, account="root", **about):
        """`op` and `about` say what the request means, for the checker."""
        call = await self._repeat(self._begin(op, about | {"account": account}), method, path, body, account)
        if call.status or call.given_up < NEVER:
            self.recorder.write(msgspec.structs.replace(call, answer=_unsigned(call.answer)))
        return call

    async def at_store(self, method, url, data=None, **about):
        call = self._begin(method.lower(), about | {"path": path_of(url)})
        try:
            async with self._http.request(method, url, data=data, headers={FROM_A_USER: "1"}) as response:
                content = await response.read()
        except (aiohttp.ClientError, OSError):
            return call
        call.answered, call.status, call.answer = time.time(), response.status, [len(content), zlib.adler32(content)]
        return self.recorder.write(call)

    def _begin(self, op, about):
        return self.recorder.write(Call(f"{self.recorder.name}-{next(self._numbers)}", op, about, time.time()))

    async def _repeat(self, call, method, path, body, account):
        headers = {"X-Rucio-Auth-Token": self._tokens[account]} if account in self._tokens else {}
        payload = {"data" if isinstance(body, bytes) else "json": body}
        name = secrets.token_hex(16)
        servers = self._servers if call.op in QUESTIONS else self._servers[:-1]
        writes = call.id and method != "GET" and call.op not in (*QUESTIONS, "download", "check")
        for tries, server in enumerate(itertools.cycle(random.sample(servers, len(servers)))):
            if call.op not in UNNUMBERED:
                headers["X-Kestrel-Try"] = f"{name}/{tries}"
            send = partial(self._send, method, server + path, dict(headers), payload)
            try:
                if self._proxy and writes and random.random() < MEDDLED_SHARE:
                    await self._meddle(call, send)
                response, content = await send()
                if response.status == 401 and self._signs_in_again and _is_renewable(account, path, body):
                    await self._sign_in_again()
                    headers["X-Rucio-Auth-Token"] = self._tokens[account]
                elif response.status not in REPEATED or call.op in (ONCE, PROBE):
                    call.answered, call.status, call.answer = time.time(), response.status, _decode(response, content)
                    return call
                call.failed_tries.append(str(response.status))
                if (cell := ((_decode(response, content) or {}).get("details") or {}).get("cell")) is not None:
                    call.blamed.append((int(time.time()), cell))
            except (aiohttp.ClientError, OSError) as error:
                call.failed_tries.append(type(error).__name__)
            if call.op in (ONCE, PROBE):
                return call
            if time.time() > call.sent + PATIENCE_SECONDS:
                call.given_up = time.time()
                return call
            await asyncio.sleep(min(0.05 * tries, 0.5))

    async def _send(self, method, url, headers, payload):
        reached, end = {}, time.monotonic() + TRY_SECONDS
        try:
            async with self._http.request(method, url, headers=headers, trace_request_ctx=reached, **payload) as reply:
                return reply, await reply.read()
        except TimeoutError:
            if "sent" not in reached:
                raise UnconnectedError if reached else UnsentError from None
            if reached["sent"] > end - 1:
                raise SentLateError from None
            raise

    async def _meddle(self, call, send):
        """As a proxy that keeps its own connection open, so that the API never sees the client hang up."""
        if random.random() < 0.5:
            await send()
            raise AnswerDroppedError
        self._held.add(task := asyncio.create_task(self._send_late(call, send)))
        task.add_done_callback(self._held.discard)
        raise HeldBackError

    async def _send_late(self, call, send):
        await asyncio.sleep(random.choice(HELD_SECONDS))
        late = self._begin(LATE, {"of": call.id, "account": call.about["account"]})
        with suppress(aiohttp.ClientError, OSError):
            response, content = await send()
            late.answered, late.status, late.answer = (
                time.time(),
                response.status,
                _unsigned(_decode(response, content)),
            )
            self.recorder.write(late)


def _is_renewable(account, path, body):
    """Not a story's own token, nor the calls that sign in."""
    signing_in = path == "/v1/login" or (path == "/v1/tokens" and len(body["accounts"]) > 1)
    return not (signing_in or account.startswith("token-"))


def _decode(response, content):
    if response.content_type == "application/x-json-stream":
        return [json.loads(line) for line in content.splitlines()]
    return json.loads(content) if content and response.content_type == "application/json" else None


def _unsigned(value):
    """An answer with its URLs cut down to their paths, so that the record holds no token."""
    if isinstance(value, dict):
        return {key: _unsigned(each) for key, each in value.items() if key != "pfns"}
    if isinstance(value, list):
        return [_unsigned(each) for each in value]
    return path_of(value) if isinstance(value, str) and value.startswith("https://") else value
