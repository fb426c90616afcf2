package evidence

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestPacketsShareANumberOnlyWithTheirShape(t *testing.T) {
	for seed := range uint64(200) {
		random, table := rand.New(rand.NewPCG(seed, 0)), packetTable{}
		shapeCount := 1 + random.IntN(2*maxRecentShapeCount)
		for range 100 {
			shape := uint16(random.IntN(shapeCount))
			table.packets = append(table.packets, slices.Repeat([]record{
				{time: random.Int64(), epochIndex: shape & 1, eventIndex: shape >> 1 & 1, flowIndex: shape >> 2 & 1},
			}, 1+int(shape>>3)))
		}
		table.numberShapes()
		for packetID, shape := range table.shapes {
			own, example := table.packets[packetID], table.packets[shape]
			if len(own) != len(example) || own[0].epochIndex != example[0].epochIndex || own[0].eventIndex != example[0].eventIndex || own[0].flowIndex != example[0].flowIndex {
				t.Fatalf("seed %d: packet %d has the records %v and the number of %v", seed, packetID, own, example)
			}
		}
		numberCount := len(slices.Compact(slices.Sorted(slices.Values(table.shapes))))
		if shapeCount <= maxRecentShapeCount && numberCount > shapeCount {
			t.Errorf("seed %d: %d shapes have %d numbers, expected one each", seed, shapeCount, numberCount)
		}
	}
}
