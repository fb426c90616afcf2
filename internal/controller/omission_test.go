package controller

import (
	"strings"
	"testing"

	"github.com/curiocloud/hoptrace/internal/security/auth"
	"github.com/curiocloud/hoptrace/internal/storage/archive"
	"github.com/curiocloud/hoptrace/internal/verdict/explain"
)

func TestLimitedCallerLearnsOnlyThatTracesAreOmitted(t *testing.T) {
	limited := auth.Identity{Tenants: []string{"tenant-1"}}
	for _, lostCount := range []uint64{1, 7} {
		incomplete := &archive.IncompleteError{OmittedCount: lostCount}
		if count, err := getOmittedCount(auth.Identity{}, incomplete); count != lostCount || err != nil {
			t.Errorf("an unlimited caller gets %d, %v, expected %d", count, err, lostCount)
		}
		count, err := getOmittedCount(limited, incomplete)
		if notices := explain.DescribeOmission(count); count != explain.UndisclosedOmissionCount || err != nil ||
			len(notices) != 1 || strings.ContainsAny(notices[0], "0123456789") {
			t.Errorf("a limited caller gets %d, %v and the notices %q, expected one notice without a number", count, err, notices)
		}
	}
	if count, err := getOmittedCount(limited, nil); count != 0 || err != nil {
		t.Errorf("a complete result gives %d, %v, expected 0", count, err)
	}
}
