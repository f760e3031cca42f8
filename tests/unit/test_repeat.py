from tests.repeat import changed_tests, git

OLD = """
def test_same():
    pass

@mark(1)
def test_marked():
    pass

def test_cut():
    one()
    two()
"""


def test_the_new_and_changed_tests_are_chosen(tmp_path):
    (folder := tmp_path / "tests/part").mkdir(parents=True)
    (folder / "test_old.py").write_text(OLD)
    git(tmp_path, "init", "--quiet")
    git(tmp_path, "add", ".")
    git(tmp_path, "-c", "user.name=A", "-c", "user.email=a@example.org", "commit", "--quiet", "--message=First")
    assert changed_tests(tmp_path, "HEAD") == []
    (folder / "test_old.py").write_text(OLD.replace("(1)", "(2)").replace("    two()\n", ""))
    (folder / "test_new.py").write_text("")
    (folder / "helper.py").write_text("")
    assert changed_tests(tmp_path, "HEAD") == [
        "tests/part/test_new.py",
        "tests/part/test_old.py::test_marked",
        "tests/part/test_old.py::test_cut",
    ]
