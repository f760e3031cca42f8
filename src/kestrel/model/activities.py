"""What operators have said of activities, the labels by which rules' copies share the stores."""

from typing import Annotated

import msgspec

from kestrel.model.errors import InvalidObject

LEAST_WEIGHT, MOST_WEIGHT, MOST_NAMED = 0.01, 100, 200

Name = Annotated[str, msgspec.Meta(min_length=1, max_length=200, pattern=r"^[^\x00]*$")]
Weight = Annotated[float, msgspec.Meta(ge=LEAST_WEIGHT, le=MOST_WEIGHT)]
_FEW = msgspec.Meta(max_length=MOST_NAMED)
Names = Annotated[list[Name], _FEW]


def parse_weights(text: str) -> dict[str, float]:
    try:
        return dict(msgspec.json.decode(text, type=Annotated[dict[Name, Weight], _FEW]))
    except (msgspec.DecodeError, UnicodeError) as error:
        raise InvalidObject(f'These are not activities with weights, such as {{"Export": 4}}: {error}.') from None


def parse_accounts(text: str) -> dict[str, list[str]]:
    try:
        return dict(msgspec.json.decode(text, type=Annotated[dict[Name, Names], _FEW]))
    except (msgspec.DecodeError, UnicodeError) as error:
        raise InvalidObject(
            f'These are not activities with accounts, such as {{"Export": ["production"]}}: {error}.'
        ) from None


def parse_names(text: str) -> frozenset[str]:
    try:
        return frozenset(msgspec.json.decode(text, type=Names))
    except (msgspec.DecodeError, UnicodeError) as error:
        raise InvalidObject(f'This is not a list of activities, such as ["Export"]: {error}.') from None
