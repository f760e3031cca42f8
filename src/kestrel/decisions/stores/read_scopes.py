"""What a token for many files opens. It must fit in a header."""

ROOM = 2500  # Characters of scopes. As a token that is about 4 kB, half of the usual limit of a header.
_EACH = len("storage.read:/ ")


class ReadScopes:
    """Invariant: it opens no folder, since unfinished uploads lie beside the replicas."""

    def __init__(self, root: str) -> None:
        """`root` stands before each path in a token."""
        self._root, self._length = root, 0
        self.paths: list[str] = []

    def add(self, path: str) -> bool:
        """False if it needs another token. The first always fits."""
        length = self._length + len(self._root) + len(path) + _EACH
        if self.paths and length > ROOM:
            return False
        self._length = length
        self.paths.append(path)
        return True
