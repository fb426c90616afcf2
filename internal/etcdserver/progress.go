package etcdserver

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	"go.etcd.io/etcd/server/v3/storage/datadir"
	"golang.org/x/sys/unix"

	"github.com/curiocloud/hoptrace/internal/atomicfile"
	"github.com/curiocloud/hoptrace/internal/contexttime"
)

const (
	progressInterval = 500 * time.Millisecond
	// With fewer than minProgressPeerCount other voters, the disk guard needs the answer of each one anyway.
	minProgressPeerCount = 3
)

// fileIdentity differs between a file and its copy. BirthTime is 0 if the file system does not record it.
type fileIdentity struct {
	Inode     uint64 `json:"inode"`
	BirthTime int64  `json:"birth_time"`
}

func readFileIdentity(file *os.File) (fileIdentity, error) {
	var status unix.Statx_t
	err := unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_INO|unix.STATX_BTIME, &status)
	return fileIdentity{Inode: status.Ino, BirthTime: time.Unix(status.Btime.Sec, int64(status.Btime.Nsec)).UnixNano()}, err
}

// progressFile is the evidence by which the disk guard recognizes old disks while a voter is absent.
type progressFile struct {
	// Identity is that of the file to which the member wrote this content. Each write creates a new file.
	Identity     fileIdentity      `json:"identity"`
	SavedIndexes map[uint64]uint64 `json:"saved_indexes"`
}

// getProgressPath is in the member directory, so that the file is copied and replaced with the log.
func getProgressPath(dataDirectory string) string {
	return filepath.Join(datadir.ToMemberDir(dataDirectory), "progress")
}

// readProgressFile returns isOriginal false if the file is absent, unreadable or a copy.
func readProgressFile(dataDirectory string) (savedIndexes map[uint64]uint64, isOriginal bool) {
	file, err := os.Open(getProgressPath(dataDirectory))
	if err != nil {
		return nil, false
	}
	defer file.Close()
	var content progressFile
	if json.NewDecoder(file).Decode(&content) != nil {
		return nil, false
	}
	identity, err := readFileIdentity(file)
	return content.SavedIndexes, err == nil && identity == content.Identity
}

// memberProgress says that the log on a member's disk reaches at least SavedIndex.
type memberProgress struct {
	MemberID   uint64 `json:"member_id"`
	SavedIndex uint64 `json:"saved_index"`
}

// progressTracker holds how far the logs of this member and the others are known to reach. It is safe for concurrent use.
type progressTracker struct {
	mutex                       sync.Mutex // Guards the fields below.
	sampledIndex, ownSavedIndex uint64
	savedIndexes                map[uint64]uint64
}

// sampleCommitIndex returns an index that is on this member's disk. etcd publishes a commit index before it saves the
// entries, but publishes the next one only afterwards.
func (p *progressTracker) sampleCommitIndex(commitIndex uint64) uint64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if commitIndex > p.sampledIndex {
		p.ownSavedIndex, p.sampledIndex = p.sampledIndex, commitIndex
	}
	return p.ownSavedIndex
}

// recordPeer also accepts a lower index than before, which follows a vouch.
func (p *progressTracker) recordPeer(peer memberProgress) (hasChanged bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.savedIndexes == nil {
		p.savedIndexes = map[uint64]uint64{}
	}
	if hasChanged = peer.SavedIndex != 0 && peer.SavedIndex != p.savedIndexes[peer.MemberID]; hasChanged {
		p.savedIndexes[peer.MemberID] = peer.SavedIndex
	}
	return hasChanged
}

func (p *progressTracker) getSavedIndexes() map[uint64]uint64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return maps.Clone(p.savedIndexes)
}

func (s *Server) serveProgress(writer http.ResponseWriter, _ *http.Request) error {
	running := s.getRunning()
	if running == nil {
		return errNotRunning
	}
	return json.NewEncoder(writer).Encode(memberProgress{MemberID: uint64(running.etcd.MemberID()), SavedIndex: s.progress.sampleCommitIndex(running.etcd.CommittedIndex())})
}

// saveProgress must follow the disk guard. It only logs a failure, which leaves the earlier file.
func (s *Server) saveProgress() {
	err := atomicfile.WriteStream(getProgressPath(s.config.DataDirectory), 0o600, func(writer io.Writer) error {
		file, isFile := writer.(*os.File)
		if !isFile {
			return fmt.Errorf("the writer has type %T, expected a file", writer)
		}
		identity, err := readFileIdentity(file)
		if err != nil {
			return err
		}
		return json.NewEncoder(file).Encode(progressFile{Identity: identity, SavedIndexes: s.progress.getSavedIndexes()})
	})
	if err != nil {
		s.config.Logger.Warn("cannot record the progress of the members", "error", err)
	}
}

// runProgressPolls records the saved index of each other voter until ctx ends.
func (s *Server) runProgressPolls(ctx context.Context) error {
	for contexttime.Sleep(ctx, progressInterval) {
		addresses := s.ListOtherVoters()
		if len(addresses) < minProgressPeerCount {
			continue
		}
		pollContext, cancel := context.WithTimeout(ctx, statusTimeout)
		results, hasChanged := readFromPeers[memberProgress](pollContext, s.peers, addresses, progressPath, readRequest{}), false
		for range addresses {
			if result := <-results; result.err == nil && s.progress.recordPeer(result.value) {
				hasChanged = true
			}
		}
		if cancel(); hasChanged {
			s.saveProgress()
		}
	}
	return ctx.Err()
}

// checkNoDiskIsOld returns an error if the disk of a waiting one of members is empty, is a copy, or lacks an entry that
// another member knows it to have saved. One such disk suffices, because another may be old without a sign.
func checkNoDiskIsOld(seen observation, members []Member) error {
	reports := append([]report{seen.self}, seen.peers...)
	for _, member := range members {
		for _, waiting := range reports {
			if member.IsLearner || waiting.Name != member.Name || waiting.IsRunning {
				continue
			}
			if waiting.Disk.MemberID != member.ID || !waiting.Disk.IsOriginal {
				return fmt.Errorf("the disk of %s is empty, damaged, a copy or from an earlier release", member.Name)
			}
			for _, witness := range reports {
				if savedIndex := witness.SavedIndexes[member.ID]; savedIndex > waiting.Disk.Last.Index {
					return fmt.Errorf("the log of %s ends at index %d, but %s knows that it reached %d", member.Name, waiting.Disk.Last.Index, witness.Name, savedIndex)
				}
			}
		}
	}
	return nil
}
