package table

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/storage/inventory"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// ErrNICChanged is returned by CheckNICs.
var ErrNICChanged = errors.New("the NIC has changed since it was read")

// CheckNICs returns ErrNICChanged unless v has exactly each of expectedNICs. One with only its VM and name must be absent.
func (v *View) CheckNICs(ctx context.Context, expectedNICs []*pb.NIC) error {
	for _, expected := range expectedNICs {
		nics, err := v.ListNICs(ctx, expected.GetVm())
		if err != nil {
			return err
		}
		actual := &pb.NIC{Vm: expected.GetVm(), Name: expected.GetName()}
		if index := slices.IndexFunc(nics, func(nic *pb.NIC) bool { return nic.GetName() == expected.GetName() }); index >= 0 {
			actual = nics[index]
		}
		if !proto.Equal(actual, expected) {
			return fmt.Errorf("nic %.300q: %w", inventory.FormatPortName(expected), ErrNICChanged)
		}
	}
	return nil
}
