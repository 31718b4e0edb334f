GOLANGCI_LINT_VERSION := v2.16.0
GOTESTSUM_VERSION := v1.13.0

VERSION ?= $(shell git describe --tags --match 'v*' --always --dirty)
PLATFORMS ?= linux/amd64 linux/arm64
DIST_DIRECTORY ?= dist
PREFIX ?= /usr/local
DEMO_DIRECTORY ?= .demo
DEMO_LISTEN ?= 127.0.0.1:8080
TEST_FLAGS ?=
RESULTS_DIRECTORY ?= test-results
# The seed of the property tests. With 0, each run draws another.
export RAPID_SEED ?= 1

GOLANGCI_LINT := .tools/$(GOLANGCI_LINT_VERSION)/golangci-lint
GOTESTSUM := .tools/$(GOTESTSUM_VERSION)/gotestsum
export VERSION_FLAG = -X github.com/dimora/playhead/internal/buildinfo.version=$(VERSION)
GO_BUILD = CGO_ENABLED=0 go build -trimpath -ldflags "$(VERSION_FLAG)"
NODE_MODULES := web/node_modules/.package-lock.json
HLS_MODULE := web/assets/vendor/hls.js
CONCURRENT_PACKAGES := ./client $(addprefix ./internal/,gateway/... worker/... source/... store/data/... store/storeclient \
	store/transport/... store/metadata/consensus store/metadata/watch scheduler scheduler/schedulerclient rpc/... provenance hedge fairshare)
# These take most of the CPU time, and have no limit in real time that a busy core could break.
COMPUTING_PACKAGES := $(addprefix ./internal/,bench/policy/... bench/experiment encoder/ffmpeg media/... store/metadata/consensus/simulation)
# The timeout ends a hung test binary. It must exceed the longest stage on 8 cores.
TEST_TIMEOUT := 60m
TEST_PACKAGES = $(GOTESTSUM) --format-hide-empty-pkg --jsonfile $(RESULTS_DIRECTORY)/$@.json -- -timeout $(TEST_TIMEOUT) $(TEST_FLAGS)

# Debian installs nginx in /usr/sbin, which only root has in its PATH.
export PATH := $(PATH):/usr/sbin:$(CURDIR)/.tools/conda/bin

.PHONY: build encoder install demo demo-build demo-programs precompile test test-computing test-store test-real-time test-e2e race race-build race-packages race-cluster lint dist

build: $(HLS_MODULE) encoder
	$(GO_BUILD) -o bin/ ./cmd/...

encoder:
	scripts/build-encoder.sh bin

install: build
	install -D -t "$(PREFIX)/bin" bin/playhead bin/playhead-*

demo: demo-build $(DEMO_DIRECTORY)/archive
	exec bin/playhead up $(DEMO_DIRECTORY)/archive --identity $(DEMO_DIRECTORY)/identity.key \
		--data-dir $(DEMO_DIRECTORY)/data --listen $(DEMO_LISTEN)

# The end-to-end tests play video in real time, so they do not share the cores with the other tests.
# gotestsum ends with every skipped or failed test and its cause.
test: $(HLS_MODULE) $(GOTESTSUM) encoder
	scripts/install-programs.sh xz unshare taskset chrt ffmpeg mkvmerge chromium firefox-esr nginx weed prometheus python3 ip nft age
	go test -run NONE ./... >/dev/null
	status=0; \
	$(MAKE) --no-print-directory --keep-going --jobs 3 --output-sync test-computing test-store test-real-time || status=$$?; \
	$(MAKE) --no-print-directory test-e2e && exit $$status

# The packages that measure real time have half of the cores each: the store, and the others one at a time.
# The computing packages get only the CPU time that those leave.
test-computing:
	chrt --idle 0 $(TEST_PACKAGES) $(COMPUTING_PACKAGES)

test-store:
	taskset --cpu-list $$(scripts/list-cores.sh 0) $(TEST_PACKAGES) -parallel 32 ./internal/store

test-real-time:
	taskset --cpu-list $$(scripts/list-cores.sh 1) $(TEST_PACKAGES) -p 1 \
		$(filter-out $(shell go list ./e2e/... ./internal/store $(COMPUTING_PACKAGES)),$(shell go list ./...))

test-e2e:
	$(GOTESTSUM) --format testname --jsonfile $(RESULTS_DIRECTORY)/e2e.json -- -count=1 -timeout $(TEST_TIMEOUT) $(TEST_FLAGS) ./e2e/...

# These tests have timeouts in real time, so they share the cores neither with the compiler nor with each other.
race: race-build
	$(MAKE) --no-print-directory --keep-going --jobs 1 race-packages race-cluster

race-build: $(HLS_MODULE)
	go build -race ./...

# The tests of package store measure throughput, which the race detector reduces. The cluster runs that code instead.
race-packages: $(HLS_MODULE) $(GOTESTSUM)
	$(TEST_PACKAGES) -race -p $$(( ($$(nproc) + 3) / 4 )) $(CONCURRENT_PACKAGES)

race-cluster: $(HLS_MODULE) $(GOTESTSUM)
	$(GOTESTSUM) --jsonfile $(RESULTS_DIRECTORY)/race-e2e.json -- -race -count=1 -run TestClusterUnderLoadHasNoDataRace ./e2e

lint: $(GOLANGCI_LINT) $(NODE_MODULES) encoder
	scripts/install-programs.sh shellcheck ruff
	$(GOLANGCI_LINT) run ./...
	npm --prefix web run lint
	ruff check --no-cache e2e/knownbugs
	shellcheck .ci/run $(shell git ls-files '*.sh')

dist: $(HLS_MODULE)
	scripts/build-archives.sh "$(DIST_DIRECTORY)" "$(VERSION)" $(PLATFORMS)

# Go compiles while the other programs are downloaded. The second build only embeds hls.js.
demo-build:
	$(MAKE) --no-print-directory --jobs 2 precompile demo-programs
	$(GO_BUILD) -o bin/ ./cmd/playhead

precompile:
	$(GO_BUILD) -o bin/ ./cmd/playhead

demo-programs: $(HLS_MODULE)
	scripts/install-programs.sh ffmpeg
	scripts/build-encoder.sh bin

$(DEMO_DIRECTORY)/archive: | demo-build
	scripts/create-demo-archive.sh bin/playhead $(DEMO_DIRECTORY)

$(HLS_MODULE): $(NODE_MODULES)
	mkdir -p $(@D)
	cp web/node_modules/hls.js/LICENSE $(@D)/hls-license.txt
	cp web/node_modules/hls.js/dist/hls.min.mjs $@

$(NODE_MODULES): web/package-lock.json
	scripts/install-programs.sh npm
	npm --prefix web ci --ignore-scripts

$(GOLANGCI_LINT):
	GOBIN="$(CURDIR)/$(@D)" go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(GOLANGCI_LINT_VERSION)

$(GOTESTSUM):
	GOBIN="$(CURDIR)/$(@D)" go install gotest.tools/gotestsum@$(GOTESTSUM_VERSION)
