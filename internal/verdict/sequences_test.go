package verdict

import (
	"testing"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestEvidenceMustListEachRecordBeforeAWatermark(t *testing.T) {
	epoch := &pb.EpochEvidence{
		Watermark: &pb.Watermark{RecordCount: 10}, Sequences: []*pb.Range{{Count: 3}, {First: 8, Count: 2}},
		OmittedSequences: []*pb.Range{{First: 3, Count: 2}}, Gaps: []*pb.Gap{{FirstSequence: 5, RecordCount: 3}},
	}
	evidence := &pb.Evidence{FormatVersion: fact.FormatVersion, Epochs: []*pb.EpochEvidence{epoch}}
	if err := validateSequences(evidence); err != nil {
		t.Errorf("error with all records = %v, expected nil", err)
	}
	epoch.OmittedSequences[0].Count = 1
	if validateSequences(evidence) == nil {
		t.Error("error without the record 4 = nil, expected one")
	}
	evidence.FormatVersion = 5
	if err := validateSequences(evidence); err != nil {
		t.Errorf("error in format 5 = %v, expected nil", err)
	}
}
