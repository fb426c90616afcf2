package expectedfailure

import "testing"

func TestRunFailsOnlyIfTheTestPasses(t *testing.T) {
	for name, testCase := range map[string]struct {
		test            func(t testing.TB)
		isErrorExpected bool
	}{
		"passes": {func(t testing.TB) { t.Log("passes") }, true},
		"Fail":   {func(t testing.TB) { t.Fail() }, false},
		"Errorf": {func(t testing.TB) { t.Errorf("count is %d", 1) }, false},
		"Fatalf": {func(t testing.TB) { t.Fatalf("count is %d", 1) }, false},
	} {
		outer := &failureRecorder{TB: t}
		if Run(outer, name, testCase.test); outer.Failed() != testCase.isErrorExpected {
			t.Errorf("%s: Failed() = %t, expected %t", name, outer.Failed(), testCase.isErrorExpected)
		}
	}
}
