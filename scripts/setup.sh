# Sourced by the other scripts. Everything it installs stays inside the checkout.

root=$(cd "$(dirname "$0")/.." && pwd)
export PATH="$root/.venv/bin:$PATH:$root/.vendor/usr/bin"

# install_project [EXTRA]: make .venv, unless it was made from these very files.
install_project() {
    local stamp="$root/.venv/installed${1:-}" wanted
    wanted=$(cd "$root" && cat pyproject.toml constraints.txt $(find src -name "*.[ch]" | sort) | cksum)
    if [[ -f $stamp && $(<"$stamp") == "$wanted $root" ]]; then
        return
    fi
    echo "Installing hopfleet into $root/.venv" >&2
    if [[ ! -x $root/.venv/bin/pip ]]; then
        "${PYTHON:-python3}" -m venv --clear "$root/.venv"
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
