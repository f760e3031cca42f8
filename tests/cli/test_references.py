import runpy
from pathlib import Path

import click
import pytest

from kestrel.__main__ import cli

# An import would leave docs/__pycache__, whose name stops the README's upload of docs/.
PAGES = runpy.run_path(Path(__file__).parents[2] / "docs" / "references.py")["PAGES"]


@pytest.mark.parametrize("path", PAGES, ids=lambda path: path.name)
def test_the_reference_is_current(path):
    assert path.read_text() == PAGES[path](), "Run `make docs`."


def commands(context):
    for name in context.command.list_commands(context):
        inner = click.Context(context.command.get_command(context, name), context, name)
        yield from commands(inner) if isinstance(inner.command, click.Group) else [inner]


def test_every_command_has_help_and_takes_json():
    found = list(commands(click.Context(cli, info_name="kestrel")))
    assert len(found) > 30
    assert [one.command_path for one in found if not one.command.help] == []
    assert [one.command_path for one in found if not any("--json" in each.opts for each in one.command.params)] == []
