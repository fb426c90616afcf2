package runner

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	"github.com/curiocloud/hoptrace/internal/cli/client"
	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/switchhost"
	"github.com/curiocloud/hoptrace/internal/lab/topology"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
	"github.com/curiocloud/hoptrace/proto/hoptrace/v1/hoptracev1connect"
)

// backlogInterval is the period in which held records are counted, and the notice that switches get of their release.
const backlogInterval = time.Second

// limitBacklog moves the end of a hold forward once enough records wait. How long that takes depends on whether the
// tracer keeps marking while it gets no records, so no duration gives the same backlog for every tracer.
func (l *Lab) limitBacklog(backlog topology.Backlog) error {
	hold := backlog.Hold
	if !l.sleepUntil(l.ctx, hold.Start) {
		return nil
	}
	initial, err := l.switches.getStats(l.ctx)
	for err == nil && l.sleepUntil(l.ctx, l.clock.Now()+backlogInterval) && l.clock.Now()+2*backlogInterval < hold.End {
		var stats switchhost.Stats
		stats, err = l.switches.getStats(l.ctx)
		if heldCount := int(stats.Agents.HeldRecordCount) - int(initial.Agents.HeldRecordCount); heldCount >= backlog.RecordCount {
			l.logf("%s ends, with %d records held", hold.ID, heldCount)
			hold.End = min(hold.End, l.clock.Now()+backlogInterval)
			batch := l.switches.newBatch()
			batch.addTracerFault(hold)
			return batch.send(l.ctx)
		}
	}
	return err
}

func (l *Lab) fillRuleTables(ctx context.Context, action *topology.Action) error {
	setLimits := func(fillerChange int) error {
		batch := l.switches.newBatch()
		l.mutex.Lock()
		for _, switchID := range action.SwitchIDs {
			limit := l.options.Scenario.Switches.MaxRuleCount
			if l.ruleFillers[switchID] += fillerChange; l.ruleFillers[switchID] > 0 {
				limit = 0
			}
			batch.limitRules(switchID, limit)
		}
		l.mutex.Unlock()
		return batch.send(l.ctx)
	}
	var records []*history.NodeFault
	for _, switchID := range action.SwitchIDs {
		records = append(records, l.beginNodeFault(history.RuleTableFull, switchID, action.ID))
	}
	if err := setLimits(1); err != nil {
		return err
	}
	l.waitForEnd(ctx, action)
	defer l.endNodeFaults(records...)
	return setLimits(-1)
}

func (l *Lab) performMigration(migration *topology.Migration) error {
	if !l.sleepUntil(l.ctx, migration.Time) {
		return nil
	}
	record := l.beginNodeFault(history.Migration, migration.OldSwitchID, migration.ID)
	defer l.endNodeFaults(record)
	arrival, routes, departure := l.switches.newBatch(), l.switches.newBatch(), l.switches.newBatch()
	arrival.applyTables(migration.NewSwitchID, migration.Arrival)
	for switchID, tables := range migration.Routes {
		routes.applyTables(switchID, *tables)
	}
	removal := departure.getUpdate(migration.OldSwitchID)
	removal.RemoveTables = []switchhost.SwitchTables{{Switch: migration.OldSwitchID, Tables: migration.Departure}}
	l.mutex.Lock()
	if migration.TrafficIndex > 0 && !l.stoppedFlows[migration.Flow] {
		moved := migration.Flow.Traffic[migration.TrafficIndex]
		removal.StopFlows = append(removal.StopFlows, moved.ID)
		start := departure.getUpdate(migration.NewSwitchID)
		start.StartFlows = append(start.StartFlows, moved)
	}
	l.mutex.Unlock()
	if err := errors.Join(arrival.send(l.ctx), routes.send(l.ctx), departure.send(l.ctx)); err != nil || migration.NIC == nil {
		return err
	}
	for {
		service, err := client.Bind(l.ctx, l.api, hoptracev1connect.NewInventoryServiceClient)
		if err == nil {
			request := &pb.UpdateInventoryRequest{Put: &pb.InventoryEntries{Nics: []*pb.NIC{migration.NIC}}}
			_, err = service.UpdateInventory(l.ctx, connect.NewRequest(request))
		}
		if classifyError(err) != history.StatusUnknown || !l.sleepUntil(l.ctx, l.clock.Now()+pollInterval) {
			return err
		}
	}
}
