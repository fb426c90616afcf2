package pki

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"fmt"
	"testing"

	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

func BenchmarkIssue(b *testing.B) {
	authority := newTestAuthority(b)
	for b.Loop() {
		issueCredentials(b, authority, RoleAgent, "hv-1")
	}
}

// BenchmarkHandshake measures both sides of a handshake between a collector and an agent, for each
// key type of the nodes and each key exchange. Run it with -cpu 1.
func BenchmarkHandshake(b *testing.B) {
	authority := newTestAuthority(b)
	for _, keyType := range []struct {
		name     string
		generate func() (crypto.Signer, error)
	}{
		{"p256", generateKey},
		{"ed25519", func() (crypto.Signer, error) { _, key, err := ed25519.GenerateKey(rand.Reader); return key, err }},
		{"rsa2048", func() (crypto.Signer, error) { return rsa.GenerateKey(rand.Reader, 2048) }},
	} {
		issueWithKeyType := func(role Role) *Credentials {
			key, err := keyType.generate()
			testrequire.NoError(b, err)
			credentials, err := authority.issueForKey(Request{Identity: Identity{Role: role, Name: "node"}}, key)
			testrequire.NoError(b, err)
			return credentials
		}
		client, server := issueWithKeyType(RoleCollector).AgentClientConfig("node"), issueWithKeyType(RoleAgent).AgentServerConfig()
		for _, keyExchange := range []tls.CurveID{tls.CurveP256, tls.X25519, tls.X25519MLKEM768} {
			b.Run(fmt.Sprintf("%s/%s", keyType.name, keyExchange), func(b *testing.B) {
				client.CurvePreferences = []tls.CurveID{keyExchange}
				for b.Loop() {
					testrequire.NoError(b, runHandshake(client, server))
				}
			})
		}
	}
}
