package objects

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

// Bucket keeps the files in an S3-compatible store, which all controllers share.
type Bucket struct {
	client                 minio.Core
	location, name, prefix string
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
	// The callers repeat what must succeed, and a read should fail quickly.
	client, err := minio.NewCore(parsed.Host, &minio.Options{Creds: signer, Secure: parsed.Scheme == "https", Region: config.Region, MaxRetries: 2})
	if err != nil {
		return nil, fmt.Errorf("the archive URL is %q: %w", config.URL, err)
	}
	return &Bucket{client: *client, location: config.URL, name: name, prefix: prefix}, nil
}

// Location implements Store.
func (b *Bucket) Location() string { return b.location }

// Put implements Store. One request carries the file, so a failure leaves no parts behind.
func (b *Bucket) Put(ctx context.Context, name string, content io.ReaderAt, size int64) error {
	options := minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true, DisableContentSha256: true}
	if _, err := b.client.Client.PutObject(ctx, b.name, b.prefix+name, io.NewSectionReader(content, 0, size), size, options); err != nil {
		return fmt.Errorf("%w: store %s in %s: %w", ErrUnavailable, name, b.location, err)
	}
	return nil
}

// ReadRange implements Store.
func (b *Bucket) ReadRange(ctx context.Context, name string, offset, size int64, verify func([]byte) error) ([]byte, error) {
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+size-1); err != nil {
		return nil, err
	}
	body, info, _, err := b.client.GetObject(ctx, b.name, b.prefix+name, options)
	if err != nil {
		kind := ErrUnavailable
		if code := minio.ToErrorResponse(err).Code; code == minio.NoSuchKey || code == minio.InvalidRange {
			kind = ErrLost
		}
		return nil, fmt.Errorf("%w: read %s from %s: %w", kind, name, b.location, err)
	}
	defer body.Close()
	if info.Size >= 0 && info.Size < size {
		return nil, fmt.Errorf("%w: %s in %s ends at offset %d, expected %d or more", ErrLost, name, b.location, offset+info.Size, offset+size)
	}
	return readVerified(body, size, verify, wrapUnavailable)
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

// Sweep implements Store.
func (b *Bucket) Sweep(ctx context.Context, isGarbage func(name string) bool) error {
	files, err := b.List(ctx)
	if err != nil {
		return err
	}
	for _, file := range files {
		if !isGarbage(file.Name) {
			continue
		}
		if err := b.client.RemoveObject(ctx, b.name, b.prefix+file.Name, minio.RemoveObjectOptions{}); err != nil {
			return fmt.Errorf("%w: remove %s from %s: %w", ErrUnavailable, file.Name, b.location, err)
		}
	}
	return nil
}
