"""When a standby may answer a look-up in the primary's place. The argument is in journal/look-ups-in-a-failover.md.

The primary writes a mark into the WAL once it has a standby that confirms all its commits, and takes it away before
any other may. So each acknowledged write is either on that standby, or on two nodes that have seen the mark go.
"""

from typing import NamedTuple

import msgspec

# A comment on a database is one row of a shared table. So every database can read it, and no restore replaces it.
READ = "shobj_description((SELECT oid FROM pg_database WHERE datname = 'postgres'), 'pg_database')"
RUN = "(extract(epoch FROM pg_postmaster_start_time()) * 1000000)::bigint"


class Mark(msgspec.Struct, frozen=True):
    """It names runs of servers, and not nodes, since a node may come back with an older disk."""

    id: str
    era: int
    holder: int
    witness: int


class Word(NamedTuple):
    """What a server says once it has replayed all that it had received when it was asked."""

    run: int
    era: int
    leads: bool
    mark: Mark | None

    @property
    def is_holder(self) -> bool:
        """It may have been promoted, and then has yet to acknowledge anything."""
        return bool(self.mark and (self.mark.holder, self.mark.era) == (self.run, self.era))

    def vouches_for(self, holder: "Word") -> bool:
        return bool(self.mark and self.mark == holder.mark and self.mark.witness == self.run and not self.leads)


def parse(comment: str | None) -> Mark | None:
    try:
        return msgspec.json.decode(comment or "", type=Mark)
    except msgspec.DecodeError:
        return None
