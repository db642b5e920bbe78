package auth

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"fmt"
)

// verifyChain checks chain, whose leaf is first, as crypto/tls does. An empty host is not checked.
func verifyChain(chain []*x509.Certificate, authorities *x509.CertPool, host string, usage x509.ExtKeyUsage) error {
	options := x509.VerifyOptions{Roots: authorities, DNSName: host, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{usage}}
	for _, certificate := range chain[1:] {
		options.Intermediates.AddCert(certificate)
	}
	_, err := chain[0].Verify(options)
	return err
}

// VerifyNodeCertificate checks certificate as peers do, both when they dial host and when host dials them.
func VerifyNodeCertificate(certificate tls.Certificate, authorities *x509.CertPool, host string) error {
	chain, err := x509.ParseCertificates(bytes.Join(certificate.Certificate, nil))
	if err != nil {
		return err
	}
	// One verification with both usages would accept either.
	if err := verifyChain(chain, authorities, host, x509.ExtKeyUsageServerAuth); err != nil {
		return fmt.Errorf("verify it for serverAuth: %w", err)
	}
	if err := verifyChain(chain, authorities, "", x509.ExtKeyUsageClientAuth); err != nil {
		return fmt.Errorf("a node also dials its peers, so it needs the extended key usage clientAuth: %w", err)
	}
	return nil
}

// VerifyPublicCertificate checks the validity period and the key usage of certificate. The node knows neither the authorities of browsers nor the names that they use.
func VerifyPublicCertificate(certificate tls.Certificate) error {
	self := x509.NewCertPool()
	self.AddCert(certificate.Leaf)
	return verifyChain([]*x509.Certificate{certificate.Leaf}, self, "", x509.ExtKeyUsageServerAuth)
}
