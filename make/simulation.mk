# The rarest path is in one seed of 50.
SIMULATION_SEEDS ?= 420
SIMULATE_SYSTEM = go test ./test/simulation -v -count 1 -timeout 0 -rounds 3 -first-seed $(SEED)

.PHONY: simulate-system
simulate-system: ## Simulate the whole system on all cores with SIMULATION_SEEDS seeds, from SEED on; fail unless every fault and rare path is reached
	$(SIMULATE_SYSTEM) -run TestCampaign -campaign-seeds $(SIMULATION_SEEDS) $(SIMULATION_FLAGS)

.PHONY: simulate-system-seed
simulate-system-seed: ## Replay SEED of that simulation; SIMULATION_FLAGS="-logs -answers" prints more
	$(SIMULATE_SYSTEM) -run TestReplay -replay $(SIMULATION_FLAGS)

.PHONY: simulate-system-day
simulate-system-day: ## Simulate 24 hours of faults in the cluster of SEED
	$(SIMULATE_SYSTEM) -run TestReplay -replay -simulated-time 24h $(SIMULATION_FLAGS)

.PHONY: simulate-system-mutations
simulate-system-mutations: ## Reintroduce 25 bugs, and report the first seed that finds each; fail if over 5 are missed
	$(SIMULATE_SYSTEM) -run 'TestMutations$$' -rounds 1 -mutation-seeds 4000 -max-missed-bugs 5 $(SIMULATION_FLAGS)
