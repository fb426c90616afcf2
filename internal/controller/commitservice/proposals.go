package commitservice

import (
	"errors"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/curiocloud/hoptrace/internal/controller/ownership"
	"github.com/curiocloud/hoptrace/internal/storage/store"
	"github.com/curiocloud/hoptrace/internal/storage/store/traceid"
	"github.com/curiocloud/hoptrace/internal/verdict/commit"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// handleProposals takes the reports in order, until the session ends.
func (c *session) handleProposals(reports <-chan *receivedReport) error {
	for isSubscribed := false; ; {
		var report *receivedReport
		select {
		case report = <-reports:
		case <-c.ctx.Done():
			return c.ctx.Err()
		}
		if request := report.GetAssignmentRequest(); (request != nil) == isSubscribed {
			return errors.New("assignment_request is repeated or missing, expected one before the first commit")
		} else if isSubscribed = true; request != nil {
			if err := c.subscribe(request); err != nil {
				return err
			}
		}
		// Each update stays counted until its write has ended.
		for _, request := range report.GetCommits() {
			report.byteCount -= len(request.GetUpdate())
		}
		c.startCommits(report.GetCommits())
		c.releaseBytes(report.byteCount)
		for _, tag := range report.GetNicLookupTags() {
			c.startNICLookup(mark.Tag(tag))
		}
		for _, lookup := range report.GetOwnerLookups() {
			c.startOwnerLookup(lookup)
		}
	}
}

func (c *session) subscribe(request *pb.AssignmentRequest) error {
	s := c.service
	if err := s.waitUntilCurrent(c.ctx); err != nil {
		return err
	}
	outages := s.refreshOutages().GetList(c.name)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	c.subscription = ownership.NewSubscription(c.name, s.ownerNames, request)
	c.directoryRequest.Store(&directoryRequest{request.GetDirectoryId(), request.GetAcceptsPartialDirectory(), request.GetAcceptsDirectoryParts()})
	c.updateRankingLocked()
	c.getMessageLocked().Outages = outages
	s.noteAllTracesLocked(c)
	return nil
}

// commitsPerWorker is the number of commits that are worth waking another processor.
const commitsPerWorker = 16

// startCommits spreads a large report over several goroutines. Checking and compressing a verdict is the largest cost of
// a commit, and one goroutine would limit a collector to a few thousand traces a second.
func (c *session) startCommits(requests []*pb.Commit) {
	var takenCount atomic.Int64
	startRemaining := func() {
		for count := takenCount.Add(1); count <= int64(len(requests)); count = takenCount.Add(1) {
			c.startCommit(requests[count-1])
		}
	}
	var workers sync.WaitGroup
	for range min(len(requests)/commitsPerWorker, runtime.GOMAXPROCS(0)) - 1 {
		workers.Go(startRemaining)
	}
	startRemaining()
	workers.Wait()
}

// startCommit checks request and queues its write. The watch then carries the new version to the collector.
func (c *session) startCommit(request *pb.Commit) {
	s, byteCount := c.service, len(request.GetUpdate())
	proposal := store.Proposal{Tag: mark.Tag(request.GetTag()), WriteID: request.GetWriteId()}
	s.mutex.Lock()
	if c.subscription.BeginCommit(request, s.getTraceLocked(proposal.Tag)) {
		proposal.Previous, proposal.Time = s.traces[proposal.Tag].stored, s.getTimeLocked()
	}
	s.mutex.Unlock()
	if proposal.Previous == nil {
		s.metrics.staleCommits.Inc()
		c.releaseBytes(byteCount)
		return
	}
	s.metrics.commits.Inc()
	handleResult := func(err error) {
		if c.releaseBytes(byteCount); err != nil {
			c.failCommit(request, err)
		}
	}
	err := s.decodeProposal(request.GetUpdate(), &proposal)
	request.Update = nil // handleResult keeps request until the write has ended.
	if err != nil {
		handleResult(err)
		return
	}
	s.config.Store.SubmitUpdate(c.ctx, proposal, handleResult)
}

// decodeProposal completes proposal with the encoded update, and applies the rules that the store does not.
func (s *Service) decodeProposal(encoded []byte, proposal *store.Proposal) (err error) {
	if err := checkUpdateSize(encoded); err != nil {
		return err
	}
	plan, previous := proposal.Previous.GetPlanWithoutHints(), proposal.Previous.State.Decode()
	proposal.PreviousState = previous
	if proposal.Update, proposal.Encodings, err = commit.DecodeChecked(plan, previous, encoded); err != nil {
		return err
	}
	return commit.CheckReceipts(plan, previous, proposal.Update, s.config.Credentials.VerifyAgentMessage)
}

// deferCommit has the collector repeat request once the store has space for it. The update is not kept meanwhile, so
// that it takes none of the budget of the collector's other commits.
func (c *session) deferCommit(request *pb.Commit, waiting *store.SpaceRequest) {
	s := c.service
	if s.config.Store.WaitForSpace(c.ctx, waiting) != nil { // The collector repeats its commits in its next session.
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	c.subscription.RequestCommitAgain(request, s.getTraceLocked(mark.Tag(request.GetTag())))
	c.wakeWriter()
}

func (c *session) failCommit(request *pb.Commit, cause error) {
	if waiting, mustWait := errors.AsType[*store.SpaceRequest](cause); mustWait {
		c.goroutines.Go(func() { c.deferCommit(request, waiting) })
		return
	}
	if errors.Is(cause, store.ErrUnavailable) || errors.Is(cause, store.ErrRestoreIncomplete) || errors.Is(cause, store.ErrUnsupportedFormat) {
		c.end(cause) // The collector repeats its commits in its next session.
		return
	}
	s := c.service
	s.metrics.refusedCommits.Inc()
	s.config.Logger.Warn("refused a commit", "collector", c.name, "trace", traceid.Format(mark.Tag(request.GetTag())), "error", cause)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	message := c.getMessageLocked()
	message.Refusals = append(message.Refusals, c.subscription.RefuseCommit(request, cause))
}
