package pki

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/curiocloud/hoptrace/internal/testrequire"
)

func TestRenewalAdoptsNoRemovedEnrolmentAuthority(t *testing.T) {
	createEnrolmentAuthority := func() []byte {
		authorityDirectory, outputDirectory := t.TempDir(), t.TempDir()
		testrequire.NoError(t, newTestAuthority(t).WriteDirectory(authorityDirectory))
		testrequire.NoError(t, CreateEnrolmentAuthority(authorityDirectory, outputDirectory))
		encoded, err := readPEMFile(outputDirectory, AuthorityFile)
		testrequire.NoError(t, err)
		return encoded
	}
	oldAuthority, newAuthority := newTestAuthority(t), newTestAuthority(t)
	oldRoot, newRoot, enrolment, replacement := oldAuthority.trusted.encoded, newAuthority.trusted.encoded, createEnrolmentAuthority(), createEnrolmentAuthority()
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
