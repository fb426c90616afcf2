package eventlog

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/curiocloud/hoptrace/internal/lab/vswitch"
)

// maxPeriod, about 12 days, bounds the memory that a damaged count can take.
const maxPeriod = 1 << 22

// ListFiles returns the paths of the event logs in directory, oldest first. All events of one switch in one process
// are in one file, in the order in which they were recorded.
func ListFiles(directory string) ([]string, error) {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, fmt.Errorf("list event logs: %w", err)
	}
	var paths []string
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) == fileExtension {
			paths = append(paths, filepath.Join(directory, entry.Name()))
		}
	}
	return paths, nil
}

// MeasureFiles returns the total size of the event logs in directories.
func MeasureFiles(directories []string) (byteCount int64, err error) {
	for _, directory := range directories {
		paths, err := ListFiles(directory)
		if err != nil {
			return 0, err
		}
		for _, path := range paths {
			info, err := os.Stat(path)
			if err != nil {
				return 0, err
			}
			byteCount += info.Size()
		}
	}
	return byteCount, nil
}

// ReadDirectory passes the events of every event log in directory to recorder, one file after another.
func ReadDirectory(directory string, recorder Recorder) error {
	paths, err := ListFiles(directory)
	if err != nil {
		return err
	}
	for _, path := range paths {
		if err := ReadFile(path, recorder); err != nil {
			return err
		}
	}
	return nil
}

// ReadFile passes the committed events of the file at path to recorder. Its writer may be running, stopped or killed.
func ReadFile(path string, recorder Recorder) error {
	data, err := LoadCommitted(path)
	if err != nil {
		return err
	}
	if err := decodeEntries(data[headerSize:], recorder); err != nil {
		return fmt.Errorf("read event log %s: %w", path, err)
	}
	return nil
}

// LoadCommitted returns the committed part of the file at path, which is itself a valid event log.
func LoadCommitted(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("read event log: %w", err)
	}
	defer file.Close()
	header := make([]byte, headerSize)
	if _, err := io.ReadFull(file, header); err != nil {
		return nil, fmt.Errorf("read header of event log %s: %w", path, err)
	}
	information, err := file.Stat()
	if err != nil {
		return nil, fmt.Errorf("read event log: %w", err)
	}
	size := binary.NativeEndian.Uint64(header[committedSizeOffset:])
	if magic := string(header[:len(fileMagic)]); magic != fileMagic || size < headerSize || size > uint64(information.Size()) {
		return nil, fmt.Errorf("event log %s has magic %q and committed size %d, expected %q and %d to %d",
			path, magic, size, fileMagic, headerSize, information.Size())
	}
	data := make([]byte, size)
	if _, err := io.ReadFull(file, data[copy(data, header):]); err != nil {
		return nil, fmt.Errorf("read event log %s: %w", path, err)
	}
	return data, nil
}

// decoder holds the definitions that the entries read so far have made.
type decoder struct {
	codec
	contexts    []vswitch.Event
	texts       []string
	points      []vswitch.FlowPoint
	tracerEvent TracerEvent
}

func decodeEntries(data []byte, recorder Recorder) error {
	d := decoder{codec: codec{isDecoding: true, data: data}}
	for len(d.data) > 0 {
		offset := headerSize + len(data) - len(d.data)
		if d.decodeEntry(recorder); d.err != nil {
			return fmt.Errorf("offset %d: %w", offset, d.err)
		}
	}
	return nil
}

func (d *decoder) decodeEntry(recorder Recorder) {
	var code uint64
	var text string
	if codeNumber(&d.codec, &code); d.err != nil {
		return
	}
	switch code {
	case contextCode:
		var context vswitch.Event
		if codeText(&d.codec, &text); d.err == nil {
			d.err = json.Unmarshal([]byte(text), &context)
		}
		d.contexts = append(d.contexts, context)
	case textCode:
		codeText(&d.codec, &text)
		d.texts = append(d.texts, text)
	case resetCode:
		d.contexts = d.contexts[:0]
	case tracerCode:
		d.tracerEvent = TracerEvent{Switch: d.decodeText(), Collector: d.decodeText()}
		if d.codeTracer(&d.tracerEvent); d.err == nil {
			recorder.RecordTracer(&d.tracerEvent)
		}
	case pointCode:
		point := vswitch.FlowPoint{Switch: d.decodeText(), Peer: d.decodeText()}
		d.codePoint(&point)
		d.points = append(d.points, point)
	case countCode:
		d.decodeCount(recorder)
	default:
		if code-firstContextCode >= uint64(len(d.contexts)) {
			d.err = errTruncated
			return
		}
		event := d.contexts[code-firstContextCode]
		if d.codePacket(&event); d.err == nil {
			recorder.Record(event)
		}
	}
}

func (d *decoder) decodeCount(recorder Recorder) {
	var pointIndex, period uint32
	codeNumber(&d.codec, &pointIndex)
	if codeNumber(&d.codec, &period); d.err != nil || int(pointIndex) >= len(d.points) || len(d.data) == 0 || period > maxPeriod {
		d.err = errTruncated
		return
	}
	recorder.AddCount(d.points[pointIndex], period, uint32(d.data[0]))
	d.data = d.data[1:]
}

func (d *decoder) decodeText() string {
	var index uint64
	if codeNumber(&d.codec, &index); index >= uint64(len(d.texts)) {
		d.err = errTruncated
		return ""
	}
	return d.texts[index]
}
