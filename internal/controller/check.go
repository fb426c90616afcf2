package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/curiocloud/hoptrace/internal/security/auth"
	"github.com/curiocloud/hoptrace/internal/storage/inventory"
	"github.com/curiocloud/hoptrace/internal/storage/store"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	checkPageSize = 1000
	// maxCheckCount bounds the checks that a controller runs at once, and so the connections that they open.
	maxCheckCount = 4
	// describeTimeout exceeds the timeout of a collector for an agent, and is below that of a client's attempt.
	describeTimeout      = 7 * time.Second
	maxDescriptionsBytes = 32 << 20
	// An agent counts as unreachable if none of checkCollectorCount collectors reaches it.
	checkCollectorCount = 2
)

// CheckSwitches asks the agents of one page of switches, through the collectors. It needs the tracer role.
func (c *Controller) CheckSwitches(ctx context.Context, request *connect.Request[pb.CheckSwitchesRequest]) (*connect.Response[pb.CheckSwitchesResponse], error) {
	if err := auth.Require(ctx, auth.RoleTracer); err != nil {
		return nil, err
	}
	defer c.checkCount.Add(-1)
	if c.checkCount.Add(1) > maxCheckCount {
		return nil, newOverloadError(fmt.Errorf("this controller already runs %d checks", maxCheckCount), time.Second)
	}
	caller, _ := auth.FromContext(ctx)
	switches, err := c.selectSwitches(ctx, request.Msg, caller.Tenants)
	if err != nil {
		return nil, c.convertError(ctx, err)
	}
	response := &pb.CheckSwitchesResponse{SwitchCount: uint32(len(switches))}
	switches = slices.DeleteFunc(switches, func(entry *pb.Switch) bool { return entry.GetId() <= request.Msg.GetPageToken() })
	slices.SortFunc(switches, func(left, right *pb.Switch) int { return cmp.Compare(left.GetId(), right.GetId()) })
	if len(switches) > checkPageSize {
		switches, response.NextPageToken = switches[:checkPageSize], switches[checkPageSize-1].GetId()
	}
	answers, err := c.describeAgents(ctx, switches, nil)
	if err != nil {
		return nil, err
	}
	for _, entry := range switches {
		check := buildSwitchCheck(entry.GetId(), answers[entry.GetId()])
		for _, limitation := range check.GetLimitations() {
			if caller.Tenants != nil {
				limitation.Detail = ""
			}
		}
		response.Checks = append(response.Checks, check)
	}
	return connect.NewResponse(response), nil
}

// selectSwitches returns the switches of all pages of request, in any order.
func (c *Controller) selectSwitches(ctx context.Context, request *pb.CheckSwitchesRequest, tenants []string) ([]*pb.Switch, error) {
	switchIDs, vm := request.GetSwitchIds(), request.GetVm()
	switch {
	case len(switchIDs) > 0 && vm != "":
		return nil, newInvalidArgument("switch_ids and vm are both set, expected at most one of them")
	case len(switchIDs) > checkPageSize:
		return nil, newInvalidArgument("switch_ids has %d items, expected at most %d", len(switchIDs), checkPageSize)
	case tenants != nil && vm == "":
		return nil, newError(connect.CodePermissionDenied, "the token is limited to tenants, so it can check only the switches of a VM; give vm (--vm)")
	}
	ctx, finish, err := c.reads.startRead(ctx, storeTimeout)
	if err != nil {
		return nil, err
	}
	defer finish()
	current, err := c.store.ReadInventory(ctx)
	if err != nil {
		return nil, err
	}
	if vm != "" {
		current.RestrictToTenants(tenants)
		if switchIDs, err = listSwitchesOfVM(ctx, current, vm); err != nil {
			return nil, err
		}
	} else if len(switchIDs) == 0 {
		return current.ListSwitches(ctx)
	}
	switches, err := current.FindSwitches(ctx, switchIDs)
	if err != nil {
		return nil, err
	}
	for _, id := range switchIDs {
		if switches[id] == nil {
			return nil, newError(connect.CodeNotFound, "switch %.300q is not in the inventory", id)
		}
	}
	return slices.Collect(maps.Values(switches)), nil
}

// listNICsOfVM fails if vm has none.
func listNICsOfVM(ctx context.Context, current *store.Inventory, vm string) ([]*pb.NIC, error) {
	if err := inventory.ValidateName("vm", vm); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	nics, err := current.ListNICs(ctx, vm)
	if err == nil && len(nics) == 0 {
		err = newError(connect.CodeNotFound, "vm is %q, which is not in the inventory", vm)
	}
	return nics, err
}

