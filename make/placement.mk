.PHONY: test-placement
test-placement: ## Drain and rebalance real servers under load (3 minutes)
	go test -count=1 -v -skip RollingRestart ./test/placement -args -wait-for-seals

.PHONY: test-zones
test-zones: ## Fail each of three zones of 60 real servers under load (6 minutes; as test-privileged)
	SMALTI_TEST_PRIVILEGED=1 go test -count=1 -timeout=20m -v -run 'Zone|CutOff' ./test/placement -args -wait-for-seals

.PHONY: test-durability
test-durability: ## Run the planner on 300,000 volumes through a year of repairs and growth, and time it on 2,000 servers with 3 million
	go test -count=1 -timeout=0 -v -run FullSite ./internal/meta/scheduler -args -full-site

.PHONY: test-rolling-restart
test-rolling-restart: ## Restart 30 racks by the runbook, with slow downloads and long uploads through gateways (9 minutes, 8 GB in TMPDIR)
	go test -count=1 -timeout=30m -v -run RollingRestart ./test/placement -args -wait-for-seals
