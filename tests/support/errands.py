"""Does one task in the test's own process."""

from kestrel.runner.errands import Errand


async def carry_out(rig, handle, task):
    """Raises the reason for which a file was put off, if one was."""
    await handle(errand := Errand(rig.context, task, lambda _: None))
    for later in errand.left.values():
        raise later
