import os
import sys
import webbrowser
from urllib.parse import quote

import click

from kestrel.cli import cli, connect, output


@cli.command()
@click.option("--link", is_flag=True, help="Print a link that signs you in. Keep it as secret as a password.")
def dashboard(link: bool) -> None:
    """Open the web dashboard."""
    client = connect()
    client.whoami()  # Renews the token if it has expired.
    url = f"{client.url.rstrip('/')}/ui/"
    if link:
        url += f"#/?token={quote(client.token())}"
    elif sys.stdout.isatty() and (sys.platform == "darwin" or {"DISPLAY", "WAYLAND_DISPLAY"} & os.environ.keys()):
        webbrowser.open(url)  # Without the token, since other users can see a browser's arguments.
    output.show({"url": url}, url)
    if not link:
        output.warn("Sign in with your password, or get a link that signs you in: kestrel dashboard --link")
    if client.profile.ca_file:
        output.warn(f"The browser will warn about the certificate unless it trusts {client.profile.ca_file}.")
