"""Writes cli.md, settings.md, the README's known issues and the index of the journal's bugs: `make docs`."""

import inspect
import re
from collections.abc import Iterator
from pathlib import Path

import click

from kestrel.__main__ import cli
from kestrel.model.settings import SETTINGS

DOCS = Path(__file__).parent
README, LAST_SECTION = DOCS.parent / "README.md", "## Known issues"
BUGS = DOCS.parent / "journal/bugs/README.md"
NOTICE = "<!-- Written by `make docs`. Edit the code, not this page. -->"
BUGS_NOTICE = "<!-- Written by `make docs`. Edit the pages in journal/bugs, not this one. -->"
# An open bug's page has one line that says what users meet, as in "**Known issue (wrong answer).** It counts twice."
KNOWN = re.compile(r"^\*\*Known issue \((.*?)\)\.\*\* (.*)$", re.MULTILINE)
KINDS = {
    "loss": "Loses data, or lets someone in",
    "wrong answer": "Answers wrongly",
    "broken promise": "Another promise is broken",
    "stuck or slow": "Stuck or slow, with nothing lost",
}


def cell(text: str) -> str:
    return " ".join(text.split()).replace("|", r"\|")


def prose(command: click.Command) -> Iterator[str]:
    """Click keeps the lines of a paragraph that starts with a backspace."""
    for paragraph in inspect.cleandoc(command.help or "").split("\n\n"):
        yield f"```{paragraph[1:]}\n```" if paragraph.startswith("\b") else paragraph


def sections(context: click.Context) -> Iterator[str]:
    group = context.command
    assert isinstance(group, click.Group)
    for name in group.list_commands(context):
        command = group.get_command(context, name)
        if command.hidden:
            continue
        inner = click.Context(command, context, name)
        yield f"{'###' if context.parent else '##'} {inner.command_path}"
        if isinstance(command, click.Group):
            yield from prose(command)
            yield from sections(inner)
            continue
        yield f"`{' '.join([inner.command_path, *command.collect_usage_pieces(inner)[1:]])}`"
        yield from prose(command)
        options = [one for one in command.params if isinstance(one, click.Option) and "--json" not in one.opts]
        if records := [record for option in options if (record := option.get_help_record(inner))]:
            rows = (f"| `{cell(usage)}` | {cell(meaning)} |" for usage, meaning in records)
            yield "\n".join(["| Option | Meaning |", "|---|---|", *rows])


def cli_page() -> str:
    context = click.Context(cli, info_name="kestrel")
    general = (
        "Every command takes `--help` and `--json`. Results go to standard output; progress and errors go to standard "
        "error. With `--json`, a refusal is also printed as `{error, message, details}`."
    )
    return "\n\n".join(["# Commands", NOTICE, *prose(cli), general, *sections(context)]) + "\n"


def settings_page() -> str:
    general = (
        "Settings are kept in the catalogue, and every process follows a change without a restart. Change them with "
        "`kestrel settings set KEY=VALUE`, in a grid file's `[settings]`, or with `kestrel up --set KEY=VALUE`. "
        "Durations and sizes carry units, as in `10min`, `180d` and `50TB`."
    )
    rows = (
        f"| `{key}` | {f'`{one.default}`' if one.default else 'none'} | {cell(one.meaning)} |"
        for key, one in sorted(SETTINGS.items())
    )
    table = "\n".join(["| Setting | Default | Meaning |", "|---|---|---|", *rows])
    return "\n\n".join(["# Settings", NOTICE, general, table]) + "\n"


def bug_pages() -> dict[str, str]:
    pages = sorted(set(BUGS.parent.glob("*.md")) - {BUGS}, key=lambda page: page.stem.lower())
    return {page.stem: page.read_text() for page in pages}


def readme() -> str:
    """Its last section is written here."""
    general = (
        "These bugs are open, the worst first. Each has a test that is expected to fail. The quick ones run with the "
        "other tests, and `make known` runs the rest. Some of those depend on timing, and do not show in every run. "
        "What no design can mend is [with the promises](docs/promises.md#what-no-design-can-mend)."
    )
    rows: dict[str, list[str]] = {kind: [] for kind in KINDS}
    for name, page in bug_pages().items():
        if known := KNOWN.search(page):
            meaning = known[2].removesuffix(".").replace("](../../", "](")
            rows[known[1]].append(f"| [`{name}`](journal/bugs/{name}.md) | {meaning} |")
    tables = (
        "\n".join([f"### {KINDS[kind]}", "| Bug | What happens |", "|---|---|", *some])
        for kind, some in rows.items()
        if some
    )
    above = README.read_text().partition(LAST_SECTION)[0].rstrip()
    return "\n\n".join([above, LAST_SECTION, BUGS_NOTICE, general, *tables]) + "\n"


def bugs_page() -> str:
    """A bug is open if its page says so, and assumed if promises.md lists it."""
    assumed = re.findall(r"^\| \[`(.*?)`\]", (DOCS / "promises.md").read_text(), re.MULTILINE)
    groups: dict[str, list[str]] = {"Open": [], "Assumed not to happen": [], "Closed": []}
    for name, page in bug_pages().items():
        status = "Open" if KNOWN.search(page) else "Assumed not to happen" if name in assumed else "Closed"
        title = page.partition("\n")[0].removeprefix("# ")
        groups[status].append(f"- [{name}]({name}.md): {title}")
    lists = (f"## {name}\n\n" + "\n".join(rows) for name, rows in groups.items())
    return "\n\n".join(["# Bugs", BUGS_NOTICE, *lists]) + "\n"


PAGES = {
    DOCS / "cli.md": cli_page,
    DOCS / "settings.md": settings_page,
    README: readme,
    BUGS: bugs_page,
}

if __name__ == "__main__":
    for path, page in PAGES.items():
        path.write_text(page())
