package objects

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"strings"
	"sync/atomic"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	"github.com/curiocloud/hoptrace/internal/util/externalproxy"
)

// Bucket keeps the files in an S3-compatible store, which all controllers share.
type Bucket struct {
	client                 minio.Core
	location, name, prefix string
	// isVersioned is set once a response has had a version ID.
	isVersioned atomic.Bool
}

// BucketConfig says where a Bucket is and how to sign requests.
type BucketConfig struct {
	// URL has the form https://HOST[:PORT]/BUCKET[/PREFIX], or http.
	URL string
	// Region is asked from the server if it is empty.
	Region string
	// CredentialsFile is an AWS shared credentials file, whose profile is AWS_PROFILE or "default".
	CredentialsFile string
}

// NewBucket validates config, and sends no request.
func NewBucket(config BucketConfig) (*Bucket, error) {
	parsed, err := url.Parse(config.URL)
	if err != nil || parsed.User != nil {
		return nil, errors.New("the archive URL is malformed or has credentials, expected https://HOST[:PORT]/BUCKET[/PREFIX]")
	}
	name, prefix, _ := strings.Cut(strings.Trim(parsed.Path, "/"), "/")
	if parsed.Scheme != "https" && parsed.Scheme != "http" || parsed.Host == "" || parsed.RawQuery != "" || s3utils.CheckValidBucketName(name) != nil {
		return nil, fmt.Errorf("the archive URL is %q, expected https://HOST[:PORT]/BUCKET[/PREFIX]", config.URL)
	}
	if prefix != "" {
		prefix += "/"
	}
	signer := credentials.NewFileAWSCredentials(config.CredentialsFile, "")
	if value, err := signer.GetWithContext(nil); err != nil {
		return nil, fmt.Errorf("read the archive's credentials file %q: %w", config.CredentialsFile, err)
	} else if value.AccessKeyID == "" || value.SecretAccessKey == "" {
		return nil, fmt.Errorf("the archive's credentials file %q lacks aws_access_key_id or aws_secret_access_key", config.CredentialsFile)
	}
	transport, err := minio.DefaultTransport(parsed.Scheme == "https")
	if err != nil {
		return nil, err
	}
	transport.Proxy = externalproxy.Select
	// The callers repeat what must succeed, and a read should fail quickly.
	client, err := minio.NewCore(parsed.Host, &minio.Options{
		Creds: signer, Secure: parsed.Scheme == "https", Region: config.Region, MaxRetries: 2, Transport: listingValidator{transport},
	})
	if err != nil {
		return nil, fmt.Errorf("the archive URL is %q: %w", config.URL, err)
	}
	return &Bucket{client: *client, location: strings.TrimRight(config.URL, "/"), name: name, prefix: prefix}, nil
}

// Location implements Store.
func (b *Bucket) Location() string { return b.location }

// Put implements Store. One request carries the file, so a failure leaves no parts behind.
func (b *Bucket) Put(ctx context.Context, name string, content io.ReaderAt, size int64) error {
	options := minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true, DisableContentSha256: true}
	stored, err := b.client.Client.PutObject(ctx, b.name, b.prefix+name, io.NewSectionReader(content, 0, size), size, options)
	if err == nil && stored.ETag == "" {
		err = errors.New("the response has no ETag, so it is not from the bucket")
	}
	if err != nil {
		return fmt.Errorf("%w: store %s in %s: %w", ErrUnavailable, name, b.location, err)
	}
	b.recordVersionID(stored.VersionID)
	return nil
}

// ReadRange implements Store. A proxy can answer any status and content, so it returns ErrLost only if the bucket's
// listing confirms the response.
func (b *Bucket) ReadRange(ctx context.Context, name string, offset, size int64, verify func([]byte) error) ([]byte, error) {
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+size-1); err != nil {
		return nil, err
	}
	ctx, cancel := withReadTimeout(ctx, size)
	defer cancel()
	body, info, _, err := b.client.GetObject(ctx, b.name, b.prefix+name, options)
	code, isCorrupt := minio.ToErrorResponse(err).Code, false
	if err == nil {
		defer body.Close()
		b.recordVersionID(info.VersionID)
		if info.Size >= 0 && info.Size != size {
			code, err = minio.InvalidRange, fmt.Errorf("the response has %d bytes from offset %d, expected %d", info.Size, offset, size)
		} else {
			content := make([]byte, size)
			if _, err = io.ReadFull(body, content); err == nil {
				if err = verify(content); err == nil {
					return content, nil
				}
				isCorrupt = true
			}
		}
	}
	kind := ErrUnavailable
	if code == minio.NoSuchKey || code == minio.InvalidRange || isCorrupt {
		switch listed, listErr := b.findObject(ctx, name); {
		case listErr != nil:
			err = fmt.Errorf("%w; list the bucket: %w", err, listErr)
		case listed == nil || listed.Size < offset+size || isCorrupt && strings.Trim(listed.ETag, `"`) == info.ETag:
			kind = ErrLost
		default:
			err = fmt.Errorf("%w, which contradicts the bucket's listing", err)
		}
	}
	return nil, fmt.Errorf("%w: read %s from %s: %w", kind, name, b.location, err)
}

// findObject returns nil if the bucket's listing lacks name.
func (b *Bucket) findObject(ctx context.Context, name string) (*minio.ObjectInfo, error) {
	for entry := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.prefix + name}) {
		if entry.Err != nil || entry.Key == b.prefix+name {
			return &entry, entry.Err
		}
	}
	return nil, ctx.Err()
}

// List implements Store.
func (b *Bucket) List(ctx context.Context) ([]Object, error) {
	var files []Object
	for entry := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.prefix}) {
		if entry.Err != nil {
			return nil, fmt.Errorf("%w: list %s: %w", ErrUnavailable, b.location, entry.Err)
		}
		files = append(files, Object{Name: strings.TrimPrefix(entry.Key, b.prefix), Size: entry.Size})
	}
	return files, ctx.Err()
}

// Sweep implements Store. If the versions of a file cannot be erased, it is hidden, and the error says why.
func (b *Bucket) Sweep(ctx context.Context, isGarbage func(name string) bool) error {
	eraseError := b.eraseVersions(ctx, func(name string, _ bool) bool { return isGarbage(name) })
	return errors.Join(eraseError, b.removeCurrent(ctx, isGarbage))
}

func (b *Bucket) removeCurrent(ctx context.Context, isGarbage func(name string) bool) error {
	files, err := b.List(ctx)
	if err != nil {
		return err
	}
	var removedName string
	for _, file := range files {
		if !isGarbage(file.Name) {
			continue
		}
		if err := b.client.RemoveObject(ctx, b.name, b.prefix+file.Name, minio.RemoveObjectOptions{}); err != nil {
			return fmt.Errorf("%w: remove %s from %s: %w", ErrUnavailable, file.Name, b.location, err)
		}
		removedName = file.Name
	}
	if removedName != "" {
		b.probeVersioning(ctx, removedName)
	}
	return nil
}
