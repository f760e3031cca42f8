import ast

import pytest

from tests.mutations.table import MUTATIONS, ROOT


@pytest.mark.parametrize("name", MUTATIONS)
def test_a_mutation_still_applies_and_its_test_exists(name):
    """Otherwise `make mutations`, which is run less often, would rot unnoticed."""
    mutation = MUTATIONS[name]
    mutated = mutation.applied()
    if mutation.file.endswith(".py"):
        ast.parse(mutated)
    file, test = mutation.caught_by.split("::")
    assert f"def {test}(" in (ROOT / "tests" / file).read_text()
