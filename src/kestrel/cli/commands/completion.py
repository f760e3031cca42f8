import click
from click.shell_completion import BashComplete, FishComplete, ZshComplete

from kestrel.cli import cli, output

SHELLS = {"bash": BashComplete, "zsh": ZshComplete, "fish": FishComplete}


@cli.command()
@click.argument("shell", type=click.Choice(list(SHELLS)))
def completion(shell: str) -> None:
    """Print the script that makes a shell complete commands.

    For example, add this line to ~/.bashrc: eval "$(kestrel completion bash)"
    """
    script = SHELLS[shell](cli, {}, "kestrel", "_KESTREL_COMPLETE").source()
    output.show({"script": script}, script)
