package echo_test

import (
	"context"
	"fmt"
	"net/netip"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/datapath/agentprocess/echo"
	"github.com/curiocloud/hoptrace/internal/lab/realnet/netns"
	"github.com/curiocloud/hoptrace/internal/lab/realnet/switchtest"
)

const replyTimeout = 30 * time.Second

type reply struct {
	agent.Echo
	responderID string
}

// pair is a sender on a bridge with the hosts of gw-1 and gw-2. Neither has the shared address yet.
type pair struct {
	t             *testing.T
	sender        *echo.Sender
	hosts         []*netns.Namespace
	sharedAddress string
	replies       chan reply
	sendTime      time.Duration
}

func createHost(t *testing.T) *netns.Namespace {
	host := switchtest.CreateNamespace(t)
	switchtest.RequireSuccess(t, host.SetParameter("ipv6/conf/default/disable_ipv6", "0"))
	return host
}

// newPair takes the format of the addresses, with a verb for the host's number, and what follows them in `ip address add`.
func newPair(t *testing.T, addressFormat, suffix string) *pair {
	if err := netns.CheckRequirements(); err != nil {
		t.Skipf("cannot create network namespaces: %v", err)
	}
	getAddress := func(number int) netip.Addr { return netip.MustParseAddr(fmt.Sprintf(addressFormat, number)) }
	p, own := &pair{t: t, sharedAddress: getAddress(9).String() + suffix, replies: make(chan reply, 1024)}, createHost(t)
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	run := func(task func(context.Context) error) {
		group.Go(func() {
			if err := task(t.Context()); t.Context().Err() == nil {
				t.Error(err)
			}
		})
	}
	switchtest.RequireSuccess(t, own.RunIP("link add br0 up type bridge", "address add "+getAddress(8).String()+suffix+" dev br0"))
	var members []echo.Member
	for number := 1; number <= 2; number++ {
		host, name := createHost(t), fmt.Sprint("gw-", number)
		switchtest.RequireSuccess(t, own.Connect(name, host, "eth0", 1500), own.RunIP("link set "+name+" master br0"),
			host.RunIP("address add "+getAddress(number).String()+suffix+" dev eth0"), host.Do(func() error {
				responder, err := echo.Listen(t.Context(), getAddress(9), name)
				if err == nil {
					run(responder.Run)
				}
				return err
			}))
		p.hosts, members = append(p.hosts, host), append(members, echo.Member{SwitchID: name, SharedAddress: getAddress(9), OwnAddress: getAddress(number)})
	}
	switchtest.RequireSuccess(t, own.Do(func() (err error) {
		p.sender, err = echo.NewSender(members)
		return err
	}))
	run(func(ctx context.Context) error {
		return p.sender.Run(ctx, func(sent agent.Echo, responderID string) { p.replies <- reply{sent, responderID} })
	})
	return p
}

// ask sends echoes for the switches, of which a name with * stands for its shared address. It returns the responders once the
// last has answered three rounds.
func (p *pair) ask(names ...string) map[string]string {
	p.sendTime++
	responders, answerCount, timeout := map[string]string{}, 0, time.After(replyTimeout)
	for answerCount < 3 {
		for _, name := range names {
			p.sender.SendEcho(agent.Echo{SwitchID: strings.TrimSuffix(name, "*"), IsShared: strings.HasSuffix(name, "*"), SendTime: p.sendTime})
		}
		for interval, isWaiting := time.After(20*time.Millisecond), true; isWaiting; {
			select {
			case received := <-p.replies:
				name := received.SwitchID + map[bool]string{true: "*"}[received.IsShared]
				if received.SendTime == p.sendTime {
					responders[name] = received.responderID
					answerCount += map[bool]int{true: 1}[name == names[len(names)-1]]
				}
			case <-interval:
				isWaiting = false
			case <-timeout:
				p.t.Fatalf("the responders are %v after %s, expected one for %s", responders, replyTimeout, names[len(names)-1])
			}
		}
	}
	return responders
}

func (p *pair) expect(expected string, names ...string) {
	p.t.Helper()
	if actual := fmt.Sprint(p.ask(names...)); actual != expected {
		p.t.Errorf("the responders are %s, expected %s", actual, expected)
	}
}

func TestEchoesFindTheHolderAndTheHostsThatRun(t *testing.T) {
	for _, family := range []struct{ addressFormat, suffix, ignoreParameter string }{
		{"192.0.2.%d", "/24", "ipv4/icmp_echo_ignore_all"}, {"fd00::%d", "/64 nodad", "ipv6/icmp/echo_ignore_all"},
	} {
		p := newPair(t, family.addressFormat, family.suffix)
		switchtest.RequireSuccess(t, p.hosts[1].RunIP("address add "+p.sharedAddress+" dev eth0"))
		p.ask("gw-1")
		p.expect("map[gw-1:gw-1 gw-1*:gw-2]", "gw-1", "gw-1*")

		// Without ICMP at the holder, the silence of another member says nothing.
		switchtest.RequireSuccess(t, p.hosts[1].SetParameter(family.ignoreParameter, "1"))
		p.expect("map[gw-1:gw-1]", "gw-1*", "gw-1")

		switchtest.RequireSuccess(t, p.hosts[1].SetParameter(family.ignoreParameter, "0"), p.hosts[0].RunIP("link set eth0 down"))
		p.expect("map[gw-1*:gw-2]", "gw-1", "gw-1*")
		if p.sender.SendEcho(agent.Echo{SwitchID: "unlisted"}) {
			t.Error("an echo to a switch without an address counts as sent")
		}
	}
}
