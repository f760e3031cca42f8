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


def is_slip_for(word: str, meant: str) -> bool:
    """Whether they differ only in case, or by one letter that is wrong, missing, extra or swapped.

    Short words and numbers are not judged: `de` is no slip for `dk`, nor `LYON2` for `LYON1`.
    """
    word, meant = word.lower(), meant.lower()
    if word == meant:
        return True
    if min(len(word), len(meant)) < 4 or re.findall(r"\d+", word) != re.findall(r"\d+", meant):
        return False
    same = next(n for n in range(len(word) + 1) if word[n : n + 1] != meant[n : n + 1])
    one, other = word[same:], meant[same:]
    if max(len(one), len(other)) == 1 and not word[same - 1].isalpha():  # Such as `rack-a` and `rack-b`.
        return False
    return one[1:] in (other, other[1:]) or one == other[1:] or (one[:2] == other[1::-1] and one[2:] == other[2:])
