.PHONY: test-index
test-index: ## Run index nodes through 100 simulated fault schedules, and as processes at 10,000 names/s
	go test -count=1 -timeout=60m -v ./test/indexnode -seeds=100 -rate=10000

.PHONY: fuzz-index-node
fuzz-index-node: ## Fuzz the index's journal, checkpoint pages and identity file, for FUZZ_TIME each
	go test ./internal/index/journal -run '^$$' -fuzz FuzzSegment -fuzztime $(FUZZ_TIME) -fuzzminimizetime 1s
	go test ./internal/index/pebblestore -run '^$$' -fuzz FuzzPage -fuzztime $(FUZZ_TIME) -fuzzminimizetime 1s
	go test ./internal/index/indexnode -run '^$$' -fuzz FuzzIdentity -fuzztime $(FUZZ_TIME) -fuzzminimizetime 1s
