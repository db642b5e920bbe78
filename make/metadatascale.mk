METADATA_SCALE = go test -count=1 -timeout=60m -v ./test/metadatascale -args
METADATA_STORMS = digest,reconnect,digest,reconnect,digest,reconnect,digest,reconnect,digest,reconnect,restart

.PHONY: test-metadata-scale
test-metadata-scale: ## Run 600 simulated servers and 4 billion files through eleven reconnect storms (32 cores, 32 GiB)
	$(METADATA_SCALE) -servers 600 -volumes 300000 -assign-rate 40000 -steady 60s -storms 11 -storm-variants $(METADATA_STORMS) $(ARGS)

.PHONY: test-metadata-headroom
test-metadata-headroom: ## Run 2,000 simulated servers, 1,000,000 volumes and 400,000 ids/s (32 cores, 48 GiB)
	$(METADATA_SCALE) -servers 2000 -volumes 1000000 -files-per-volume 4000 -assign-rate 25000 -ids-per-assign 16 -steady 15s -storms 0 $(ARGS)
