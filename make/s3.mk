.PHONY: test-s3-clients
test-s3-clients: ## Run S3 and tus clients over HTTP and HTTPS (needs python3 with boto3, aws, rclone, restic, s5cmd, ffmpeg, Node.js and npm)
	cd test/s3/programs && npm install --ignore-scripts --no-package-lock --no-audit --no-fund --loglevel=error
	go test -count=1 -v -tags programs -run TestClients ./test/s3

.PHONY: fuzz-s3
fuzz-s3: ## Fuzz the parsers of the S3 API, for FUZZ_TIME each
	for target in signature:FuzzParse payload:FuzzChunkDecoder postpolicy:FuzzPolicy s3xml:FuzzDocuments s3xml:FuzzText .:FuzzRange .:FuzzForm .:FuzzRequest; do \
		go test ./internal/api/s3/$${target%:*} -run '^$$' -fuzz $${target#*:} -fuzztime $(FUZZ_TIME) -fuzzminimizetime 1s || exit; \
	done

.PHONY: bench-s3
bench-s3: ## Measure the rate of S3 requests, and their CPU time by role (20 GB in TMPDIR)
	go test -run '^$$' -bench Requests -benchtime 3s ./test/s3
