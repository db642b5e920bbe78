.PHONY: compare
compare: ## Measure Smalti beside SeaweedFS (about 90 minutes; needs weed, nft and 60 GB; narrow it with ARGS)
	go build -o bin/ ./cmd/smalti ./benchmarks/compare ./test/diskbench
	unshare --map-root-user --net sh -c 'ip link set lo up && exec bin/compare "$$@"' compare $(value ARGS)
	test ! -f dist/compare/failover.seaweedfs.1.dat || (cd dist/compare && gnuplot ../../benchmarks/compare/failover.gnuplot)