func listSwitchesOfVM(ctx context.Context, current *store.Inventory, vm string) (switchIDs []string, err error) {
	nics, err := listNICsOfVM(ctx, current, vm)
	for _, nic := range nics {
		network, networkError := current.GetNetwork(ctx, nic.GetNetworkId())
		switchIDs = slices.Concat(switchIDs, []string{nic.GetSwitchId()}, nic.GetGatewayIds(), network.GetRouterIds(), network.GetGatewayIds())
		err = cmp.Or(err, networkError)
	}
	return switchIDs, err
}

// describeAgents returns an answer for each of switches. It fails unless a collector has tried each. dropQuery may be nil.
func (c *Controller) describeAgents(ctx context.Context, switches []*pb.Switch, dropQuery *pb.DropQuery) (map[string]*pb.AgentAnswer, error) {
	request := &pb.DescribeAgentsRequest{AgentAddresses: map[string]string{}, DropQuery: dropQuery}
	for _, entry := range switches {
		request.AgentAddresses[entry.GetId()] = entry.GetAgentAddress()
	}
	ctx, cancel := context.WithTimeout(ctx, describeTimeout)
	defer cancel()
	var mutex sync.Mutex // Guards answers and lastError.
	answers, lastError := map[string]*pb.AgentAnswer{}, errors.New("no collector is live")
	var calls sync.WaitGroup
	collectors := c.commits.ListCollectors()
	for _, index := range rand.Perm(len(collectors))[:min(len(collectors), checkCollectorCount)] {
		if c.config.CollectorClient == nil {
			break
		}
		calls.Go(func() {
			response, err := c.newCollectorClient(collectors[index], maxDescriptionsBytes).DescribeAgents(ctx, connect.NewRequest(request))
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				lastError = fmt.Errorf("collector %s: %w", collectors[index].GetName(), err)
				return
			}
			reachedCount := 0
			for switchID := range request.GetAgentAddresses() {
				if answer := response.Msg.GetAnswers()[switchID]; answer != nil && (answers[switchID] == nil || answer.GetError() == "") {
					answers[switchID] = answer
				}
				if answer := answers[switchID]; answer != nil && answer.GetError() == "" {
					reachedCount++
				}
			}
			if reachedCount == len(switches) {
				cancel() // A slower collector has nothing to add.
			}
		})
	}
	calls.Wait()
	if len(answers) < len(switches) {
		return nil, newError(connect.CodeUnavailable, "the agents could not be asked: %v", lastError)
	}
	return answers, nil
}

func buildSwitchCheck(switchID string, answer *pb.AgentAnswer) *pb.SwitchCheck {
	check := &pb.SwitchCheck{
		SwitchId: switchID, Traceability: pb.Traceability_traceable, AgentVersion: answer.GetDescription().GetVersion(), Limitations: answer.GetDescription().GetLimitations(),
	}
	ofAgent := &pb.Limitation{Topic: pb.LimitationTopic_topic_agent, IsBlocking: answer.GetError() != "", Detail: answer.GetError()}
	switch {
	case answer.GetIsCertificateError():
		ofAgent.Effect = "The agent and the collectors do not accept each other's certificates."
		ofAgent.Remedy = "Check that the agent_address in the inventory is this switch's, and enrol the switch again."
	case answer.GetError() != "":
		ofAgent.Effect = "No agent answers."
		ofAgent.Remedy = "Start the agent, or read its log. Check its agent_address in the inventory, and that the collectors may connect to that."
	case answer.GetDescription() == nil:
		ofAgent.Effect = "The agent is older than 0.4.0. It cannot follow plain VXLAN or full-size packets, does not describe its host, and on OVN it drops marked packets."
		ofAgent.Remedy = "Upgrade the agent."
	case !answer.GetDescription().GetSupportsEvidenceV6() && !slices.ContainsFunc(check.GetLimitations(), (*pb.Limitation).GetIsBlocking):
		ofAgent.Effect = "The agent is that of 0.4.0. No link into it is named, and bulk TCP from a newer Linux agent arrives without marks."
		ofAgent.Remedy = "Upgrade the agent."
	}
	if ofAgent.GetEffect() != "" {
		check.Limitations = append(check.Limitations, ofAgent)
	}
	if slices.ContainsFunc(check.GetLimitations(), (*pb.Limitation).GetIsBlocking) {
		check.Traceability = pb.Traceability_untraceable
	} else if len(check.GetLimitations()) > 0 {
		check.Traceability = pb.Traceability_partly_traceable
	}
	return check
}
