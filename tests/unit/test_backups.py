from datetime import UTC, datetime, timedelta

from kestrel.decisions.nodes import backups
from kestrel.decisions.nodes.backups import SEGMENT, Base, Cut, Span

FIRST = ((1, 0),)
SECOND = backups.parse_history(2, "1\t0/5000100\tno recovery target specified\n")  # It began in segment 5.


def day(number):
    return datetime(2027, 1, 1, tzinfo=UTC) + timedelta(days=number)


def base(segment, timeline=1):
    return Base(str(segment), timeline, segment * SEGMENT + 40, segment * SEGMENT + 400, day(segment))


def cut(segment, history=FIRST):
    return Cut(segment, day(segment + 0.5), segment * SEGMENT + 800, history)


def archived(history, numbers):
    return {backups.segment_name(history, number) for number in numbers}


def test_segments_are_named_as_postgresql_names_them():
    assert SECOND == ((1, 0), (2, 5 * SEGMENT + 256))
    names = [backups.segment_name(SECOND, number) for number in (4, 5, 257)]
    assert names == ["000000010000000000000004", "000000020000000000000005", "000000020000000100000001"]
    assert [backups.segment_number(name) for name in names] == [4, 5, 257]


def test_a_cut_at_the_end_of_a_segment_needs_no_later_one():
    assert Cut(1, day(0), 3 * SEGMENT, FIRST).segment == 2


def test_a_span_ends_at_a_gap():
    held = archived(FIRST, [2, 3, 7, 8])
    found = backups.spans([base(2), base(7)], [cut(3), cut(4), cut(9)], held)
    assert found == [Span(base(2), cut(4)), Span(base(7), cut(9))]
    assert backups.spans([base(7)], [cut(4)], held) == []


def test_a_deposed_primarys_wal_and_base_are_no_part_of_the_new_history():
    held, late = archived(FIRST, range(2, 8)), cut(7, SECOND)
    assert backups.first_missing(base(2), SECOND, held) == 5
    assert backups.spans([base(2)], [late], held) == []
    bases = [base(2), base(5), base(6)]
    assert backups.spans(bases, [late], held | archived(SECOND, [5, 6])) == [Span(base(2), late)]
    assert backups.newest_base(bases, SECOND) == base(2)
    assert backups.newest_base([base(6, timeline=2)], FIRST) is None


def test_the_base_before_the_horizon_stays_and_so_does_the_last_that_can_be_restored():
    bases = [base(1), base(3), base(5)]
    usable = [Span(one, cut(9)) for one in bases]
    assert backups.expired(bases, usable, day(0)) == []
    assert backups.expired(bases, usable, day(4)) == [base(1)]
    assert backups.expired(bases, usable, day(99)) == [base(1), base(3)]
    assert backups.expired(bases, usable[:1], day(99)) == backups.expired(bases, [], day(99)) == []


def test_a_history_can_be_written_out_again():
    third = (*SECOND, (4, 2**32 + 7))
    files = backups.history_files(third)
    assert [backups.parse_history(int(name[:8], 16), text) for name, text in files.items()] == [SECOND, third]


def test_histories_disagree_if_a_timelines_number_is_given_again():
    assert not backups.disagree(SECOND, [FIRST, SECOND])
    assert not backups.disagree(((1, 0), (3, 99)), [SECOND])  # The abandoned one's names are never used again.
    assert backups.disagree(FIRST, [SECOND])
    assert backups.disagree(((1, 0), (2, 99)), [SECOND])
    assert backups.disagree(((1, 0), (2, 99), (3, 200)), [SECOND])


def test_a_parent_stays_for_as_long_as_one_of_its_increments():
    bases = [base(1), base(2)._replace(parent="1"), base(3)._replace(parent="1"), base(4), base(5)._replace(parent="4")]
    usable = [backups.Span(one, None) for one in bases]
    assert backups.expired(bases, usable, day(3)) == [bases[1]]
    assert backups.expired(bases, usable, day(5)) == bases[:3]


def test_a_base_is_full_unless_an_increment_saves_much_and_its_parent_is_young():
    def parent(sizes, now=3):
        return backups.next_parent(sizes, ((1, 0),), day(now), day(9) - day(1))

    full, increment, large = base(1), base(2)._replace(parent="1"), 2 * backups.SMALLEST_PARENT
    assert parent({full: large, increment: large // 2}) == full
    assert not parent({full: large, increment: large // 2 + 1}) and not parent({full: large}, now=5)
    assert not parent({full: large // 4}) and not parent({base(1, timeline=2): large}) and not parent({})
