"""Two maps may share a number, as after a restore, but never an id."""

import json

import pytest

from hopfleet.api.backend import SavedMaps
from hopfleet.client import Client, NotFound
from hopfleet.mapfile.manifest import read_manifest
from tests.api.test_one_map import build
from tests.api.test_server import fetch
from tests.support.maps import prefix


def test_a_question_by_id_is_never_answered_from_another_map_of_that_number(serve, tmp_path):
    lost, again = (build(tmp_path / name, 2, 5) for name in ("lost", "again"))
    url = serve(SavedMaps([build(tmp_path / "1", 1, 5), again, build(tmp_path / "3", 3, 6)]))
    client, id = Client(url), read_manifest(again).id
    assert client.path("v0", prefix(0), version=id) == client.path("v0", prefix(0), version=2)
    assert client.download(tmp_path / "copy", id) == 2
    for name in "2", id, f"{id}/unseen":
        headers = fetch(url, f"/v1/maps/{name}").headers
        assert (headers["Map-Version"], headers["Map-Id"]) == ("2", id)
    assert fetch(url, "/v1/maps/latest").headers["Map-Id"] == client.manifest(3).id
    with pytest.raises(NotFound):
        client.path("v0", prefix(0), version=read_manifest(lost).id)


def test_maps_of_earlier_releases_get_ids_that_last_and_differ(tmp_path):
    maps = [build(tmp_path / str(middle), 1, middle) for middle in (5, 6)]
    for path in (each / "manifest.json" for each in maps):
        keys = json.loads(path.read_text())
        del keys["id"]
        path.write_text(json.dumps(keys))
    assert len({read_manifest(each).id for each in maps * 2}) == 2
