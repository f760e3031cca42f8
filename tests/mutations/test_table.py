import ast
import re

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


@pytest.mark.parametrize("name", [name for name, one in MUTATIONS.items() if "/migrations/" in one.file])
def test_no_later_migration_replaces_a_mutated_function(name):
    """The mutation would still apply, and take nothing out."""
    mutation = MUTATIONS[name]
    path = ROOT / "src/kestrel" / mutation.file
    before, _ = path.read_text().split(mutation.old)
    for function in re.findall(r"CREATE (?:OR REPLACE )?FUNCTION (\w+)", before)[-1:]:  # Some only change data.
        defined = re.compile(rf"CREATE (OR REPLACE )?FUNCTION {function}\b")
        assert max(one.name for one in path.parent.glob("*.sql") if defined.search(one.read_text())) == path.name
