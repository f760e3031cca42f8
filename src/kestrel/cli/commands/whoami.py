from kestrel.cli import cli, connect, output


@cli.command()
def whoami() -> None:
    """Say which account and cluster commands use."""
    account = connect().whoami()
    output.show({"account": account, "url": connect().url}, f"{account} at {connect().url}")
