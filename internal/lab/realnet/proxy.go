package realnet

import (
	"crypto/tls"
	"io"
	"math"
	"net"
	"time"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/agent/wire"
	"github.com/curiocloud/hoptrace/internal/lab/eventlog"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	"github.com/curiocloud/hoptrace/internal/security/pki"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// startProxy listens on a loopback port of the lab's own namespace, and calls relay with each connection and one to
// targetAddress in the namespace of h. It returns the port's address.
func (n *Network) startProxy(h *hop, targetAddress string, relay func(client, server net.Conn)) (string, error) {
	listener, err := net.Listen("tcp4", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	stopped := make(chan struct{})
	n.addCloser(func() error {
		defer func() { <-stopped }()
		return listener.Close()
	})
	go func() {
		defer close(stopped)
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			server, err := h.DialTCP(targetAddress)
			if err != nil {
				_ = client.Close() // The client sees the failure.
				continue
			}
			go func() { // It ends with the server's process at the latest.
				defer client.Close()
				defer server.Close()
				relay(client, server)
			}()
		}
	}()
	return listener.Addr().String(), nil
}

func relayBytes(client, server net.Conn) {
	go func() {
		_, _ = io.Copy(server, client)
		_ = server.Close()
	}()
	_, _ = io.Copy(client, server)
}

// startRecordingProxy terminates TLS in front of the agent of h. The checker needs to know what an agent had told
// collectors by the time of a verdict, and the unmodified agent keeps no such log.
func (n *Network) startRecordingProxy(h *hop, agentCredentials *pki.Credentials) (string, error) {
	collectorCredentials, err := n.config.Authority.Issue(pki.Request{Identity: pki.Identity{Role: pki.RoleCollector, Name: "lab"}})
	if err != nil {
		return "", err
	}
	serverConfig, clientConfig := agentCredentials.AgentServerConfig(), collectorCredentials.AgentClientConfig(h.ID)
	return n.startProxy(h, agentAddress, func(client, server net.Conn) {
		collectorEnd, agentEnd := tls.Server(client, serverConfig), tls.Client(server, clientConfig)
		if agentEnd.Handshake() != nil || collectorEnd.Handshake() != nil {
			return
		}
		identity, err := pki.ParseIdentity(collectorEnd.ConnectionState().PeerCertificates[0])
		if err != nil {
			return
		}
		r := &recordingRelay{Network: n, hop: h, collector: wire.NewConn(collectorEnd), agent: wire.NewConn(agentEnd), clockOffset: math.MaxInt64}
		go r.relayRequests(identity.Name)
		r.relayReplies()
	})
}

// recordingRelay is one connection from a collector to the agent of hop.
type recordingRelay struct {
	*Network
	hop              *hop
	collector, agent *wire.Conn
	// clockOffset is the least known difference from the agent's clock to the lab's. Both are CLOCK_MONOTONIC.
	clockOffset time.Duration
}

// declaredGap is records that an agent numbered and declared lost.
type declaredGap struct {
	switchID string
	tag      mark.Tag
	epoch    uint64
	*pb.Gap
	lastTime ledger.Time
}

func (n *Network) recordAgentEvent(h *hop, event eventlog.TracerEvent) {
	if event.Switch = h.ID; event.Time == 0 {
		event.Time = n.config.Clock.Now()
	}
	n.agentEvents.RecordTracer(&event)
}

func (r *recordingRelay) relayRequests(collectorName string) {
	defer r.agent.Close()
	for message := new(pb.CollectorMessage); r.collector.Receive(message) == nil; message = new(pb.CollectorMessage) {
		for _, request := range message.GetSubscribes() {
			r.recordAgentEvent(r.hop, eventlog.TracerEvent{Kind: eventlog.SubscribeReceived, Tag: mark.Tag(request.GetTag()), Collector: collectorName})
		}
		if r.agent.Send(message) != nil {
			return
		}
	}
}

func (r *recordingRelay) relayReplies() {
	armedEpochs := map[mark.Tag]uint64{}
	for message := new(pb.AgentMessage); r.agent.Receive(message) == nil; message = new(pb.AgentMessage) {
		for _, status := range message.GetStatuses() {
			r.clockOffset = min(r.clockOffset, r.config.Clock.Now()-time.Duration(status.GetReplyTime()))
			r.recordStatus(status, armedEpochs)
		}
		for _, batch := range message.GetBatches() {
			r.recordBatch(batch)
		}
		if r.collector.Send(message) != nil {
			return
		}
	}
}

// recordStatus takes the time of a rule from the agent. The captures show whether it logged from then on.
func (r *recordingRelay) recordStatus(status *pb.HopStatus, armedEpochs map[mark.Tag]uint64) {
	tag := mark.Tag(status.GetTag())
	record := func(kind eventlog.TracerEventKind, eventTime time.Duration) {
		r.recordAgentEvent(r.hop, eventlog.TracerEvent{
			Kind: kind, Time: eventTime, Tag: tag, Epoch: armedEpochs[tag], RuleID: armedEpochs[tag], RuleKind: agent.LogRule,
		})
	}
	switch {
	case status.GetState() == pb.ArmState_armed && armedEpochs[tag] != status.GetEpoch():
		armedEpochs[tag] = status.GetEpoch()
		liveTime := r.clockOffset + time.Duration(status.GetArmedSince())
		record(eventlog.RuleRequested, liveTime)
		record(eventlog.RuleLive, liveTime)
		record(eventlog.ArmingConfirmed, 0)
	case status.GetState() == pb.ArmState_released:
		record(eventlog.RuleRemoved, 0)
	}
	for _, sampler := range status.GetSamplers() {
		r.recordSampler(status, sampler)
	}
}

// recordSampler takes the times of a sample rule from the agent. All connections report them, and the first counts.
func (r *recordingRelay) recordSampler(status *pb.HopStatus, sampler *pb.SamplerStatus) {
	record := func(kind eventlog.TracerEventKind, agentTime *int64) {
		if agentTime == nil {
			return
		}
		event := samplerEvent{ruleID: status.GetEpoch() + sampler.GetSamplerId() + 1, kind: kind}
		if _, isRepeated := r.samplerEvents.LoadOrStore(event, true); !isRepeated {
			r.recordAgentEvent(r.hop, eventlog.TracerEvent{
				Kind: kind, Time: r.clockOffset + time.Duration(*agentTime), Tag: mark.Tag(status.GetTag()), RuleID: event.ruleID, RuleKind: agent.SampleRule,
			})
		}
	}
	record(eventlog.RuleRequested, sampler.OpenTime)
	record(eventlog.RuleLive, sampler.OpenTime)
	record(eventlog.RuleRemoved, sampler.CloseTime)
}

type samplerEvent struct {
	ruleID uint64
	kind   eventlog.TracerEventKind
}

func (r *recordingRelay) recordBatch(batch *pb.RecordBatch) {
	tag := mark.Tag(batch.GetTag())
	r.recordAgentEvent(r.hop, eventlog.TracerEvent{
		Kind: eventlog.BatchSent, Tag: tag, Epoch: batch.GetEpoch(), Batch: batch,
		WatermarkTime: r.clockOffset + time.Duration(batch.GetWatermark().GetTime()),
	})
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, gap := range batch.GetGaps() {
		r.gaps = append(r.gaps, declaredGap{r.hop.ID, tag, batch.GetEpoch(), gap, ledger.Time(r.clockOffset) + ledger.Time(gap.GetLastTime())})
	}
}
