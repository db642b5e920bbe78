.PHONY: test-npm
test-npm: ## Run SeaweedFS's npm clients against a cluster (needs Node.js and npm)
	cd test/npm && npm install --ignore-scripts --no-package-lock --no-audit --no-fund --loglevel=error
	go test -count=1 -v -tags npm ./test/npm

.PHONY: test-browser
test-browser: ## Load the status page, and save dist/status-page.png (needs chromium)
	go test -count=1 -tags browser -run TestStatusPage ./test/operations
