package nftrace

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"
)

// These are NFTA_FLOWTABLE_TABLE, NFTA_FLOWTABLE_NAME, NFTA_FLOWTABLE_FLAGS and NFT_FLOWTABLE_HW_OFFLOAD.
const (
	flowtableTableAttribute, flowtableNameAttribute, flowtableFlagsAttribute = 1, 2, 7
	flowtableOffloadFlag                                                     = 1
)

// FindOffloadedFlowtable returns the family, the table and the name of a flowtable with hardware offload, or "".
func FindOffloadedFlowtable() (description string, err error) {
	err = queryRuleset(unix.NFT_MSG_GETFLOWTABLE, unix.NLM_F_DUMP, func(family byte, attributes map[uint16][]byte) {
		if decodeNumber(attributes[flowtableFlagsAttribute])&flowtableOffloadFlag != 0 {
			description = fmt.Sprintf("%s %s %s", familyNames[family],
				unix.ByteSliceToString(attributes[flowtableTableAttribute]), unix.ByteSliceToString(attributes[flowtableNameAttribute]))
		}
	})
	if err != nil && !isUnsupported(err) {
		return "", fmt.Errorf("list the flowtables of nftables: %w", err)
	}
	return description, nil
}

// isUnsupported reports whether err, which is that of queryRuleset, means that the kernel has no nftables.
func isUnsupported(err error) bool {
	return errors.Is(err, unix.EPROTONOSUPPORT) || errors.Is(err, unix.EINVAL)
}
