DISK_SEEDS ?= 200

.PHONY: test-default-reads
test-default-reads: ## Run test/fencing, whose servers otherwise set outage-reads, with that setting off
	go test -count=1 -timeout=30m ./test/fencing -default-reads

.PHONY: simulate-disks
simulate-disks: ## Run DISK_SEEDS seeds, from SEED on, of moved, cloned and restored disks; a seed gives the same run every time
	go test ./test/fencing -run TestRepeatableSeeds -v -timeout 0 -repeatable -seeds $(DISK_SEEDS) -first-seed $(SEED) $(DISK_FLAGS)

.PHONY: simulate-disk-mutations
simulate-disk-mutations: ## Build each deliberate bug of the fencing, and report the seed and the test that catch it
	go test ./test/fencing -run TestMutations -v -timeout 0 -repeatable -seeds 2000

.PHONY: measure-stripes
measure-stripes: ## Measure reads of a stripe, and uploads beside its conversion and repair, on modeled hard disks (needs 12 GB of memory)
	go test ./test/fencing -run 'TestPhotoInAStripe|TestUploadsBesideAConversion' -v -timeout 0 -stripe-benchmark
