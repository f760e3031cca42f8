"""Help with a misspelt word."""

import difflib
import re
from collections.abc import Iterable

LONGEST = 255  # No name has more, and comparing takes the square of the length.


def suggestion(word: str, known: Iterable[str]) -> str:
    """A sentence to follow an error about an unknown word, or nothing."""
    if len(word) > LONGEST:
        return ""
    spellings = {name.lower(): name for name in known}
    whole = sorted(name for lower, name in spellings.items() if word.lower() in re.split(r"[ ._-]", lower))
    if whole and word.lower() not in spellings:  # "America" is nearer to north-america than to africa.
        return f" Did you mean {' or '.join(whole[:3])}?"
    close = difflib.get_close_matches(word.lower(), spellings, n=3)
    likeness = {name: difflib.SequenceMatcher(a=name, b=word.lower()).ratio() for name in close}
    best = sorted(spellings[name] for name in close if likeness[name] == likeness[close[0]])
    return f" Did you mean {' or '.join(best)}?" if best else ""
