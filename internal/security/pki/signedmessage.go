package pki

import (
	"crypto"
	"crypto/rand"
	"crypto/x509"
	"fmt"
	"slices"
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// signaturePrefix separates these signatures from those of TLS. It is longer than the 32 bytes with which a client chooses
// the start of what a server of TLS 1.2 signs.
const signaturePrefix = "hoptrace message signed by a node, version 1\x00"

var signatureAlgorithms = map[x509.PublicKeyAlgorithm]x509.SignatureAlgorithm{
	x509.ECDSA: x509.ECDSAWithSHA256, x509.RSA: x509.SHA256WithRSA, x509.Ed25519: x509.PureEd25519,
}

// GetName returns the name of the node, which for an agent is its switch ID.
func (c *Credentials) GetName() string { return c.identity.Name }

// SignMessage signs payload with the node's key.
func (c *Credentials) SignMessage(payload []byte) (*pb.SignedMessage, error) {
	pair, hash := c.getMaterial().pair, crypto.SHA256
	if pair.Leaf.PublicKeyAlgorithm == x509.Ed25519 {
		hash = 0
	}
	signature, err := crypto.SignMessage(pair.PrivateKey.(crypto.Signer), rand.Reader, append([]byte(signaturePrefix), payload...), hash)
	if err != nil {
		return nil, fmt.Errorf("sign as %s: %w", c.identity, err)
	}
	return &pb.SignedMessage{Payload: payload, Signature: signature, Certificates: slices.Concat(pair.Certificate...)}, nil
}

// VerifyControllerMessage returns an error unless a trusted controller has signed message.
func (c *Credentials) VerifyControllerMessage(message *pb.SignedMessage) error {
	material := c.getMaterial()
	if cached, isCached := material.controllerCertificates.Load(string(message.GetCertificates())); isCached {
		if certificate := cached.(*x509.Certificate); time.Now().Before(certificate.NotAfter) {
			return checkSignature(certificate, message)
		}
	}
	certificate, signer, err := material.verifySigner(message)
	if err != nil {
		return err
	}
	if signer.Role != RoleController {
		return fmt.Errorf("the signer is %s, expected a controller", signer)
	}
	// A chain of one cannot be varied without the authority's key, which bounds the cache.
	if len(certificate.Raw) == len(message.GetCertificates()) {
		material.controllerCertificates.Store(string(certificate.Raw), certificate)
	}
	return checkSignature(certificate, message)
}

// VerifyAgentMessage returns an error unless the agent of switchID has signed message.
func (c *Credentials) VerifyAgentMessage(message *pb.SignedMessage, switchID string) error {
	certificate, signer, err := c.getMaterial().verifySigner(message)
	if err != nil {
		return err
	}
	if expected := (Identity{RoleAgent, switchID}); signer != expected {
		return fmt.Errorf("the signer is %s, expected %s", signer, expected)
	}
	return checkSignature(certificate, message)
}

func (m *keyMaterial) verifySigner(message *pb.SignedMessage) (*x509.Certificate, Identity, error) {
	chain, err := x509.ParseCertificates(message.GetCertificates())
	if err != nil {
		return nil, Identity{}, fmt.Errorf("parse the signer's certificate: %w", err)
	}
	signer, err := verifyChain(chain, m.trusted, x509.ExtKeyUsageServerAuth)
	if err != nil {
		return nil, Identity{}, err
	}
	return chain[0], signer, nil
}

func checkSignature(certificate *x509.Certificate, message *pb.SignedMessage) error {
	return certificate.CheckSignature(signatureAlgorithms[certificate.PublicKeyAlgorithm], append([]byte(signaturePrefix), message.GetPayload()...), message.GetSignature())
}
