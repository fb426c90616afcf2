package etcdserver

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/util/atomicfile"
)

// Subdirectories of the data directory, beside etcd's "member".
const (
	stagingDirectoryName  = "staging"
	replacedDirectoryName = "member.replaced"
)

// logSuffix is the part of a peer's log after some committed index.
type logSuffix struct {
	hardState *raftpb.HardState
	entries   []*raftpb.Entry
}

// getLast returns the position of the last entry, or base if there are no entries.
func (s logSuffix) getLast(base logPosition) logPosition {
	if len(s.entries) == 0 {
		return base
	}
	return getEntryPosition(s.entries[len(s.entries)-1])
}

// buildHardState spends the vote of the starting term on the member itself, because the member may
// have voted in that term and forgotten it.
func (s logSuffix) buildHardState(decision admission, minimumCommit uint64, last logPosition) *raftpb.HardState {
	return &raftpb.HardState{
		Term:   new(max(decision.term, s.hardState.GetTerm(), last.Term)),
		Vote:   new(decision.member.ID),
		Commit: new(max(minimumCommit, min(s.hardState.GetCommit(), last.Index))),
	}
}

// repairDisk makes the disk hold the log of decision.source: by appending the missing entries if
// the source still has them, otherwise by copying its database too.
func (s *Server) repairDisk(ctx context.Context, decision admission) error {
	own := s.disk.Load()
	if decision.source == nil {
		return s.appendToLog(own, decision, logSuffix{})
	}
	if own.state.MemberID != decision.member.ID {
		return s.copyDisk(ctx, decision)
	}
	suffix, err := s.peers.getLogSuffix(ctx, decision.source.address, own.state.Commit)
	if errors.Is(err, errLogCompacted) {
		return s.copyDisk(ctx, decision)
	}
	if err == nil {
		err = checkSourcePosition(suffix.getLast(own.state.Last), decision.source)
	}
	if err != nil {
		return fmt.Errorf("copy the log of %s: %w", decision.source.Name, err)
	}
	return s.appendToLog(own, decision, suffix)
}

func checkSourcePosition(last logPosition, source *report) error {
	if last.compare(source.Disk.Last) < 0 {
		return fmt.Errorf("the copy ends at %s, expected at least %s", last, source.Disk.Last)
	}
	return nil
}

func (s *Server) appendToLog(own *disk, decision admission, suffix logSuffix) error {
	s.diskMutex.Lock()
	defer s.diskMutex.Unlock()
	walDirectory := datadir.ToWALDir(s.config.DataDirectory)
	last := suffix.getLast(own.state.Last)
	missing, err := listMissingEntries(walDirectory, own.state.Commit, suffix.entries)
	if err != nil {
		return err
	}
	if own.isTorn && !wal.Repair(zap.NewNop(), walDirectory) {
		return fmt.Errorf("cannot truncate the partly written last record in %s", walDirectory)
	}
	applied := own.database.applied
	log, err := wal.Open(zap.NewNop(), walDirectory, &walpb.Snapshot{Index: new(applied.Index), Term: new(applied.Term)})
	if err != nil {
		return err
	}
	hardState := suffix.buildHardState(decision, own.state.Commit, last)
	// The log has no snapshot record at the applied index; reading only positions it for appending.
	if _, _, _, err = log.ReadAll(); err == nil || errors.Is(err, wal.ErrSnapshotNotFound) {
		err = log.Save(hardState, missing)
	}
	if start, isLast := findStartSnapshot(own.snapshotRecords, hardState.GetCommit()); err == nil && !isLast {
		err = log.SaveSnapshot(start)
	}
	if err := errors.Join(err, log.Close()); err != nil {
		s.loadDisk()
		return fmt.Errorf("append to the write-ahead log in %s: %w", walDirectory, err)
	}
	s.config.Logger.Info("the disk holds everything committed", "previous_position", own.state.Last.String(), "copied_entry_count", len(missing))
	return nil
}

