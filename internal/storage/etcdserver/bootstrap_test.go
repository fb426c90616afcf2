package etcdserver

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"
)

func TestEmptyFoundersServeNothingWhileTheAddedMemberIsDown(t *testing.T) {
	cluster, founders := startTestCluster(t, 2)
	added := cluster.addMember(founders[0])
	cluster.writeKeys(added, 10)
	crashMembers(cluster.members...)
	for _, founder := range founders {
		founder.eraseDisk()
		founder.launch()
	}
	founders[0].expectWaiting("hoptrace cluster init")
	added.launch()
	founders[0].expectWaiting("1 of the required 2")
	founders[0].vouch()
	waitUntilReady(cluster.members...)
	cluster.expectAllKeys(cluster.members...)
}

func TestEmptyFounderServesNothingWhileTheAddedMemberIsDown(t *testing.T) {
	cluster, members := startTestCluster(t, 1)
	founder := members[0]
	added := cluster.addMember(founder)
	cluster.writeKeys(founder, 10)
	crashMembers(cluster.members...)
	founder.eraseDisk()
	founder.launch()
	founder.expectWaiting("missing: [c1]")
	added.launch()
	waitUntilReady(cluster.members...)
	cluster.expectAllKeys(cluster.members...)
}

func TestControllerThatFormsAClusterByItselfAddsNoMember(t *testing.T) {
	cluster := newTestCluster(t, 1)
	founder := cluster.members[0]
	startMembers(founder)
	address := cluster.defineMember().config.PeerListenAddress
	err := founder.server.AddMember(t.Context(), "c1", address)
	expectedFlag := "--initial-cluster c0=" + founder.config.PeerListenAddress + ",c1=" + address
	if !errors.Is(err, ErrInvalidChange) || !strings.Contains(err.Error(), expectedFlag) {
		t.Errorf("AddMember returned %v, expected ErrInvalidChange with %q", err, expectedFlag)
	}
}

func TestInitializationKeepsAnExistingCluster(t *testing.T) {
	cluster := newTestCluster(t, 3)
	for _, member := range cluster.members {
		member.launch()
	}
	target := cluster.members[0]
	if !target.initializeCluster() {
		t.Error("the first request reported an existing cluster, expected a new one")
	}
	waitUntilReady(cluster.members...)
	cluster.writeKeys(target, 10)
	if target.initializeCluster() {
		t.Error("the second request reported a new cluster, expected an existing one")
	}
	target.stop()
	target.eraseDisk()
	target.launch()
	if target.initializeCluster() {
		t.Error("the request at an empty member reported a new cluster, expected an existing one")
	}
	cluster.expectAllKeys(cluster.members...)
}

func TestFailedInitializationHasNoLaterEffect(t *testing.T) {
	members := newTestCluster(t, 2).members
	members[0].launch()
	ctx, cancel := context.WithTimeout(t.Context(), bootstrapHoldTime+2*time.Second)
	defer cancel()
	if _, err := InitializeCluster(ctx, members[0].config.Credentials, members[0].config.PeerListenAddress); err == nil || !strings.Contains(err.Error(), "missing: [c1]") {
		t.Errorf("InitializeCluster returned %v, expected an error that names c1", err)
	}
	members[1].launch()
	members[0].expectWaiting("hoptrace cluster init")
}
