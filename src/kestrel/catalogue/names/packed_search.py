"""How a search finds files by packed metadata: it probes each name in turn, or begins with the blocks of one condition.

The planner cannot choose, since it sees no files in a block. So the blocks are counted, which also needs no statistics.
"""

from collections.abc import Callable, Collection, Iterable
from decimal import Decimal

from kestrel.catalogue.db.transaction import Tx
from kestrel.model.metadata import NUMBER, Condition

Given = Callable[[object], str]  # Makes a value a parameter.

FEW = 250  # Blocks. To begin with them is quick, whatever else the search has.
MOST_COUNTED = 20_000
SECONDS_A_BLOCK = 1e-4
_VALUES = """(SELECT place, value, value #>> '{}' AS text, number_in(value) AS number
    FROM jsonb_array_elements(vals) WITH ORDINALITY each (value, place)) m"""


def _narrowed(one: Condition, given: Given) -> str:
    """True of each block with a match, and answered by an index. It follows `search._value`."""
    key, is_number = given(one.key), NUMBER.fullmatch(one.value)
    start, star, _ = one.value.partition("*")
    if one.relation == "<>" or one.value in ("True", "False") or (one.relation == "=" and star and not start):
        return f"key = {key} AND least_text IS NOT NULL"
    if one.relation != "=":
        end = f"{'least' if '<' in one.relation else 'greatest'}_{'number' if is_number else 'text'}"
        return f"key = {key} AND {end} {one.relation} {given(Decimal(one.value) if is_number else one.value)}"
    text = f"trim_scale({given(Decimal(one.value))}::numeric)::text" if is_number else given(start)
    return f"key || '' = {key} AND terms(key, vals) @@ asking_for({key}, {text}, {bool(star)})"


def probe(one: Condition, test: str, given: Given) -> str:
    """Of the DID `d`. `test` is of its value `m`."""
    return f"(SELECT {test} FROM metadata_at(d.id, {given(one.key)}) m LIMIT 1)"


def matches(one: Condition, test: str, given: Given) -> str:
    """An array of the DIDs' ids."""
    return f"""ARRAY(SELECT did FROM metadata m WHERE m.key = {given(one.key)} AND {test}
        UNION ALL SELECT (block << 6) + n FROM (
            SELECT block, places, ARRAY(SELECT place FROM {_VALUES} WHERE {test}) AS fitting
            FROM metadata_blocks WHERE {_narrowed(one, given)} OFFSET 0) b,
            LATERAL (SELECT n FROM generate_series(0, 63) n
                     WHERE fitting <> '{{}}' AND get_byte(places, n) = ANY(fitting)) each)"""


async def packed_keys(tx: Tx, keys: Collection[str]) -> set[str]:
    statement = """SELECT wanted FROM unnest($1::text[]) wanted, LATERAL (
        SELECT FROM metadata_blocks WHERE key = wanted AND least_text IS NOT NULL ORDER BY least_text LIMIT 1) b"""
    return set(await tx.column(statement, list(keys)) if keys else ())


async def rarest(
    tx: Tx, alternatives: Iterable[Collection[Condition]], test: Callable[[Condition, Given], str]
) -> tuple[list[Condition | None], float]:
    """The condition to begin each alternative with, and the seconds for which it is worth trying to probe instead.

    To probe for as long as the blocks would take costs at most twice the better of the two.
    """
    leading, blocks = list[Condition | None](), 0
    for conditions in alternatives:
        for most in FEW + 1, MOST_COUNTED:
            counts = {one: await _count(tx, one, test, most) for one in conditions}
            if (best := min(counts, key=counts.__getitem__, default=None)) is None or counts[best] < most:
                break
        leading.append(best)
        blocks += counts[best] * (5 if counts[best] >= MOST_COUNTED else 1) if best else 0  # There may be far more.
    return leading, min(blocks, 5 * MOST_COUNTED) * SECONDS_A_BLOCK * (blocks > FEW)


async def _count(tx: Tx, one: Condition, test: Callable[[Condition, Given], str], most: int) -> int:
    """The blocks that may have a match, up to about `most`. Loose rows count as a share of one."""
    arguments: list[object] = []

    def given(value: object) -> str:
        arguments.append(value)
        return f"${len(arguments)}"

    # Few values are quickly tested, which matters where no index tells. So many blocks that we stop count as all.
    blocks = f"""SELECT FROM (
        SELECT vals, row_number() OVER (ROWS UNBOUNDED PRECEDING) AS n
        FROM metadata_blocks WHERE {_narrowed(one, given)}) b
        WHERE n > {MOST_COUNTED} OR vals -> 4 IS NOT NULL OR EXISTS (SELECT FROM {_VALUES} WHERE {test(one, given)})
        LIMIT {most}"""
    rows = f"SELECT FROM metadata m WHERE m.key = {given(one.key)} AND {test(one, given)} LIMIT {16 * most}"
    statement = f"SELECT (SELECT count(*) FROM ({blocks}) b) + (SELECT count(*) / 16 FROM ({rows}) m)"
    return int(await tx.value(statement, *arguments))
