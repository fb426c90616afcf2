package commitservice

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"strings"
	"testing"

	"golang.org/x/sync/semaphore"
)

func TestMessagesThatGrowWhenDecodedAreRefused(t *testing.T) {
	t.Parallel()
	encodeEmptyMessages := func(fieldNumber byte, count int) []byte { return bytes.Repeat([]byte{fieldNumber<<3 | 2, 0}, count) }
	c := &session{ctx: t.Context(), budget: semaphore.NewWeighted(reportBudgetBytes)}
	emptyCommits := encodeEmptyMessages(3, 1<<20)
	_, reportErr := c.readReport(bufio.NewReader(bytes.NewReader(append(binary.AppendUvarint(nil, uint64(len(emptyCommits))), emptyCommits...))))
	for _, err := range []error{reportErr, checkUpdateSize(encodeEmptyMessages(4, 4<<20))} {
		if err == nil || !strings.Contains(err.Error(), "when decoded") {
			t.Errorf("error = %v, expected one about the decoded size", err)
		}
	}
}
