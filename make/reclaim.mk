.PHONY: test-reclaim
test-reclaim: ## Search the data directories of real servers for deleted files: with shards, restarts and a rebuild (2 minutes)
	go test -count=1 -timeout=20m -v ./test/reclaim -args -all
