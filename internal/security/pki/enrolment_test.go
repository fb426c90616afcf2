package pki

import (
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

type enrolmentFixture struct {
	*Enroller
	cluster            *Authority
	authorityDirectory string
}

func newEnrolmentFixture(t testing.TB) *enrolmentFixture {
	authorityDirectory, enrolmentDirectory := t.TempDir(), t.TempDir()
	cluster, err := NewAuthority(0)
	testrequire.NoError(t, err)
	testrequire.NoError(t, cluster.WriteDirectory(authorityDirectory))
	testrequire.NoError(t, CreateEnrolmentAuthority(authorityDirectory, enrolmentDirectory))
	request := Request{Identity: Identity{RoleController, "ctl-1"}}
	stale, err := cluster.Issue(request)
	testrequire.NoError(t, err)
	_, err = LoadEnroller(enrolmentDirectory, stale, time.Hour)
	expectErrorText(t, err, "does not trust the authority")

	cluster, err = LoadAuthority(authorityDirectory)
	testrequire.NoError(t, err)
	controller, err := cluster.Issue(request)
	testrequire.NoError(t, err)
	_, err = LoadEnroller(authorityDirectory, controller, time.Hour)
	expectErrorText(t, err, "can certify every role")
	enroller, err := LoadEnroller(enrolmentDirectory, controller, 90*24*time.Hour)
	testrequire.NoError(t, err)
	return &enrolmentFixture{enroller, cluster, authorityDirectory}
}

func expectErrorText(t testing.TB, err error, expectedText string) {
	t.Helper()
	if !strings.Contains(fmt.Sprint(err), expectedText) {
		t.Errorf("error is %v, expected %q", err, expectedText)
	}
}

// newSwitch returns the switch hv-1 with a new key.
func (f *enrolmentFixture) newSwitch(t testing.TB) (directory *SwitchDirectory, signingRequest []byte) {
	path := t.TempDir()
	testrequire.NoError(t, os.WriteFile(filepath.Join(path, AuthorityFile), f.cluster.trusted.encoded, 0o600))
	directory, err := OpenSwitchDirectory(path, "hv-1")
	testrequire.NoError(t, err)
	signingRequest, err = directory.CreateSigningRequest()
	testrequire.NoError(t, err)
	return directory, signingRequest
}

func TestEnrolmentAuthorityCertifiesOnlyAgents(t *testing.T) {
	fixture := newEnrolmentFixture(t)
	for _, role := range allRoles {
		credentials, err := fixture.authority.Issue(Request{Identity: Identity{role, "node"}})
		testrequire.NoError(t, err)
		for _, usage := range []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth} {
			_, err := verifyChain([]*x509.Certificate{credentials.getMaterial().pair.Leaf}, fixture.cluster.trusted, usage)
			if isExpected := role == RoleAgent && usage == x509.ExtKeyUsageServerAuth; (err == nil) != isExpected {
				t.Errorf("role %s, usage %v: error is %v, expected acceptance = %t", role, usage, err, isExpected)
			}
		}
	}
}

func TestJoinTokenIsForOneSwitchAndExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fixture := newEnrolmentFixture(t)
		_, request := fixture.newSwitch(t)
		expiry := time.Now().Add(time.Hour)
		token := fixture.CreateJoinToken("hv-1", expiry)
		_, err := fixture.AuthenticateJoin(request, token)
		testrequire.NoError(t, err)
		for _, invalid := range []string{"", token[:len(token)-2], fixture.CreateJoinToken("hv-10", expiry), newEnrolmentFixture(t).CreateJoinToken("hv-1", expiry)} {
			_, err = fixture.AuthenticateJoin(request, invalid)
			expectErrorText(t, err, `not valid for switch "hv-1"`)
		}
		time.Sleep(time.Hour)
		_, err = fixture.AuthenticateJoin(request, token)
		expectErrorText(t, err, "expired at 2000-01-01T01:00:00Z")
		request[len(request)-1]++
		_, err = fixture.AuthenticateJoin(request, token)
		expectErrorText(t, err, "signing_request")
	})
}

func TestRenewalNeedsTheKeyOfAValidCertificate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fixture := newEnrolmentFixture(t)
		directory, request := fixture.newSwitch(t)
		applicant, err := fixture.AuthenticateJoin(request, fixture.CreateJoinToken("hv-1", time.Now().Add(time.Hour)))
		testrequire.NoError(t, err)
		certificate, err := fixture.Certify(applicant)
		testrequire.NoError(t, err)
		testrequire.NoError(t, directory.StoreCertificate(certificate))

		otherDirectory, otherKeyRequest := fixture.newSwitch(t)
		expectErrorText(t, otherDirectory.StoreCertificate(certificate), "and its key")
		directory.switchID = "hv-2"
		otherNameRequest, err := directory.CreateSigningRequest()
		testrequire.NoError(t, err)
		for _, invalid := range [][]byte{otherKeyRequest, otherNameRequest} {
			_, err = fixture.AuthenticateRenewal(invalid, certificate)
			expectErrorText(t, err, `the certificate is for agent "hv-1", expected`)
		}
		for _, isDue := range []bool{false, true} {
			time.Sleep(44 * 24 * time.Hour)
			if applicant, err = fixture.AuthenticateRenewal(request, certificate); err != nil || applicant.NeedsCertificate != isDue {
				t.Errorf("at %s the applicant is %+v with error %v, expected NeedsCertificate = %t", time.Now(), applicant, err, isDue)
			}
		}
		time.Sleep(3 * 24 * time.Hour)
		_, err = fixture.AuthenticateRenewal(request, certificate)
		expectErrorText(t, err, "expired")
	})
}

func FuzzAuthenticateJoin(f *testing.F) {
	fixture := newEnrolmentFixture(f)
	_, request := fixture.newSwitch(f)
	f.Add(request, fixture.CreateJoinToken("hv-2", time.Now().Add(time.Hour)))
	f.Fuzz(func(t *testing.T, signingRequest []byte, token string) {
		if applicant, err := fixture.AuthenticateJoin(signingRequest, token); err == nil {
			t.Errorf("%+v was accepted without a token of its own", applicant)
		}
	})
}
