package ovn

import (
	"slices"
	"strings"
)

// listBridgeInterfaces returns the interfaces of the bridge with name.
func (s *localState) listBridgeInterfaces(name string) (interfaces []switchInterface) {
	var portIDs, interfaceIDs []uuid
	for _, listed := range s.bridges {
		if listed.Name == name {
			portIDs = listed.Ports
		}
	}
	for _, port := range s.ports {
		if slices.Contains(portIDs, port.UUID) {
			interfaceIDs = append(interfaceIDs, port.Interfaces...)
		}
	}
	for _, listed := range s.interfaces {
		if slices.Contains(interfaceIDs, listed.UUID) {
			interfaces = append(interfaces, listed)
		}
	}
	return interfaces
}

// mapProviderInterfaces returns the bridge of each interface that connects a bridge of ovn-bridge-mappings to the outside.
func (s *localState) mapProviderInterfaces() map[string]string {
	bridgeNames := map[string]string{}
	for mapping := range strings.SplitSeq(s.bridgeMappings, ",") {
		_, bridgeName, _ := strings.Cut(strings.TrimSpace(mapping), ":")
		for _, listed := range s.listBridgeInterfaces(bridgeName) {
			if listed.Type == "" || listed.Type == "system" {
				bridgeNames[listed.Name] = bridgeName
			}
		}
	}
	return bridgeNames
}
