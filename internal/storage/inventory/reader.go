package inventory

import (
	"errors"
	"io"

	"github.com/curiocloud/hoptrace/internal/input/rowfile"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	batchBytes = 256 << 10
	// maxBatchRowCount bounds a batch of rows that are nearly empty.
	maxBatchRowCount = 8192
)

// Reader reads and validates an inventory file in CSV or JSON Lines, in UTF-8 or, with a byte order mark, UTF-16.
// It parses one batch ahead, on another goroutine.
type Reader struct {
	rows    *rowfile.Reader
	checker *Checker
	// parsed receives the next batch. It is nil before the first call of ReadBatch.
	parsed chan rowBatch
	// spare is the array of a batch that has been converted.
	spare []numberedRow
	err   error
}

type numberedRow struct {
	fields     row
	lineNumber int
}

// rowBatch is consecutive rows, and the error that follows them.
type rowBatch struct {
	rows []numberedRow
	err  error
}

// NewReader returns a Reader that takes the format from the first line of input that is not blank or a comment.
func NewReader(input io.Reader) *Reader {
	return &Reader{rows: rowfile.NewReader(input, schema), checker: NewChecker("line")}
}

// ReadBatch returns the next entries, at most about 1.3 MiB of them. It returns io.EOF after the last batch only if
// the whole file is valid. After any other error the caller must discard the earlier batches.
func (r *Reader) ReadBatch() (*pb.InventoryEntries, error) {
	if r.err != nil {
		return nil, r.err
	}
	if r.parsed == nil {
		r.parsed = make(chan rowBatch, 1)
		r.parseRows(nil)
	}
	batch := <-r.parsed
	if batch.err == nil {
		go r.parseRows(r.spare)
	}
	r.spare = batch.rows[:0]
	entries := &pb.InventoryEntries{}
	for index := range batch.rows {
		if r.err = r.appendEntry(entries, &batch.rows[index].fields, batch.rows[index].lineNumber); r.err != nil {
			return nil, r.err
		}
	}
	if r.err = batch.err; errors.Is(r.err, io.EOF) {
		if err := r.checker.Finish(); err != nil {
			r.err = err
		} else if len(batch.rows) > 0 {
			return entries, nil
		}
	}
	if r.err != nil {
		return nil, r.err
	}
	return entries, nil
}

// FormatNotice names the columns that were ignored, or returns "". It may be called once ReadBatch has returned io.EOF.
func (r *Reader) FormatNotice() string { return r.rows.FormatNotice() }

// parseRows appends the next rows to rows, and sends them to r.parsed.
func (r *Reader) parseRows(rows []numberedRow) {
	for byteCount := 0; byteCount < batchBytes; {
		rows = append(rows, numberedRow{})
		last := &rows[len(rows)-1]
		var err error
		if last.lineNumber, err = r.rows.ReadRow(last.fields[:]); err != nil {
			r.parsed <- rowBatch{rows[:len(rows)-1], err}
			return
		}
		byteCount += batchBytes / maxBatchRowCount
		for _, value := range last.fields {
			byteCount += len(value)
		}
	}
	r.parsed <- rowBatch{rows: rows}
}

func (r *Reader) appendEntry(entries *pb.InventoryEntries, fields *row, lineNumber int) error {
	kind, err := fields.resolveKind()
	if err != nil {
		return rowfile.WrapLineError(lineNumber, err)
	}
	switch kind {
	case kindSwitch:
		entry := &pb.Switch{
			Id: fields[columnID], AgentAddress: fields[columnAgentAddress], FailoverGroup: fields[columnFailoverGroup],
			Zone: fields[columnZone], Rack: fields[columnRack], Source: fields[columnSource],
		}
		entries.Switches = append(entries.Switches, entry)
		return r.checker.checkSwitch(entry, lineNumber)
	case kindNetwork:
		entry := &pb.Network{
			Id: fields[columnID], Tenant: fields[columnTenant], Source: fields[columnSource],
			RouterIds: splitList(fields[columnRouterIDs]), GatewayIds: splitList(fields[columnGatewayIDs]),
		}
		entries.Networks = append(entries.Networks, entry)
		return r.checker.checkNetwork(entry, lineNumber)
	default:
		entry := &pb.NIC{
			Vm: fields[columnVM], Name: fields[columnName], SwitchId: fields[columnSwitchID], NetworkId: fields[columnNetworkID],
			Addresses: splitList(fields[columnAddresses]), PublicAddresses: splitList(fields[columnPublicAddresses]),
			GatewayIds: splitList(fields[columnGatewayIDs]), Source: fields[columnSource],
		}
		entries.Nics = append(entries.Nics, entry)
		return r.checker.checkNIC(entry, lineNumber)
	}
}
