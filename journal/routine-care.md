# A new database password, and a new PostgreSQL

**Status:** in use.

**The problem.** After a password was changed by hand, all stopped at the next lost connection, until the API was restarted. And the programs in the cache were never refreshed.

| Option for the password | Outcome |
|---|---|
| Change it, and have processes read a file at each connection | Not built. New connections fail between the change and the file's arrival on each machine |
| Try two passwords | Not built. PostgreSQL's own programs take only one |
| Two users that take turns | Not built. A machine with an old plan could set an old password again |
| **A new user for each password, which acts as the owner** | Chosen. Users are only ever made and shut out, so every step can be repeated |

Three statements told Kestrel's own sessions by their user, and two of them decide when older transactions have ended. They now know all these users.

A minor version is installed beside the old one, since running servers load libraries from theirs.

**Not built:** a new password for the superuser, which Patroni replicates with; certificates without a restart, which costs a switch-over; `pg_upgrade` for a cluster that Kestrel runs; and moving a cell as one command.
