package layout

import (
	"encoding/binary"
	"hash/crc64"
)

// crcTables has at index N the remainder of each byte that N further bytes follow.
var crcTables = buildCRCTables()

func buildCRCTables() *[8]crc64.Table {
	tables := &[8]crc64.Table{*crc64.MakeTable(crc64.ECMA)}
	for index := 1; index < len(tables); index++ {
		for value, remainder := range &tables[index-1] {
			tables[index][value] = tables[0][byte(remainder)] ^ remainder>>8
		}
	}
	return tables
}

// updateCRC is crc64.Update for the polynomial crc64.ECMA. That function has a frame of 16 KiB, which makes the runtime
// copy the stack of each request that reads a value. See journal/controller-heap.md.
func updateCRC(crc uint64, data []byte) uint64 {
	t := crcTables
	for crc = ^crc; len(data) >= 8; data = data[8:] {
		crc ^= binary.LittleEndian.Uint64(data)
		crc = t[7][byte(crc)] ^ t[6][byte(crc>>8)] ^ t[5][byte(crc>>16)] ^ t[4][byte(crc>>24)] ^
			t[3][byte(crc>>32)] ^ t[2][byte(crc>>40)] ^ t[1][byte(crc>>48)] ^ t[0][byte(crc>>56)]
	}
	for _, value := range data {
		crc = t[0][byte(crc)^value] ^ crc>>8
	}
	return ^crc
}
