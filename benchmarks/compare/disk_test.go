package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWriteRatesOfAFaultWindow(t *testing.T) {
	usage := diskUsage{writeRates: []float64{100e6, 200e6, 300e6, 700e6, 500e6}}
	for _, test := range []struct {
		name          string
		start, length time.Duration
		expected      string
	}{
		{"whole seconds", time.Second, 3 * time.Second, " device=400MB/s(200-700)"},
		{"part of a second", 2 * time.Second, 250 * time.Millisecond, " device=300MB/s(300-300)"},
		{"partly sampled", 3 * time.Second, 3 * time.Second, " device=600MB/s(500-700)"},
		{"not sampled", 6 * time.Second, 3 * time.Second, ""},
	} {
		t.Run(test.name, func(t *testing.T) {
			require.Equal(t, test.expected, formatWriteRates("device", usage.getWriteRates(test.start, test.length)))
		})
	}
}
