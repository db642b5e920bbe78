SEEDS ?= 100000
SEED ?= 1

.PHONY: simulate
simulate: ## Run SEEDS seeds of the log simulator (100,000 take about an hour of CPU time)
	go test ./internal/log/simulator -run TestSeeds -v -timeout 0 -seeds $(SEEDS) -first-seed $(SEED)

.PHONY: simulate-seed
simulate-seed: ## Trace the simulator run of SEED
	go test ./internal/log/simulator -run TestSeeds -v -seeds 1 -first-seed $(SEED) -trace-events

.PHONY: simulate-mutations
simulate-mutations: ## Build each deliberate protocol bug, and report the checks that catch it
	go test ./internal/log/simulator -run TestMutations -v -timeout 0 -mutation-seeds 5000

.PHONY: simulate-delays
simulate-delays: ## Report the longest latencies through healthy nodes under each fault, in simulated time
	go test ./internal/log/simulator -run '^Test(Faulty|Lossy)Nodes' -v -delay-seeds 50

.PHONY: fuzz-consensus
fuzz-consensus: ## Fuzz the consensus messages and records, for FUZZ_TIME each
	go test ./internal/log/consensus -run '^$$' -fuzz FuzzMessage -fuzztime $(FUZZ_TIME) -fuzzminimizetime 1s
	go test ./internal/log/consensus -run '^$$' -fuzz FuzzRecord -fuzztime $(FUZZ_TIME) -fuzzminimizetime 1s
