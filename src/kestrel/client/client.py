"""The API's calls, with types."""

from typing import Self

from kestrel.client.profile import Profile, find_profile
from kestrel.client.transport import Transport


class Client(Transport):
    @classmethod
    def configured(cls) -> Self:
        """The cluster and the account that the `kestrel` command would use."""
        return cls(find_profile(), remember=True)

    @classmethod
    def at(
        cls,
        *urls: str,
        username: str | None = None,
        password: str | None = None,
        account: str | None = None,
        token: str | None = None,
        ca_file: str | None = None,
    ) -> Self:
        return cls(Profile(urls, username, password, account, token, ca_file))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()
