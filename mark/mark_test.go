package mark_test

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"slices"
	"testing"

	"pgregory.net/rapid"

	_ "github.com/curiocloud/hoptrace/internal/testutil/propertyseed"
	"github.com/curiocloud/hoptrace/mark"
)

func drawMark(t *rapid.T) mark.Mark {
	return mark.Mark{
		Tag:      mark.Tag(rapid.Uint64Range(1, uint64(mark.MaxTag)).Draw(t, "tag")),
		PacketID: mark.PacketID(rapid.Uint16Range(0, uint16(mark.MaxPacketID)).Draw(t, "packet ID")),
		HopIndex: rapid.Uint8().Draw(t, "hop index"), Probe: rapid.Bool().Draw(t, "probe"), Flush: rapid.Bool().Draw(t, "flush"),
	}
}

func TestAppendWritesTheDocumentedBytes(t *testing.T) {
	expected := []byte{0xA1, 3, 0x82, 0x2C, 0x80, 0, 0, 0, 0, 0x02, 0x46, 0x45}
	expected = binary.BigEndian.AppendUint32(expected, crc32.Checksum(expected, crc32.MakeTable(crc32.Castagnoli)))
	if actual := (mark.Mark{Tag: 0x12345, PacketID: 300, HopIndex: 3, Flush: true}).Append(nil); !bytes.Equal(actual, expected) {
		t.Fatalf("encoded = % x, expected % x", actual, expected)
	}
}

func TestParseRestoresReversedFields(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		expected := drawMark(t)
		encoded := expected.Append(nil)
		if rapid.Bool().Draw(t, "reverse packet ID") {
			slices.Reverse(encoded[mark.PacketIDOffset:][:mark.PacketIDSize])
		}
		if rapid.Bool().Draw(t, "reverse tag") {
			slices.Reverse(encoded[mark.TagOffset:][:mark.TagSize])
		}
		if actual, err := mark.Parse(encoded); err != nil || actual != expected {
			t.Fatalf("Parse(% x) = %+v, %v, expected %+v", encoded, actual, err, expected)
		}
	})
}

func TestParseNeverTurnsADamagedMarkIntoAnother(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		original := drawMark(t)
		encoded := original.Append(nil)
		for range rapid.IntRange(1, 3).Draw(t, "damaged byte count") {
			encoded[rapid.IntRange(0, mark.Size-1).Draw(t, "offset")] ^= rapid.ByteMin(1).Draw(t, "mask")
		}
		if actual, err := mark.Parse(encoded); err == nil && actual != original {
			t.Fatalf("Parse(% x) = %+v, expected an error or %+v", encoded, actual, original)
		}
	})
}

func FuzzParse(f *testing.F) {
	f.Add(mark.Mark{Tag: 7, PacketID: 9}.Append(nil))
	f.Add([]byte{0x81})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		parsed, err := mark.Parse(encoded)
		if err != nil {
			return
		}
		if again, err := mark.Parse(parsed.Append(nil)); err != nil || again != parsed {
			t.Fatalf("%+v reads back as %+v, %v", parsed, again, err)
		}
	})
}
