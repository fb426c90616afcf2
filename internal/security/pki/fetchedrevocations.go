package pki

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/curiocloud/hoptrace/internal/util/atomicfile"
)

// fetchedRevocationsFile has the revocations that an enrolled switch got from controllers. It is separate from ca.pem, which
// an operator may replace at any time.
const fetchedRevocationsFile = "revoked-keys"

// ListRevokedKeys returns the hashes of the keys that the controller's ca.pem revokes, in order.
func (e *Enroller) ListRevokedKeys() []string {
	return slices.Sorted(maps.Keys(e.controller.getMaterial().trusted.revokedKeys))
}

// HashRevokedKeys identifies a result of ListRevokedKeys.
func HashRevokedKeys(keyHashes []string) []byte {
	hash := sha256.Sum256([]byte(strings.Join(keyHashes, "\n")))
	return hash[:]
}

func readFetchedRevocations(directory string) ([]byte, error) {
	lines, err := readPEMFile(directory, fetchedRevocationsFile)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return lines, err
}

// StoreRevocations adds keyHashes to the revocations of the directory. It removes none, because controllers get ca.pem one after another.
// It omits the switch's own key: collectors refuse that, and the agent must keep running to remove the marks of other switches.
func (d *SwitchDirectory) StoreRevocations(keyHashes []string) error {
	stored, err := readFetchedRevocations(d.path)
	if err != nil {
		return err
	}
	storedKeys, err := parseRevokedKeys(stored)
	if err != nil {
		return err
	}
	var added []byte
	for _, keyHash := range keyHashes {
		if err := validateKeyHash(keyHash); err != nil {
			return err
		}
		if storedKeys[keyHash] == "" && (d.certificate == nil || keyHash != formatKeyHash(d.certificate)) {
			added = fmt.Appendln(added, revocationPrefix+keyHash)
		}
	}
	if added == nil {
		return nil
	}
	return atomicfile.WriteBytes(filepath.Join(d.path, fetchedRevocationsFile), append(added, stored...), 0o644)
}
