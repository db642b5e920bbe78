package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCORSOriginMatchesABrowserOrIsRefused(t *testing.T) {
	for text, expected := range map[string]string{
		"*": "*", " HTTPS://App.test/ ": "https://app.test", "https://app.test:443": "https://app.test", "http://app.test:80/": "http://app.test",
		"http://app.test:443": "http://app.test:443", "http://[::1]:80": "http://[::1]", "http://[::1]:81": "http://[::1]:81",
		"capacitor://localhost": "capacitor://localhost",
	} {
		config := ProcessConfig{CORSOrigins: []string{text}, MaxConnections: 1}
		require.NoError(t, config.NormalizeProcess())
		require.Equal(t, []string{expected}, config.CORSOrigins)
	}
	for _, text := range []string{
		"app.test", "https://", "https://*.app.test", "https://app.test/index.html", "https://app.test?", "https://user@app.test",
		"https://a.test https://b.test", "https://a.test;b.test", "https://app.test:65536", "https://app.test:*", "https://bücher.test",
	} {
		config := ProcessConfig{CORSOrigins: []string{text}, MaxConnections: 1}
		require.ErrorContains(t, config.NormalizeProcess(), "--cors-origins", text)
	}
}
