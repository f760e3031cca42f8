# `kestrel upgrade` never ended after a leaked database password was retired

**Fixed.** It was never released.

**Found by** a model that retired the password before the upgrade, as one would after a leak. It showed with several replicated cells. With one cell, the processes ended and came back with the new password.

**Cause.** The renewed supervisor, and then the command, wait for the old processes to report to the catalogue before anything is restarted. One that looks for a replicated cell's primary takes a refusal for silence, so it neither reports nor ends.

**Tried.** A limit on the command's own wait is not enough, since the supervisor's comes first.

**Weighed.** A process could end when it is refused. But the old supervisor would start it again with the old password.

**Fix.** A renewed supervisor first ends each process whose login the catalogue has retired. It asks only about logins other than its plan's.

**Left.** A machine that starts with a retired password waits for the catalogue, and does not say that it was refused.

**Test.** `test_an_upgrade_replaces_a_process_that_goes_on_with_a_retired_password`, which failed without the fix.