// listMissingEntries drops the prefix of entries that the log already has. Writing those again
// would truncate acknowledged entries if the write were interrupted.
func listMissingEntries(walDirectory string, commitIndex uint64, entries []*raftpb.Entry) ([]*raftpb.Entry, error) {
	if len(entries) == 0 {
		return nil, nil
	}
	own, err := readLogTail(walDirectory, commitIndex)
	if err != nil {
		return nil, err
	}
	for len(entries) > 0 && own.getEntry(entries[0].GetIndex()).GetTerm() == entries[0].GetTerm() {
		entries = entries[1:]
	}
	return entries, nil
}

// copyDisk builds a member directory from the source's database and log, and swaps it in.
func (s *Server) copyDisk(ctx context.Context, decision admission) error {
	source := decision.source
	s.setWaitReason(fmt.Errorf("copying the database of %s", source.Name))
	staging := filepath.Join(s.config.DataDirectory, stagingDirectoryName)
	defer os.RemoveAll(staging)
	if err := s.stageCopy(ctx, staging, decision); err != nil {
		return fmt.Errorf("copy the database of %s: %w", source.Name, err)
	}
	s.diskMutex.Lock()
	defer s.diskMutex.Unlock()
	defer s.loadDisk()
	if err := setAsideMemberDirectory(s.config.DataDirectory); err != nil {
		return err
	}
	if err := os.Rename(datadir.ToMemberDir(staging), datadir.ToMemberDir(s.config.DataDirectory)); err != nil {
		return err
	}
	s.config.Logger.Warn("the disk was empty, damaged or too old, and now holds a copy of another member's", "source", source.Name, "position", source.Disk.Last.String())
	return atomicfile.SyncDirectory(s.config.DataDirectory)
}

func (s *Server) stageCopy(ctx context.Context, staging string, decision admission) error {
	if err := errors.Join(os.RemoveAll(staging), os.MkdirAll(datadir.ToSnapDir(staging), 0o700)); err != nil {
		return err
	}
	databasePath := datadir.ToBackendFileName(staging)
	err := atomicfile.WriteStream(databasePath, 0o600, func(file io.Writer) error {
		return s.peers.copyDatabase(ctx, decision.source.address, file)
	})
	if err != nil {
		return err
	}
	copied, err := readDatabase(databasePath)
	if err != nil {
		return err
	}
	suffix, err := s.peers.getLogSuffix(ctx, decision.source.address, copied.applied.Index)
	if err != nil {
		return err
	}
	if err := checkSourcePosition(suffix.getLast(copied.applied), decision.source); err != nil {
		return err
	}
	return createLog(datadir.ToWALDir(staging), decision, copied, suffix)
}

// createLog writes a log that starts with a snapshot record for the copied database.
func createLog(walDirectory string, decision admission, copied database, suffix logSuffix) error {
	metadata, err := proto.Marshal(&etcdserverpb.Metadata{NodeID: new(decision.member.ID), ClusterID: new(decision.clusterID)})
	if err != nil {
		return err
	}
	log, err := wal.Create(zap.NewNop(), walDirectory, metadata)
	if err != nil {
		return err
	}
	configuration := &raftpb.ConfState{}
	for _, member := range copied.members {
		if member.IsLearner {
			configuration.Learners = append(configuration.Learners, member.ID)
		} else {
			configuration.Voters = append(configuration.Voters, member.ID)
		}
	}
	return errors.Join(
		log.SaveSnapshot(&walpb.Snapshot{Index: new(copied.applied.Index), Term: new(copied.applied.Term), ConfState: configuration}),
		log.Save(suffix.buildHardState(decision, copied.applied.Index, suffix.getLast(copied.applied)), suffix.entries),
		log.Close(),
	)
}

// setAsideMemberDirectory keeps the replaced files for inspection, until the next replacement.
func setAsideMemberDirectory(dataDirectory string) error {
	memberDirectory := datadir.ToMemberDir(dataDirectory)
	if _, err := os.Stat(memberDirectory); errors.Is(err, os.ErrNotExist) {
		return nil
	}
	replaced := filepath.Join(dataDirectory, replacedDirectoryName)
	if err := os.RemoveAll(replaced); err != nil {
		return err
	}
	return os.Rename(memberDirectory, replaced)
}
