package ovn

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"
)

// serverDatabase describes the databases of a server; see ovsdb-server(5).
const serverDatabase = "_Server"

// statusTimeouts has, for each pass over the addresses, the time in which a server must report its status. A busy server
// is waited for only if no other is usable.
var statusTimeouts = []time.Duration{5 * time.Second, 2 * replyTimeout}

// databaseStatus is a row of serverDatabase. Only a clustered database has a ClusterID and an Index.
type databaseStatus struct {
	Name        string    `json:"name"`
	IsConnected bool      `json:"connected"`
	ClusterID   set[uuid] `json:"cid"`
	Index       set[int]  `json:"index"`
}

func (databaseStatus) getTable() string { return "Database" }

// ClusterPosition is the latest entry of a clustered database's log that has been read. It is not safe for concurrent use.
type ClusterPosition struct {
	clusterID uuid
	index     int
}

// acceptStatus returns an error if the server that reports status may have stale data. It advances p, which may be nil.
func (p *ClusterPosition) acceptStatus(status databaseStatus) error {
	current := ClusterPosition{status.ClusterID.getFirst(), status.Index.getFirst()}
	switch {
	case !status.IsConnected:
		return errors.New("the server is not connected to its cluster")
	case p == nil:
	case current.clusterID == p.clusterID && current.index < p.index:
		return fmt.Errorf("the server's log index is %d, expected at least %d, which has been read", current.index, p.index)
	default:
		*p = current
	}
	return nil
}

// shuffleAddresses orders addresses, which are as in Remote, by a hash with chassisName. The hosts of a fleet thus spread
// over the servers, and each keeps to one while that is usable, so that it reads no older data than before.
func shuffleAddresses(addresses, chassisName string) string {
	hashAddress := func(address string) []byte {
		digest := sha256.Sum256([]byte(chassisName + "," + address))
		return digest[:]
	}
	shuffled := strings.Split(addresses, ",")
	slices.SortFunc(shuffled, func(a, b string) int { return bytes.Compare(hashAddress(a), hashAddress(b)) })
	return strings.Join(shuffled, ",")
}

// dialDatabase connects to the first of Addresses whose server answers and has a current copy of database.
func (r *Remote) dialDatabase(ctx context.Context, database string) (*connection, error) {
	var failures error
	addresses := strings.Split(r.Addresses, ",")
	for _, timeout := range statusTimeouts {
		var silentAddresses []string
		for _, address := range addresses {
			server := *r
			server.Addresses = strings.TrimSpace(address)
			c, err := server.dial(ctx)
			if err == nil {
				if err = r.checkServer(c, database, timeout); err == nil {
					return c, nil
				}
				if c.close(); errors.Is(err, os.ErrDeadlineExceeded) {
					silentAddresses = append(silentAddresses, address)
				}
			}
			failures = errors.Join(failures, fmt.Errorf("%s: %w", server.Addresses, err))
		}
		addresses = silentAddresses
	}
	return nil, failures
}

// checkServer closes c if its server does not answer within timeout.
func (r *Remote) checkServer(c *connection, database string, timeout time.Duration) error {
	timer := time.AfterFunc(timeout, c.close)
	statuses, err := selectRows[databaseStatus](c, serverDatabase, whereEqual("name", encode(database)))
	switch {
	case !timer.Stop():
		return fmt.Errorf("no answer within %s: %w", timeout, os.ErrDeadlineExceeded)
	case err != nil:
		return err
	case len(statuses) == 0:
		return fmt.Errorf("the server has no database %s", database)
	}
	return r.Position.acceptStatus(statuses[0])
}
