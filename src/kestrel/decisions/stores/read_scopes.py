"""What a token for many files opens. It must fit in a header."""

from kestrel.model.errors import UnsupportedOperation

ROOM = 2500  # Characters of scopes. As a token that is about 4 kB, half of the usual limit of a header.
_EACH = len("storage.read:/ ")


class ReadScopes:
    """Invariant: it opens no folder, since unfinished uploads lie beside the replicas."""

    def __init__(self, root: str) -> None:
        """`root` stands before each path in a token."""
        self._root, self._length = root, 0
        self.paths: set[str] = set()

    def add(self, path: str) -> None:
        if path not in self.paths:
            self._length += len(self._root) + len(path) + _EACH
        if self._length > ROOM:
            raise UnsupportedOperation(
                f"These files are too many to name in one token, which has room for {len(self.paths)} of them. "
                "Use `kestrel replica urls`, or kestrel:// URLs."
            )
        self.paths.add(path)
