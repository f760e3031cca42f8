"""Small questions that one process of a machine answers for another. Those of one turn of the loop share a message.

They must change nothing, since the asker answers a question itself whenever its helper does not.
They are pickled, which is safe only between processes of one user: see `channel.is_of_our_user`.
"""

import asyncio
import pickle
from collections.abc import Callable
from functools import partial
from itertools import count
from typing import Any

Send = Callable[[bytes], None]
# Begins on a question. The function is then given the finished future, and returns the answer, or None to decline.
Begin = Callable[[Any], tuple[asyncio.Future[Any], Callable[[asyncio.Future[Any]], object]] | None]


class _Outbox:
    def __init__(self, send: Send) -> None:
        self._send, self._loop = send, asyncio.get_running_loop()
        self._waiting: list[tuple[int, object]] = []

    def put(self, number: int, content: object) -> None:
        if not self._waiting:
            self._loop.call_soon(self._flush)
        self._waiting.append((number, content))

    def _flush(self) -> None:
        waiting, self._waiting = self._waiting, []
        try:
            data = pickle.dumps(waiting, pickle.HIGHEST_PROTOCOL)
        except Exception:
            self._send(pickle.dumps([(number, None) for number, _ in waiting]))  # Or they would be awaited for ever.
            raise
        self._send(data)


class Asking:
    def __init__(self, send: Send) -> None:
        self._outbox, self._numbers = _Outbox(send), count()
        self._open: dict[int, asyncio.Future[Any]] = {}

    def ask(self, question: object) -> asyncio.Future[Any]:
        """The answer is None if the helper declines."""
        future = self._open[number := next(self._numbers)] = asyncio.get_running_loop().create_future()
        self._outbox.put(number, question)
        return future

    def hear(self, data: bytes) -> None:
        try:
            answers = pickle.loads(data)
        except Exception:  # The helper has other code, in the midst of an upgrade.
            return self.give_up()
        for number, answer in answers:
            if (future := self._open.pop(number, None)) and not future.done():
                future.set_result(answer)

    def give_up(self) -> None:
        while self._open:
            if not (future := self._open.popitem()[1]).done():
                future.set_result(None)


class Answering:
    def __init__(self, send: Send, begin: Begin) -> None:
        self._send, self._outbox, self._begin = send, _Outbox(send), begin

    def hear(self, data: bytes) -> None:
        try:
            for number, question in pickle.loads(data):
                if question is not None and (begun := self._begin(question)):
                    begun[0].add_done_callback(partial(self._answer, number, begun[1]))
                else:
                    self._outbox.put(number, None)
        except Exception:
            self._send(b"")  # The asker cannot read that, and so gives up.
            raise

    def _answer(self, number: int, finish: Callable[[asyncio.Future[Any]], object], done: asyncio.Future[Any]) -> None:
        self._outbox.put(number, finish(done))
