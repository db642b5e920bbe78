# Every target needs only Go unless its description says otherwise. "make help" lists them.

.DEFAULT_GOAL := build

# The go command records the commit by itself, except in a linked worktree.
BUILD_FLAGS = -trimpath -ldflags "-X github.com/mosaic-lens/smalti/internal/cluster/version.commit=$(shell git rev-parse HEAD)"

# The build tags of the tests that need other programs.
TEST_TAGS = browser,npm,programs,promtool

.PHONY: build
build: ## Build the static binary bin/smalti
	CGO_ENABLED=0 go build $(BUILD_FLAGS) -o bin/smalti ./cmd/smalti

.PHONY: run
run: build ## Start a cluster on this machine; ARGS are passed to "smalti dev"
	bin/smalti dev $(ARGS)

.PHONY: test
test: ## Run the tests
	go test ./...

.PHONY: race
race: ## Run the in-process tests with the race detector (needs a C compiler)
	go test -race ./client/... ./internal/...

.PHONY: lint
lint: ## Check formatting and run the linters
	! gofmt -l . | grep .
	go vet -tags $(TEST_TAGS) ./...
	go vet -C benchmarks/log ./...
	GOOS=windows go build ./client
	GOOS=darwin go build ./client ./cmd/...
	go tool -modfile=tools/lint.mod golangci-lint run --build-tags $(TEST_TAGS)

.PHONY: format
format: ## Format the source code
	go tool -modfile=tools/lint.mod golangci-lint fmt

.PHONY: generate
generate: ## Regenerate the protobuf codecs
	go tool -modfile=tools/buf.mod buf generate --template tools/buf.gen.yaml

.PHONY: check-generated
check-generated: generate ## Fail if the committed codecs are not current (needs git)
	! git status --porcelain -- '*.pb.go' | grep .

.PHONY: help
help: ## List the targets
	@awk -F ':.*## ' '/^[a-z0-9-]+:.*## / { printf "%-22s %s\n", $$1, $$2 }' $(MAKEFILE_LIST)

-include make/*.mk
