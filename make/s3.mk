.PHONY: test-s3-clients
test-s3-clients: ## Run S3 and tus clients over HTTP and HTTPS (needs python3 with boto3, aws, rclone, restic, s5cmd, ffmpeg, Node.js and npm)
	cd test/s3/programs && npm install --ignore-scripts --no-package-lock --no-audit --no-fund --loglevel=error
	go test -count=1 -v -tags programs -run TestClients ./test/s3

.PHONY: fuzz-s3
fuzz-s3: ## Fuzz the parsers of the S3 API, for FUZZ_TIME each
	for target in signature:FuzzParse payload:FuzzChunkDecoder postpolicy:FuzzPolicy s3xml:FuzzDocuments s3xml:FuzzText .:FuzzRange .:FuzzForm .:FuzzRequest; do \
		go test ./internal/api/s3/$${target%:*} -run '^$$' -fuzz $${target#*:} -fuzztime $(FUZZ_TIME) -fuzzminimizetime 1s || exit; \
	done

S3_LOAD = go test ./test/s3load -run '^$$' -benchtime 1x -timeout 30m

.PHONY: bench-s3
bench-s3: ## Measure the rate of S3 requests, and their CPU time by role (60 GB in TMPDIR)
	$(S3_LOAD) -bench Smalti

.PHONY: bench-s3-faults
bench-s3-faults: ## Measure the latency of 40,000 PUTs/s while a node of each role is paused, killed or partitioned (needs root and nft)
	SMALTI_TEST_PRIVILEGED=1 $(S3_LOAD) -bench Faults

.PHONY: bench-s3-overload
bench-s3-overload: ## Send small PUTs at 70, 150, 200 and again 70% of their peak rate (20 GB in TMPDIR)
	$(S3_LOAD) -bench Overload -workers 2048

.PHONY: compare-s3
compare-s3: ## Run bench-s3 beside MinIO, Garage and SeaweedFS (needs root, minio, garage, weed and etcd)
	SMALTI_TEST_PRIVILEGED=1 $(S3_LOAD) -bench 'Smalti|MinIO|Garage|SeaweedFS'
