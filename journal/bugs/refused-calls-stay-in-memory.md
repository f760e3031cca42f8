# Refused calls stayed in memory, with their bodies

**Found by** the flood test in `tests/launcher/test_overload.py`, once, on a busy machine. We infer that this was the cause.

**How it showed.** The API grew by 12 MB between floods. A hundred refused bodies of 1 MB made it grow by 165 MB or more.

**Cause.** Two cycles, which only the collector freed. It counts objects, not bytes, and seldom runs.
- An error's traceback held frames that held the error: in `Api.answer`, and wherever an outcome is kept in a variable and then raised.
- A connection's timer kept the context of the call that set it, and so that call, its request, the connection and its TLS buffers. That held for any call whose body came late, refused or not.

**Fix.** The API drops an error's tracebacks once it has explained it. The timer has an empty context.
Forty refused bodies of 1 MB now add under 2 MB, and leave nothing to the collector.

**Tried.** Giving the error no second name in `Api.answer` mended only that frame. A hundred bodies still added 64 MB, and 257 MB if a merged write refused them.

**Cost.** When an error of Kestrel's own fails several calls of a batch, only the first in the log may have the whole traceback.

**Test.** `tests/api/test_refusals_memory.py`, which runs the API with the collector off.
