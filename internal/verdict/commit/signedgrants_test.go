package commit_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/security/pki"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
	"github.com/curiocloud/hoptrace/internal/verdict/commit"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestForgedWatermarkFreesNoPacketIDs(t *testing.T) {
	authority, err := pki.NewAuthority(0)
	testrequire.NoError(t, err)
	holder := pki.Identity{Role: pki.RoleAgent, Name: "host-1"}
	for name, test := range map[string]struct {
		signer     pki.Identity
		modify     func(*pb.UsageReceipt)
		isAccepted bool
	}{
		"closed sampler":  {holder, func(*pb.UsageReceipt) {}, true},
		"ended epoch":     {holder, func(r *pb.UsageReceipt) { r.Usages[0].SamplerId = nil }, true},
		"open sampler":    {holder, func(r *pb.UsageReceipt) { r.Usages = nil }, false},
		"first used ID":   {holder, func(r *pb.UsageReceipt) { r.Usages[0].UsedIds[0].Count = 2 }, false},
		"last used ID":    {holder, func(r *pb.UsageReceipt) { r.Usages[0].UsedIds[0].First = 299 }, false},
		"another sampler": {holder, func(r *pb.UsageReceipt) { r.Usages[0].SamplerId = new(uint64(1)) }, false},
		"another epoch":   {holder, func(r *pb.UsageReceipt) { r.Epoch++ }, false},
		"another trace":   {holder, func(r *pb.UsageReceipt) { r.Tag++ }, false},
		"another switch":  {pki.Identity{Role: pki.RoleAgent, Name: "host-2"}, func(*pb.UsageReceipt) {}, false},
		"a collector":     {pki.Identity{Role: pki.RoleCollector, Name: "host-1"}, func(*pb.UsageReceipt) {}, false},
	} {
		signer, err := authority.Issue(pki.Request{Identity: test.signer})
		testrequire.NoError(t, err)
		receipt := &pb.UsageReceipt{Tag: 7, Epoch: 1, Usages: []*pb.FinalUsage{{SamplerId: new(uint64(0)), UsedIds: []*pb.Range{{Count: 1}}}}}
		test.modify(receipt)
		payload, err := proto.Marshal(receipt)
		testrequire.NoError(t, err)
		signed, err := signer.SignMessage(payload)
		testrequire.NoError(t, err)
		previous := newState(newGrant(1, 0, 300))
		previous.SignedEpochs = []uint64{1}
		update := &pb.TraceUpdate{State: newState(newGrant(1, 0, 1), newGrant(2, 1, 299)), Receipts: []*pb.SignedMessage{signed}}
		if err := commit.CheckReceipts(testPlan, previous, update, signer.VerifyAgentMessage); (err == nil) != test.isAccepted {
			t.Errorf("%s: the error is %v, expected isAccepted = %t", name, err, test.isAccepted)
		}
	}
}

func TestOnlyGrantsThatNeedAReceiptAreSigned(t *testing.T) {
	state, committed := newState(newGrant(1, 0, 100), newGrant(2, 100, 200)), &pb.CommittedGrants{}
	state.SignedEpochs = []uint64{2}
	signed, err := commit.SignGrants(testPlan, state, func(payload []byte) (*pb.SignedMessage, error) { return &pb.SignedMessage{Payload: payload}, nil })
	testrequire.NoError(t, err)
	testrequire.NoError(t, proto.Unmarshal(signed.GetPayload(), committed))
	if samplers := committed.GetSamplers(); len(samplers) != 1 || samplers[0].GetEpoch() != 2 {
		t.Errorf("the signed samplers are %v, expected only that of epoch 2", samplers)
	}
	if _, err := commit.Apply(testPlan, state, &pb.TraceUpdate{State: newState(state.GetGrants()...)}); err == nil {
		t.Error("an update that removes a signed epoch is accepted, expected an error")
	}
}
