"""The architecture, checked against the import statements."""

import ast
from pathlib import Path

import pytest

import hopfleet

ROOT = Path(hopfleet.__file__).parent

# A package imports only from its own line and those below it.
LAYERS = [
    {"cli", "__main__"},
    {"lab"},
    {"fleet"},
    {"api", "client"},
    {"coordinator"},
    {"shard", "monitor"},
    {"budget"},
    {"planner"},
    {"aliases"},
    {"events"},
    {"builder"},
    {"maps"},
    {"evidence"},
    {"mapfile"},
    {"store"},
    {"agent", "packets"},
    {"relay"},
    {"control", "net"},
    {"inputs"},
    {"core", "__init__"},
]
DEPTH = {package: depth for depth, layer in enumerate(LAYERS) for package in layer}
# The same within the planner. Its other modules lie below all of these.
PLANNER = "survey mapping checks paths forecasting model last_hops"
SANS_IO = {"shard", "monitor", "evidence", "planner", "budget", "aliases"}
IO_MODULES = {"asyncio", "datetime", "select", "socket", "subprocess", "threading", "time"}

MODULES = sorted(path.relative_to(ROOT) for path in ROOT.rglob("*.py"))


def package_of(module):
    return module.parts[0].removesuffix(".py")


def imports(module, at_start_only=False):
    """Each imported name, as a list of its dotted parts."""
    tree = ast.parse((ROOT / module).read_text(encoding="utf-8"))
    for node in tree.body if at_start_only else ast.walk(tree):
        if isinstance(node, ast.Import):
            yield from (alias.name.split(".") for alias in node.names)
        elif isinstance(node, ast.ImportFrom):
            assert not node.level, f"{module} has a relative import"
            yield from ([*node.module.split("."), alias.name] for alias in node.names)


def own_packages(module, **options):
    return {name[1] for name in imports(module, **options) if name[0] == "hopfleet" and name[1:]}


def test_every_package_has_a_layer():
    assert {package_of(module) for module in MODULES} <= DEPTH.keys()


def test_imports_run_downward():
    upward = [
        f"{module} imports {package}"
        for module in MODULES
        for package in own_packages(module)
        if DEPTH[package] < DEPTH[package_of(module)]
    ]
    assert not upward


def test_the_planners_imports_run_downward():
    heights = {part: height for height, part in enumerate(reversed(PLANNER.split()), 1)}
    upward = [
        f"{module} imports {name[2]}"
        for module in MODULES
        if package_of(module) == "planner"
        for name in imports(module)
        if name[:2] == ["hopfleet", "planner"]
        and heights.get(name[2], 0) > heights.get(module.parts[1].removesuffix(".py"), 0)
    ]
    assert not upward


def test_only_a_running_command_imports_the_lab():
    eager = [
        str(module)
        for module in MODULES
        if package_of(module) != "lab" and "lab" in own_packages(module, at_start_only=True)
    ]
    assert not eager


@pytest.mark.parametrize("package", sorted(SANS_IO))
def test_core_logic_has_no_clock_and_no_io(package):
    impure = [
        f"{module} imports {name[0]}"
        for module in MODULES
        if package_of(module) == package
        for name in imports(module)
        if name[0] in IO_MODULES
    ]
    assert not impure


def test_the_planner_imports_no_builder():
    planner = [module for module in MODULES if package_of(module) == "planner"]
    assert not [str(module) for module in planner if "builder" in own_packages(module)]
