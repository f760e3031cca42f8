"""What a store says when it refuses."""

import re

# Stores repeat signed URLs and headers in their error texts.
_SECRET = re.compile(r"eyJ[\w.-]+|(?<=\?)[^\s\"'<>]*=[^\s\"'<>]+")


def without_secrets(text: str) -> str:
    """A store's words as one short line that is safe to log and to keep."""
    return " ".join(_SECRET.sub("[hidden]", text).replace("\0", "").split())[:500]


def for_a_terminal(body: bytes) -> str:
    """Empty for a page of markup. S3's may repeat a key."""
    text = without_secrets(body.decode(errors="replace"))
    return "" if text.startswith("<") else "".join(filter(str.isprintable, text))
