# Sourced by the other scripts. Everything it installs stays inside the checkout.

root=$(cd "$(dirname "$0")/.." && pwd)
export PATH="$root/.venv/bin:$PATH:$root/.vendor/usr/bin"

# The newest Python up to 3.14 that can build the project. But one that was optimised with profiles comes
# first, as distributions' and conda's are. pyenv's are not, and take 15 to 40% more CPU.
best_python() {
    local candidate ranked
    ranked=$({ type -aP python3.{14,13,12,11} python3 || true; } | while read -r candidate; do
        "$candidate" - 2>/dev/null <<'END' || true
import ensurepip, pathlib, ssl, sqlite3, sys, sysconfig
assert sys.version_info >= (3, 11) and not sysconfig.get_config_var("Py_GIL_DISABLED")
assert pathlib.Path(sysconfig.get_path("include"), "Python.h").exists()
is_fast = sys.base_prefix == "/usr" or "enable-optimizations" in sysconfig.get_config_var("CONFIG_ARGS")
print(int(sys.version_info < (3, 15)), int(is_fast), sys.version_info.minor, sys.executable)
END
    done | sort --stable --reverse --key 1,3 | sed -n '1s/^. . [0-9]* //p')
    echo "${ranked:-python3}"
}

# install_project [EXTRA]: make .venv, unless it was made from these very files.
install_project() {
    local stamp="$root/.venv/installed${1:-}" wanted
    wanted=$(cd "$root" && cat pyproject.toml constraints.txt $(find src -name "*.[ch]" | sort) | cksum)
    if [[ -f $stamp && $(<"$stamp") == "$wanted $root" ]]; then
        return
    fi
    echo "Installing hopfleet into $root/.venv" >&2
    if [[ ! -x $root/.venv/bin/pip ]]; then
        "${PYTHON:-$(best_python)}" -m venv --clear "$root/.venv"
    fi
    (cd "$root" && python -m pip install --quiet --disable-pip-version-check \
        --constraint constraints.txt --editable ".${1:+[$1]}") >&2
    # Where PYTHONDONTWRITEBYTECODE is set, each command would compile all that it imports.
    python -m compileall -q "$root/src"
    echo "$wanted $root" >"$stamp"
}

# unpack_program PROGRAM PACKAGE [VERSION]: into .vendor, which needs no root and starts no service.
unpack_program() {
    if command -v "$1" >/dev/null; then
        return
    fi
    if ! command -v apt-get >/dev/null; then
        echo "Please put $1${3:+ $3 or later} on the PATH." >&2
        return 1
    fi
    echo "Installing $1 into $root/.vendor" >&2
    local apt="$root/.vendor/apt"
    local options=(-qq -o "Dir::State::Lists=$apt/lists" -o "Dir::Cache=$apt"
        -o "APT::Sandbox::User=$(id -un)")
    mkdir -p "$apt/lists/partial"
    apt-get "${options[@]}" update
    (cd "$apt" && apt-get "${options[@]}" download "$2" && dpkg -x "$2"_*.deb ..)
    rm -r "$apt"
}

install_etcd() {
    unpack_program etcd etcd-server 3.4
}
