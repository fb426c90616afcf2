package ovn

import "testing"

func TestMeterOfALogDoesNotLimitThePacket(t *testing.T) {
	const log, meteredLog = "    controller(userdata=00.00.00.07)\n", "    controller(userdata=00.00.00.07,meter_id=1)\n"
	const meter, output = "    meter:2\n", "    output:3\n"
	for actions, expected := range map[string]Meters{
		log + output:                {},
		meteredLog + output:         {LimitsCopy: true},
		log + meter + output:        {LimitsOutput: true},
		meteredLog + meter + output: {LimitsCopy: true, LimitsOutput: true},
		meteredLog + meter:          {LimitsCopy: true},
	} {
		if actual := parseMeters("Flow: udp\n" + actions + "\nDatapath actions: userspace(pid=1)\n"); actual != expected {
			t.Errorf("the actions %q give %+v, expected %+v", actions, actual, expected)
		}
	}
}
