METADATA_SCALE = go test -count=1 -timeout=60m -v ./test/metadatascale -args -check-time-limits
METADATA_STORMS = digest,digest,digest,digest,digest,digest,digest,digest,digest,digest,reconnect,restart

.PHONY: test-metadata-scale
test-metadata-scale: ## Run 600 simulated servers and 4 billion files through twelve reconnect storms (32 cores, 32 GiB)
	$(METADATA_SCALE) -servers 600 -volumes 300000 -reference-volumes 1000 -assign-rate 40000 -steady 30s -rewrite-snapshot \
		-storms 12 -storm-variants $(METADATA_STORMS) $(ARGS)

.PHONY: test-metadata-headroom
test-metadata-headroom: ## Run 2,000 simulated servers, 1,000,000 volumes and 400,000 ids/s (32 cores, 48 GiB)
	$(METADATA_SCALE) -servers 2000 -volumes 1000000 -files-per-volume 4000 -assign-rate 25000 -ids-per-assign 16 -steady 30s -storms 0 $(ARGS)

.PHONY: test-metadata-saturation
test-metadata-saturation: ## Find the highest upload and read rates of five metadata nodes, with 600 simulated servers (32 cores, 32 GiB)
	$(METADATA_SCALE) -test.run TestSaturation -servers 600 -volumes 300000 -saturation 4s $(ARGS)
