import pytest

from kestrel.model.errors import InvalidObject
from kestrel.model.grid_file import parse_grid_file

CLEAN = '[stores.A]\ntype = "tape"\nmax_inbound = 100\n[accounts.higgs]\nkind = "group"\n'


@pytest.mark.parametrize(
    ("old", "new"),
    [
        ("[stores", "\ufeff[stores"),
        ("\n", "\r\n"),
        ("\n", "\r"),
        ("tape", "TAPE"),
        ("group", "Group"),
        ("100", '"100"'),
    ],
)
def test_a_file_as_people_save_it_reads_like_a_clean_one(old, new):
    assert parse_grid_file(CLEAN.replace(old, new).encode()) == parse_grid_file(CLEAN.encode())


def test_an_unknown_type_is_answered_with_the_known_ones():
    with pytest.raises(InvalidObject, match=r"\[stores.A\].*'ssd'.*Use disk or tape"):
        parse_grid_file(CLEAN.replace("tape", "ssd").encode())
