"""Time whole rounds on real processes: `python bench/round.py [options of hopfleet demo]`.

Without options it runs one cold round on `medium`. It goes through the command line alone, so it
times whichever commit is installed. It exits 1 if a gate fails, and the last line is the figure.
"""

import json
import subprocess
import sys


def main() -> int:
    command = [sys.executable, "-m", "hopfleet", "demo", "--json", "--size=medium", *sys.argv[1:]]
    demo = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False)
    for line in demo.stdout.splitlines():
        outcome = json.loads(line)
        score, usage = outcome["score"], outcome["usage"]
        print(
            f"round {outcome['version']}: {score['load']['probes']:,} probes, "
            f"{score['load']['overruns']} overruns, "
            f"link recall {score['links']['recall']['share']:.2%}, "
            f"path accuracy {score['paths']['accuracy']['share']:.2%}, "
            f"failed gates: {', '.join(outcome['failures']) or 'none'}"
        )
        print(f"CPU seconds {usage['cpu_s']}, peak {usage['peak_total_mb']:,.0f} MB")
        print(f"round time {score['round_s']:.1f} s")
    return demo.returncode


if __name__ == "__main__":
    sys.exit(main())
