package auth

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func issueTestCertificate(t *testing.T, name string, issuer *tls.Certificate, lifetime time.Duration, usages ...x509.ExtKeyUsage) tls.Certificate {
	pair, err := createKeyPair(&x509.Certificate{
		Subject: pkix.Name{CommonName: name}, DNSNames: []string{name}, NotAfter: time.Now().Add(lifetime),
		IsCA: len(usages) == 0, BasicConstraintsValid: true, ExtKeyUsage: usages,
	}, issuer)
	require.NoError(t, err)
	certificate, err := tls.X509KeyPair(pair.Certificate, pair.PrivateKey)
	require.NoError(t, err)
	return certificate
}

func TestCertificatesAreVerifiedAsTheirPeersDo(t *testing.T) {
	const server, client = x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth
	root := issueTestCertificate(t, "root", nil, time.Hour)
	intermediate := issueTestCertificate(t, "intermediate", &root, time.Hour)
	authorities := x509.NewCertPool()
	authorities.AddCert(root.Leaf)

	chained := issueTestCertificate(t, "node", &intermediate, time.Hour, server, client)
	require.ErrorContains(t, VerifyNodeCertificate(chained, authorities, "node"), "unknown authority")
	chained.Certificate = append(chained.Certificate, intermediate.Certificate...)
	require.NoError(t, VerifyNodeCertificate(chained, authorities, "node"))
	require.ErrorContains(t, VerifyNodeCertificate(chained, authorities, "other"), "not other")

	serverOnly, clientOnly := issueTestCertificate(t, "node", &root, time.Hour, server), issueTestCertificate(t, "node", &root, time.Hour, client)
	require.ErrorContains(t, VerifyNodeCertificate(serverOnly, authorities, "node"), "clientAuth")
	require.ErrorContains(t, VerifyNodeCertificate(clientOnly, authorities, "node"), "serverAuth")

	require.NoError(t, VerifyPublicCertificate(serverOnly))
	require.ErrorContains(t, VerifyPublicCertificate(clientOnly), "key usage")
	require.ErrorContains(t, VerifyPublicCertificate(issueTestCertificate(t, "node", &root, -time.Hour, server)), "expired")
}
