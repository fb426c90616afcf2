// Package auth authenticates callers of the API by bearer token or OIDC, and checks their role.
package auth

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"connectrpc.com/connect"
)

// Role is a level of access. Each role includes the ones before it; the zero Role permits nothing.
type Role int

// The roles, in ascending order of access.
const (
	RoleViewer Role = iota + 1 // Reads traces, verdicts and the inventory.
	RoleTracer                 // Also creates and cancels traces.
	RoleAdmin                  // Also changes the inventory and the cluster.
)

var roleNames = []string{"none", "viewer", "tracer", "admin"}

func (r Role) String() string { return roleNames[r] }

// ParseRole returns the role with the given name, in any letter case.
func ParseRole(name string) (Role, error) {
	index := slices.Index(roleNames, strings.ToLower(name))
	if index < int(RoleViewer) {
		return 0, fmt.Errorf("role is %q, expected viewer, tracer or admin", name)
	}
	return Role(index), nil
}

// Class is the priority of a caller's traces.
type Class int

// The classes. Under overload, batch traces are refused, queued and slowed before any interactive trace is.
const (
	ClassInteractive Class = iota
	ClassBatch
)

var classNames = []string{"interactive", "batch"}

func (c Class) String() string { return classNames[c] }

// ParseClass returns the class with the given name, in any letter case.
func ParseClass(name string) (Class, error) {
	index := slices.Index(classNames, strings.ToLower(name))
	if index < 0 {
		return 0, fmt.Errorf("class is %.40q, expected interactive or batch", name)
	}
	return Class(index), nil
}

// Identity is an authenticated caller.
type Identity struct {
	Name  string
	Role  Role
	Class Class
	// Tenants are the only tenants whose traces and NICs the caller may access. Nil stands for all. An admin has all.
	Tenants []string
}

// CanAccessTenant reports whether the caller may access the traces and NICs of tenant.
func (i Identity) CanAccessTenant(tenant string) bool {
	return i.Tenants == nil || slices.Contains(i.Tenants, tenant)
}

// sortTenants returns a sorted copy of tenants without duplicates, or nil if there are none.
func sortTenants(tenants []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(tenants)))
}

type identityKey struct{}

// NewContext returns a context that carries identity.
func NewContext(ctx context.Context, identity Identity) context.Context {
	return context.WithValue(ctx, identityKey{}, identity)
}

// FromContext returns the caller's identity, and whether ctx carries one.
func FromContext(ctx context.Context) (Identity, bool) {
	identity, isPresent := ctx.Value(identityKey{}).(Identity)
	return identity, isPresent
}

// Require returns nil if the caller has at least role. Otherwise it returns a *connect.Error with
// code unauthenticated or permission_denied, which a handler can return unchanged.
func Require(ctx context.Context, role Role) error {
	identity, isPresent := FromContext(ctx)
	if !isPresent {
		return connect.NewError(connect.CodeUnauthenticated, errors.New("the request is not authenticated"))
	}
	if identity.Role < role {
		return connect.NewError(connect.CodePermissionDenied, fmt.Errorf("caller %q has role %s, expected at least %s", identity.Name, identity.Role, role))
	}
	return nil
}
