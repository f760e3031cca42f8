from datetime import timedelta

import pytest
from hypothesis import given
from hypothesis import strategies as st

from kestrel.model.errors import InvalidObject
from kestrel.model.units import format_duration, format_size, parse_duration, parse_size


def test_sizes_are_exact_in_both_bases():
    assert list(map(parse_size, ["0B", "1.1 kB", "20GiB", "50tb"])) == [0, 1100, 20 * 2**30, 50 * 10**12]


def test_durations_take_short_and_long_units():
    assert {parse_duration(text) for text in ("180d", "180 Days", "6 months", "4320h")} == {timedelta(days=180)}


@pytest.mark.parametrize("text", ["", "50", "-1d", "1e3s", "6M", "6m", "1,5h", "2000y", "10 EB", "nan"])
def test_what_could_be_misread_is_refused(text):
    for parse in (parse_duration, parse_size):
        with pytest.raises(InvalidObject):
            parse(text)


@given(st.integers(0, 9 * 10**18))
def test_a_printed_size_reads_back_to_three_digits(size):
    assert parse_size(format_size(size)) == pytest.approx(size, rel=0.006)


@given(st.integers(1, 86400 * 365 * 100))
def test_a_printed_duration_reads_back_closely(seconds):
    assert parse_duration(format_duration(timedelta(seconds=seconds))).total_seconds() == pytest.approx(
        seconds, rel=0.051
    )
