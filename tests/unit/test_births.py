"""In which cell a new name is born, and what the directory knows it by."""

from uuid import uuid4

from kestrel.decisions.files.births import (
    LARGE_CELL,
    LARGE_PART,
    Birth,
    Load,
    Outlook,
    Part,
    choose,
    needed,
    open_cells,
    scatter,
)
from kestrel.model.cells import Cell
from kestrel.model.directory import draw_id, key_of, mark_of, marked
from kestrel.model.names import Did

CELLS = [Cell(n, "", "", births=n != 5, directory=n == 1) for n in range(6)]
KEY = -3940036651530276367
BUSY = dict.fromkeys(range(6), Load(100))
FILES, SET, BOX = [Did("t", f"f{n}") for n in range(60)], Did("t", "set"), Did("t", "box")


def chosen(births, homes=None, load=BUSY):
    return set(choose(births, homes or {}, Outlook(CELLS, load)).values())


def test_cell_0_and_the_directory_take_births_only_while_no_other_cell_does():
    assert open_cells(CELLS) == [2, 3, 4]
    assert open_cells(CELLS[:2]) == [0, 1]
    assert open_cells([Cell(0, "", ""), CELLS[5]]) == [0]


def test_as_few_cells_are_used_as_the_load_needs():
    assert needed([2, 3, 4], {}) == needed([2, 3, 4], {2: Load(190)}) == [2]
    assert needed([2, 3, 4], {2: Load(210)}) == needed([2, 3, 4], {2: Load(105), 3: Load(105)}) == [2, 3]
    assert needed([2, 3], {2: Load(5000)}) == [2, 3]
    apart = [Birth(file, call=file) for file in FILES]
    assert chosen(apart, load={}) == {2} and chosen(apart) == {2, 3, 4}


def test_cells_fill_by_turns_and_a_silent_one_is_passed_over():
    assert needed([2, 3], {2: Load(files=LARGE_CELL - 1)}) == [2]
    assert needed([2, 3], {2: Load(files=LARGE_CELL)}) == needed([2, 3, 4], {2: Load(900, silent=True)}) == [3]
    assert needed([2], {2: Load(silent=True)}) == [2]


def test_a_full_cell_takes_no_births_unless_all_are():
    full, filling = Load(room=10**8), [Birth(file, SET, call=file) for file in FILES]
    assert chosen([*filling, Birth(BOX)], {SET: 2}, {2: full, 3: Load(room=10**10)}) == {3}
    assert chosen(filling, {SET: 4}, dict.fromkeys(range(6), full)) == {4}


def test_a_busy_dataset_gets_as_many_cells_as_it_needs_and_only_if_one_cell_is_too_few():
    def cells_at(rate, others=BUSY):
        loads = others | {4: Load(100, parts={"t:set": Part(rate)})}
        assert len(chosen([Birth(file, SET) for file in FILES], {SET: 4}, loads)) == 1
        return chosen([Birth(file, SET, call=file) for file in FILES], {SET: 4}, loads)

    assert {4} == cells_at(90, {}) == cells_at(40) < cells_at(90) < cells_at(1000) == {2, 3, 4}


def test_an_upload_goes_to_the_parts_that_its_busy_dataset_has():
    loads, given = BUSY | {4: Load(100, parts={"t:set": Part(1000)})}, set()
    outlook, uploads = Outlook(CELLS, loads, given), [Birth(file, SET, file, prompt=True) for file in FILES]
    assert set(choose(uploads, {SET: 4}, outlook).values()) == {4}
    loads[2] = Load(100, parts={"t:set": Part(5)})
    assert set(choose(uploads, {SET: 4}, outlook).values()) == {2, 4} and outlook.next_part(SET, 4) == 3
    given.add((SET, 3))
    assert set(choose(uploads, {SET: 4}, outlook).values()) == {2, 3, 4} and outlook.next_part(SET, 4) is None


def test_a_large_dataset_fills_one_cell_after_another():
    sizes, order = dict.fromkeys((2, 3, 4), 0), []
    for _ in range(4):
        loads = {cell: Load(parts={"t:set": Part(1, size)}) for cell, size in sizes.items()}
        [cell] = chosen([Birth(file, SET, call=file) for file in FILES], {SET: 4}, loads)
        sizes[cell] += LARGE_PART
        order.append(cell)
    assert order == [4, 2, 3, 4]


def test_a_file_is_born_with_its_dataset_and_a_collection_with_its_first_member():
    assert chosen([Birth(file, SET, call=file) for file in FILES], {SET: 4}, load={}) == {4}
    assert chosen([Birth(BOX, SET), Birth(SET, FILES[0])], {FILES[0]: 3}, load={}) == {3}


def test_what_is_made_together_stays_together():
    assert len(chosen([Birth(file) for file in FILES])) == 1
    assert len(chosen([*(Birth(file, SET, call=file) for file in FILES), Birth(SET, FILES[0]), Birth(BOX, SET)])) == 1


def test_a_dataset_in_a_cell_without_births_gains_one_part_however_many_calls_fill_it():
    for home in (0, 1, 5):
        [cell] = set().union(*(chosen([Birth(file, SET)], {SET: home}) for file in FILES))
        assert cell in (2, 3, 4)


def test_a_name_keeps_the_cell_that_it_has():
    assert choose([Birth(SET), Birth(FILES[0], SET)], {SET: 0}, Outlook(CELLS, {})) == {SET: 0, FILES[0]: 2}


def test_random_births_use_every_cell_that_is_open():
    assert set(scatter([Birth(file, SET) for file in FILES], CELLS).values()) == {0, 1, 2, 3, 4}


def test_keys_never_change_and_a_family_are_neighbours():
    assert key_of(Did("t", "run7.000123.root")) == KEY
    family = {key_of(Did("t", f"run7.00{n:04}.root")) for n in range(100)}
    assert len(family) == 100 and {key >> 32 for key in family} == {KEY >> 32}


def test_a_drawn_id_carries_its_cell_and_keeps_its_first_digits():
    id_ = draw_id()
    assert [mark_of(marked(id_, cell)) for cell in (0, 7, 32767)] == [0, 7, 32767]
    assert marked(id_, 7).hex[:12] == id_.hex[:12] and mark_of(id_) is mark_of(uuid4()) is None
