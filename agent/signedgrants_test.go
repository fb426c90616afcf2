package agent_test

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/agent/agenttls"
	"github.com/curiocloud/hoptrace/internal/lab/grantsigner"
	"github.com/curiocloud/hoptrace/internal/security/pki"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

var _ agent.Signer = (*agenttls.Server)(nil)

// issueCredentials returns a node of each role of a new cluster. All have the name "node".
func issueCredentials(tb testing.TB) map[pki.Role]*pki.Credentials {
	authority, err := pki.NewAuthority(0)
	testrequire.NoError(tb, err)
	byRole := map[pki.Role]*pki.Credentials{}
	for _, role := range []pki.Role{pki.RoleAgent, pki.RoleCollector, pki.RoleController} {
		byRole[role], err = authority.Issue(pki.Request{Identity: pki.Identity{Role: role, Name: "node"}})
		testrequire.NoError(tb, err)
	}
	return byRole
}

// grantAttempt is a request with a grant of 5 IDs. signer signs committed, a copy of request, for switchID.
type grantAttempt struct {
	request, committed *pb.Subscribe
	switchID           string
	signer             *pki.Credentials
	credentials        map[pki.Role]*pki.Credentials
}

// attemptGrant opens a sampler, sends the attempt after modify, and returns how many of 10 packets are marked.
func attemptGrant(t *testing.T, modify func(*grantAttempt)) (f *fixture, markCount int) {
	credentials := issueCredentials(t)
	f = newFixture(t, agent.Config{Signer: credentials[pki.RoleAgent]}, &fakeDatapath{})
	f.subscribe(testTag, makeSampler(testPacket.Flow, 10))
	sampler := makeSampler(testPacket.Flow, 10)
	sampler.GrantEpoch, sampler.Grants = f.status.GetEpoch(), []*pb.Range{{First: 3, Count: 5}}
	request := &pb.Subscribe{Tag: testTag, Lease: int64(time.Hour), Samplers: []*pb.Sampler{sampler}}
	attempt := &grantAttempt{request, proto.CloneOf(request), "node", credentials[pki.RoleController], credentials}
	if modify(attempt); attempt.signer != nil {
		testrequire.NoError(t, grantsigner.SignRequest(attempt.committed, attempt.switchID, attempt.signer))
	}
	request.CommittedGrants = attempt.committed.GetCommittedGrants()
	f.session.Handle(&pb.CollectorMessage{Subscribes: []*pb.Subscribe{request}})
	f.advance(time.Second)
	return f, len(f.sendPackets(10, time.Second))
}

func TestAgentMarksNothingForAnUncommittedGrant(t *testing.T) {
	for name, test := range map[string]struct {
		modify        func(*grantAttempt)
		expectedError string
	}{
		"unsigned":              {func(a *grantAttempt) { a.signer = nil }, "no controller has signed"},
		"signed by a collector": {func(a *grantAttempt) { a.signer = a.credentials[pki.RoleCollector] }, "expected a controller"},
		"signed by an agent":    {func(a *grantAttempt) { a.signer = a.credentials[pki.RoleAgent] }, "expected a controller"},
		"another cluster":       {func(a *grantAttempt) { a.signer = issueCredentials(t)[pki.RoleController] }, "unknown authority"},
		"another trace":         {func(a *grantAttempt) { a.committed.Tag++ }, "is for tag"},
		"another switch":        {func(a *grantAttempt) { a.switchID = "other" }, "has committed"},
		"another epoch":         {func(a *grantAttempt) { a.committed.Samplers[0].GrantEpoch++ }, "has committed"},
		"another sampler":       {func(a *grantAttempt) { a.committed.Samplers[0].SamplerId++ }, "has committed"},
		"another port":          {func(a *grantAttempt) { a.committed.Samplers[0].Port = "vm-2/eth0" }, "has committed"},
		"another flow":          {func(a *grantAttempt) { a.committed.Samplers[0].Selector.SourceAddress = "10.9.9.9" }, "has committed"},
		"probes":                {func(a *grantAttempt) { a.committed.Samplers[0].Probe = true }, "has committed"},
		"more IDs":              {func(a *grantAttempt) { a.request.Samplers[0].Grants[0].Count++ }, "has committed"},
		"changed payload": {func(a *grantAttempt) {
			testrequire.NoError(t, grantsigner.SignRequest(a.committed, a.switchID, a.signer))
			a.signer, a.committed.CommittedGrants.Payload = nil, append(a.committed.CommittedGrants.Payload, 0x10, 1)
		}, "signature is not valid"},
		"flow of the request only": {func(a *grantAttempt) {
			a.request.Samplers[0].Selector.SourceAddress, a.committed.Samplers[0].Selector.SourceAddress = "10.9.9.9", "10.9.9.9"
		}, "has committed"},
	} {
		synctest.Test(t, func(t *testing.T) {
			f, markCount := attemptGrant(t, test.modify)
			if status := f.status.GetSamplers()[0]; markCount != 0 || !status.GetHasRefusedGrant() || !strings.Contains(status.GetError(), test.expectedError) {
				t.Errorf("%s: %d packets are marked with the status %v, expected none and %q", name, markCount, status, test.expectedError)
			}
		})
	}
}

