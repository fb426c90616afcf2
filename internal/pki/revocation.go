package pki

import (
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/curiocloud/hoptrace/internal/atomicfile"
)

// revocationPrefix starts a line of ca.pem that revokes a key. PEM parsers skip text outside blocks, so the list
// reaches every node in a file that it already reloads. It names keys, because a renewal keeps the key.
const revocationPrefix = "revoked "

var errRevoked = errors.New("its key is revoked")

func formatKeyHash(certificate *x509.Certificate) string {
	hash := sha256.Sum256(certificate.RawSubjectPublicKeyInfo)
	return "sha256:" + hex.EncodeToString(hash[:])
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
		digits, hasAlgorithm := strings.CutPrefix(keyHash, "sha256:")
		if hash, err := hex.DecodeString(digits); !hasAlgorithm || err != nil || len(hash) != sha256.Size {
			return nil, fmt.Errorf("a revoked key is %.80q, expected sha256: and 64 hexadecimal digits", keyHash)
		}
		revokedKeys[keyHash] = true
	}
	return revokedKeys, nil
}

func (b *trustBundle) checkRevocation(certificate *x509.Certificate) error {
	if len(b.revokedKeys) > 0 && b.revokedKeys[formatKeyHash(certificate)] {
		return fmt.Errorf("certificate %q: %w", certificate.Subject.CommonName, errRevoked)
	}
	return nil
}

// Revoke lists the key of node.pem in nodeDirectory as revoked in ca.pem in authorityDirectory, unless it is listed.
func Revoke(authorityDirectory, nodeDirectory string) (Identity, error) {
	authority, err := LoadAuthority(authorityDirectory)
	if err != nil {
		return Identity{}, err
	}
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
	if err != nil || authority.trusted.revokedKeys[formatKeyHash(certificate)] {
		return identity, err
	}
	bundle := fmt.Appendf(nil, "%s\n%s%s %s\n", strings.TrimSpace(string(authority.trusted.encoded)), revocationPrefix, formatKeyHash(certificate), identity)
	return identity, atomicfile.WriteBytes(filepath.Join(authorityDirectory, AuthorityFile), bundle, 0o644)
}
