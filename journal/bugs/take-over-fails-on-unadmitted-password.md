# A take-over fails if the survivor's plan has a password that was not yet admitted

**Known issue (stuck or slow).** If two nodes are lost between steps 1 and 2 of a [change of the database's password](../../docs/deployment.md#rotation), `kestrel take-over` fails, and the catalogue stays down. No documented step mends that.

**Open.** No fix was tried.

**Found by** a tester, a model, on a real cluster.

**Cause.** `take_over.protect` connects with the plan's login, without admitting it first as `Group.prepare` does. `--admit` then waits for a primary without end.

**A likely fix.** Admit the login through the administrator's URL of the private server, and give `--admit` a time limit.

**Test.** `tests/known/commands/take-over-fails-on-unadmitted-password.py`.
