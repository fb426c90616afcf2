package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/pflag"

	"github.com/curiocloud/hoptrace/internal/controller/webhook"
	"github.com/curiocloud/hoptrace/internal/security/pki"
	"github.com/curiocloud/hoptrace/internal/storage/archive"
	"github.com/curiocloud/hoptrace/internal/storage/archive/objects"
	"github.com/curiocloud/hoptrace/internal/storage/store"
)

// peerResponseTimeout lets another controller sync the largest segment.
const peerResponseTimeout = 30 * time.Second

type archiveOptions struct {
	retention, evidenceRetention time.Duration
	minFreeBytes                 int64
	bucket                       objects.BucketConfig
}

func (o *archiveOptions) register(flags *pflag.FlagSet) {
	flags.DurationVar(&o.retention, "retention", archive.DefaultRetention, "how long verdicts are kept")
	flags.DurationVar(&o.evidenceRetention, "evidence-retention", 0, "how long evidence and late records are kept, if that is shorter (default: --retention)")
	flags.Int64Var(&o.minFreeBytes, "min-free-bytes", archive.DefaultMinFreeBytes, "new traces are refused while half of the controllers have less free space in --data-directory")
	flags.StringVar(&o.bucket.URL, "archive-url", "", "`https://HOST[:PORT]/BUCKET[/PREFIX]` of an S3-compatible store for finished traces (default: the controllers' disks)")
	flags.StringVar(&o.bucket.CredentialsFile, "archive-credentials-file", "", "AWS credentials `file` for --archive-url")
	flags.StringVar(&o.bucket.Region, "archive-region", "", "region of --archive-url (default: as the server reports)")
	flags.Duration("min-retention", 0, "")
	_ = flags.MarkDeprecated("min-retention", "no verdict is removed before --retention") // It fails only for an unknown flag.
}

func (o *archiveOptions) validate() error {
	switch {
	case o.retention <= 0:
		return fmt.Errorf("--retention is %s, expected a positive duration", o.retention)
	case o.evidenceRetention < 0 || o.evidenceRetention > o.retention:
		return fmt.Errorf("--evidence-retention is %s, expected a positive duration of at most --retention, %s", o.evidenceRetention, o.retention)
	case o.minFreeBytes < 0:
		return fmt.Errorf("--min-free-bytes is %d, expected 0 or more", o.minFreeBytes)
	case (o.bucket.URL == "") != (o.bucket.CredentialsFile == ""):
		return errors.New("--archive-url and --archive-credentials-file need each other")
	}
	return nil
}

// archiveStorage is where a controller keeps segments.
type archiveStorage struct {
	directory string
	// local has this controller's copies. With a bucket, it has those from before the bucket was configured.
	local *objects.Directory
	// bucket is nil unless the segments are in one.
	bucket *objects.Bucket
}

func (o *controllerOptions) openArchiveStorage() (storage *archiveStorage, err error) {
	if o.dataDirectory == "" {
		return nil, errors.New("--data-directory is empty, expected a path")
	}
	if o.archive.bucket.URL == "" && len(o.initialCluster) == 0 {
		return nil, errors.New("--initial-cluster and --archive-url are empty, expected the controllers or the bucket that keep finished traces")
	}
	storage = &archiveStorage{directory: filepath.Join(o.dataDirectory, "archive")}
	if o.archive.bucket.URL != "" {
		if storage.bucket, err = objects.NewBucket(o.archive.bucket); err != nil {
			return nil, fmt.Errorf("--archive-url: %w", err)
		}
	}
	if storage.local, err = objects.OpenDirectory(filepath.Join(storage.directory, "segments"), o.archive.minFreeBytes/2); err != nil {
		return nil, fmt.Errorf("--data-directory: %w", err)
	}
	return storage, nil
}

// getConfiguredPeers returns the peer address of this controller, and those of the others.
func (p *controllerProcess) getConfiguredPeers() (ownAddress string, otherAddresses []string, err error) {
	addresses, err := parsePairs("initial-cluster", "NAME=HOST:PORT", p.options.initialCluster)
	if err != nil {
		return "", nil, err
	}
	name := p.credentials.Identity().Name
	ownAddress, isListed := addresses[name]
	if !isListed {
		return "", nil, fmt.Errorf("--initial-cluster is %v, expected an entry for this controller, %q", p.options.initialCluster, name)
	}
	delete(addresses, name)
	return ownAddress, slices.Sorted(maps.Values(addresses)), nil
}

// servePeers is the peer listener of a controller with an external etcd.
func (p *controllerProcess) servePeers(ctx context.Context) error {
	ownAddress, _, err := p.getConfiguredPeers()
	if err != nil {
		return err
	}
	return p.serveHTTP(ctx, "peer-listen-address", cmp.Or(p.options.peerListenAddress, ownAddress),
		p.credentials.ServerConfig(pki.RoleController), objects.NewHandler(p.archiveStorage.local))
}

// openArchive returns the archive, and the transport that the caller closes after it.
func (p *controllerProcess) openArchive(opened *store.Store) (*archive.Archive, *http.Transport, error) {
	transport := &http.Transport{
		DialContext: p.dialer.DialContext, TLSClientConfig: p.credentials.ClientConfig(pki.Identity{Role: pki.RoleController}),
		TLSHandshakeTimeout: dialTimeout, ResponseHeaderTimeout: peerResponseTimeout, IdleConnTimeout: time.Minute, MaxIdleConnsPerHost: 16,
	}
	p.credentials.MonitorTransport(transport)
	options, name := p.options.archive, p.credentials.Identity().Name
	config := archive.Config{
		Store: opened, Name: name, Directory: p.archiveStorage.directory, Retention: options.retention, EvidenceRetention: options.evidenceRetention,
		MinFreeBytes: options.minFreeBytes, CompactsHistory: p.member != nil, Logger: p.logger, Registerer: p.registry,
		WebhookCursorNames: webhook.ListVerdictCursorNames(p.webhooks),
	}
	var configured []string
	if config.IsPeerListUnknown = p.member == nil && len(p.options.initialCluster) == 0; p.member == nil && !config.IsPeerListUnknown {
		var err error
		if _, configured, err = p.getConfiguredPeers(); err != nil {
			return nil, nil, err
		}
	}
	disks := &objects.Replicated{Local: p.archiveStorage.local, Client: &http.Client{Transport: transport}, ListPeers: func() (baseURLs []string) {
		addresses := configured
		if p.member != nil {
			addresses = p.member.ListOtherVoters()
		}
		for _, address := range addresses {
			baseURLs = append(baseURLs, "https://"+address)
		}
		return baseURLs
	}}
	if config.Objects = disks; p.archiveStorage.bucket != nil {
		config.Objects, config.EarlierCopies = p.archiveStorage.bucket, disks
	}
	opening, err := archive.Open(config)
	return opening, transport, err
}
