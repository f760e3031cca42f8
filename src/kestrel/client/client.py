"""The calls of daily work, with types. Any other route is within reach of `get`, `post`, `put` and `delete`."""

import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from os import PathLike
from pathlib import Path
from typing import Any, Self
from uuid import uuid4

import msgspec

from kestrel.client.batches import batches
from kestrel.client.partly_done import partly_done
from kestrel.client.profile import Profile, find_profile
from kestrel.client.records import (
    WORKERS,
    Downloaded,
    File,
    FileReplicas,
    Placement,
    Rule,
    RuleProgress,
    Uploaded,
    Watcher,
)
from kestrel.client.session import session_beside
from kestrel.client.transport import Transport, error_named, route
from kestrel.model.carousels import Carousel, Dataset
from kestrel.model.errors import (
    DataIdentifierAlreadyExists,
    DataIdentifierNotFound,
    DuplicateRule,
    InvalidObject,
    KestrelError,
    RuleNotFound,
)
from kestrel.model.names import Did, parse_did

Name = Did | str
NAMES_A_CALL = 5000


class Client(Transport):
    @classmethod
    def configured(cls) -> Self:
        """The cluster and the account that the `kestrel` command would use."""
        profile, file = find_profile()
        return cls(profile, session_file=session_beside(file))

    @classmethod
    def at(
        cls,
        *urls: str,
        username: str | None = None,
        password: str | None = None,
        account: str | None = None,
        token: str | None = None,
        ca_file: str | None = None,
    ) -> Self:
        return cls(Profile(urls, username, password, account, token, ca_file))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def whoami(self) -> str:
        return str(self.get("/accounts/whoami")["account"])

    def store(self, name: str) -> dict[str, Any]:
        """The store's entry in GET /v1/stores."""
        self.get(route("rses", name))  # Its refusal suggests a spelling.
        stores: list[dict[str, Any]] = self.get("/v1/stores")
        return next(one for one in stores if one["name"] == name)

    def upload(
        self,
        paths: Path | str | Iterable[Path | str],
        *,
        to: str,
        dataset: Name,
        prefix: str = "",
        hidden: bool = False,
        exclude: str | Iterable[str] = (),
        rename: bool = False,
        rule: bool = True,
        workers: int = WORKERS,
        patience: float | None = None,
        watcher: Watcher | None = None,
    ) -> Uploaded:
        """Puts files and folders into the dataset, which is made if need be and gets a one-copy rule at the store."""
        # Loaded late, here and in `download`, so that other commands start sooner.
        from kestrel.client.crew import Crew
        from kestrel.client.naming import name_files
        from kestrel.client.upload import Upload

        dataset = _did(dataset)
        paths = [paths] if isinstance(paths, str | PathLike) else paths  # A string would be read letter by letter.
        exclude = [exclude] if isinstance(exclude, str) else exclude
        named = name_files(map(Path, paths), dataset.scope, prefix, hidden=hidden, exclude=exclude, rename=rename)
        if not (files := named.files):
            but = ", but for hidden or excluded ones" if named.left_out or named.excluded else ""
            raise InvalidObject(f"There are no files to upload there{but}.")
        if dataset in files:
            raise InvalidObject(f"Nothing was uploaded: {files[dataset]} would have the name of its own dataset.")
        rule_owed = self.prepare_dataset(dataset, to, rule)
        with partly_done("Some files may have been uploaded"):
            done = Upload(self, Crew(workers, watcher), files, to, dataset).run(patience)
            # Only now, so that a refused upload leaves no rule behind.
            if rule_owed and len(done.failed) < len(files):
                self.add_owed_rule(dataset, to)
        done.left_out, done.excluded, done.renamed = named.left_out, named.excluded, named.renamed
        return done

    def add_owed_rule(self, dataset: Did, store: str, account: str | None = None) -> None:
        with suppress(DuplicateRule):
            self.add_rule(dataset, where=store, by_upload=True, account=account)

    def prepare_dataset(self, dataset: Did, store: str, rule: bool, account: str | None = None) -> bool:
        """Makes the dataset with its rule. If it exists, says whether a rule is owed, and raises if none fits."""
        self.get(route("rses", store))  # A misspelt store must not leave an empty dataset behind.
        rules = [{"copies": 1, "rse_expression": store, "grouping": "DATASET", "account": account}] if rule else []
        try:
            self.post(route("dids", *dataset), {"type": "DATASET", "rules": rules, "account": account})
            return False
        except DataIdentifierAlreadyExists as taken:
            try:  # Its description has the totals, and so needs every cell that has a part.
                kind = taken.details.get("kind") or self.get(route("dids", *dataset))["type"].lower()
            except DataIdentifierNotFound:
                raise taken from None  # It says that the dataset was erased.
        if kind != "dataset":
            raise InvalidObject(f"{dataset} is a {kind}, not a dataset. Nothing was changed.")
        if rule:
            with suppress(DuplicateRule):  # That one may have ended by the time that the files are there.
                self.add_rule(dataset, where=store, dry_run=True, account=account)
        return rule

    def download(
        self,
        *dids: Name,
        to: Path | str,
        where: str | None = None,
        site: str | None = None,
        overwrite: bool = False,
        workers: int = WORKERS,
        watcher: Watcher | None = None,
    ) -> Downloaded:
        """Fetches every file beneath the DIDs, only from the stores `where`, and from those near `site` first.

        An unknown name is among the failed. It is an error only if no name is known.
        """
        from kestrel.client.crew import Crew
        from kestrel.client.download import Download

        files: dict[Did, File] = {}
        unknown: dict[Did, str] = {}
        for did in (wanted := dict.fromkeys(map(_did, dids))):
            try:
                files |= {_did(file.did): file for file in self.files(did)}
            except DataIdentifierNotFound as refusal:
                unknown[did] = refusal.message
                if len(unknown) == len(wanted):
                    raise
        Path(to).mkdir(parents=True, exist_ok=True)
        crew = Crew(workers, watcher)
        done = Download(self, crew, files, Path(to), where=where, site=site, overwrite=overwrite).run()
        done.failed |= unknown
        return done

    def create_dataset(self, did: Name) -> None:
        self.post(route("dids", *_did(did)), {"type": "DATASET"})

    def close_dataset(self, did: Name) -> None:
        self.put(route("dids", *_did(did), "status"), {"open": False})

    def attach(self, parent: Name, children: Name | Iterable[Name]) -> None:
        """Children that are attached already are no error."""

        def send(some: list[dict[str, str]]) -> None:
            attachment = _did(parent)._asdict() | {"dids": some}
            self.post("/dids/attachments", {"attachments": [attachment], "ignore_duplicate": True})

        _in_calls(children, "attached", send)

    def detach(self, parent: Name, children: Name | Iterable[Name]) -> int:
        """Returns how many it detached. A repeat passes over those that an earlier run got through."""
        refusals: list[KestrelError] = []
        detached = 0

        def send(some: list[dict[str, str]]) -> None:
            nonlocal detached
            try:
                self.delete(route("dids", *_did(parent), "dids"), {"dids": some})
            except DataIdentifierNotFound as refusal:
                if refusal.details.get("members") != 0 or detached:
                    raise
                return refusals.append(refusal)
            detached += len(some)

        _in_calls(children, "detached", send)
        if refusals and not detached:
            raise refusals[0]
        return detached

    def files(self, did: Name) -> Iterator[File]:
        for file in self.stream("GET", route("dids", *_did(did), "files")):
            yield File(f"{file['scope']}:{file['name']}", file["bytes"], file["adler32"], file["md5"])

    def replicas(self, *dids: Name, where: str | None = None, all_states: bool = False) -> Iterator[FileReplicas]:
        """Each file beneath the DIDs, with its available replicas or else with all of them."""
        body = {"dids": [_did(did)._asdict() for did in dids], "all_states": all_states, "rse_expression": where}
        for file in self.stream("POST", "/replicas/list", body):
            states = file.get("states") or dict.fromkeys(file["rses"], "AVAILABLE")
            yield FileReplicas(f"{file['scope']}:{file['name']}", file["bytes"], file["adler32"], file["md5"], states)

    def add_rule(
        self,
        did: Name,
        *,
        where: str | None = None,
        copies: int | None = None,
        lifetime: str | None = None,
        dry_run: bool = False,
        **options: object,
    ) -> Placement:
        """`lifetime` has a unit, as in "180d". The options, such as `sentence`, are those of POST /v1/rules."""
        request = {"did": str(did), "where": where, "copies": copies, "lifetime": lifetime, "id": uuid4().hex} | options
        given = {key: value for key, value in request.items() if value is not None}
        (answer,) = self.post("/v1/rules", {"rules": [given], "dry_run": dry_run})
        if error := answer["error"]:
            raise error_named(error["ExceptionClass"], error["ExceptionMessage"], error["details"])
        return msgspec.convert(answer, Placement)

    def rule_id(self, prefix: str) -> str:
        """The whole id of the one rule whose id starts so."""
        if ":" in prefix:
            raise InvalidObject(f"{prefix} names data, and not a rule. For its rules' ids: kestrel rule list {prefix}")
        digits = prefix.replace("-", "").lower()
        return digits if len(digits) == 32 else str(self.get("/v1/rule-id", prefix=digits)["id"])

    def rule(self, rule_id: str) -> Rule:
        return Rule.from_rucio(self.get(route("rules", rule_id)))

    def rules(self, did: Name | None = None, *, account: str | None = None, state: str | None = None) -> Iterator[Rule]:
        query = {"account": account, "state": state} | (_did(did)._asdict() if did else {})
        return map(Rule.from_rucio, self.stream("GET", "/rules/", query=query))

    def remove_rule(self, rule_id: str) -> None:
        self.delete(route("rules", rule_id))

    def progress(self, rule_id: str) -> RuleProgress:
        for progress in self.post("/v1/rules/progress", {"ids": [rule_id]}).values():
            return msgspec.convert(progress, RuleProgress)
        raise RuleNotFound(f"Rule {rule_id} has ended, or never existed.")

    def wait(
        self,
        rule_id: str,
        *,
        closed: bool = False,
        timeout: float | None = None,
        watch: Callable[[RuleProgress], object] | None = None,
    ) -> RuleProgress:
        """Returns when the rule is OK or `timeout` seconds have passed. A stuck rule may yet recover by itself.

        With `closed`, the rule must be complete: its DID and all beneath must be closed too.
        """
        started = time.monotonic()
        while True:
            progress = self.progress(rule_id)
            if watch:
                watch(progress)
            waited = time.monotonic() - started
            done = progress.complete if closed else progress.state == "OK"
            if done or (timeout is not None and waited >= timeout):
                return progress
            time.sleep(min(0.05 + waited / 20, 2))

    def start_carousel(self, did: Name, *, at: str, disk: int, **options: object) -> Carousel:
        """Passes its datasets through `disk` bytes at a store. The options are those of POST /v1/carousels."""
        request = {"did": str(did), "store": at, "disk": disk, "id": uuid4().hex} | options
        given = {key: value for key, value in request.items() if value is not None}
        return msgspec.convert(self.post("/v1/carousels", given), Carousel)

    def carousel(self, carousel_id: str) -> Carousel:
        return msgspec.convert(self.get(route("v1", "carousels", carousel_id)), Carousel)

    def carousels(self, account: str | None = None) -> list[Carousel]:
        return msgspec.convert(self.get("/v1/carousels", account=account), list[Carousel])

    def carousel_datasets(self, carousel_id: str, state: str | None = None) -> list[Dataset]:
        found = self.get(route("v1", "carousels", carousel_id, "datasets"), state=state and str(state))
        return msgspec.convert(found, list[Dataset])

    def ready_datasets(self, carousel_id: str, *, timeout: float | None = None) -> Iterator[str]:
        """Yields each dataset of a carousel once, when it is whole, until no more will come. Free each after its use.

        Raises TimeoutError if none comes for `timeout` seconds.
        """
        seen, since = set[str](), time.monotonic()
        while True:
            now = self.carousel(carousel_id)  # First, so that the list has all that it counts as ready.
            for one in self.carousel_datasets(carousel_id, "ready") if now.ready else ():
                if one.did not in seen:
                    seen.add(one.did)
                    yield one.did
                    since = time.monotonic()
            if not (now.waiting or now.recalling):
                return
            if timeout is not None and time.monotonic() - since >= timeout:
                raise TimeoutError(f"No dataset has become ready in {timeout:g} s. The carousel carries on.")
            time.sleep(min(0.2 + (time.monotonic() - since) / 20, 10))

    def free_datasets(self, carousel_id: str, datasets: Name | Iterable[Name], *, skip: bool = False) -> None:
        """With `skip`, those that are not ready yet are left out of the carousel."""
        names = [datasets] if isinstance(datasets, str | Did) else datasets
        self.post(route("v1", "carousels", carousel_id, "free"), {"datasets": list(map(str, names)), "skip": skip})

    def stop_carousel(self, carousel_id: str) -> None:
        self.delete(route("v1", "carousels", carousel_id))


def _did(name: Name) -> Did:
    return parse_did(name) if isinstance(name, str) else name


def _in_calls(names: Name | Iterable[Name], done: str, send: Callable[[list[dict[str, str]]], object]) -> None:
    names = [names] if isinstance(names, str | Did) else names
    for calls, some in enumerate(batches([_did(name)._asdict() for name in names], NAMES_A_CALL)):
        with partly_done(f"Only the first {calls * NAMES_A_CALL:,} were {done}" if calls else None):
            send(some)
