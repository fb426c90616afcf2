// Package pki issues the certificates of a cluster and builds TLS configurations that verify a
// peer by its role and name instead of its host name.
//
// The name is the certificate's common name. The role is a DNS subject alternative name under
// role.hoptrace.internal, because that is the only attribute by which etcd can admit a group of peers.
package pki

import (
	"crypto/x509"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Role is the function of a node in the cluster.
type Role string

// The roles that a certificate can state.
const (
	RoleController Role = "controller"
	RoleCollector  Role = "collector"
	RoleAgent      Role = "agent"
)

const (
	roleDomain    = ".role.hoptrace.internal"
	maxNameLength = 255
)

var allRoles = []Role{RoleController, RoleCollector, RoleAgent}

// DNSName returns the subject alternative name that states the role.
func (r Role) DNSName() string { return string(r) + roleDomain }

// Identity is what a certificate proves. The Name of an agent is its switch ID.
type Identity struct {
	Role Role
	Name string
}

func (i Identity) String() string { return fmt.Sprintf("%s %q", i.Role, i.Name) }

func (i Identity) validate() error {
	if !slices.Contains(allRoles, i.Role) {
		return fmt.Errorf("role is %q, expected one of %v", i.Role, allRoles)
	}
	isInvalidRune := func(r rune) bool { return !unicode.IsPrint(r) || unicode.IsSpace(r) }
	if i.Name == "" || len(i.Name) > maxNameLength || !utf8.ValidString(i.Name) || strings.ContainsFunc(i.Name, isInvalidRune) {
		return fmt.Errorf("name is %q, expected 1 to %d bytes of printable characters without spaces", i.Name, maxNameLength)
	}
	return nil
}

// ParseIdentity returns the identity that certificate states. It does not verify the signature.
func ParseIdentity(certificate *x509.Certificate) (Identity, error) {
	var roles []Role
	for _, name := range certificate.DNSNames {
		if role, isRole := strings.CutSuffix(name, roleDomain); isRole {
			roles = append(roles, Role(role))
		}
	}
	if len(roles) != 1 {
		return Identity{}, fmt.Errorf("certificate %q has %d DNS names ending in %s, expected 1", certificate.Subject.CommonName, len(roles), roleDomain)
	}
	identity := Identity{Role: roles[0], Name: certificate.Subject.CommonName}
	return identity, identity.validate()
}
