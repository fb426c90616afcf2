package hooks

import (
	"os"
	"testing"

	"github.com/curiocloud/hoptrace/internal/testutil/slowtest"
)

func TestMain(m *testing.M) { os.Exit(slowtest.RunPackage(m)) }
