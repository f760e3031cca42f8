import os
import sys
import webbrowser
from urllib.parse import quote

import click

from kestrel.cli import cli, connect, output
from kestrel.client import Client
from kestrel.model.errors import UnsupportedOperation


@cli.command()
@click.option("--link", is_flag=True, help="Print a link that signs you in. Keep it as secret as a password.")
def dashboard(link: bool) -> None:
    """Open the web dashboard."""
    client = connect()
    client.whoami()  # Renews the token if it has expired.
    url = f"{client.url.rstrip('/')}/ui/"
    if link:
        chosen = f"account={quote(client.profile.account)}&" if client.profile.account else ""
        url += f"#/?{chosen}token={quote(_token_for_browser(client))}"
    elif sys.stdout.isatty() and (sys.platform == "darwin" or {"DISPLAY", "WAYLAND_DISPLAY"} & os.environ.keys()):
        webbrowser.open(url)  # Without the token, since other users can see a browser's arguments.
    output.show({"url": url}, url)
    if not link:
        output.warn("Sign in with your password, or get a link that signs you in: kestrel dashboard --link")
    if client.profile.ca_file:
        output.warn(f"The browser will warn about the certificate unless it trusts {client.profile.ca_file}.")


def _token_for_browser(client: Client) -> str:
    """One of its own, so that signing out in the browser does not sign this command out."""
    try:
        return str(client.post("/v1/login/copy")["token"])
    except UnsupportedOperation:  # It is an issuer's token, which signing out does not revoke.
        return client.token()
