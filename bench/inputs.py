"""How long two million targets take to load, in each form.

python -m bench.inputs
"""

import random
import tempfile
import time
from pathlib import Path

from hopfleet.inputs import read_targets

TARGETS = 2_000_000
FORMS = {
    "list": ("", ["{net}/48"]),
    "CSV with prefix and asn": ("prefix,asn\n", ["{net}/48,{asn}"]),
    "CSV with an address too": ("prefix,address,asn\n", ["{net}/48,{net}7,{asn}"]),
    "pfx2as": ("", ["{net}\t48\t{asn}"]),
    "list, every /48 with a /56 at its start": ("", ["{net}/48", "{net}/56"]),
}


def main():
    numbers = random.Random(1).sample(range(1 << 28), TARGETS)
    for form, (header, lines) in FORMS.items():
        with tempfile.NamedTemporaryFile("w") as file:
            file.write(header)
            for n in numbers[: TARGETS // len(lines)]:
                net = f"3fff:{n >> 16:x}:{n & 0xFFFF:x}::"
                file.writelines(line.format(net=net, asn=n % 12000) + "\n" for line in lines)
            file.flush()
            started = time.perf_counter()
            assert len(read_targets(Path(file.name))) == TARGETS
            print(f"{form}: {time.perf_counter() - started:.1f} s")


if __name__ == "__main__":
    main()
