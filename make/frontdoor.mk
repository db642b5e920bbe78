FRONT_DOOR_TEST = go test -count=1 -tags programs ./test/frontdoor

.PHONY: test-http-clients
test-http-clients: ## Upload from Python, Node.js and Java through a gateway while nodes fail (Linux, root, nft, 8 GB in TMPDIR)
	SMALTI_TEST_PRIVILEGED=1 $(FRONT_DOOR_TEST) -v -run TestBlockingWorkers

.PHONY: test-proxies
test-proxies: ## Test the example configurations of nginx and HAProxy (needs both)
	$(FRONT_DOOR_TEST) -run TestProxies

.PHONY: test-media
test-media: ## Open stored media and pages in a browser (Linux, root, npm, chromium)
	cd test/frontdoor/programs && npm install --ignore-scripts --no-package-lock --no-audit --no-fund --loglevel=error
	SMALTI_TEST_PRIVILEGED=1 $(FRONT_DOOR_TEST) -run TestBrowser

.PHONY: test-differences
test-differences: ## Check the documented differences from SeaweedFS (Linux, root, weed on PATH)
	SMALTI_TEST_PRIVILEGED=1 $(FRONT_DOOR_TEST) -run TestDifferences

.PHONY: test-long-uploads
test-long-uploads: ## Send uploads of over two minutes through each single fault and a rolling restart (3 minutes; Linux, root, nft, ip)
	SMALTI_TEST_PRIVILEGED=1 go test -count=1 -parallel=9 -v -run TestLongUploads ./test/frontdoor
