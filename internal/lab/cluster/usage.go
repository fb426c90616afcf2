package cluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"
)

const (
	// clockTicksPerSecond is USER_HZ, which is 100 on every architecture that Go supports on Linux.
	clockTicksPerSecond = 100
	probeTimeout        = time.Second
	// loadSampleCount is the number of samples over which the busiest node is chosen.
	loadSampleCount = 10
)

// Usage is the cost of a node's process so far.
type Usage struct {
	CPUSeconds float64
	RSSBytes   uint64
	// CPUWaitSeconds is the time for which its threads waited for a processor.
	CPUWaitSeconds float64
}

type processStatus struct {
	Usage
	state string
}

// readProcessStatus parses /proc/PID/stat; see proc_pid_stat(5).
func readProcessStatus(processID int) (processStatus, error) {
	content, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", processID))
	if err != nil {
		return processStatus{}, err
	}
	// The fields are counted from the state, because the program name before it may hold spaces.
	const userTimeIndex, systemTimeIndex, rssIndex = 11, 12, 21
	fields := strings.Fields(string(content[bytes.LastIndexByte(content, ')')+1:]))
	userTicks, userError := strconv.ParseUint(fields[userTimeIndex], 10, 64)
	systemTicks, systemError := strconv.ParseUint(fields[systemTimeIndex], 10, 64)
	pageCount, rssError := strconv.ParseUint(fields[rssIndex], 10, 64)
	usage := Usage{CPUSeconds: float64(userTicks+systemTicks) / clockTicksPerSecond, RSSBytes: pageCount * uint64(os.Getpagesize())}
	return processStatus{usage, fields[0]}, errors.Join(userError, systemError, rssError)
}

// readCPUWait sums the second field of /proc/PID/task/*/schedstat. It omits the threads that have ended.
func readCPUWait(processID int) (total time.Duration) {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", processID)) // The pattern is valid.
	for _, path := range paths {
		var runTime, waitTime time.Duration
		content, _ := os.ReadFile(path)
		if _, err := fmt.Sscan(string(content), &runTime, &waitTime); err == nil {
			total += waitTime
		}
	}
	return total
}

// SampleUsage reads the usage of node from /proc, or from its metrics if it runs on another machine. It fails while
// the node is down.
func (c *Cluster) SampleUsage(ctx context.Context, node *Node) (Usage, error) {
	if c.IsAttached() {
		ctx, cancel := context.WithTimeout(ctx, probeTimeout)
		defer cancel()
		values, err := node.readMetrics(ctx, "process_cpu_seconds_total", "process_resident_memory_bytes")
		if err != nil {
			return Usage{}, err
		}
		return Usage{CPUSeconds: values[0], RSSBytes: uint64(values[1])}, nil
	}
	running := node.getProcess()
	if running == nil {
		return Usage{}, fmt.Errorf("%s is not running", node.Name)
	}
	status, err := readProcessStatus(running.command.Process.Pid)
	if err == nil {
		status.CPUWaitSeconds = readCPUWait(running.command.Process.Pid).Seconds()
		node.mutex.Lock()
		defer node.mutex.Unlock()
		node.cpuSeconds = append(node.cpuSeconds[max(0, len(node.cpuSeconds)+1-loadSampleCount):], status.CPUSeconds)
	}
	return status.Usage, err
}

// CountTracerPanics returns the panics that node, a collector, has contained since it started.
func (n *Node) CountTracerPanics(ctx context.Context) (int, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	values, err := n.readMetrics(ctx, "hoptrace_collector_tracer_panics_total")
	if err != nil {
		return 0, err
	}
	return int(values[0]), nil
}

// SampleBucketUsage returns the usage of the S3-compatible server, if the lab runs one.
func (c *Cluster) SampleBucketUsage() (usage Usage, found bool) {
	if c.bucket == nil {
		return Usage{}, false
	}
	status, err := readProcessStatus(c.bucket.Process.Pid)
	return status.Usage, err == nil
}

// getLoad returns the CPU seconds that the node used during its latest samples.
func (n *Node) getLoad() float64 {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	var load float64
	for index := 1; index < len(n.cpuSeconds); index++ {
		load += max(0, n.cpuSeconds[index]-n.cpuSeconds[index-1])
	}
	return load
}

// readMetrics returns the values of the metrics with names, which have no labels.
func (n *Node) readMetrics(ctx context.Context, names ...string) ([]float64, error) {
	body, err := n.fetch(ctx, "/metrics")
	if err != nil {
		return nil, err
	}
	values := make([]float64, len(names))
	for index, name := range names {
		_, rest, _ := strings.Cut(body, "\n"+name+" ")
		text, _, _ := strings.Cut(rest, "\n")
		if values[index], err = strconv.ParseFloat(text, 64); err != nil {
			return nil, fmt.Errorf("metric %s of %s: %w", name, n.Name, err)
		}
	}
	return values, nil
}

func (n *Node) checkReady(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	_, err := n.fetch(ctx, "/readyz")
	return err
}

// probeClient uses no proxy from the environment.
var probeClient = &http.Client{Transport: &http.Transport{}}

// fetch returns the body of path on the node's metrics address, or an error unless the status is 200.
func (n *Node) fetch(ctx context.Context, path string) (string, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+n.MetricsAddress()+path, nil)
	if err != nil {
		return "", err
	}
	response, err := probeClient.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s of %s returned %s: %s", path, n.Name, response.Status, bytes.TrimSpace(body))
	}
	return string(body), err
}
