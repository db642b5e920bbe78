.PHONY: test-placement
test-placement: ## Drain and rebalance real servers under load (3 minutes)
	go test -count=1 -v ./test/placement -args -wait-for-seals
