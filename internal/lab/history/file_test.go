package history_test

import (
	"bytes"
	"reflect"
	"strings"
	"testing"

	"github.com/curiocloud/hoptrace/internal/lab/checker"
	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/simulation"
	"github.com/curiocloud/hoptrace/internal/testutil/slowtest"
)

func encodeHistory(t testing.TB, h *history.History) string {
	t.Helper()
	var encoded strings.Builder
	if err := h.Write(&encoded); err != nil {
		t.Fatal(err)
	}
	return encoded.String()
}

func TestFileKeepsTheJudgement(t *testing.T) {
	slowtest.Skip(t)
	for seed := range uint64(20) {
		outcome := simulation.Run(simulation.Series{}.Generate(seed))
		encoded := encodeHistory(t, outcome.History)
		for _, text := range []string{encoded, "\uFEFF" + strings.ReplaceAll(encoded, "\n", "\r\n\r\n")} {
			decoded, err := history.Read(strings.NewReader(text))
			if err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
			if encodeHistory(t, decoded) != encoded || !reflect.DeepEqual(checker.Check(decoded), outcome.Result) {
				t.Fatalf("seed %d: the history or its judgement changed in the file", seed)
			}
		}
	}
}

const header = `{"format_version":1,"run":{}}` + "\n"

func TestReadRefusesBadInput(t *testing.T) {
	for text, expectedError := range map[string]string{
		"":                                       "truncated",
		header:                                   "truncated",
		`{"format_version":3,"run":{"added":1}}`: "line 1: format_version is 3",
		header + `{"hop":`:                       "line 2",
		header + `{}`:                            "line 2: no entry",
		header + `{"hops":{}}`:                   `unknown field "hops"`,
		header + `{"hop":{"events":[[1,2]]}}`:    "events[0] has 2 values, expected 3",
		header + `{"hop":{"events":[[1,70000,0]]}}`:             "events[0][1] is 70000",
		header + `{"hop":{"events":[[1,2,0]]}}`:                 "detail_index 0",
		header + `{"hop":{"epochs":[null]}}`:                    "epochs[0] is null",
		header + `{"trace":{"final":{"verdict":"none"}}}`:       "line 2",
		header + `{"hop":{"epochs":[{"records":[[1,0,0,1]]}]}}`: "handover_number 1",
	} {
		if _, err := history.Read(strings.NewReader(text)); err == nil || !strings.Contains(err.Error(), expectedError) {
			t.Errorf("Read(%q) = %v, expected an error with %q", text, err, expectedError)
		}
	}
}

func FuzzRead(f *testing.F) {
	f.Add([]byte(header + `{"hop":{"details":[{"action":"sent"}],"events":[[1,2,0]],"epochs":[{"records":[[0,0,0,1]]}]}}` + "\n" +
		`{"trace":{"request":{"vm":"a"}}}` + "\n" + `{"end":true}`))
	f.Fuzz(func(t *testing.T, input []byte) {
		decoded, err := history.Read(bytes.NewReader(input))
		if err != nil {
			return
		}
		if _, err := history.Read(strings.NewReader(encodeHistory(t, decoded))); err != nil {
			t.Fatalf("the history cannot be read again: %v", err)
		}
	})
}
