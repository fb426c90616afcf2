package controller_test

import (
	"os"
	"testing"

	"github.com/curiocloud/hoptrace/internal/slowtest"
)

func TestMain(m *testing.M) { os.Exit(slowtest.RunPackage(m)) }
