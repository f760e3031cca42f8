"""What a token for many files opens. It must fit in a header, so past a few dozen files it names their folders."""

from kestrel.model.errors import UnsupportedOperation
from kestrel.model.names import is_named_for
from kestrel.model.stores import Store

ROOM = 2500  # Characters of scopes. As a token that is about 4 kB, half of the usual limit of a header.
_EACH = len("storage.read:/ ")


def _fits(paths: set[str], root: str) -> bool:
    return len(paths) < ROOM // _EACH and sum(len(root) + len(path) + _EACH for path in paths) <= ROOM


class ReadScopes:
    """Invariant: a folder is opened only if Kestrel made it, or nobody else writes at the store. Never its root."""

    def __init__(self, store: Store, root: str) -> None:
        """`root` stands before each path in a token."""
        self._store, self._root = store, root
        self._depth: int | None = None  # To which paths are cut.
        self._shared_folder = False
        self.paths: set[str] = set()

    @property
    def exact(self) -> bool:
        return self._depth is None

    def add(self, path: str, size: int, adler32: int) -> None:
        self._shared_folder |= not (self._store.exclusive or is_named_for(path, size, adler32))
        before = len(self.paths)
        self.paths.add(self._cut(path))
        while len(self.paths) > before and not _fits(self.paths, self._root):
            self._widen()
        if self._shared_folder and not self.exact:
            raise self._refusal(f"some lie in folders that {self._store.name} may share with other data")

    def _cut(self, path: str) -> str:
        return path if self._depth is None else "/".join(path.split("/")[: self._depth])

    def _widen(self) -> None:
        self._depth = max(path.count("/") for path in self.paths)
        if not self._depth or (self._depth < 2 and not self._store.exclusive):
            raise self._refusal("they lie in too many folders")
        self.paths = set(map(self._cut, self.paths))

    def _refusal(self, why: str) -> UnsupportedOperation:
        return UnsupportedOperation(
            f"These files are too many to name in one token, and {why}. Use `kestrel replica urls`, or kestrel:// URLs."
        )
