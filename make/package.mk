VERSION = $(shell sed -n 's/^const Release = "\(.*\)"/\1/p' internal/cluster/version/version.go)
GOARCH ?= $(shell go env GOARCH)

.PHONY: package
package: ## Build dist/smalti (static, for Linux) and a .deb with systemd units; GOARCH selects the processor
	CGO_ENABLED=0 GOOS=linux GOARCH=$(GOARCH) go build $(BUILD_FLAGS) -o dist/smalti ./cmd/smalti
	rm -f dist/smalti_*_$(GOARCH).deb
	nfpm=$$(GOARCH= go tool -modfile=tools/nfpm.mod -n nfpm) && \
		VERSION=$(VERSION) GOARCH=$(GOARCH) "$$nfpm" package --config packaging/nfpm.yaml --packager deb --target dist/

.PHONY: test-deployment
test-deployment: package ## Run the deployment guide and the runbooks on 12 simulated hosts (Debian, root, ip, curl, jq)
	test/deployment/run.sh
