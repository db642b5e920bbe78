package auth

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"time"
)

const (
	caLifetime   = 20 * 365 * 24 * time.Hour
	nodeLifetime = 2 * 365 * 24 * time.Hour
	// Certificates are backdated, so that a host whose clock is behind accepts them at once.
	clockSkew = 24 * time.Hour
)

// SharedNodeName is in every node certificate, for a proxy that verifies all its upstream nodes under one name.
const SharedNodeName = "node.smalti.internal"

// KeyPair is a certificate and its private key, both in PEM.
type KeyPair struct {
	Certificate, PrivateKey []byte
}

// GenerateCA returns a new certificate authority. Every certificate that it signs identifies a node.
func GenerateCA(clusterID string) (KeyPair, error) {
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: "Smalti cluster " + clusterID},
		NotAfter:              time.Now().Add(caLifetime),
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
	}
	return createKeyPair(template, nil)
}

// IssueNodeCertificate returns a certificate with which a node serves and dials under the given host
// names or IP addresses, and under SharedNodeName.
func IssueNodeCertificate(ca KeyPair, hosts ...string) (KeyPair, error) {
	issuer, err := tls.X509KeyPair(ca.Certificate, ca.PrivateKey)
	if err != nil {
		return KeyPair{}, fmt.Errorf("parse certificate authority: %w", err)
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: hosts[0]},
		NotAfter:    time.Now().Add(nodeLifetime),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	template.DNSNames = append(template.DNSNames, SharedNodeName)
	return createKeyPair(template, &issuer)
}

// createKeyPair signs template with issuer, or with its own new key if issuer is nil.
func createKeyPair(template *x509.Certificate, issuer *tls.Certificate) (KeyPair, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return KeyPair{}, err
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore = time.Now().Add(-clockSkew)
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	if err != nil {
		return KeyPair{}, fmt.Errorf("create certificate for %s: %w", template.Subject.CommonName, err)
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return KeyPair{}, err
	}
	return KeyPair{
		Certificate: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateDER}),
		PrivateKey:  pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}),
	}, nil
}

// ReadCertificatePool reads the certificate authorities in a PEM file.
func ReadCertificatePool(path string) (*x509.CertPool, error) {
	text, err := readPEM(path)
	if err != nil {
		return nil, fmt.Errorf("read certificate authority: %w", err)
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(text) {
		return nil, fmt.Errorf("%s: no PEM certificate", path)
	}
	return pool, nil
}
