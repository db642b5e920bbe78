SEEDS ?= 100000
SEED ?= 1

.PHONY: simulate
simulate: ## Run SEEDS seeds of the log simulator (100,000 take about 70 CPU minutes)
	go test ./internal/simulator -run TestSeeds -v -timeout 0 -seeds $(SEEDS) -first-seed $(SEED)

.PHONY: simulate-seed
simulate-seed: ## Trace the simulator run of SEED
	go test ./internal/simulator -run TestSeeds -v -seeds 1 -first-seed $(SEED) -trace-events
