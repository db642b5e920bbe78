.PHONY: test-alerts
test-alerts: ## Test the alert rules and the dashboard's queries (needs promtool)
	go test -count=1 -tags promtool -run 'TestAlertRules|TestDashboardQueries' ./test/monitoring

.PHONY: test-disk-alerts
test-disk-alerts: ## Time the alerts for 20 faulty disks in a running Prometheus (as test-disks, and prometheus)
	SMALTI_TEST_PRIVILEGED=1 go test -count=1 -v -tags promtool -run TestAlertNamesAFaultyDiskInTime ./test/monitoring

.PHONY: test-browser
test-browser: ## Check the status page's types, use it in a browser, and save dist/status-page.png (Linux, root, npm, chromium)
	cd test/monitoring/browser && npm install --ignore-scripts --no-package-lock --no-audit --no-fund --loglevel=error
	test/monitoring/browser/node_modules/.bin/tsc --noEmit --strict --allowJs --checkJs --target es2022 internal/meta/statuspage/assets/*.[jt]s
	SMALTI_TEST_PRIVILEGED=1 go test -count=1 -tags browser -run TestStatusPage ./test/monitoring
