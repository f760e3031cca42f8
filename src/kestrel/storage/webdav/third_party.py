"""Third-party copy: one store pulls from another or pushes to it, and reports its progress."""

import re
import time
from abc import ABC, abstractmethod
from collections.abc import Callable, Mapping
from dataclasses import dataclass

from kestrel.decisions.stores.store_habits import habits_of, is_s3, syncs_pulls
from kestrel.model.stores import Store
from kestrel.model.throttling import TOO_MANY
from kestrel.net.client import Reply
from kestrel.net.clock import clock
from kestrel.net.wire import HttpError, NoConnection, Silent
from kestrel.storage.driver import Permit, Sums
from kestrel.storage.errors import Failure, StorageError, TooSmall, failure_of, says_full
from kestrel.storage.signposts import signpost
from kestrel.storage.tokens import needs_decoding, url_of
from kestrel.storage.webdav.session import TOKEN_LIFE, Answer, Session, SharedToken, answer_of, no_answer

_MARKER = b"Stripe Bytes Transferred:"
_STALLED = "Failed to open local resource"  # XRootD's words when it would have had to wait.
_NO_LOOPBACK = "local/private addresses is forbidden"
_LONGEST_LINE = 1 << 16
LONGEST_QUEUE = TOKEN_LIFE - 600  # Seconds that a copy may wait for its turn. It still needs its token for the source.
_SOURCE_STATUS = re.compile(r"(?:status code |rejected GET: |Error fetching .*: |remote host returned ')(\d{3})\b")
_EXISTS = re.compile(r"file exists|already exists", re.IGNORECASE)


def token_ahead(session: Session, source: Store, path: str, destination: Store) -> SharedToken | None:
    """For a copy that starts within seconds. Asked for early, it is shared with more. Some paths cannot have one."""
    if needs_decoding(path):
        return None
    return session.share(source, "read", path, clock.seconds() + TOKEN_LIFE, destination)


def _succeeds(report: bytes) -> bool:
    return b"failure:" not in report and report.rstrip().rpartition(b"\n")[2].startswith(b"success:")


@dataclass(slots=True)
class _Copy(ABC):
    session: Session
    source: Store
    source_path: str
    destination: Store
    path: str
    progress: Callable[[int], None] | None
    stall: float
    token: Permit | None
    not_after: float | None

    async def _follow(self, reply: Reply) -> None:
        done, advanced_at = 0, time.monotonic()
        last = partial = b""
        while chunk := await reply.chunk():
            if reply.complete and not (last or partial) and _succeeds(chunk):
                return  # The whole report came at once, so its progress is no news.
            *lines, partial = (partial[-_LONGEST_LINE:] + chunk).split(b"\n")
            for line in filter(None, map(bytes.strip, lines)):
                if last.startswith(b"failure:"):  # The cause may run over several lines.
                    last = (last + b" " + line)[:_LONGEST_LINE]
                    continue
                last = line
                count = line.removeprefix(_MARKER).strip()
                if line.startswith(_MARKER) and count.isdigit() and int(count) > done:
                    done, advanced_at = int(count), time.monotonic()
                    if self.progress:
                        self.progress(done)
            if time.monotonic() - advanced_at > self.stall and b"success:" not in chunk and b"failure:" not in chunk:
                # While its markers keep coming, such a store is alive, and gives up on a silent source by itself.
                if done or not habits_of(self.destination).queues_copies:
                    raise self._error(f"no progress for {self.stall:g} s, at {done} bytes", None, Failure.TIMEOUT)
                if time.monotonic() - advanced_at > LONGEST_QUEUE:
                    raise self._error("its turn did not come while its token lasted", self.destination, Failure.BUSY)
        if last.startswith(b"failure:"):
            last += b" " + partial
        elif partial.strip():  # XRootD sends no newline after its verdict.
            last = partial.strip()
        if last.startswith(b"failure:"):
            raise self._failed(last.decode(errors="replace"))
        if not last.lower().startswith(b"success:"):
            text = f"it answered {reply.status} with no verdict; is third-party copy switched on there?"
            raise self._error(text, self.destination, Failure.OTHER)

    @abstractmethod
    def _failed(self, text: str) -> StorageError: ...

    def _error(self, text: str, at_fault: Store | None, kind: Failure) -> StorageError:
        message = f"Copy from {self.source.name} to {self.destination.name}: {text}"
        return StorageError(message, store=at_fault.id if at_fault else None, kind=kind)


