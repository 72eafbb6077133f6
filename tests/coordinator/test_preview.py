"""What a reload would change."""

from hopfleet.coordinator.inputs.preview import differences
from hopfleet.inputs import load_job


def job_of(directory, **texts):
    directory.mkdir()
    for name, text in texts.items():
        (directory / name).write_text(text.replace(" ", "\n"))
    return load_job(**{name: directory / name for name in texts})


def test_each_files_rows_are_compared(tmp_path):
    old = job_of(
        tmp_path / "old",
        targets="prefix,asn 3fff:1::/48,1 3fff:2::/48,2 3fff:3::/48,3",
        vantages="name,address a,2001:db8::1 b,2001:db8::2",
        routers="router,address,rate,burst,label r,2001:db8:1::1,5,5,x",
        watch="vantage,prefix a,3fff:2::1",
    )
    new = job_of(
        tmp_path / "new",
        targets="prefix,asn 3fff:2::/48,2 3fff:3::/48,9 3fff:4::/48,4",
        vantages="name,address b,2001:db8::2 a,2001:db8::1",
        routers="router,address,rate,burst,label r,2001:db8:1::1,6,5,y",
        watch="vantage,prefix *,3fff:2::1",
        origins="prefix,asn 3fff::/20,1",
    )
    assert not differences(old, old)
    assert {each.part: each.examples for each in differences(old, new)} == {
        "targets": ["+ 3fff:4::/48", "- 3fff:1::/48", "~ 3fff:3::/48"],
        "origins": ["+ 3fff::/20"],
        "routers": ["~ r"],
        "watch": ["+ b 3fff:2::/48"],
        "labels": ["~ 2001:db8:1::1"],
    }
