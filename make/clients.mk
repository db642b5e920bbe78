.PHONY: test-npm
test-npm: ## Run SeaweedFS's npm clients against a cluster (needs Node.js and npm)
	cd test/npm && npm install --ignore-scripts --no-package-lock --no-audit --no-fund --loglevel=error
	go test -count=1 -v -tags npm ./test/npm
