.PHONY: experiments
experiments: ## Build and test the designs in experiments/, which are not in the product (needs git)
	experiments/read-lease/build.sh
