package daemon_test

import (
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

func TestCollectorsAreUnknownUnderTheSpaceAlarm(t *testing.T) {
	t.Parallel()
	const unknownNotice, absentNotice = "cannot tell which collectors run", "No collector is running"
	cluster := newTestCluster(t)
	controller := cluster.defineController()
	etcd := cluster.startExternalEtcd(controller.host, "ca/ca.pem").Server
	setAlarm := func(action etcdserverpb.AlarmRequest_AlarmAction) {
		_, err := etcd.Alarm(t.Context(), &etcdserverpb.AlarmRequest{Action: action, MemberID: uint64(etcd.MemberID()), Alarm: etcdserverpb.AlarmType_NOSPACE})
		testrequire.NoError(t, err)
	}
	waitForStatus := func(expected, unexpected, expectedGauge string) {
		testrequire.WaitUntil(t, testTimeout, "the status has "+expected+", and not "+unexpected, func() bool {
			status := cluster.run("status")
			return strings.Contains(status, expected) && !strings.Contains(status, unexpected) &&
				strings.Contains(controller.getMonitoringPage("/metrics"), "\nhoptrace_controller_live_collectors "+expectedGauge+"\n")
		})
	}
	controller.launch(controller.listExternalEtcdArguments()...)
	waitUntilReady(controller)
	setAlarm(etcdserverpb.AlarmRequest_ACTIVATE)
	waitForStatus(unknownNotice, absentNotice, "NaN")
	setAlarm(etcdserverpb.AlarmRequest_DEACTIVATE)
	waitForStatus(absentNotice, unknownNotice, "0")
}
