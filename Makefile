# Every target uses the release profile, so that RocksDB is compiled once.
PACKAGES := g++ libclang-dev make
SUDO := $(if $(filter 0,$(shell id -u)),,sudo)
VERSION := $(shell sed -n 's/^version = "\(.*\)"/\1/p' Cargo.toml)
ARCHIVE := cellmesh-$(VERSION)-$(shell uname -m)-linux

.PHONY: build drill test lint dist packages

build: packages
	cargo build --release --locked

drill: build
	target/release/cellmesh drill

test: packages
	cargo test --release --locked --workspace --all-features --no-fail-fast

lint: packages
	cargo fmt --all --check
	cargo clippy --release --locked --workspace --all-targets --all-features -- -D warnings

dist: build
	mkdir -p dist/$(ARCHIVE)
	cp -r target/release/cellmesh LICENSE README.md CHANGELOG.md docs dist/$(ARCHIVE)
	tar -C dist -czf dist/$(ARCHIVE).tar.gz $(ARCHIVE)

packages:
	@dpkg -s $(PACKAGES) >/dev/null 2>&1 || { $(SUDO) apt-get update && $(SUDO) apt-get install -y $(PACKAGES); }
