package objects

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"
)

const (
	// minStragglerWait is the least time that a Put gives the other controllers once a majority has the file.
	minStragglerWait = 200 * time.Millisecond
	// hedgeDelay is how long a read waits for one controller before it also asks the next.
	hedgeDelay = 250 * time.Millisecond
)

// Replicated keeps a copy of each file on every controller.
type Replicated struct {
	// Local is this controller's copies.
	Local *Directory
	// Client reaches the NewHandler of the other controllers, and must bound the time for which a connection is silent.
	Client *http.Client
	// ListPeers returns the base URLs of the other controllers that count toward a majority.
	ListPeers func() []string
}

// ControllersLocation is the Location of a Replicated.
const ControllersLocation = "controllers"

// Location implements Store.
func (r *Replicated) Location() string { return ControllersLocation }

// Put returns nil once a majority of the controllers has synced the file. The others fetch it later.
func (r *Replicated) Put(ctx context.Context, name string, content io.ReaderAt, size int64) error {
	return r.put(ctx, name, content, size, false)
}

// PutSmaller is Put for a file that replaces a larger one. It may use most of each disk's reserve, so that a full disk
// can be freed.
func (r *Replicated) PutSmaller(ctx context.Context, name string, content io.ReaderAt, size int64) error {
	return r.put(ctx, name, content, size, true)
}

func (r *Replicated) put(ctx context.Context, name string, content io.ReaderAt, size int64, isSmaller bool) error {
	ctx, cancel := context.WithCancel(ctx)
	var senders sync.WaitGroup
	defer senders.Wait()
	defer cancel()
	startTime, peers := time.Now(), r.ListPeers()
	copyCount := len(peers) + 1
	results := make(chan error, copyCount)
	senders.Go(func() { results <- r.Local.writeFrom(name, io.NewSectionReader(content, 0, size), size, isSmaller) })
	for _, baseURL := range peers {
		senders.Go(func() {
			results <- peer{r.Client, baseURL}.put(ctx, name, io.NewSectionReader(content, 0, size), isSmaller)
		})
	}
	var failures []error
	syncedCount := 0
	for range copyCount {
		if err := <-results; err != nil {
			failures = append(failures, err)
		} else if syncedCount++; syncedCount == copyCount/2+1 {
			time.AfterFunc(max(minStragglerWait, time.Since(startTime)), cancel)
		}
		if 2*len(failures) >= copyCount {
			return fmt.Errorf("%w: %d of %d controllers did not store %s: %w", ErrUnavailable, len(failures), copyCount, name, errors.Join(failures...))
		}
	}
	return nil
}

// ReadRange prefers the local copy.
func (r *Replicated) ReadRange(ctx context.Context, name string, offset, size int64, verify func([]byte) error) ([]byte, error) {
	content, err := r.Local.ReadRange(ctx, name, offset, size, verify)
	if err == nil {
		return content, nil
	}
	ctx, cancel := context.WithCancel(ctx)
	var readers sync.WaitGroup
	defer readers.Wait()
	defer cancel()
	type result struct {
		content []byte
		err     error
	}
	peers := r.ListPeers()
	results, failures := make(chan result, len(peers)), []error{err}
	for askedCount := 0; len(failures) <= len(peers); {
		var hedge <-chan time.Time
		if askedCount < len(peers) {
			next := peer{r.Client, peers[askedCount]}
			readers.Go(func() {
				content, err := next.readRange(ctx, name, offset, size)
				results <- result{content, err}
			})
			askedCount, hedge = askedCount+1, time.After(hedgeDelay)
		}
		select {
		case <-hedge:
		case answer := <-results:
			if answer.err != nil {
				failures = append(failures, answer.err)
			} else if err := verify(answer.content); err != nil {
				failures = append(failures, fmt.Errorf("%w: %w", ErrLost, err))
			} else {
				return answer.content, nil
			}
		}
	}
	return nil, joinFailures(name, failures)
}

// joinFailures returns ErrLost only if each of failures is.
func joinFailures(name string, failures []error) error {
	if index := slices.IndexFunc(failures, func(err error) bool { return !errors.Is(err, ErrLost) }); index >= 0 {
		return &partialFailure{name: name, unavailable: failures[index], all: errors.Join(failures...)}
	}
	return fmt.Errorf("read %s: %w", name, errors.Join(failures...))
}

// partialFailure is the error of a read that some controller or the bucket did not answer. It is not ErrLost, whatever the others said.
type partialFailure struct {
	name             string
	unavailable, all error
}

func (f *partialFailure) Error() string { return fmt.Sprintf("read %s: %v", f.name, f.unavailable) }

func (f *partialFailure) Is(target error) bool {
	return !errors.Is(target, ErrLost) && errors.Is(f.all, target)
}

// List returns the files of every controller, or an error if one does not answer: it may have the only copy of a file.
// Copies that differ in size are listed separately.
func (r *Replicated) List(ctx context.Context) ([]Object, error) {
	files, err := r.Local.List()
	if err != nil {
		return nil, err
	}
	for _, baseURL := range r.ListPeers() {
		remote, err := peer{r.Client, baseURL}.list(ctx)
		if err != nil {
			return nil, fmt.Errorf("list the segments of controller %s (start it, or if it is permanently lost, "+
				"run hoptrace member remove or, with an external etcd, drop it from --initial-cluster): %w", baseURL, err)
		}
		files = append(files, remote...)
	}
	return removeDuplicates(files), nil
}

func removeDuplicates(files []Object) []Object {
	isListed := map[Object]bool{}
	return slices.DeleteFunc(files, func(file Object) bool {
		isDuplicate := isListed[file]
		isListed[file] = true
		return isDuplicate
	})
}

// Sweep removes local copies. Each controller sweeps its own.
func (r *Replicated) Sweep(_ context.Context, isGarbage func(name string) bool) error {
	return r.Local.Sweep(isGarbage)
}
