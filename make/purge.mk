PURGE_CPUS ?= 0-3

.PHONY: test-purge
test-purge: ## Delete at twice the capacity of a cluster on PURGE_CPUS while its servers are killed; no upload or read may fail (Linux, 8 cores)
	go test -count=1 -timeout=20m -v ./test/purge -cluster-cpus $(PURGE_CPUS) $(PURGE_FLAGS)
