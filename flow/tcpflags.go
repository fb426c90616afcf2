package flow

// TCPFlagNames holds the name of bit i of a TCP header's flags at index i.
var TCPFlagNames = []string{"fin", "syn", "rst", "psh", "ack", "urg", "ece", "cwr"}
