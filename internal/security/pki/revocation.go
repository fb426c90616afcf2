package pki

import (
	"bytes"
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"fmt"
	"maps"
	"slices"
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

// parseRevokedKeys returns the lines of ca.pem that revoke a key, by the result of formatKeyHash.
func parseRevokedKeys(encoded []byte) (map[string]string, error) {
	revokedKeys := map[string]string{}
	for line := range strings.Lines(string(encoded)) {
		entry, isRevocation := strings.CutPrefix(strings.ToLower(strings.TrimSpace(line)), revocationPrefix)
		if !isRevocation {
			continue
		}
		keyHash := strings.Fields(entry)[0]
		if err := validateKeyHash(keyHash); err != nil {
			return nil, err
		}
		revokedKeys[keyHash] = strings.TrimSpace(line)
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
	if len(b.revokedKeys) > 0 && b.revokedKeys[formatKeyHash(certificate)] != "" {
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
	return addRevocations(authorityDirectory, map[string]string{keyHash: fmt.Sprintf("%s%s %s", revocationPrefix, keyHash, remark)})
}

// AdoptRevocations adds the revocations in ca.pem of each of nodeDirectories to ca.pem in authorityDirectory. A renewal replaces
// a node's file by the authority's, and a new authority would otherwise make the keys that the old one revoked valid again.
// A node directory that cannot be read is left to its renewal to report.
func AdoptRevocations(authorityDirectory string, nodeDirectories []string) error {
	linesByKey := map[string]string{}
	for _, directory := range nodeDirectories {
		if trusted, err := loadTrustBundle(directory); err == nil {
			maps.Copy(linesByKey, trusted.revokedKeys)
		}
	}
	return addRevocations(authorityDirectory, linesByKey)
}

// addRevocations appends each of linesByKey whose key is not listed to ca.pem in authorityDirectory.
func addRevocations(authorityDirectory string, linesByKey map[string]string) error {
	return extendBundle(authorityDirectory, func(current *trustBundle) []byte { return current.formatMissingRevocations(linesByKey) })
}

// formatMissingRevocations returns each of linesByKey whose key b does not list.
func (b *trustBundle) formatMissingRevocations(linesByKey map[string]string) (lines []byte) {
	for _, keyHash := range slices.Sorted(maps.Keys(linesByKey)) {
		if b.revokedKeys[keyHash] == "" {
			lines = fmt.Appendln(lines, linesByKey[keyHash])
		}
	}
	return lines
}

func (b *trustBundle) appendLines(lines []byte) []byte {
	return fmt.Appendf(nil, "%s\n%s", bytes.TrimSpace(b.encoded), lines)
}
