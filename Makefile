PACKAGES := g++ libclang-dev make
GO_PACKAGES := golang-go golang-gopkg-redis.v5-dev
SUDO := $(if $(filter 0,$(shell id -u)),,sudo)
VERSION := $(shell sed -n 's/^version = "\(.*\)"/\1/p' Cargo.toml)
# `make dist ARCH=aarch64` builds for another kind of machine.
ARCH ?= $(shell uname -m)
ARCHIVE := cellmesh-$(VERSION)-$(ARCH)-linux
TARGET := $(ARCH)-unknown-linux-gnu
VENV := target/python
# ioredis needs it. Debian 12 has only 18.
NODE_MIN := 20
NEXTEST_VERSION := 0.9.143
TESTED := --locked --workspace --all-features
install = { $(SUDO) apt-get update && $(SUDO) apt-get install -y $(1); }
need = @command -v $(1) >/dev/null || $(call install,$(2))
# For each of two runs. Old disks need a horizon longer than their age, and frequent folds a short one.
FAULTS_DURATION ?= 15m
PROMISES ?= --seconds 600
# A test of real cells runs several servers, and their limits on time hold only with processors to spare.
TEST_THREADS ?= $(shell threads=$$(($$(nproc) / 4)); echo $$((threads < 2 ? 2 : threads)))

.PHONY: finds short-faults short-promises tools archives clients jobs example build cross-build profiled-build crowded drill failed-calls faults promises test samples lint dist packages

build: packages
	cargo build --release --locked

drill: build
	target/release/cellmesh drill

faults: build
	target/release/cellmesh faults --duration $(FAULTS_DURATION)
	target/release/cellmesh faults --duration $(FAULTS_DURATION) --seed 2 --core 4 --copies 2 --horizon 2s
	target/release/cellmesh faults --duration 5m --round 1m --core 6 --copies 4 --field 2 --rate 1000 --only lagging-fill
	target/release/cellmesh faults --duration 5m --round 150s --core 6 --copies 4 --field 2 --rate 1000 --only lagging-fill --memory 256MiB

# Fails each call to the disk in turn. FAILED_CALLS picks the cases that have its words, and NTH_MAX bounds those of one kind.
failed-calls: packages
	cargo test --profile tested $(TESTED) --test cells -- --ignored --nocapture each_call_fails_in_turn

promises: build tools $(VENV)/ready
	CELLMESH=target/release/cellmesh $(VENV)/bin/python tests/promises/check.py $(PROMISES)

# The testers' scripts, which need root. FINDS takes folders or scripts, or `--open` for those that are expected to fail.
finds: build tools $(VENV)/ready
	$(call need,nft,nftables)
	cd tests/clients && npm ci --no-audit --no-fund
	CELLMESH=target/release/cellmesh NODE_PATH=$(CURDIR)/tests/clients/node_modules $(VENV)/bin/python tests/finds/run.py $(FINDS)

short-faults: build
	target/release/cellmesh faults --duration 1m --seed 1

short-promises: build $(VENV)/ready
	$(MAKE) promises PROMISES='--trials none --faults kill,cut --copies 3 --seconds 30 --seed 2'

test: packages tools
	cargo nextest run --cargo-profile tested $(TESTED); status=$$?; \
		scripts/test.sh --profile tested $(TESTED) --test cells -- --test-threads $(TEST_THREADS) && exit $$status

# The same tests on an overloaded machine, where cells meet faults that no test has planned.
crowded:
	CELLMESH_TEST_CELLS=10000 $(MAKE) test TEST_THREADS=$$(nproc)

# Writes this release's folders, backup and courier file, which later releases must open.
archives: build
	cp target/release/cellmesh target/released
	CELLMESH=$(CURDIR)/target/released cargo test --profile tested $(TESTED) --test cells -- --ignored write_a_releases

# Saves the samples of a new protocol. Those of a release never change: see docs/upgrades.md.
samples: packages
	CELLMESH_SAVE_SAMPLES=1 cargo test --profile tested $(TESTED) --lib --test types saved_samples

lint: packages
	cargo fmt --all --check
	cargo clippy --release --locked --workspace --all-targets --all-features -- -D warnings

# Stock Redis clients against real cells, the linters and type checkers for Python and JavaScript, and the self-test of `promises`.
clients: build tools $(VENV)/ready
	@command -v npm >/dev/null || { $(SUDO) apt-get update && $(SUDO) apt-get satisfy -y 'nodejs (>= $(NODE_MIN)), npm'; } || true
	@node -e 'process.exit(parseInt(process.versions.node) < $(NODE_MIN) ? 1 : 0)' || \
		{ echo "These tests need Node $(NODE_MIN) or later, with npm. Get it from https://nodejs.org."; exit 1; }
	@dpkg -s $(GO_PACKAGES) >/dev/null 2>&1 || $(call install,$(GO_PACKAGES))
	test -z "$$(gofmt -l tests/clients/*.go)"
	GO111MODULE=off GOPATH=/usr/share/gocode go build -o target/go-orders tests/clients/orders.go
	cd tests/clients && npm ci --no-audit --no-fund && npm run lint
	$(VENV)/bin/ruff format --check && $(VENV)/bin/ruff check && $(VENV)/bin/mypy
	PYTHONPATH=examples $(VENV)/bin/python -m unittest discover tests/clients
	$(VENV)/bin/python tests/promises/selftest.py

# Celery, RQ and BullMQ through a blackout, restarts and a move. A worker exits if it is refused, as on a slow machine, so CI leaves it out.
jobs: clients
	PYTHONPATH=examples:tests/clients $(VENV)/bin/python -m unittest jobs

example: build $(VENV)/ready
	$(VENV)/bin/python examples/blackout.py
	$(VENV)/bin/python examples/relief.py
	$(VENV)/bin/python examples/logistics.py
	$(VENV)/bin/python examples/deliveries.py

$(VENV)/ready: tests/clients/requirements.txt
	@python3 -c 'import ensurepip' 2>/dev/null || $(call install,python3-venv)
	python3 -m venv $(VENV) && $(VENV)/bin/pip install --quiet -r $<
	@# redis-om brings old stubs, which would hide redis-py's own types.
	$(VENV)/bin/pip uninstall --quiet --yes types-redis && touch $@

# A program for another kind of machine cannot run here, so it gets no profile.
dist: $(if $(filter $(ARCH),$(shell uname -m)),profiled-build,cross-build)

profiled-build: packages $(VENV)/ready
	PYTHON=$(VENV)/bin/python scripts/profiled_build.sh

cross-build: packages
	$(call need,$(ARCH)-linux-gnu-g++,g++-$(subst _,-,$(ARCH))-linux-gnu)
	rustup target add $(TARGET)
	cargo build --release --locked --package cellmesh --target $(TARGET) --config 'target.$(TARGET).linker="$(ARCH)-linux-gnu-g++"'

dist:
	mkdir -p dist/$(ARCHIVE)
	cp -r target/$(TARGET)/release/cellmesh LICENSE README.md CHANGELOG.md deploy docs dist/$(ARCHIVE)
	tar -C dist -czf dist/$(ARCHIVE).tar.gz $(ARCHIVE)

# What only the tests need.
tools:
	$(call need,chromium,chromium)
	$(call need,ip,iproute2)
	$(call need,redis-cli,redis-tools)
	@command -v cargo-nextest >/dev/null || cargo install --locked cargo-nextest@$(NEXTEST_VERSION)

packages:
	@dpkg -s $(PACKAGES) >/dev/null 2>&1 || $(call install,$(PACKAGES))
