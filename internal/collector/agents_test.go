package collector

import (
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"github.com/curiocloud/hoptrace/internal/collector/tracer"
	"github.com/curiocloud/hoptrace/internal/security/pki"
)

func TestOnlyALackOfLocalResourcesIsALocalError(t *testing.T) {
	for errno, expected := range map[unix.Errno]bool{unix.EMFILE: true, unix.EADDRNOTAVAIL: true, unix.ECONNREFUSED: false, unix.EHOSTUNREACH: false} {
		err := classifyDialError(&net.OpError{Op: "dial", Err: os.NewSyscallError("socket", errno)})
		if tracer.IsLocalError(err) != expected {
			t.Errorf("IsLocalError(%q) = %t, expected %t", err, !expected, expected)
		}
	}
}

func TestExpiredCertificateIsALocalError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority, err := pki.NewAuthority(24 * time.Hour)
		check(t, err)
		credentials, err := authority.Issue(pki.Request{Identity: pki.Identity{Role: pki.RoleCollector, Name: "node"}, Validity: time.Hour})
		check(t, err)
		c := New(Config{Credentials: credentials})
		check(t, c.checkCertificate())
		time.Sleep(2 * time.Hour)
		c.sessions.tickTime = c.now()
		c.noteProgress()
		if err := c.CheckReady(t.Context()); !tracer.IsLocalError(err) {
			t.Errorf("readiness = %v, expected the expiry of the certificate", err)
		}
	})
}
