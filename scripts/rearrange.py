"""Move modules and rename words, in two commits that change no behaviour. Delete this afterwards.

    .venv/bin/python scripts/rearrange.py move
    .venv/bin/python scripts/rearrange.py rename

After each, reinstall, and run ruff, mypy and tests/test_layers.py. journal/layout.md has the rest.
"""

import ast
import re
import subprocess
import sys
from collections.abc import Callable
from functools import cache
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
SOURCE = ROOT / "src"

# For each new package: its docstring, and the modules or packages that go into it, by old parent.
PACKAGES: dict[str, tuple[str, dict[str, str]]] = {
    "core": ("", {"maps": "arrays"}),
    "mapfile": (
        "The files of a map: its manifest, its index and their checksums.",
        {"maps": "arcs checksums contents course index inventory labels limits manifest restore "
                 "spelling"},
    ),
    "evidence": ("", {"maps": "hops sightings", "maps.building.branching": "nodes"}),
    "builder": ("", {"maps": "build"}),
    "builder.branching": ("", {"maps.building": "merges responders"}),
    "maps": ("", {"maps.inference": "listed"}),
    "maps.queries": (
        "The questions that a map answers, beside `explain` and `diff`.",
        {"maps": "ases bulk drains export listing overview pieces questions traffic"},
    ),
    "budget.keeper": (
        "The keeper: the one process of a round that holds the calendar and the identities.",
        {"shard": "identifier keeper load"},
    ),
    "budget.pricing": (
        "A shard's side of the budget: who may answer a probe, what must hold it, and who did.",
        {"shard": "agenda booker copies discovery gateways gauges last_hops misses outlook places "
                  "requests shadows tight_ways waits witness"},
    ),
    "planner.paths": (
        "From last hops to paths: classes, trees, links and branches.",
        {"planner": "membership steps tracing"},
    ),
    "coordinator.replicas": (
        "A replica, and the set of them: who belongs, who is fit, and what they keep.",
        {"coordinator": "admission crew fitness founding greetings growth placement roster "
                        "stored_set"},
    ),
    "coordinator.rounds": (
        "The leader's work: rounds from start to map, and what operators are told of them.",
        {"coordinator": "chores events leader pace recovery render reporting status"},
    ),
    "coordinator.inputs": (
        "The operator's files, from the replicas' disks to a round.",
        {"coordinator": "blocklists copies forecast loading"},
    ),
    "coordinator.hosting": (
        "Where shards and the keeper run, and the processes that run them.",
        {"coordinator": "mandate monitoring roles"},
    ),
}  # fmt: skip
RENAMED = {
    "topology": "evidence",
    "maps.building": "builder",
    "planner.census": "planner.last_hops",
    "planner.changes": "planner.checks",
    "shard.notebook": "planner.notebook",
    "shard.hop_rows": "planner.hop_rows",
    "shard.news": "budget.keeper.news",
    "shard.reports": "budget.keeper.reports",
}
WORDS = {
    "spine": "reference path",
    "spines": "reference paths",
    "lessor": "lease issuer",
    "liaison": "keeper client",
    "tenure": "role lease",
    "tenures": "role leases",
    "mandate": "lease renewal",
    "outlook": "responder estimate",
    "outlooks": "responder estimates",
    "meanings": "reply classifier",
    "grafting": "attaching",
    "lodger": "alias candidate",
    "lodgers": "alias candidates",
}
SUFFIXES = {".py", ".pyi", ".c", ".h", ".toml", ".md"}


def git(*arguments: object) -> str:
    return subprocess.check_output(["git", *map(str, arguments)], cwd=ROOT, text=True)


def files() -> list[Path]:
    listed = (ROOT / name for name in git("ls-files").splitlines())
    return [p for p in listed if p.suffix in SUFFIXES and p != Path(__file__).resolve()]


def rewrite(change: Callable[[Path, str], str]) -> None:
    for path in files():
        if (new := change(path, old := path.read_text())) != old:
            path.write_text(new)


def relocate(old: Path, new: Path) -> None:
    if new != old:
        new.parent.mkdir(parents=True, exist_ok=True)
        git("mv", old, new)


@cache
def moves() -> dict[str, str]:
    found = dict(RENAMED)
    for package, (_, members) in PACKAGES.items():
        for parent, names in members.items():
            found |= {f"{parent}.{name}": f"{package}.{name}" for name in names.split()}
    return {f"hopfleet.{old}": f"hopfleet.{new}" for old, new in found.items()}


def moved(name: str) -> str:
    parts = name.split(".")
    for end in range(len(parts), 0, -1):
        if new := moves().get(".".join(parts[:end])):
            return ".".join([new, *parts[end:]])
    return name


def moved_path(path: str) -> str:
    return moved(path.replace("/", ".")).replace(".", "/")


