package pki

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"strings"
	"time"
)

// A join token is joinTokenPrefix and the base64 of its issue time and expiry, in Unix microseconds, and of an HMAC of
// those and the switch's ID. Every controller can verify it, and none stores it.
const (
	joinTokenPrefix = "hoptrace_join_"
	joinTimesBytes  = 16
)

// BindTokens makes e create and accept only the join tokens of the cluster that the restore with restoreID has formed. 0 selects
// those of every cluster with the same authority. It must be called before e is shared.
func (e *Enroller) BindTokens(restoreID uint64) {
	if restoreID != 0 {
		key := sha256.Sum256(binary.BigEndian.AppendUint64(e.tokenKey, restoreID))
		e.tokenKey = key[:]
	}
}

// CreateJoinToken returns a token with which switchID can get a certificate until expiry.
func (e *Enroller) CreateJoinToken(switchID string, expiry time.Time) string {
	times := binary.BigEndian.AppendUint64(nil, uint64(time.Now().UnixMicro()))
	times = binary.BigEndian.AppendUint64(times, uint64(expiry.UnixMicro()))
	return joinTokenPrefix + base64.RawURLEncoding.EncodeToString(append(times, e.computeJoinMAC(times, switchID)...))
}

func (e *Enroller) computeJoinMAC(times []byte, switchID string) []byte {
	mac := hmac.New(sha256.New, e.tokenKey)
	mac.Write(times)
	mac.Write([]byte(switchID))
	return mac.Sum(nil)
}

func (e *Enroller) verifyJoinToken(switchID, token string) (issueTime time.Time, err error) {
	content, err := base64.RawURLEncoding.DecodeString(strings.TrimPrefix(token, joinTokenPrefix))
	if err != nil || len(content) < joinTimesBytes || !hmac.Equal(content[joinTimesBytes:], e.computeJoinMAC(content[:joinTimesBytes], switchID)) {
		return time.Time{}, fmt.Errorf("the join token is not valid for switch %.80q", switchID)
	}
	if expiry := time.UnixMicro(int64(binary.BigEndian.Uint64(content[8:]))); !time.Now().Before(expiry) {
		return time.Time{}, fmt.Errorf("the join token of switch %q expired at %s", switchID, expiry.UTC().Format(time.RFC3339))
	}
	return time.UnixMicro(int64(binary.BigEndian.Uint64(content))), nil
}
