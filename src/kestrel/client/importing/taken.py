"""Each value as an import last found it in Rucio. Kestrel keeps them, so that a repeat can tell which side changed.

An account, store or rule has a record of its own once all its values are kept. One that exists without a record may
have come from an import that kept none, so any difference may have been made in Kestrel. It is only compared, and
recorded.
"""

from collections.abc import Mapping

from kestrel.client.batches import batches
from kestrel.client.transport import Transport

PATH = "/v1/import/values"
AT_ONCE = 1000


class Taken(dict[str, str]):
    def __init__(self, kestrel: Transport, *, dry_run: bool) -> None:
        super().__init__((one["thing"], one["value"]) for one in kestrel.stream("GET", PATH))
        self._kestrel, self._dry_run = kestrel, dry_run

    def note(self, values: Mapping[str, str]) -> None:
        changed = [{"thing": thing, "value": value} for thing, value in values.items() if value != self.get(thing)]
        for some in () if self._dry_run else batches(changed, AT_ONCE):
            self._kestrel.post(PATH, some)
        self.update(values)

    def presume(self, thing: str, theirs: str) -> None:
        if thing not in self:
            self.note({thing: theirs})

    def record(self, *subjects: str) -> None:
        """Call it before making a subject, and after comparing the whole of one that had no record."""
        self.note({subject: "" for subject in subjects if subject not in self})
