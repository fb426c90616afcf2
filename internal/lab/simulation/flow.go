package simulation

import (
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	"github.com/curiocloud/hoptrace/internal/lab/traffic"
)

// leadTime is how long a flow runs before its first trace.
const leadTime = 300 * time.Millisecond

// runningFlow is a Flow in a world.
type runningFlow struct {
	*Flow
	// senders has one element, and a second one for the time after a migration of the client.
	senders []traffic.Flow
	paths   []history.Path
	// undecidedCount is the number of the flow's traces without a verdict. The flow stops when it is 0.
	undecidedCount int
}

// survey is the way of one packet through the network before any fault is injected.
type survey struct {
	switchIDs   []string
	isDelivered bool
	exitPort    string
	reply       []byte
}

func (f *Flow) makeSender(startTime time.Duration) traffic.Flow {
	return traffic.Flow{
		ID: f.ID, Switch: f.Route[0].SwitchIDs[0], Port: f.getEntryPort(), Tuple: f.makeTuple(), SourcePortCount: f.SourcePortCount,
		Pattern: f.Pattern, PacketsPerSecond: f.PacketsPerSecond, BurstSize: f.BurstSize, Sizes: f.Sizes, Reply: f.Reply,
		Start: max(startTime, f.Start), End: f.End, IsCounted: true, MixesProtocols: f.AnyProtocol, Filter: traffic.Filter{MinSize: f.FilterMinSize},
	}
}

// addFlow installs the routes of f, finds its paths and schedules its packets.
func (w *world) addFlow(f *Flow, startTime time.Duration) *runningFlow {
	added := &runningFlow{Flow: f, senders: []traffic.Flow{f.makeSender(startTime)}}
	routes := f.listRoutes()
	first, last := routes[0], routes[len(routes)-1]
	for _, route := range routes {
		w.installRoute(route)
	}
	w.attachClient(last, last)
	w.attachServers(last, last)
	if change := f.Change; change != nil {
		moveTime, rerouteTime := ledger.Time(change.Time), ledger.Time(change.Time+change.SenderDelay)
		w.surveyPaths(added, last, history.Span{Start: rerouteTime})
		w.attachClient(first, last)
		w.surveyPaths(added, first, history.Span{Start: moveTime, End: rerouteTime})
		w.attachServers(first, last)
		w.surveyPaths(added, first, history.Span{End: moveTime})
		w.scheduleChange(added, first, last)
	} else {
		w.surveyPaths(added, first, history.Span{})
	}
	for index := range added.senders {
		w.sendNextPacket(added, &added.senders[index], traffic.NewSchedule(w.schedule.Seed, &added.senders[index]))
	}
	return added
}

func (w *world) scheduleChange(f *runningFlow, first, last flowRoute) {
	rerouteTime := f.Change.Time + f.Change.SenderDelay
	w.clock.runAt(f.Change.Time, func() { w.attachServers(last, first) })
	w.clock.runAt(rerouteTime, func() { w.attachClient(last, first) })
	addMigration := func(fromID, toID string, moveTime time.Duration) {
		if fromID != toID {
			w.history.NodeFaults = append(w.history.NodeFaults,
				&history.NodeFault{Span: history.Span{Start: ledger.Time(moveTime)}, Effect: history.Migration, Node: fromID})
		}
	}
	addMigration(first.stages[len(first.stages)-1].SwitchIDs[0], last.stages[len(last.stages)-1].SwitchIDs[0], f.Change.Time)
	addMigration(first.stages[0].SwitchIDs[0], last.stages[0].SwitchIDs[0], rerouteTime)
	if moved := f.senders[0]; moved.Switch != last.stages[0].SwitchIDs[0] && (f.End == 0 || f.End > rerouteTime) {
		moved.Switch, moved.Start = last.stages[0].SwitchIDs[0], max(moved.Start, rerouteTime)
		f.senders[0].End = rerouteTime
		f.senders = append(f.senders, moved)
	}
}

// locateClient returns the switch that has the client's NIC at instant, and the one that the inventory names.
func (f *Flow) locateClient(instant time.Duration) (trueID, listedID string) {
	trueID, listedID = f.Route[0].SwitchIDs[0], f.Route[0].SwitchIDs[0]
	if change := f.Change; change != nil && instant >= change.Time+change.SenderDelay {
		trueID = change.Route[0].SwitchIDs[0]
		if instant >= change.Time+change.SenderDelay+change.InventoryDelay {
			listedID = trueID
		}
	}
	return trueID, listedID
}

// surveyPaths sends one packet of each tuple of f, and adds the paths that it and its reply take for span.
func (w *world) surveyPaths(f *runningFlow, route flowRoute, span history.Span) {
	if span.End != 0 && span.End == span.Start {
		return
	}
	for offset := range max(1, f.SourcePortCount) {
		emission := traffic.Emission{Size: traffic.DefaultSize, Tuple: f.senders[0].GetConnection(offset)}
		switchID, portName, frame := route.stages[0].SwitchIDs[0], f.getEntryPort(), f.senders[0].AppendFrame(nil, &emission, 0)
		for isReply := false; frame != nil; isReply = true {
			w.survey = &survey{switchIDs: []string{switchID}}
			w.getNode(switchID).sendFromPort(portName, frame)
			f.addPath(history.Path{Span: span, Reply: isReply, SwitchIDs: w.survey.switchIDs, EndsInDrop: !w.survey.isDelivered})
			switchID, portName, frame = w.survey.switchIDs[len(w.survey.switchIDs)-1], w.survey.exitPort, w.survey.reply
		}
	}
	w.survey = nil
}

func (f *runningFlow) addPath(path history.Path) {
	for index := range f.paths {
		if other := &f.paths[index]; other.Span == path.Span && other.Reply == path.Reply && slices.Equal(other.SwitchIDs, path.SwitchIDs) {
			other.Weight++
			return
		}
	}
	path.Weight = 1
	for index := len(path.SwitchIDs) - 2; index >= 0; index-- {
		if f.losesMark(path.SwitchIDs[index], path.SwitchIDs[index+1]) || f.losesMark(path.SwitchIDs[index+1], path.SwitchIDs[index]) {
			path.LosesMarkAfter = path.SwitchIDs[index]
		}
	}
	f.paths = append(f.paths, path)
}

// losesMark reports whether a route of f has a link from fromID to toID that cannot carry a mark.
func (f *Flow) losesMark(fromID, toID string) bool {
	for _, route := range f.listRoutes() {
		for index, stage := range route.stages[:len(route.stages)-1] {
			if stage.ResetsTTL && stage.lacksSpaceForMark() && slices.Contains(stage.SwitchIDs, fromID) &&
				slices.Contains(route.stages[index+1].SwitchIDs, toID) {
				return true
			}
		}
	}
	return false
}

func (w *world) sendNextPacket(f *runningFlow, sender *traffic.Flow, schedule traffic.Schedule) {
	source := w.getNode(sender.Switch)
	var emission traffic.Emission
	var send func()
	scheduleNext := func() {
		var found bool
		if emission, found = schedule.Next(); found {
			w.clock.runAt(emission.Time, send)
		}
	}
	send = func() {
		if f.undecidedCount > 0 {
			w.frameBuffer = sender.AppendFrame(w.frameBuffer[:0], &emission, w.clock.now)
			source.sendFromPort(sender.Port, w.frameBuffer)
			scheduleNext()
		}
	}
	scheduleNext()
}
