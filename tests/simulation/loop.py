"""An event loop with virtual time and no real events, on which any number of simulated processes run.

`take_over` replaces this interpreter's clocks and randomness for good, so only a seed's own process may call it.
"""

import asyncio
import contextvars
import gc
import hashlib
import os
import random
import time
from contextvars import Context

from tests.simulation.hashes import numbered

EPOCH = 1_704_067_200  # The time of day at the start. It is long past, so that whatever the kernel stamps stands out.
_BOOT = 1000.0
_TICK = 1e-6
_COLLECT_EVERY = 20.0  # Seconds. The collector's own moments would depend on how PostgreSQL's answers were cut up.


class Process:
    """What a real process would have to itself."""

    def __init__(self, name):
        self.name, self.alive = name, True
        self.tasks, self.transports, self.state = {}, {}, {}  # The first two are ordered sets.

    def new_context(self):
        context = Context()
        context.run(PROCESS.set, self)
        return context

    def start(self, coroutine):
        return asyncio.get_running_loop().create_task(coroutine, context=self.new_context())

    async def kill(self):
        """As by SIGKILL: its connections are cut first and it gets no others, so its cleaning up reaches nobody."""
        self.alive = False
        for transport in list(self.transports):
            transport.abort()
        while self.tasks:
            for task in self.tasks:
                task.cancel()
            await asyncio.sleep(0.01)


OUTSIDE = Process("outside")
PROCESS = contextvars.ContextVar("process", default=OUTSIDE)


@numbered
class _Future(asyncio.Future):
    pass


@numbered
class _Task(asyncio.Task):
    pass


class Loop(asyncio.BaseEventLoop):
    """It jumps to its next timer. Work takes no time, and the delays of the network decide who comes first."""

    def __init__(self, seed):
        super().__init__()
        self.now = 0.0
        self.servers = {}  # By port: what gives a new connection's transport, for a protocol.
        self._luck = random.Random(f"delays {seed}")
        self._lags = self._luck.choice((0, 0.003, 0.02))  # The share of messages that are held up.
        self._selector, self._collected_at = self, 0.0
        self.digest, self.trace = hashlib.sha256(), None

    def delay(self):
        """Of one message."""
        return self._luck.uniform(0.01, 0.2) if self._luck.random() < self._lags else self._luck.uniform(1e-4, 1e-3)

    def note(self, who, what):
        """Two runs are the same if they note the same things at the same microseconds."""
        line = f"{self.now:.6f} {who} {what}\n"
        self.digest.update(line.encode())
        if self.trace:
            self.trace.write(line)

    def time(self):
        return _BOOT + self.now

    def select(self, timeout):
        assert timeout is not None, "Everything waits, and no timer is set."
        self.now += timeout + _TICK
        if self.now > self._collected_at + _COLLECT_EVERY:
            self._collected_at = self.now
            gc.collect()

    def _process_events(self, events):
        pass

    def _write_to_self(self):
        pass

    def add_signal_handler(self, *_):
        pass

    def create_future(self):
        return _Future(loop=self)

    def create_task(self, coro, *, name=None, context=None, **_):
        task = _Task(coro, loop=self, name=name, context=context)
        tasks = (PROCESS.get() if context is None else context.get(PROCESS, OUTSIDE)).tasks
        tasks[task] = None
        task.add_done_callback(tasks.pop)
        return task

    def run_in_executor(self, executor, func, *args):
        future = self.create_future()

        def run():
            try:
                future.done() or future.set_result(func(*args))
            except Exception as error:
                future.set_exception(error)

        self.call_later(self.delay(), run)
        return future

    async def create_connection(self, protocol_factory, host=None, port=None, **_):
        """No socket is opened, so nothing outside the simulation can be reached. There is no TLS."""
        await asyncio.sleep(self.delay())
        if not PROCESS.get().alive or port not in self.servers:
            raise ConnectionRefusedError(f"nothing listens at {host}:{port}")
        protocol = protocol_factory()
        protocol.connection_made(transport := self.servers[port](protocol))
        return transport, protocol


def take_over(seed):
    """Returns the loop. It comes before Kestrel is imported, since some modules read a clock or draw a seed then."""
    loop, entropy = Loop(seed), random.Random(f"entropy {seed}")

    def cpu_time():
        loop.now += _TICK  # Its callers divide by the time between two calls.
        return 0.0

    time.monotonic = loop.time
    time.clock_gettime = lambda _: loop.time()
    time.time = lambda: EPOCH + loop.now
    time.thread_time = cpu_time
    os.urandom = random._urandom = entropy.randbytes
    contextvars.Context = lambda: PROCESS.get().new_context()  # An empty one would belong to no process.
    seeding = random.Random.seed
    random.Random.seed = lambda self, a=None, version=2: seeding(self, entropy.random() if a is None else a, version)
    random.seed(seed)
    for kind in asyncio.Event, asyncio.Timeout, asyncio.tasks._GatheringFuture:
        numbered(kind)
    gc.disable()
    return loop
