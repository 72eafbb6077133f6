import numpy as np

from hopfleet.core.arrays import strings, texts
from hopfleet.mapfile.labels import prefix_texts
from hopfleet.mapfile.spelling import address_column, prefix_column


def test_columns_equal_the_c_librarys_text_for_every_pattern_of_zeros():
    random = np.random.default_rng(0)
    present = np.unpackbits(np.arange(256, dtype=np.uint8).repeat(200)).reshape(-1, 8)
    values = random.choice([1, 0xF, 0x10, 0xAB, 0x100, 0xC0D, 0x1000, 0xFFFF], present.shape)
    rows = (present * values).astype(">u2").view(np.uint8)
    spelled = address_column(strings(rows)).to_pylist()
    assert spelled == texts(strings(rows))
    assert {"::", "::1", "1::"} <= set(spelled)
    assert any(text.startswith("::ffff:") and "." in text for text in spelled)

    keys = strings(np.column_stack([rows, random.integers(129, size=len(rows), dtype=np.uint8)]))
    assert prefix_column(keys).to_pylist() == prefix_texts(keys)


def test_no_addresses():
    assert address_column(np.empty(0, "S16")).to_pylist() == []
    assert prefix_column(np.empty(0, "S17")).to_pylist() == []
