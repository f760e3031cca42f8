"""Each value as an import last found it in Rucio. Kestrel keeps them, so that a repeat can tell which side changed."""

from collections.abc import Mapping

from kestrel.client.transport import Transport

PATH = "/v1/import/values"
UNRECORDED = "unrecorded import"  # Set while the last whole import may be one that kept no values.


class Taken(dict[str, str]):
    def __init__(self, kestrel: Transport) -> None:
        super().__init__((one["thing"], one["value"]) for one in kestrel.stream("GET", PATH))
        self._kestrel = kestrel

    def note(self, values: Mapping[str, str]) -> None:
        if changed := [{"thing": thing, "value": value} for thing, value in values.items() if value != self.get(thing)]:
            self._kestrel.post(PATH, changed)
            self.update(values)

    def presume(self, thing: str, theirs: str) -> None:
        """After an import that kept no values, any difference may have been made in Kestrel."""
        if self.get(UNRECORDED) and thing not in self:
            self.note({thing: theirs})

    def note_complete(self) -> None:
        if self.get(UNRECORDED):
            self.note({UNRECORDED: ""})
