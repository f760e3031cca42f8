"""The floor: our HTTP server answers every look-up with the same bytes."""

from kestrel.api import dispatch, replies

CANNED, answer = replies.lines_reply([{"rses": {"A": ["x" * 250], "B": ["x" * 250]}}]), dispatch.Api.answer


async def canned(self, request):
    return CANNED if request.raw_path == "/replicas/list" else await answer(self, request)


dispatch.Api.answer = canned