def with_moves(path: Path, text: str) -> str:
    """`from a import b` may name a module, so it is split before dotted names are replaced."""
    kept: list[str] = []
    if path.suffix in (".py", ".pyi"):
        lines = text.split("\n")
        imports = (n for n in ast.walk(ast.parse(text)) if isinstance(n, ast.ImportFrom))
        for node in sorted(imports, key=lambda node: -node.lineno):
            names = [f"{node.module}.{alias.name}" for alias in node.names]
            if any(name in moves() for name in names):
                own = []
                for name, alias in zip(names, node.names, strict=True):
                    parent, _, last = moved(name).rpartition(".")
                    known_as = alias.asname or alias.name
                    kept.append(
                        f"from {parent} import {last}" + f" as {known_as}" * (known_as != last)
                    )
                    own.append(" " * node.col_offset + f"\0{len(kept) - 1}\0")
                lines[node.lineno - 1 : node.end_lineno] = own
        text = "\n".join(lines)
    if "journal" not in path.parts:  # which names modules as they were, but must keep its links
        text = re.sub(r"\bhopfleet(\.\w+)+", lambda m: moved(m[0]), text)
    text = re.sub(r"(?<=src/)hopfleet(/\w+)+", lambda m: moved_path(m[0]), text)
    return re.sub(r"\0(\d+)\0", lambda m: kept[int(m[1])], text)


def move() -> None:
    rewrite(with_moves)
    for path in files():
        if SOURCE in path.parents:
            stem = path.relative_to(SOURCE).with_suffix("").as_posix()
            relocate(path, SOURCE / (moved_path(stem) + path.suffix))
    for package, (docstring, _) in PACKAGES.items():
        if docstring:
            folder = SOURCE / "hopfleet" / package.replace(".", "/")
            (folder / "__init__.py").write_text(f'"""{docstring}"""\n')
    git("clean", "-dfXq", "src")  # or old folders would still be imported, for their caches


def stored_names() -> set[str]:
    """Those that may reach a disk or the wire: any that a string spells, and records' fields."""
    names: set[str] = set()
    for path in files():
        if SOURCE in path.parents:
            names.update(re.findall(r'"(\w+)"', text := path.read_text()))
        if SOURCE in path.parents and path.suffix == ".py":
            classes = (n for n in ast.walk(ast.parse(text)) if isinstance(n, ast.ClassDef))
            for each in classes:
                if each.bases or each.decorator_list:
                    names.update(ast.unparse(n.target) for n in each.body if hasattr(n, "target"))
    return names


def renamed(name: str, joint: str = "_") -> str:
    def one(part: re.Match[str]) -> str:
        if not (words := WORDS.get(part[0].lower(), "").split()):
            return part[0]
        if part[0].isupper():
            return "_".join(words).upper()
        return "".join(map(str.title, words)) if part[0].istitle() else joint.join(words)

    return re.sub(r"[A-Z]+(?![a-z])|[A-Z]?[a-z]+", one, name)


def rename() -> None:
    kept = stored_names()
    prose = r'(?P<prose>"""(?s:.*?)"""|(?<= )# .*|^# .*|/\*(?s:.*?)\*/)'
    string = r'(?P<string>"(?!hopfleet\.|_\w+(\.h)?")(?:\\.|[^"\\\n{])*")'

    def name(word: re.Match[str]) -> str:
        return word[0] if word[0] in kept else renamed(word[0])

    def in_prose(word: re.Match[str]) -> str:
        if word[0].startswith("`") or word[0].endswith(".md") or "_" in word[0]:
            return word[0] if word[0].endswith(".md") else re.sub(r"\w+", name, word[0])
        new = WORDS.get(word[0].lower(), word[0])
        return new[0].upper() + new[1:] if word[0][0].isupper() else new

    def token(found: re.Match[str]) -> str:
        if found["prose"]:
            return re.sub(r"`[^`]*`|[\w/-]+\.md|\w+", in_prose, found[0])
        return found[0] if found["string"] else name(found)

    def with_words(path: Path, text: str) -> str:
        if path.suffix in (".md", ".toml"):
            return re.sub(r"(?<=src/)hopfleet[/\w]+", lambda m: re.sub(r"\w+", name, m[0]), text)
        return re.sub(rf"{prose}|{string}|\w+", token, text, flags=re.MULTILINE)

    print("kept:", *sorted(each for each in kept if renamed(each) != each))
    rewrite(with_words)
    for path in files():
        if path.suffix != ".md" and path.stem not in kept:
            relocate(path, path.with_stem(renamed(path.stem)))


if __name__ == "__main__":
    {"move": move, "rename": rename}[sys.argv[1]]()
    for command in ["check", "--quiet", "--select=I", "--fix"], ["format", "--quiet"]:
        subprocess.run([sys.executable, "-m", "ruff", *command], cwd=ROOT, check=True)
    git("add", "--all")
