package verdict

import (
	"math/rand/v2"
	"testing"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// countPatterns returns in how many of sampleCount samples of packetCount packets the loss follows an interface, and a source port. A bond of
// two members hashes the ports, which choosePort numbers from 0.
func countPatterns(sampleCount uint64, packetCount int, choosePort func(random *rand.Rand, index int) int, isLost func(random *rand.Rand, index, port, member int) bool) (interfaceCount, portCount int) {
	for seed := range sampleCount {
		random := rand.New(rand.NewPCG(seed, 0))
		packets, members := make([]sentPacket, packetCount), random.Uint64()
		for index := range packets {
			port := choosePort(random, index)
			member := int(members >> (port % 64) & 1)
			packets[index] = sentPacket{&pb.OuterHeader{SourcePort: uint32(50000 + port), InterfaceName: []string{"eth0", "eth1"}[member]}, isLost(random, index, port, member)}
		}
		switch followsInterface, followsSourcePort := findLossPattern(packets); {
		case followsInterface:
			interfaceCount++
		case followsSourcePort:
			portCount++
		}
	}
	return interfaceCount, portCount
}

func chooseAmong(portCount int) func(*rand.Rand, int) int {
	return func(random *rand.Rand, _ int) int { return random.IntN(portCount) }
}

func TestLossThatIgnoresThePathFollowsNothing(t *testing.T) {
	for trafficName, choosePort := range map[string]func(*rand.Rand, int) int{
		"1 connection": chooseAmong(1), "2 connections": chooseAmong(2), "16 connections": chooseAmong(16), "100 connections": chooseAmong(100),
		"one busy connection":      func(random *rand.Rand, _ int) int { return max(0, random.IntN(40)-30) },
		"one sparse connection":    func(random *rand.Rand, _ int) int { return random.IntN(25) / 24 },
		"consecutive connections":  func(_ *rand.Rand, index int) int { return index / 10 },
		"connections of 2 packets": func(_ *rand.Rand, index int) int { return index / 2 },
	} {
		for faultName, isLost := range map[string]func(*rand.Rand, int, int, int) bool{
			"3%":                func(random *rand.Rand, _, _, _ int) bool { return random.IntN(100) < 3 },
			"50%":               func(random *rand.Rand, _, _, _ int) bool { return random.IntN(2) == 0 },
			"one outage":        func(_ *rand.Rand, index, _, _ int) bool { return index >= 20 && index < 40 },
			"recurring outages": func(_ *rand.Rand, index, _, _ int) bool { return index%20 < 6 },
		} {
			for packetCount, sampleCount := range map[int]uint64{66: 1000, 1500: 30} {
				if interfaceCount, portCount := countPatterns(sampleCount, packetCount, choosePort, isLost); interfaceCount+portCount > 2 {
					t.Errorf("%s, loss of %s, %d packets: %d of %d samples follow an interface and %d a port, expected at most 2",
						trafficName, faultName, packetCount, interfaceCount, sampleCount, portCount)
				}
			}
		}
	}
}

func TestLossFollowsItsMemberOrItsPorts(t *testing.T) {
	isOnMember := func(_ *rand.Rand, _, _, member int) bool { return member == 1 }
	for name, test := range map[string]struct {
		packetCount, portCount                            int
		isLost                                            func(random *rand.Rand, index, port, member int) bool
		minInterfaceCount, maxInterfaceCount, minAnyCount int
	}{
		"dead member":                  {200, 32, isOnMember, 990, 1000, 990},
		"dead member, few connections": {66, 6, isOnMember, 0, 0, 950},
		"member that loses 30%":        {200, 32, func(random *rand.Rand, _, _, member int) bool { return member == 1 && random.IntN(10) < 3 }, 700, 1000, 700},
		"dead path behind the bond":    {66, 16, func(_ *rand.Rand, _, port, _ int) bool { return port%4 == 0 }, 0, 2, 990},
		"three dead paths of four":     {66, 16, func(_ *rand.Rand, _, port, _ int) bool { return port%4 != 0 }, 0, 2, 950},
	} {
		interfaceCount, portCount := countPatterns(1000, test.packetCount, chooseAmong(test.portCount), test.isLost)
		t.Logf("%s: %d follow an interface and %d a port", name, interfaceCount, portCount)
		if interfaceCount < test.minInterfaceCount || interfaceCount > test.maxInterfaceCount || interfaceCount+portCount < test.minAnyCount {
			t.Errorf("%s: expected %d to %d samples with an interface, and %d with a pattern", name, test.minInterfaceCount, test.maxInterfaceCount, test.minAnyCount)
		}
	}
}
