package ovn

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

const (
	// aclIDLength is the number of digits of a UUID that OVN's programs print and accept.
	aclIDLength = 8
	// aclIDLifetime is how long a result is reused. The replacement of an ACL by an equal one changes no flow.
	aclIDLifetime = time.Second
	// A lookup fails after northboundTimeout, and none is then tried for northboundRetryDelay. The records of a denial wait for it.
	northboundTimeout, northboundRetryDelay = 4 * time.Second, time.Minute
)

// aclContent is what a logical flow shows of its ACL.
type aclContent struct {
	direction, match, action string
	priority                 int
}

// aclKey is an ACL of the logical switch whose tunnel key is datapathKey, in hexadecimal.
type aclKey struct {
	aclContent
	datapathKey string
}

// aclFinder reads the IDs of ACLs from the northbound database. The stage-hint of a logical flow was rejected: northd
// writes it only when it creates the flow, which it keeps for an equal ACL, also of another logical switch.
type aclFinder struct {
	acls                  map[aclKey]acl
	expiryTime, retryTime time.Time
	failure               error
}

// findACL returns the zero acl unless northbound has addresses, and exactly one ACL has key.
func (f *aclFinder) findACL(ctx context.Context, state *localState, northbound *Remote, key aclKey) (acl, error) {
	if time.Now().Before(f.retryTime) {
		return acl{}, f.failure
	}
	if time.Now().After(f.expiryTime) {
		f.acls, f.expiryTime = map[aclKey]acl{}, time.Now().Add(aclIDLifetime)
	}
	if cached, found := f.acls[key]; found {
		return cached, nil
	}
	ctx, cancel := context.WithTimeout(ctx, northboundTimeout)
	defer cancel()
	switchID, err := readLogicalSwitchID(ctx, state, key.datapathKey)
	var acls []acl
	if err == nil && switchID != "" {
		acls, err = askAnyServer(ctx, northbound, func(c *connection) ([]acl, error) { return listACLs(c, switchID, key.aclContent) })
	}
	if err != nil {
		f.failure, f.retryTime = fmt.Errorf("look up an ACL at %s: %w", northbound.Addresses, err), time.Now().Add(northboundRetryDelay)
		return acl{}, f.failure
	}
	if f.acls[key] = (acl{}); len(acls) == 1 {
		f.acls[key] = acls[0]
	}
	return f.acls[key], nil
}

// readLogicalSwitchID returns "" if no logical switch has datapathKey.
func readLogicalSwitchID(ctx context.Context, state *localState, datapathKey string) (uuid, error) {
	c, err := state.dialSouthbound(ctx)
	if err != nil {
		return "", err
	}
	defer c.close()
	datapaths, err := selectDatapath[datapathBinding](c, datapathKey)
	if len(datapaths) == 0 {
		return "", err
	}
	return uuid(datapaths[0].ExternalIDs["logical-switch"]), nil
}

// askAnyServer calls query for all servers concurrently, so that a paused one does not use up northboundTimeout, and returns the first result.
func askAnyServer[Answer any](ctx context.Context, northbound *Remote, query func(*connection) (Answer, error)) (Answer, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		answer Answer
		err    error
	}
	addresses := strings.Split(northbound.Addresses, ",")
	results := make(chan result, len(addresses))
	for _, address := range addresses {
		server := *northbound
		server.Addresses, server.Position = address, nil
		go func() {
			c, err := server.dialDatabase(ctx, northboundDatabase)
			if err != nil {
				results <- result{err: err}
				return
			}
			defer c.close()
			answer, err := query(c)
			results <- result{answer, err}
		}()
	}
	var failures error
	for range addresses {
		received := <-results
		if received.err == nil {
			return received.answer, nil
		}
		failures = errors.Join(failures, received.err)
	}
	return *new(Answer), errors.Join(ctx.Err(), failures)
}

// listACLs returns the ACLs with content that the logical switch has, or else those of the port groups of its ports.
func listACLs(c *connection, switchID uuid, content aclContent) (acls []acl, err error) {
	switches, err := selectByID[logicalSwitch](c, northboundDatabase, switchID)
	if len(switches) == 0 {
		return nil, err
	}
	candidates, err := selectRows[acl](c, northboundDatabase, whereEqual("direction", encode(content.direction)), whereEqual("priority", encode(content.priority)),
		whereEqual("match", encode(content.match)), whereEqual("action", encode(content.action)))
	for _, candidate := range candidates {
		if slices.Contains(switches[0].ACLs, candidate.UUID) {
			acls = append(acls, candidate)
		}
	}
	if err != nil || len(acls) > 0 {
		return acls, err
	}
	isSwitchPort := map[uuid]bool{}
	for _, port := range switches[0].Ports {
		isSwitchPort[port] = true
	}
	for _, candidate := range candidates {
		groups, err := selectRows[portGroup](c, northboundDatabase, whereIncludes("acls", candidate.UUID.encode()))
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(groups, func(group portGroup) bool {
			return slices.ContainsFunc(group.Ports, func(port uuid) bool { return isSwitchPort[port] })
		}) {
			acls = append(acls, candidate)
		}
	}
	return acls, nil
}
