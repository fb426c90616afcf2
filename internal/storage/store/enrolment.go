package store

import (
	"context"
	"fmt"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/storage/store/kv"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// UpdateEnrolment lets update change the enrolment of switchID, which has only its ID if there is none, and stores the
// result unless update fails. update is called again after a concurrent change.
func (s *Store) UpdateEnrolment(ctx context.Context, switchID string, update func(*pb.Enrolment) error) error {
	key := layout.EnrolmentPrefix + switchID
	for {
		response, err := s.Read(ctx, clientv3.OpGet(key))
		if err != nil {
			return fmt.Errorf("read the enrolment of switch %q: %w", switchID, err)
		}
		entry, stored := kv.GetKeyValue(response.Responses[0]), &pb.Enrolment{}
		if err := layout.DecodeMessage(entry.GetValue(), stored); err != nil {
			return err
		}
		updated := proto.CloneOf(stored)
		updated.SwitchId = switchID
		if err := update(updated); err != nil || proto.Equal(updated, stored) {
			return err
		}
		result, err := s.WriteIf(ctx, kv.InteractiveWrite,
			[]clientv3.Cmp{kv.CompareUnchanged(key, entry.GetModRevision())}, []clientv3.Op{clientv3.OpPut(key, layout.EncodeMessage(updated))})
		if err != nil {
			return fmt.Errorf("write the enrolment of switch %q: %w", switchID, err)
		}
		if result.GetSucceeded() {
			return nil
		}
	}
}

// ListEnrolments returns one enrolment for each switch of the inventory, in no order. That of a switch that has never
// checked in has only its ID.
func (s *Store) ListEnrolments(ctx context.Context) ([]*pb.Enrolment, error) {
	current, err := s.ReadInventory(ctx)
	if err != nil {
		return nil, err
	}
	switches, err := current.ListSwitches(ctx)
	if err != nil {
		return nil, err
	}
	enrolments, enrolmentsByID := make([]*pb.Enrolment, len(switches)), make(map[string]*pb.Enrolment, len(switches))
	for index, entry := range switches {
		enrolments[index] = &pb.Enrolment{SwitchId: entry.GetId()}
		enrolmentsByID[entry.GetId()] = enrolments[index]
	}
	return enrolments, s.ScanRange(ctx, layout.NewPrefixRange(layout.EnrolmentPrefix), current.source.revision, func(entry *mvccpb.KeyValue) error {
		if enrolment := enrolmentsByID[string(entry.Key[len(layout.EnrolmentPrefix):])]; enrolment != nil {
			return layout.DecodeMessage(entry.Value, enrolment)
		}
		return nil
	})
}

// ReadRestoreID returns a value that each restore changes. It is 0 if the store was never restored.
func (s *Store) ReadRestoreID(ctx context.Context) (uint64, error) {
	response, err := s.Read(ctx, clientv3.OpGet(layout.TagSpaceKey))
	if err != nil {
		return 0, fmt.Errorf("read the tag space: %w", err)
	}
	var space pb.StoredTagSpace
	if err := layout.DecodeMessage(kv.GetValue(response.Responses[0]), &space); err != nil || len(space.GetEarlierRanges()) == 0 {
		return 0, err
	}
	return space.GetBase(), nil
}

// MarkRemovedSwitches sets was_removed in the enrolment of each switch that is not in the inventory. With switchIDs it
// reads only their enrolments.
func (s *Store) MarkRemovedSwitches(ctx context.Context, switchIDs ...string) error {
	current, err := s.ReadInventory(ctx)
	if err == nil {
		err = current.refreshSwitches(ctx)
	}
	if err != nil {
		return err
	}
	keyRanges := []layout.KeyRange{layout.NewPrefixRange(layout.EnrolmentPrefix)}
	if len(switchIDs) > 0 {
		keyRanges = nil
	}
	for _, switchID := range switchIDs {
		keyRanges = append(keyRanges, layout.KeyRange{Start: layout.EnrolmentPrefix + switchID, End: layout.EnrolmentPrefix + switchID + "\x00"})
	}
	for _, keys := range keyRanges {
		if err := s.ScanRange(ctx, keys, current.source.revision, func(entry *mvccpb.KeyValue) error { return s.markIfRemoved(ctx, entry) }); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) markIfRemoved(ctx context.Context, entry *mvccpb.KeyValue) error {
	switchID, stored := string(entry.Key[len(layout.EnrolmentPrefix):]), &pb.Enrolment{}
	if s.GetAgentAddress(switchID) != "" {
		return nil
	}
	if err := layout.DecodeMessage(entry.Value, stored); err != nil || stored.GetWasRemoved() {
		return err
	}
	return s.UpdateEnrolment(ctx, switchID, func(enrolment *pb.Enrolment) error {
		enrolment.WasRemoved = true
		return nil
	})
}
