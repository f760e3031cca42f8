"""The keys of an S3 store. They come only from the operator: nothing looks for any."""

import configparser
import io
import re

import msgspec

from kestrel.model.errors import InvalidObject

_WORD = re.compile(r"[!-~]{1,256}")
_QUOTED = re.compile(r"""^(["'])(.*)\1$""")


class AccessKeys(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    id: str
    secret: str
    region: str = "us-east-1"

    def __post_init__(self) -> None:
        if not all(map(_WORD.fullmatch, (self.id, self.secret, self.region))) or "/" in self.id + self.region:
            raise InvalidObject("A key's id, secret and region must each be one word of ASCII. Only a secret has a /.")

    def __repr__(self) -> str:
        return "[hidden]"

    def packed(self) -> str:
        """As the catalogue keeps them."""
        return f"{self.id} {self.secret} {self.region}"


def read_credentials(content: bytes) -> AccessKeys:
    """From a file like AWS's. No error quotes it."""
    profiles = configparser.ConfigParser(interpolation=None, inline_comment_prefixes=("#", ";"))
    try:
        profiles.read_file(io.TextIOWrapper(io.BytesIO(content), "utf-8-sig"))
        names = profiles.sections()
        stated = profiles[names[0] if len(names) == 1 else "default"]
        profile = {key: _QUOTED.sub(r"\2", value) for key, value in stated.items()}
        id_, secret = profile["aws_access_key_id"], profile["aws_secret_access_key"]
    except UnicodeDecodeError:
        raise InvalidObject("The file of keys is not UTF-8 text. Save it as UTF-8.") from None
    except (configparser.Error, KeyError):
        raise InvalidObject(
            "The file of keys needs one profile, or one named [default], "
            "with aws_access_key_id and aws_secret_access_key."
        ) from None
    if "aws_session_token" in profile:
        raise InvalidObject("Kestrel does not support keys with a session token, since they expire.")
    return AccessKeys(id_, secret, profile["region"]) if "region" in profile else AccessKeys(id_, secret)
