"""The `kestrel` command: the client's commands, and the launcher's, each loaded only when it is asked for."""

from kestrel.cli import cli

cli.borrow("kestrel.launcher.commands.cluster", "up", "down", "ps", "fault", "run")
cli.borrow("kestrel.launcher.commands.upkeep", "update-postgres")
cli.borrow("kestrel.launcher.commands.upkeep", "deploy", "binaries", "restart", "stop", "start", "migrate", "upgrade")
cli.borrow("kestrel.launcher.commands.switch_over", "switch-over")
cli.borrow("kestrel.launcher.commands.take_over", "take-over")
cli.borrow("kestrel.launcher.commands.backups", "backup", "restore", "recover")
cli.borrow("kestrel.launcher.commands.check", "check")
cli.borrow("kestrel.launcher.commands.cells", "cell")
cli.borrow("kestrel.launcher.commands.rotation", "rotate")


def main() -> None:
    cli(prog_name="kestrel")


if __name__ == "__main__":
    main()
