"""What someone probably meant by a command that does not exist."""

from collections.abc import Sequence

from kestrel.model.spelling import suggestion

# The words that other tools use. At the top, and under any noun that has the verb.
COMMANDS = {
    "--help": "help",
    "--version": "version",
    "upload": "put cp copy add",
    "download": "get fetch",
    "dataset list": "ls list",
    "erase": "rm delete remove",
    "rule add": "add-rule",
    "rule list": "list-rules",
}
VERBS = {"list": "ls", "show": "info get", "remove": "rm del delete", "add": "create new", "create": "add new"}


def guess(noun: str | None, word: str, known: Sequence[str]) -> str:
    """A sentence to follow the error."""
    if noun is None:
        meant = [f"kestrel {command}" for command, words in COMMANDS.items() if word in words.split()]
    elif noun == "dataset" and word in COMMANDS["erase"].split():
        meant = ["kestrel erase"]
    else:
        meant = [verb for verb, words in VERBS.items() if verb in known and word in words.split()]
    if meant:
        return f" Did you mean {meant[0]}?"
    return suggestion(word, known) or (f" There are: {', '.join(known)}." if noun else "")
