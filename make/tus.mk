.PHONY: test-tus
test-tus: ## Interrupt a tus upload of 500 MB three times, wait until no part is left, and fill a gateway's memory limit (8 GB in TMPDIR)
	go test -count=1 -v ./test/tus -video-size 500000000 -wait-for-collection -slow-clients

.PHONY: fuzz-tus
fuzz-tus: ## Fuzz the parser of a tus creation, for FUZZ_TIME
	go test ./internal/api/tus -run '^$$' -fuzz FuzzCreation -fuzztime $(FUZZ_TIME) -fuzzminimizetime 1s

.PHONY: test-tus-browser
test-tus-browser: ## Resume a tus upload in Chromium, from another origin (needs npm and chromium)
	cd test/tus/browser && npm install --ignore-scripts --no-package-lock --no-audit --no-fund --loglevel=error
	go test -count=1 -tags browser -run TestBrowser ./test/tus
