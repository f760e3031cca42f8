import pytest

from kestrel.client.manifest import read_manifest
from kestrel.model.errors import InvalidObject


def test_a_row_that_starts_with_a_hash_is_read_or_refused_and_only_a_comment_is_passed_over(tmp_path):
    (file := tmp_path / "files.csv").write_text(
        "job,path,bytes,adler32\n# made on Monday, by hand\n#N/A,a,1,1\n7,b,1,1\n"
    )
    assert [entry.path for entry in read_manifest(file, "demo")] == ["a", "b"]
    file.write_text("did,path,bytes,adler32\n#REF!,a,1,1\n")
    with pytest.raises(InvalidObject, match="Line 2"):
        list(read_manifest(file, "demo"))


def test_a_quoted_cell_may_have_line_breaks_but_a_stray_quote_swallows_no_row(tmp_path):
    heading = "path,bytes,adler32,note\n"
    (file := tmp_path / "files.csv").write_text(f'{heading}# a, "b\na,1,1,"first\r\n\nsecond, third"\nb,1,1,\nc,x,1,\n')
    entries = read_manifest(file, "demo")
    assert [next(entries).path, next(entries).path] == ["a", "b"]
    with pytest.raises(InvalidObject, match="Line 7"):
        next(entries)
    for rest in ('b,1,1,\nc,1,1,inches"\n', "more\n"):
        file.write_text(f'{heading}a,1,1,"12\n{rest}')
        with pytest.raises(InvalidObject, match=r"Line 2 .* quote"):
            list(read_manifest(file, "demo"))
