package ovn

import (
	"context"
	"encoding/json"
	"fmt"
)

// interfaceName is a row of the table Interface, of which only the name is read.
type interfaceName struct {
	Name string `json:"name"`
}

func (interfaceName) getTable() string { return switchInterface{}.getTable() }

// ListPolicedInterfaces returns the names of the interfaces of Open vSwitch that have an ingress rate limit. A name can repeat.
func (h *Host) ListPolicedInterfaces(ctx context.Context) (names []string, err error) {
	c, err := h.dialSwitchDatabase(ctx)
	if err != nil {
		return nil, err
	}
	defer c.close()
	for _, column := range []string{"ingress_policing_rate", "ingress_policing_kpkts_rate"} {
		interfaces, err := selectRows[interfaceName](c, switchDatabase, condition{encode(column), encode(">"), encode(0)})
		if err != nil {
			return nil, err
		}
		for _, listed := range interfaces {
			names = append(names, listed.Name)
		}
	}
	return names, nil
}

// RequestReconfiguration makes ovs-vswitchd apply its unchanged configuration again. It increments next_cfg, as ovs-vsctl does.
func (h *Host) RequestReconfiguration(ctx context.Context) error {
	c, err := h.dialSwitchDatabase(ctx)
	if err != nil {
		return err
	}
	defer c.close()
	const increment = `{"op": "mutate", "table": "Open_vSwitch", "where": [], "mutations": [["next_cfg", "+=", 1]]}`
	results, err := call[[]struct{ Error, Details string }](c, "transact", encode(switchDatabase), json.RawMessage(increment))
	if err == nil && (len(results) != 1 || results[0].Error != "") {
		return fmt.Errorf("increment next_cfg of %s: the results are %.300s", switchDatabase, encode(results))
	}
	return err
}
