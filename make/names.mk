.PHONY: fuzz-names
fuzz-names: ## Run 1,000 new random histories of the name index's state machine, and fuzz its decoders for FUZZ_TIME each
	go test ./internal/index/names -run RandomHistories -timeout 30m -histories 1000 -first-seed $$(date +%s)000
	go test ./internal/index/names -run '^$$' -fuzz FuzzCommand -fuzztime $(FUZZ_TIME) -fuzzminimizetime 1s
	go test ./internal/index/names -run '^$$' -fuzz FuzzQuery -fuzztime $(FUZZ_TIME) -fuzzminimizetime 1s
	go test ./internal/index/names -run '^$$' -fuzz FuzzRow -fuzztime $(FUZZ_TIME) -fuzzminimizetime 1s
	go test ./internal/index/schema -run '^$$' -fuzz FuzzFileID -fuzztime $(FUZZ_TIME)
