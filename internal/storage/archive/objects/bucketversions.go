package objects

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7"
)

// In a versioned bucket, a delete without a version ID only hides the object behind a marker. The data stays until each
// version is deleted. An unversioned bucket gets only the request of probeVersioning, so it needs no further permission.

// recordVersionID takes the version ID of a response. Only a bucket that has, or has had, versioning sends one.
func (b *Bucket) recordVersionID(versionID string) {
	if versionID != "" {
		b.isVersioned.Store(true)
	}
}

// probeVersioning learns from the file with name, or from its delete marker, whether the bucket has versions.
func (b *Bucket) probeVersioning(ctx context.Context, name string) {
	if !b.isVersioned.Load() {
		info, _ := b.client.StatObject(ctx, b.name, b.prefix+name, minio.StatObjectOptions{}) // A delete marker gives an error, and its version ID.
		b.recordVersionID(info.VersionID)
	}
}

// EraseDeleted deletes the versions that a delete marker hides, of the files for which isGarbage is true.
func (b *Bucket) EraseDeleted(ctx context.Context, isGarbage func(name string) bool) error {
	return b.eraseVersions(ctx, func(name string, isDeleted bool) bool { return isDeleted && isGarbage(name) })
}

// eraseVersions deletes all versions and delete markers of the files for which isSelected is true. isDeleted says that
// the latest version is a delete marker.
func (b *Bucket) eraseVersions(ctx context.Context, isSelected func(name string, isDeleted bool) bool) error {
	if !b.isVersioned.Load() {
		return nil
	}
	var latest []minio.ObjectInfo
	earlierByKey := map[string][]minio.ObjectInfo{}
	for version := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.prefix, WithVersions: true}) {
		switch {
		case version.Err != nil:
			return fmt.Errorf("%w: list the versions in %s, which needs s3:ListBucketVersions: %w", ErrUnavailable, b.location, version.Err)
		case !version.IsLatest:
			earlierByKey[version.Key] = append(earlierByKey[version.Key], version)
		case isSelected(strings.TrimPrefix(version.Key, b.prefix), version.IsDeleteMarker):
			latest = append(latest, version)
		}
	}
	for _, current := range latest {
		// The latest version goes last, because its removal would make an earlier one current.
		for _, version := range slices.Concat(earlierByKey[current.Key], []minio.ObjectInfo{current}) {
			if err := b.client.RemoveObject(ctx, b.name, version.Key, minio.RemoveObjectOptions{VersionID: version.VersionID}); err != nil {
				return fmt.Errorf("%w: erase version %s of %s from %s, which needs s3:DeleteObjectVersion and no object lock: %w",
					ErrUnavailable, version.VersionID, version.Key, b.location, err)
			}
		}
	}
	return ctx.Err()
}
