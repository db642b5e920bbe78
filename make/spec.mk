.PHONY: spec
spec: ## Check the protocol models exhaustively (needs spin and a C compiler)
	spec/check.sh
