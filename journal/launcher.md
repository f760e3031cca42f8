# One launcher for a laptop and for a thousand machines

**Status:** in use.

## The problem

`kestrel up` must start a whole cluster with nothing installed by hand, as root or not, hundreds of times a day in tests.
Production needs the same parts on many machines, with secrets that differ by machine. Two launchers would mean that the
one which matters most is tested least.

## The choice

A machine is a folder with a plan in it, and `kestrel up` runs whatever the plan says. A local cluster is a plan that
has everything. `kestrel deploy` writes one folder for each host. So the tests of one machine exercise the supervisor,
the disk check and the start-up order that production uses.

We did not build the other obvious design, in which every host reads the cluster file and finds itself by name. It needs
the authority's key, or a signing service, on every host. With a folder for each, a store's machine gets no password.

Whether a catalogue is new is asked of the catalogue, in the transaction that fills it. A marker in the folder would not
do: a replaced machine starts from its original folder, and would apply the first grid over all that operators did since.

## What went wrong on the way

- **Root.** PostgreSQL refuses root, and an ordinary user cannot enter `/root`, where the Python and the programs may be.
  A user namespace solves both, but containers usually forbid it. There, `setpriv` keeps one capability instead. Both are
  tested.
- **A zombie holds PostgreSQL's lock file.** After a supervisor was killed, the next one killed the orphaned server and
  then failed three times with "lock file already exists": nobody had reaped the orphan yet. We now pass its id in
  `PG_GRANDPARENT_PID`, as Patroni does. Deleting the file would also have worked, but it is what stops a new server while
  the old one's children still write.
- **Free ports are not free for long.** A port is chosen seconds before its server binds it, while other tests choose
  too. Each chosen port is left with a closed connection on it for a minute: a server may bind it, and another chooser may
  not. Ports lie below 32768, so that no outgoing connection takes one during a restart.
- **Debian's own Python** could not start a stand-in, because it cannot name the X25519 curve. It showed only when a fresh
  clone was run as an ordinary user, who could not reach the Python that all else was tested on.
- **A first start that was cut short never finished.** We noted "this etcd member has run" just before starting it. Stopped
  in that instant, all three had the note and no disk, and each waited for the others for ever. The note is now written
  once the group has answered.
