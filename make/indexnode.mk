.PHONY: test-index
test-index: ## Run index nodes through 100 simulated fault schedules, and as processes at 10,000 names/s
	go test -count=1 -timeout=60m -v ./test/indexnode -seeds=100 -rate=10000

.PHONY: fuzz-index-node
fuzz-index-node: ## Fuzz the index's journal, checkpoint pages, archive names and identity file, for FUZZ_TIME each
	go test ./internal/index/journal -run '^$$' -fuzz FuzzSegment -fuzztime $(FUZZ_TIME) -fuzzminimizetime 1s
	go test ./internal/index/pebblestore -run '^$$' -fuzz FuzzPage -fuzztime $(FUZZ_TIME) -fuzzminimizetime 1s
	go test ./internal/index/archive -run '^$$' -fuzz FuzzNames -fuzztime $(FUZZ_TIME) -fuzzminimizetime 1s
	go test ./internal/index/indexnode -run '^$$' -fuzz FuzzIdentity -fuzztime $(FUZZ_TIME) -fuzzminimizetime 1s

.PHONY: bench-index
bench-index: ## Write 40,000 names/s to five index nodes with 100 million names, through each fault (25 GB in TMPDIR)
	go test -count=1 -timeout=60m -v ./test/indexnode -run TestLoad -rate=40000 -preloaded-names=100000000 -warm-up=30s -cache-mib=1024
