package kv

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/coreos/go-semver/semver"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

// CheckEtcdVersion returns an error for a version of etcd that cannot hold the store: before 3.4 a watch takes no progress
// request, and a crash of 3.5.0 to 3.5.2 can drop a committed write from one member.
func CheckEtcdVersion(version string) error {
	if !isVersionInRange(version, "3.4.0", "3.5.0-0") && !isVersionInRange(version, "3.5.3", "") {
		return fmt.Errorf("its version is %q, expected 3.4, or 3.5.3 or later", version)
	}
	return nil
}

// isVersionInRange excludes end, which is empty for no limit.
func isVersionInRange(version, start, end string) bool {
	parsed, err := semver.NewVersion(version)
	return err == nil && !parsed.LessThan(*semver.New(start)) && (end == "" || parsed.LessThan(*semver.New(end)))
}

// hasOrderedProgress reports whether the progress notifications of e are known to follow the events that they cover.
func (e *endpoint) hasOrderedProgress(ctx context.Context) bool {
	if e.connection == nil {
		return true
	}
	status, err := e.maintenance.Status(ctx, e.address)
	if err != nil {
		return errors.Is(err, rpctypes.ErrPermissionDenied) // Only later versions restrict the status.
	}
	return isVersionInRange(status.Version, "3.4.31", "3.5.0-0") || isVersionInRange(status.Version, "3.5.13", "")
}

// HasSpaceAlarm reports whether the errors in a member's status say that etcd refuses writes because of its quota.
func HasSpaceAlarm(statusErrors []string) bool {
	return strings.Contains(strings.Join(statusErrors, " "), etcdserverpb.AlarmType_NOSPACE.String())
}
