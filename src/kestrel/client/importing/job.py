"""What the parts of one import share."""

from collections.abc import Callable

from kestrel.client import Client
from kestrel.client.importing.ledger import Ledger
from kestrel.client.importing.source import Rucio
from kestrel.client.importing.taken import Taken


class Job:
    def __init__(self, rucio: Rucio, kestrel: Client, ledger: Ledger, *, dry_run: bool = False) -> None:
        self.rucio, self.kestrel, self.ledger, self.dry_run = rucio, kestrel, ledger, dry_run
        self.taken = Taken(kestrel, dry_run=dry_run)
        self.first_moves = self.moves()

    def moves(self) -> list[float]:
        """For `spelt_like`. Ask after reading Kestrel's dates."""
        return sorted(self.kestrel.get("/v1/import/moves"))

    def post(self, path: str, body: object = None) -> None:
        if not self.dry_run:
            self.kestrel.post(path, body)

    def put(self, path: str, body: object) -> None:
        if not self.dry_run:
            self.kestrel.put(path, body)

    def may_follow(self, thing: str, theirs: str, ours: str) -> bool:
        """Only if ours is still what an import last took. Otherwise it is reported. Empty text is for "not set"."""
        if ours in (theirs, self.taken.get(thing, "")):
            return True
        self.ledger.problems[thing] = (
            f"It is {theirs or 'not set'} in Rucio, and {ours or 'not set'} in Kestrel. Change either."
        )
        return False

    def follow(self, thing: str, theirs: str, ours: str, take: Callable[[], object], *, recorded: bool) -> None:
        """`recorded` tells whether the account or store that the thing belongs to has a record."""
        with self.ledger.trying(thing):
            if not recorded:
                self.taken.presume(thing, theirs)
            if self.may_follow(thing, theirs, ours):
                if ours != theirs:
                    take()
                self.taken.note({thing: theirs})
