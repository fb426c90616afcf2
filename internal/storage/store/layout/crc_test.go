package layout_test

import (
	"encoding/binary"
	"hash/crc64"
	"math/rand/v2"
	"testing"

	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
)

func TestChecksumIsTheStandardCRC64(t *testing.T) {
	content, table := make([]byte, 300), crc64.MakeTable(crc64.ECMA)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	for size := range len(content) {
		for keySize := range min(size+1, 20) {
			stored := layout.AppendChecksum(content[:keySize], content[keySize:size])
			if actual, expected := binary.LittleEndian.Uint64(stored[size-keySize:]), crc64.Checksum(content[:size], table); actual != expected {
				t.Fatalf("the checksum of %d bytes with a key of %d is %x, expected %x", size, keySize, actual, expected)
			}
		}
	}
}