@dataclass(slots=True)
class Pull(_Copy):
    root: str = ""  # The destination's at one of its data servers, if the copy is sent straight there.
    hints: Mapping[str, str] | None = None

    async def attempt(self) -> Answer | None:
        """None once the destination reports success, or its answer if it would not start."""
        busy, give_up = self.session.busy, None
        while True:
            if busy.paces:
                await busy.turn(self.source)
                await busy.turn(self.destination)
            answer = await self._send()
            if not answer or answer.status != TOO_MANY:
                return answer
            give_up = await busy.sit_out(self.destination, answer.header("retry-after"), give_up)

    async def _way_to_source(self) -> dict[str, str]:
        """The destination sees these headers, so they open only what it is asked to fetch."""
        expires = clock.seconds() + TOKEN_LIFE
        if is_s3(self.source):
            return {"Source": signpost(self.session.signer().issuer, self.source, self.source_path, expires)}
        if self.token:
            lent = self.token.authorization()
        else:
            lent = await self.session.for_path(self.source, "read", self.source_path, expires, self.destination)
        return {"Source": url_of(self.source, self.source_path), "TransferHeaderAuthorization": lent}

    async def _send(self) -> Answer | None:
        way = await self._way_to_source()
        url = url_of(self.destination, self.path, self.root)
        if syncs_pulls(self.destination):
            url += habits_of(self.destination).syncing_query or ""
        headers = {  # Old XRootD needs exactly this letter case.
            "Authorization": self.session.store_wide(self.destination, "create"),
            **way,
            **(self.hints or {}),
            "Overwrite": "F",
            "Credential": "none",
            "RequireChecksumVerification": "false",
        }
        # Only now, so that a process which is paused after this has tokens that were signed in time.
        if self.not_after is not None and clock.seconds() > self.not_after:
            raise self._error("it was held up for so long that it needs a new path", self.destination, Failure.BUSY)
        try:
            with await self.session.http.send("COPY", url, headers, self.stall) as reply:
                if reply.status >= 300:
                    answer = await answer_of(reply)
                    if _SOURCE_STATUS.search(text := answer.body.decode(errors="replace")):
                        raise self._failed(text)  # From 5.9.3 on, XRootD gives its source's status as its own.
                    return answer
                await self._follow(reply)
                return None
        except HttpError as error:
            if isinstance(error, Silent) and not isinstance(error, NoConnection):
                # XRootD says nothing until the source has answered it, so either may be hung.
                raise self._error(str(error), None, Failure.TIMEOUT) from None
            raise no_answer(self.destination, "COPY", url, error) from None

    def refused(self, answer: Answer) -> StorageError:
        text = f"{answer.status} {answer.body.decode(errors='replace')}"
        if _NO_LOOPBACK in text:
            return self._error(f"{text}. It needs `tpc.allow local`.", self.destination, Failure.OTHER)
        if answer.status == 500 or says_full(text) or TooSmall.told_in(text, self.destination.id):
            if _STALLED in text and not self.root:
                advice = f"If {self.destination.name} is a redirector, give it the kind xrootd-cluster."
                return self._error(f"{_STALLED}. {advice}", self.destination, Failure.OTHER)
            return self._failed(text)
        kind = Failure.EXISTS if answer.status == 409 else failure_of(answer.status)
        # Only a 404 for a file says that it is missing, and this one is not about the source's.
        return self._error(text, self.destination, Failure.OTHER if kind is Failure.MISSING else kind)

    def _failed(self, text: str) -> StorageError:
        """The cause is only in the text. A side is blamed only where the text leaves no doubt."""
        if status := _SOURCE_STATUS.search(text):
            if int(status[1]) == TOO_MANY:
                self.session.busy.slow_down(self.source)
            return self._error(text, self.source, failure_of(int(status[1])))
        if too_small := TooSmall.told_in(str(self._error(text, None, Failure.OTHER)), self.destination.id):
            return too_small
        if says_full(text):
            return self._error(text, self.destination, Failure.FULL)
        if _EXISTS.search(text):
            return self._error(text, self.destination, Failure.EXISTS)
        return self._error(text, None, Failure.OTHER)


class Push(_Copy):
    """Its `path` is a signed URL. No side is blamed, since the bytes can still be sent another way."""

    async def run(self) -> None:
        url = url_of(self.source, self.source_path)
        headers = {
            "Authorization": self.session.store_wide(self.source, "read"),
            "Destination": self.path,
            "Credential": "none",
            "RequireChecksumVerification": "false",
        }
        await self.session.busy.turn(self.source)
        try:
            with await self.session.http.send("COPY", url, headers, self.stall) as reply:
                if reply.status >= 300:
                    raise self._failed(f"its source answered {reply.status}")
                await self._follow(reply)
        except HttpError as error:
            raise self._failed(str(error)) from None

    def _failed(self, text: str) -> StorageError:
        return self._error(text, None, Failure.OTHER)


def hints_in(sums: Sums | None) -> dict[str, str]:
    return {"ArchiveMetadata": sums.archive_metadata} if sums and sums.archive_metadata else {}
