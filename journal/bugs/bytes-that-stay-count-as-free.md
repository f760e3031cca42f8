# Adopted bytes that stay count as free room

**Known issue (broken promise).** At a store that is not [exclusive](../../docs/adoption.md#exclusive-stores), the bytes of an adopted copy that was spare or erased stay, and no longer count against its capacity. A drain calls such a store empty.

**Open.**

**Found by** a model that read the manual and the code.

**Not built.** To count them until a dump lacks them. That needs a record of each such path, in its file's cell, which the dumps' comparison ends.

**Test.** `tests/audit/test_exclusive_stores.py`.
