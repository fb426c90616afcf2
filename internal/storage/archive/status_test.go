package archive_test

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/curiocloud/hoptrace/internal/storage/archive"
	"github.com/curiocloud/hoptrace/internal/storage/archive/objects"
	"github.com/curiocloud/hoptrace/internal/storage/store/storetest"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

func TestReportsOfStoppedControllersAreNotLiveAfterARestart(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 2, archive.Config{Interval: 200 * time.Millisecond})
	s := cluster.nodes[0]
	s.waitUntil("both controllers have reported", func() bool { return len(s.GetStatus().GetNodes()) == 2 })
	cluster.nodes[1].stop()
	time.Sleep(15 * s.config.Interval)
	s.stop()
	s.start()
	var names []string
	s.waitUntil("the manifest is loaded", func() bool {
		for _, node := range s.GetStatus().GetNodes() {
			names = append(names, node.GetName())
		}
		return len(names) > 0
	})
	if len(names) != 1 {
		t.Errorf("live controllers = %v, expected only %s", names, s.config.Name)
	}
}

// unwritableObjects refuses each upload while isFailing is set.
type unwritableObjects struct {
	objects.Store
	isFailing *atomic.Bool
}

func (o unwritableObjects) Put(ctx context.Context, name string, content io.ReaderAt, size int64) error {
	if o.isFailing.Load() {
		return errors.New("the upload has timed out")
	}
	return o.Store.Put(ctx, name, content, size)
}

// hungObjects ends an upload only with its context.
type hungObjects struct{ objects.Store }

func (hungObjects) Put(ctx context.Context, _ string, _ io.ReaderAt, _ int64) error {
	<-ctx.Done()
	return ctx.Err()
}

func TestFailingGaugeLastsWhileAnotherControllerHangs(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, storetest.NewConfig(t), 2, archive.Config{Interval: 20 * time.Millisecond})
	first, second, registry := cluster.nodes[0], cluster.nodes[1], prometheus.NewRegistry()
	var isFailing atomic.Bool
	isFailing.Store(true)
	first.config.Registerer = registry
	first.wrapObjects = func(inner objects.Store) objects.Store { return unwritableObjects{inner, &isFailing} }
	second.wrapObjects = func(inner objects.Store) objects.Store { return hungObjects{inner} }
	first.start()
	second.start()
	getGauge := func() float64 {
		families, err := registry.Gather()
		testrequire.NoError(t, err)
		for _, family := range families {
			if family.GetName() == "hoptrace_archive_failing" {
				return family.GetMetric()[0].GetGauge().GetValue()
			}
		}
		return -1
	}
	first.finishTraces(1)
	first.waitUntil("the failure is reported", func() bool { return getGauge() == 1 })
	// The report of the failure ends after 60 intervals.
	for startTime := time.Now(); time.Since(startTime) < 150*first.config.Interval; time.Sleep(time.Millisecond) {
		if getGauge() != 1 {
			t.Fatalf("the gauge is 0 after %s although nothing was archived, expected 1", time.Since(startTime))
		}
	}
	isFailing.Store(false)
	first.waitUntil("the gauge is 0 again", func() bool { return getGauge() == 0 })
}