func TestAgentMarksACommittedGrantOnceAndSignsItsUse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var attempt *grantAttempt
		f, markCount := attemptGrant(t, func(a *grantAttempt) { attempt = a })
		f.session.Handle(&pb.CollectorMessage{Subscribes: []*pb.Subscribe{attempt.request}})
		if markCount += len(f.sendPackets(10, time.Second)); markCount != 5 {
			t.Errorf("%d packets are marked, expected 5", markCount)
		}
		attempt.request.Samplers[0].Stop = true
		f.session.Handle(&pb.CollectorMessage{Subscribes: []*pb.Subscribe{attempt.request}})
		f.advance(time.Second)
		signed, receipt := f.batches[len(f.batches)-1].GetReceipt(), &pb.UsageReceipt{}
		testrequire.NoError(t, attempt.signer.VerifyAgentMessage(signed, "node"))
		testrequire.NoError(t, proto.Unmarshal(signed.GetPayload(), receipt))
		usage := &pb.FinalUsage{SamplerId: new(uint64(0)), UsedIds: []*pb.Range{{First: 3, Count: 5}}}
		if expected := (&pb.UsageReceipt{Tag: testTag, Epoch: f.status.GetEpoch(), Usages: []*pb.FinalUsage{usage}}); !proto.Equal(receipt, expected) {
			t.Errorf("the receipt is %v, expected %v", receipt, expected)
		}
	})
}

func BenchmarkSignedMessage(b *testing.B) {
	credentials, payload := issueCredentials(b), make([]byte, 200)
	signed, err := credentials[pki.RoleController].SignMessage(payload)
	testrequire.NoError(b, err)
	b.Run("sign", func(b *testing.B) {
		for b.Loop() {
			_, err := credentials[pki.RoleController].SignMessage(payload)
			testrequire.NoError(b, err)
		}
	})
	b.Run("verify", func(b *testing.B) {
		for b.Loop() {
			testrequire.NoError(b, credentials[pki.RoleAgent].VerifyControllerMessage(signed))
		}
	})
}

func TestSamplerWhoseSelectionHasChangedTakesNoGrant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		credentials := issueCredentials(t)
		f := newFixture(t, agent.Config{Signer: credentials[pki.RoleAgent]}, &fakeDatapath{})
		first, second := makeSampler(testPacket.Flow, 0), makeSampler(testPacket.Flow, 10) // The rate of 0 is refused, so no rule is installed.
		first.Probe = true
		f.subscribe(testTag, first)
		second.GrantEpoch, second.Grants = f.status.GetEpoch(), []*pb.Range{{Count: 5}}
		request := &pb.Subscribe{Tag: testTag, Lease: int64(time.Hour), Samplers: []*pb.Sampler{second}}
		testrequire.NoError(t, grantsigner.SignRequest(request, "node", credentials[pki.RoleController]))
		f.session.Handle(&pb.CollectorMessage{Subscribes: []*pb.Subscribe{request}})
		if f.advance(time.Second); !f.status.GetSamplers()[0].GetHasRefusedGrant() {
			t.Errorf("the sampler of probes has the status %v, expected a refused grant", f.status.GetSamplers()[0])
		}
	})
}
