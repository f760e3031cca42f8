"""Has the catalogue read a listing's next page while this one is being sent."""

import asyncio
from collections.abc import AsyncIterator
from typing import TypeVar

Page = TypeVar("Page")


async def read_ahead(pages: AsyncIterator[Page]) -> AsyncIterator[Page]:
    page = await anext(pages, None)
    while page is not None:
        coming = asyncio.ensure_future(anext(pages, None))
        coming.add_done_callback(lambda task: task.cancelled() or task.exception())  # The reader may leave.
        await asyncio.sleep(0)  # Lets its statement go out first.
        yield page
        page = await coming
