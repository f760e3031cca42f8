from kestrel.cli import cli, output
from kestrel.client.profile import login_file, saved_login
from kestrel.client.session import session_file
from kestrel.model.errors import InvalidObject


@cli.command()
def logout() -> None:
    """Forget the saved login."""
    try:
        if profile := saved_login():
            session_file(profile).unlink(missing_ok=True)
    except InvalidObject:
        pass  # A damaged file goes all the same.
    login_file().unlink(missing_ok=True)
    output.show({"logged_in": False}, "Logged out.")
