#!/bin/sh
# Builds the program twice: with counters, and then laid out by what those counted in `train.py`.
# Run it from the root of the repository, as `make dist` does. The program goes to $CARGO_TARGET_DIR/$target/release.
# PYTHON must have redis-py, and LLVM_PROFDATA must be of the LLVM that `rustc -vV` names.
set -eu
target=$(rustc --print host-tuple)
if [ -z "${LLVM_PROFDATA:-}" ]; then
    LLVM_PROFDATA=$(rustc --print target-libdir)/../bin/llvm-profdata
    [ -x "$LLVM_PROFDATA" ] || rustup component add llvm-tools
fi
folder=$(realpath -m "${CARGO_TARGET_DIR:-target}")
counts=$folder/counts

# With a named target, the flag does not reach build scripts and macros.
build() {
    cargo build --release --locked --package cellmesh --target "$target" --config "target.$target.rustflags=['$1']"
}

build "-Cprofile-generate=$counts"
rm -rf "$counts" && mkdir "$counts"
CELLMESH=$folder/$target/release/cellmesh PYTHONPATH=examples "${PYTHON:-python3}" scripts/train.py "$counts"
"$LLVM_PROFDATA" merge --output "$counts/profile" "$counts"/*.profraw
build "-Cprofile-use=$counts/profile"
