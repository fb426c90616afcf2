package commit

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/util/protofield"
	"github.com/curiocloud/hoptrace/internal/verdict"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

var verdictAndEvidenceNumbers = protofield.GetNumbers((*pb.TraceUpdate)(nil), "verdict", "evidence")

// Encodings has the verdict and the evidence of an update as the collector has encoded them, so that they are stored
// without a second encoding. Each is nil if the update lacks it.
type Encodings struct{ Verdict, Evidence []byte }

// DecodeChecked decodes an update, and applies CheckEvidence. A verdict for a trace that has one is left empty. The
// encodings may be parts of encoded.
func DecodeChecked(plan *pb.TracePlan, previous *pb.TraceState, encoded []byte) (update *pb.TraceUpdate, encodings Encodings, err error) {
	update = &pb.TraceUpdate{}
	parts := [...]*[]byte{&encodings.Verdict, &encodings.Evidence}
	if err := protofield.Visit(encoded, func(number protowire.Number, field, content []byte) error {
		if index := slices.Index(verdictAndEvidenceNumbers, number); index >= 0 && content != nil {
			if *parts[index] != nil { // Repetitions of a message are merged, as the fields of their concatenation are.
				content = append(*parts[index], content...)
			}
			*parts[index] = content
			return nil
		}
		return proto.UnmarshalOptions{Merge: true}.Unmarshal(field, update)
	}); err != nil {
		return nil, Encodings{}, err
	}
	if encodings.Evidence != nil {
		update.Evidence = &pb.Evidence{}
		if err := proto.Unmarshal(encodings.Evidence, update.Evidence); err != nil {
			return nil, Encodings{}, err
		}
	}
	if encodings.Verdict != nil {
		update.Verdict = &pb.Verdict{}
	}
	return update, encodings, checkEvidence(plan, previous, update, func() (err error) {
		update.Verdict, err = verdict.VerifyEncoded(encodings.Verdict, update.GetEvidence())
		return err
	})
}
