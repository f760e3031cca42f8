"""What starts undo windows anew. A window is looked at only when it seems over, so these are noted as they happen."""

from collections.abc import Collection, Iterable

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx

SQL = statements_beside(__file__)


def note_release(tx: Tx, ids: Collection[int]) -> None:
    """These DIDs have left a collection, which may have held up an erasure unseen. `rules.end` notes the same."""
    tx.defer(SQL.note_release, ((id_,) for id_ in ids))


def note_growth(tx: Tx, datasets: Collection[int]) -> None:
    """Files that join a dataset in its undo window get a whole window too."""
    tx.defer(SQL.note_growth, ((id_,) for id_ in datasets))


def note_wanted(tx: Tx, files: Collection[int]) -> None:
    """These held files have been confirmed anew, so an erasure of one that has begun loses its force."""
    tx.defer(SQL.withdraw_orders, ((id_, True) for id_ in files))


def note_kept(tx: Tx, files: Iterable[int]) -> None:
    """These held files have gained a rule or a dataset. One that has outlived an erased dataset is saved for good."""
    tx.defer(SQL.withdraw_orders, ((id_, False) for id_ in files))
