"""Each value as an import last found it in Rucio. Kestrel keeps them, so that a repeat can tell which side changed."""

from collections.abc import Mapping

from kestrel.client.transport import Transport

PATH = "/v1/import/values"


class Taken(dict[str, str]):
    def __init__(self, kestrel: Transport) -> None:
        super().__init__((one["thing"], one["value"]) for one in kestrel.stream("GET", PATH))
        self._kestrel = kestrel

    def note(self, values: Mapping[str, str]) -> None:
        if changed := [{"thing": thing, "value": value} for thing, value in values.items() if value != self.get(thing)]:
            self._kestrel.post(PATH, changed)
            self.update(values)
