package ovn

import "slices"

// maxUnaddressedFlowCount bounds the flows from the destination lookup of a logical switch to the drop of a frame for no port.
const maxUnaddressedFlowCount = 16

// isUnaddressed reports whether matched, the flows of a dropped frame, end in a logical switch that had no local port for its
// destination, or at a router that did not admit it. A standby gateway chassis treats the frames for its router so.
func isUnaddressed(matched []matchedFlow, lookUp func(matchedFlow) (logicalFlow, error)) (bool, error) {
	for _, current := range slices.Backward(matched[max(0, len(matched)-maxUnaddressedFlowCount):]) {
		found, err := lookUp(current)
		switch stage := found.getStage(); {
		case err != nil:
			return false, err
		case stage == "ls_in_l2_unknown":
			// A known destination passes this stage with the priority 0.
			return found.Priority > 0, nil
		case stage == "lr_in_admission":
			return true, nil
		case stage != "":
			return false, nil
		}
	}
	return false, nil
}
