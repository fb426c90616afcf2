package cli

import (
	"errors"
	"fmt"
	"io"

	"github.com/curiocloud/hoptrace/internal/input/requesttext"
	"github.com/curiocloud/hoptrace/internal/input/rowfile"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	maxBatchRowCount      = 20000
	maxReportedErrorCount = 20
)

var batchSchema = &rowfile.Schema{
	Columns: requesttext.FieldNames, TextColumns: []string{"note"},
	BooleanColumns: requesttext.ListFieldNames(func(field requesttext.Field) bool { return field.GetKind() == requesttext.KindBoolean }),
}

// batchRow is one request of a batch file and, later, its result.
type batchRow struct {
	lineNumber int
	request    *pb.TraceRequest
	notices    []string
	trace      *pb.Trace
	err        error
}

// readBatch returns all rows of input, or an error for each bad one. Fields that a row leaves empty come from defaults.
// notice names the columns that were ignored.
func readBatch(input io.Reader, defaults *pb.TraceRequest) (rows []batchRow, notice string, err error) {
	reader, fields := rowfile.NewReader(input, batchSchema), make([]string, len(batchSchema.Columns))
	var rowErrors []error
	for len(rowErrors) < maxReportedErrorCount {
		lineNumber, err := reader.ReadRow(fields)
		if errors.Is(err, io.EOF) {
			break
		}
		if err != nil {
			return nil, "", errors.Join(append(rowErrors, err)...)
		}
		if len(rows) == maxBatchRowCount {
			return nil, "", fmt.Errorf("the file has more than %d rows: split it", maxBatchRowCount)
		}
		cells := map[string]string{}
		for index, name := range batchSchema.Columns {
			cells[name] = fields[index]
		}
		request, notices, err := requesttext.Parse(cells, defaults)
		if err != nil {
			rowErrors = append(rowErrors, rowfile.WrapLineError(lineNumber, err))
		}
		rows = append(rows, batchRow{lineNumber: lineNumber, request: request, notices: notices})
	}
	if len(rows) == 0 {
		return nil, "", errors.New("the file has no rows, expected a header such as vm,nic,flow and one row for each trace")
	}
	return rows, reader.FormatNotice(), errors.Join(rowErrors...)
}
