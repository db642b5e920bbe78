package cluster

import (
	"io"
	"regexp"
	"strconv"

	"github.com/stretchr/testify/require"
)

// ReadMetric returns the sum of a Prometheus metric over its labels. It fails
// the test if the node does not answer or has no such metric.
func (n *Node) ReadMetric(name string) float64 {
	t := n.cluster.t
	t.Helper()
	response, err := n.sendGet("/metrics", startTimeout)
	require.NoError(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(t, err)

	samples := regexp.MustCompile(`(?m)^`+regexp.QuoteMeta(name)+`(?:\{.*\})? (\S+)$`).FindAllSubmatch(text, -1)
	require.NotEmpty(t, samples, "%s has no metric %s", n.Name(), name)
	var sum float64
	for _, sample := range samples {
		value, err := strconv.ParseFloat(string(sample[1]), 64)
		require.NoError(t, err)
		sum += value
	}
	return sum
}
