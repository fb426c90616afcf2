package verdict_test

import (
	"strings"
	"testing"

	"github.com/curiocloud/hoptrace/internal/verdict"
)

func TestLossFollowsSizeOnlyIfSmallerPacketsPassedTheSiteMeanwhile(t *testing.T) {
	// L is a large packet that b drops, s a small one that passes b, and o a small one that a delivers itself.
	for pattern, expected := range map[string]bool{
		strings.Repeat("Ls", 20): true, strings.Repeat("Lo", 20): false, strings.Repeat("s", 10) + strings.Repeat("L", 20) + strings.Repeat("s", 10): false,
	} {
		s := newScript()
		s.armAll()
		for _, kind := range pattern {
			firstIndex := len(s.reports)
			switch kind {
			case 'L':
				s.b.arrive(s.mark(s.a))
				for _, logged := range s.reports[firstIndex:] {
					logged.batch.Sizes[0] = 1400
				}
			case 's':
				s.mark(s.a, s.b, s.c)
			default:
				s.a.next = ""
				s.mark(s.a)
				s.a.next = "b"
			}
		}
		s.finish(s.a, s.b, s.c)
		if site := verdict.Decide(s.buildEvidence(t, s.reports)).GetDirections()[0].GetLossSites()[0]; site.GetFollowsSize() != expected {
			t.Errorf("%s: the site is {%v}, expected follows_size %t", pattern, site, expected)
		}
	}
}
