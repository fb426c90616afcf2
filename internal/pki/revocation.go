package pki

import (
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"fmt"
	"strings"
)

// revocationPrefix starts a line of ca.pem that revokes a key. PEM parsers skip text outside blocks, so the list
// reaches every node in a file that it already reloads. It names keys, because a renewal keeps the key.
const revocationPrefix = "revoked "

var errRevoked = errors.New("its key is revoked")

// KeyHashPrefix starts the hash by which ca.pem and an enrolment name a key.
const KeyHashPrefix = "sha256:"

func formatKeyHash(certificate *x509.Certificate) string {
	return hashKey(certificate.RawSubjectPublicKeyInfo)
}

func hashKey(subjectPublicKeyInfo []byte) string {
	hash := sha256.Sum256(subjectPublicKeyInfo)
	return KeyHashPrefix + hex.EncodeToString(hash[:])
}

// parseRevokedKeys returns the results of formatKeyHash that the content of ca.pem lists.
func parseRevokedKeys(encoded []byte) (map[string]bool, error) {
	revokedKeys := map[string]bool{}
	for line := range strings.Lines(string(encoded)) {
		entry, isRevocation := strings.CutPrefix(strings.ToLower(strings.TrimSpace(line)), revocationPrefix)
		if !isRevocation {
			continue
		}
		keyHash := strings.Fields(entry)[0]
		if err := validateKeyHash(keyHash); err != nil {
			return nil, err
		}
		revokedKeys[keyHash] = true
	}
	return revokedKeys, nil
}

func validateKeyHash(keyHash string) error {
	digits, hasAlgorithm := strings.CutPrefix(keyHash, KeyHashPrefix)
	if hash, err := hex.DecodeString(digits); !hasAlgorithm || err != nil || len(hash) != sha256.Size {
		return fmt.Errorf("a revoked key is %.80q, expected sha256: and 64 hexadecimal digits", keyHash)
	}
	return nil
}

func (b *trustBundle) checkRevocation(certificate *x509.Certificate) error {
	if len(b.revokedKeys) > 0 && b.revokedKeys[formatKeyHash(certificate)] {
		return fmt.Errorf("certificate %q: %w", certificate.Subject.CommonName, errRevoked)
	}
	return nil
}

// Revoke lists the key of node.pem in nodeDirectory as revoked in ca.pem in authorityDirectory, unless it is listed.
func Revoke(authorityDirectory, nodeDirectory string) (Identity, error) {
	encoded, err := readPEMFile(nodeDirectory, CertificateFile)
	if err != nil {
		return Identity{}, err
	}
	block, _ := pem.Decode(encoded)
	if block == nil {
		return Identity{}, fmt.Errorf("%s in directory %q has no PEM certificate", CertificateFile, nodeDirectory)
	}
	certificate, err := x509.ParseCertificate(block.Bytes)
	if err != nil {
		return Identity{}, fmt.Errorf("parse %s in directory %q: %w", CertificateFile, nodeDirectory, err)
	}
	identity, err := ParseIdentity(certificate)
	if err != nil {
		return Identity{}, err
	}
	return identity, RevokeKey(authorityDirectory, formatKeyHash(certificate), identity.String())
}

// RevokeKey is Revoke for the hash of a key. remark follows the hash on its line.
func RevokeKey(authorityDirectory, keyHash, remark string) error {
	keyHash = strings.ToLower(keyHash)
	if err := validateKeyHash(keyHash); err != nil {
		return err
	}
	authority, err := LoadAuthority(authorityDirectory)
	if err != nil || authority.trusted.revokedKeys[keyHash] {
		return err
	}
	return authority.trusted.writeExtended(authorityDirectory, fmt.Appendf(nil, "%s%s %s\n", revocationPrefix, keyHash, remark))
}
