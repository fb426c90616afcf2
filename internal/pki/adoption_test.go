package pki

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/curiocloud/hoptrace/internal/expectedfailure"
	"github.com/curiocloud/hoptrace/internal/testrequire"
)

func createEnrolmentCertificate(t *testing.T) []byte {
	authorityDirectory, outputDirectory := t.TempDir(), t.TempDir()
	testrequire.NoError(t, newTestAuthority(t).WriteDirectory(authorityDirectory))
	testrequire.NoError(t, CreateEnrolmentAuthority(authorityDirectory, outputDirectory))
	encoded, err := readPEMFile(outputDirectory, AuthorityFile)
	testrequire.NoError(t, err)
	return encoded
}

func TestRenewalAdoptsNoEnrolmentAuthorityThatWasRemovedWithoutASuccessor(t *testing.T) {
	oldAuthority, newAuthority := newTestAuthority(t), newTestAuthority(t)
	roots, enrolment := slices.Concat(newAuthority.trusted.encoded, oldAuthority.trusted.encoded), createEnrolmentCertificate(t)
	// renewNode returns the number of enrolment authorities in authorityDirectory after it has taken a node of oldAuthority.
	renewNode := func(authorityDirectory string, role Role, authorityBundle []byte) int {
		nodeDirectory := t.TempDir()
		testrequire.NoError(t, issueCredentials(t, oldAuthority, role, "n1").WriteDirectory(nodeDirectory))
		testrequire.NoError(t, os.WriteFile(filepath.Join(nodeDirectory, AuthorityFile), slices.Concat(roots, enrolment), 0o644))
		testrequire.NoError(t, os.WriteFile(filepath.Join(authorityDirectory, AuthorityFile), authorityBundle, 0o644))
		testrequire.NoError(t, AdoptEnrolmentAuthorities(authorityDirectory, []string{nodeDirectory}))
		trusted, err := loadTrustBundle(authorityDirectory)
		testrequire.NoError(t, err)
		return len(trusted.listed) - 2
	}
	for name, test := range map[string]struct {
		firstRole   Role
		firstBundle []byte
		// expectedCounts are after the first renewal, and after the removal and the renewal of a controller.
		expectedCounts [2]int
	}{
		"adopted":                     {RoleController, roots, [2]int{1, 0}},
		"copied":                      {RoleController, slices.Concat(roots, enrolment), [2]int{1, 0}},
		"copied, and a collector":     {RoleCollector, slices.Concat(roots, enrolment), [2]int{1, 0}},
		"not copied, and a collector": {RoleCollector, roots, [2]int{0, 1}},
	} {
		directory := t.TempDir()
		testrequire.NoError(t, newAuthority.WriteDirectory(directory))
		if counts := [2]int{renewNode(directory, test.firstRole, test.firstBundle), renewNode(directory, RoleController, roots)}; counts != test.expectedCounts {
			t.Errorf("%s: ca.pem lists %v enrolment authorities, expected %v", name, counts, test.expectedCounts)
		}
	}
	directory := t.TempDir()
	testrequire.NoError(t, newAuthority.WriteDirectory(directory))
	count := renewNode(directory, RoleController, roots)
	expectedfailure.Run(t, "an enrolment authority that is removed before the first renewal looks like one that was never copied", func(t testing.TB) {
		if count != 0 {
			t.Errorf("ca.pem lists %d enrolment authorities, expected 0", count)
		}
	})
}

func TestRenewalAdoptsNoRemovedEnrolmentAuthority(t *testing.T) {
	oldAuthority, newAuthority := newTestAuthority(t), newTestAuthority(t)
	oldRoot, newRoot, enrolment, replacement := oldAuthority.trusted.encoded, newAuthority.trusted.encoded, createEnrolmentCertificate(t), createEnrolmentCertificate(t)
	for name, test := range map[string]struct {
		controllerBundle, authorityBundle [][]byte
		expectedAddedCount                int
	}{
		"during the replacement":          {[][]byte{oldRoot, enrolment, newRoot}, [][]byte{newRoot, oldRoot}, 1},
		"two during the replacement":      {[][]byte{oldRoot, enrolment, replacement, newRoot}, [][]byte{newRoot, oldRoot}, 2},
		"after the replacement":           {[][]byte{oldRoot, enrolment, newRoot}, [][]byte{newRoot}, 0},
		"directory from before":           {[][]byte{oldRoot, enrolment}, [][]byte{newRoot, oldRoot}, 0},
		"enrolment authority replaced":    {[][]byte{oldRoot, enrolment, newRoot}, [][]byte{newRoot, oldRoot, replacement}, 0},
		"one enrolment authority removed": {[][]byte{oldRoot, enrolment, replacement, newRoot}, [][]byte{newRoot, oldRoot, replacement}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			authorityDirectory, nodeDirectory := t.TempDir(), t.TempDir()
			testrequire.NoError(t, newAuthority.WriteDirectory(authorityDirectory))
			testrequire.NoError(t, issueCredentials(t, oldAuthority, RoleController, "c1").WriteDirectory(nodeDirectory))
			testrequire.NoError(t, os.WriteFile(filepath.Join(authorityDirectory, AuthorityFile), slices.Concat(test.authorityBundle...), 0o644))
			testrequire.NoError(t, os.WriteFile(filepath.Join(nodeDirectory, AuthorityFile), slices.Concat(test.controllerBundle...), 0o644))
			testrequire.NoError(t, AdoptEnrolmentAuthorities(authorityDirectory, []string{nodeDirectory}))
			trusted, err := loadTrustBundle(authorityDirectory)
			testrequire.NoError(t, err)
			if addedCount := len(trusted.listed) - len(test.authorityBundle); addedCount != test.expectedAddedCount {
				t.Errorf("%d authorities were added, expected %d", addedCount, test.expectedAddedCount)
			}
		})
	}
}
