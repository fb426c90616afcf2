package layout_test

import (
	"bytes"
	"testing"

	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func flipBit(content []byte, index int) []byte {
	flipped := bytes.Clone(content)
	flipped[index/8] ^= 1 << (index % 8)
	return flipped
}

func TestEveryBitErrorIsDetectedAndOnlyASingleOneIsCorrected(t *testing.T) {
	key := []byte(layout.ArchiveHeadKey)
	for _, value := range []string{"", "a value of some length"} {
		stored := layout.AppendChecksum(key, []byte(value))
		if actual, isIntact := layout.StripChecksum(key, stored); !isIntact || string(actual) != value {
			t.Fatalf("value = %q, expected %q", actual, value)
		}
		for first := range 8 * len(stored) {
			_, isIntact := layout.StripChecksum(key, flipBit(stored, first))
			if _, actual, _ := layout.CorrectBitError(key, flipBit(stored, first)); isIntact || !bytes.Equal(actual, stored) {
				t.Fatalf("bit %d: isIntact = %t and the correction is %q, expected false and %q", first, isIntact, actual, stored)
			}
			for second := range first {
				if _, _, isCorrected := layout.CorrectBitError(key, flipBit(flipBit(stored, first), second)); isCorrected {
					t.Fatalf("an error in bits %d and %d was taken for a single one", first, second)
				}
			}
		}
		for index := range 8 * len(key) {
			_, isIntact := layout.StripChecksum(flipBit(key, index), stored)
			if actual, _, _ := layout.CorrectBitError(flipBit(key, index), stored); isIntact || !bytes.Equal(actual, key) {
				t.Fatalf("bit %d of the key: isIntact = %t and the correction is %q, expected false and %q", index, isIntact, actual, key)
			}
		}
	}
}

func TestNoDecoderAcceptsALostValue(t *testing.T) {
	_, decompressErr := layout.Decompress([]byte(layout.LostValue))
	_, activeErr := layout.ActiveValue(layout.LostValue).Decode()
	if messageErr := layout.DecodeMessage([]byte(layout.LostValue), &pb.Segment{}); decompressErr == nil || activeErr == nil || messageErr == nil {
		t.Errorf("errors = %v, %v and %v, expected three", decompressErr, activeErr, messageErr)
	}
}
