package bpf

import (
	"fmt"
	"reflect"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
)

// Memory is a variable whose layout is that of a Go type. If that is an unsigned integer, the embedded Value loads it.
type Memory struct {
	Value
	pointer Value
	offset  int
	layout  reflect.Type
}

func newMemory(pointer Value, offset int, layout reflect.Type) Memory {
	m := Memory{pointer: pointer, offset: offset, layout: layout}
	m.Value = Value{evaluate: func(registers []asm.Register) asm.Instructions {
		base, instructions := pointer.locate(registers)
		return append(instructions, asm.LoadMem(registers[0], base, int16(offset), m.getAccessSize()))
	}}
	return m
}

// At returns the Layout that lies offset bytes after pointer.
func At[Layout any](pointer Operand, offset int) Memory {
	return newMemory(pointer.getValue(), offset, reflect.TypeFor[Layout]())
}

// As returns the Layout that lies offset bytes after the start of m.
func As[Layout any](m Memory, offset int) Memory { return At[Layout](m.pointer, m.offset+offset) }

// Global returns the value of table, which is an array with one element.
func Global[Layout any](table *ebpf.Map) Memory {
	return At[Layout](Value{evaluate: func(registers []asm.Register) asm.Instructions {
		return asm.Instructions{asm.LoadMapValue(registers[0], table.FD(), 0)}
	}}, 0)
}

func (m Memory) getAccessSize() asm.Size {
	if kind := m.layout.Kind(); kind < reflect.Uint8 || kind > reflect.Uint64 {
		panic(fmt.Sprintf("memory of type %s is used as a number", m.layout))
	}
	return getSize(m.Size())
}

// Size returns the size of m in bytes.
func (m Memory) Size() int { return int(m.layout.Size()) }

// Address returns a pointer to m.
func (m Memory) Address() Value { return m.pointer.Plus(m.offset) }

// Field returns the field of the struct m that has name. It may belong to an embedded struct.
func (m Memory) Field(name string) Memory {
	field, found := m.layout.FieldByName(name)
	if !found {
		panic(fmt.Sprintf("type %s has no field %s", m.layout, name))
	}
	for _, index := range field.Index {
		step := m.layout.Field(index)
		m = newMemory(m.pointer, m.offset+int(step.Offset), step.Type)
	}
	return m
}

// Element returns an element of the array m, whose length is a power of 2. index is taken modulo that length.
func (m Memory) Element(index Operand) Memory {
	element := m.layout.Elem()
	offset := index.getValue().Mask(uint32(m.layout.Len()-1)).applyImmediate(asm.Mul, int32(element.Size()))
	// The offset of an access has 16 bits, and that of the array may need more.
	return newMemory(m.Address().Add(offset), 0, element)
}

// BigEndian returns the number that m holds in network byte order.
func (m Memory) BigEndian() Value { return m.SwapBigEndian(m.Size()) }

// LittleEndian returns the number that m holds with its least significant byte first.
func (m Memory) LittleEndian() Value {
	return m.apply(func(register asm.Register) asm.Instruction { return asm.HostTo(asm.LE, register, getSize(m.Size())) })
}

// ListWords divides m into the largest aligned integers.
func (m Memory) ListWords() []Memory {
	var words []Memory
	for offset := 0; offset < m.Size(); offset += words[len(words)-1].Size() {
		for _, word := range []Memory{As[uint64](m, offset), As[uint32](m, offset), As[uint16](m, offset), As[uint8](m, offset)} {
			if word.offset%word.Size() == 0 && offset+word.Size() <= m.Size() {
				words = append(words, word)
				break
			}
		}
	}
	return words
}
