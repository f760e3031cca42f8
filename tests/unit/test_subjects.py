"""A subject has one spelling, and an authority its own subjects."""

import pytest
from hypothesis import given
from hypothesis import strategies as st

from kestrel.api.access.authorities import Policies
from kestrel.model import subjects
from kestrel.model.errors import CannotAuthenticate

PARTS = st.tuples(st.sampled_from(["CN", "OU", "1.2.3"]), st.text("aC3xN=/\\,+# ü\n", max_size=6))
SUBJECTS = st.lists(st.lists(PARTS, min_size=1, max_size=2).map(sorted), min_size=1, max_size=3)


@pytest.mark.parametrize(
    "spellings",
    [
        ["/DC=org/CN=Mei Chen", "CN=Mei Chen,DC=org", "cn=Mei Chen,dc=org", "/DC=org/2.5.4.3=Mei Chen"],
        ["/DC=org/CN=host/a.org", "CN=host/a.org,DC=org", r"/DC=org/CN=host\/a.org"],
        ["/C=DE/CN=Jürgen", r"/C=DE/CN=J\xC3\xBCrgen", r"CN=J\C3\BCrgen,C=DE", "CN=Jürgen,C=DE"],
        ["/O=A, Inc./SN=Weber/street=1", r"STREET=1,2.5.4.4=Weber,O=A\, Inc."],
        ["/CN=Mei/emailAddress=m@a.org", "/CN=Mei/Email=m@a.org", "E=m@a.org,CN=Mei"],
        ["CN=Mei+OU=Users,DC=org", "OU=Users+CN=Mei,DC=org"],
        ["OU=Users/CN=Mei,DC=org", r"/DC=org/OU=Users\/CN=Mei"],
    ],
)
def test_all_spellings_of_a_subject_become_the_first(spellings):
    assert set(map(subjects.respelt, spellings)) == {spellings[0]}


@given(SUBJECTS)
def test_no_subject_can_be_spelt_as_another(subject):
    text = subjects.spelt(subject)
    read = subjects._from_slashes if text.startswith("/") else subjects._from_commas
    assert read(text) == subject and subjects.respelt(text) == text and text.isprintable()


def test_an_authority_vouches_only_for_what_the_policies_give_it(tmp_path):
    (tmp_path / "1.signing_policy").write_text(
        "# A comment\n access_id_CA X509 '/DC=org/CN=One/Email=ca@a.org'\n pos_rights globus CA:sign\n"
        ' cond_subjects globus \'"/DC=org/OU=Users/*" "/DC=org/CN=?ei"\'\n'
    )
    entitle, one = Policies(str(tmp_path)).entitle, "/DC=org/CN=One/emailAddress=ca@a.org"
    mei, stranger = [[("DC", "org")], [("CN", "Mei")]], [[("DC", "net")], [("CN", "Mei")]]
    assert entitle(one, mei) and entitle(one, [[("DC", "org")], [("OU", "Users")], [("CN", "Raj")]])
    assert not entitle("/CN=Two", stranger)
    for authority, subject in (one, stranger), ("/CN=Two", mei):
        with pytest.raises(CannotAuthenticate, match="signing policies"):
            entitle(authority, subject)
