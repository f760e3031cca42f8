"""The record: a JSON line for each thing that happened, at some moment between its `began` and its `ended`."""

import json
import os
import random
import threading
import time
from itertools import count
from types import SimpleNamespace
from uuid import uuid4

import requests

PATIENCE = 180  # Seconds for which a call is repeated.
LOST = 0.03  # Of answers, on purpose.


class Record:
    def __init__(self, path):
        self._file = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT | os.O_EXCL, 0o644)

    def add(self, op, began, **facts):
        entry = {"op": op, "began": began, "ended": time.time()} | facts
        os.write(self._file, json.dumps(entry).encode() + b"\n")
        return SimpleNamespace(**entry)


def load(path):
    return [SimpleNamespace(**json.loads(line)) for line in path.read_text().splitlines()]


class Refused(Exception):
    pass


class Caller(threading.local):
    """A client written from docs/api.md. Each thread has connections of its own."""

    def __init__(self, record, url, ca_file, tokens):
        self.record, self._url, self._tokens, self._http = record, url, tokens, requests.Session()
        self._http.trust_env, self._http.verify = False, ca_file

    def __call__(self, op, method, path, body=None, *, account="ann", **about):
        began, call, failed = time.time(), uuid4().hex, []
        for number in count():
            headers = {"X-Rucio-Auth-Token": self._tokens[account], "X-Kestrel-Try": f"{call}/{number}"}
            status, answer = self._try(method, path, body, headers)
            if random.random() < LOST:
                status, answer = 0, f"Thrown away: {status} {answer}"
            if status not in (0, 429, 503) or time.time() > began + PATIENCE:
                break
            failed.append([time.time(), status, str(answer)[:200]])
            time.sleep(0.5)
        self.record.add(op, began, account=account, body=body, status=status, answer=answer, failed=failed, **about)
        if not 200 <= status < 300:
            raise Refused(answer)
        return answer

    def _try(self, method, path, body, headers):
        content = {"data" if isinstance(body, str) else "json": body}
        try:
            reply = self._http.request(method, self._url + path, headers=headers, timeout=8, **content)
        except requests.RequestException as error:
            return 0, type(error).__name__
        if reply.headers.get("Content-Type") == "application/x-json-stream":
            return reply.status_code, [json.loads(line) for line in reply.text.splitlines() if line]
        return reply.status_code, reply.json() if "json" in reply.headers.get("Content-Type", "") else reply.text

    def at_store(self, method, url, data=None):
        try:
            reply = self._http.request(method, url, data=data, timeout=8)
        except requests.RequestException:
            return 0, b""
        return reply.status_code, reply.content
