package node

import (
	"github.com/prometheus/client_golang/prometheus"
)

var (
	certificateExpiryMetric = prometheus.NewDesc("smalti_certificate_expiry_timestamp_seconds",
		"When the first of the served certificates expires.", nil, nil)
	tokenExpiryMetric = prometheus.NewDesc("smalti_token_expiry_timestamp_seconds",
		"When the first of the tokens that are in use at this node expires.", []string{"scope"}, nil)
)

// Describe implements prometheus.Collector.
func (s *credentials) Describe(output chan<- *prometheus.Desc) {
	output <- certificateExpiryMetric
	output <- tokenExpiryMetric
}

// Collect implements prometheus.Collector.
func (s *credentials) Collect(output chan<- prometheus.Metric) {
	output <- prometheus.MustNewConstMetric(certificateExpiryMetric, prometheus.GaugeValue, float64(s.authority.GetCertificateExpiry()))
	for _, token := range s.tokenConnections.Range {
		_, _ = s.authority.InspectToken(token.(presentedToken).text) // Records the use: an RPC connection presents its token only once.
	}
	for scope, expiresAt := range s.authority.GetTokenExpiries() {
		output <- prometheus.MustNewConstMetric(tokenExpiryMetric, prometheus.GaugeValue, float64(expiresAt), scope.String())
	}
}
