package flowtext

import "regexp"

// connectionLog matches the messages of a Cisco ASA that give the outer end first, whichever end opened the connection.
var connectionLog = regexp.MustCompile(`\b(built outbound|teardown) (?:tcp|udp|sctp) connection \d+ for `)

// orientConnection makes the initiator the source of result if line is such a message, or adds a notice if it does not name one.
func orientConnection(result *Result, line string) {
	switch match, selector := connectionLog.FindStringSubmatch(line), &result.Selector; {
	case match == nil:
	case match[1] == "teardown":
		result.Notices = append(result.Notices, "A teardown message does not say which end opened the connection. The flow is read as "+selector.String()+".")
	default:
		*selector = reverseSelector(*selector)
	}
}
