// Package bpf assembles eBPF programs from Go, and attaches them to network interfaces.
//
// A program is written as statements (Builder) over expressions (Value) and typed memory (Memory). Variables live on
// the stack and registers hold only intermediate results, so no piece of a program depends on the registers of another.
// A mistake in a program, such as an unknown field, panics while it is assembled.
package bpf

import (
	"math"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
)

// contextRegister holds the program's argument throughout.
const contextRegister = asm.R6

// temporaryRegisters are those that an expression may use. They begin with the arguments of a helper, in order.
var temporaryRegisters = []asm.Register{asm.R1, asm.R2, asm.R3, asm.R4, asm.R5, asm.R7, asm.R8, asm.R9}

// Value is an expression whose result is a 64-bit number or a pointer. It is evaluated anew wherever it is used.
type Value struct {
	// evaluate leaves the result in registers[0], and may overwrite the other registers.
	evaluate func(registers []asm.Register) asm.Instructions
	// register already holds the result, unless it is R0.
	register asm.Register
}

// Operand is a Value, or Memory that holds a number.
type Operand interface{ getValue() Value }

func (v Value) getValue() Value { return v }

// Integer is the type of a constant.
type Integer interface {
	~int | ~int64 | ~uint8 | ~uint16 | ~uint32 | ~uint64
}

// Constant returns number.
func Constant[Number Integer](number Number) Value {
	return Value{evaluate: func(registers []asm.Register) asm.Instructions {
		if value := int64(number); value < math.MinInt32 || value > math.MaxInt32 {
			return asm.Instructions{asm.LoadImm(registers[0], value, asm.DWord)}
		}
		return asm.Instructions{asm.Mov.Imm(registers[0], int32(number))}
	}}
}

func copyRegister(source asm.Register) Value {
	return Value{register: source, evaluate: func(registers []asm.Register) asm.Instructions {
		return asm.Instructions{asm.Mov.Reg(registers[0], source)}
	}}
}

// locate returns a register that holds v after the instructions. Before Linux 6.8 the verifier follows a number through
// the stack only if each access names the frame pointer itself, so that register must not be copied.
func (v Value) locate(registers []asm.Register) (asm.Register, asm.Instructions) {
	if v.register != asm.R0 {
		return v.register, nil
	}
	return registers[0], v.evaluate(registers)
}

// Context returns the program's argument.
func Context() Value { return copyRegister(contextRegister) }

// Map returns the argument by which a helper takes table.
func Map(table *ebpf.Map) Value {
	return Value{evaluate: func(registers []asm.Register) asm.Instructions {
		return asm.Instructions{asm.LoadMapPtr(registers[0], table.FD())}
	}}
}

func (v Value) apply(instruction func(register asm.Register) asm.Instruction) Value {
	return Value{evaluate: func(registers []asm.Register) asm.Instructions {
		return append(v.evaluate(registers), instruction(registers[0]))
	}}
}

func (v Value) applyImmediate(operation asm.ALUOp, immediate int32) Value {
	return v.apply(func(register asm.Register) asm.Instruction { return operation.Imm(register, immediate) })
}

func (v Value) combine(operation asm.ALUOp, other Operand) Value {
	return Value{evaluate: func(registers []asm.Register) asm.Instructions {
		return append(append(v.evaluate(registers), other.getValue().evaluate(registers[1:])...), operation.Reg(registers[0], registers[1]))
	}}
}

// Plus returns v + number.
func (v Value) Plus(number int) Value { return v.applyImmediate(asm.Add, int32(number)) }

// Mask returns v & mask.
func (v Value) Mask(mask uint32) Value {
	return v.apply(func(register asm.Register) asm.Instruction { return asm.And.Imm32(register, int32(mask)) })
}

// Times returns a number whose low 32 bits are those of v * factor.
func (v Value) Times(factor uint32) Value { return v.applyImmediate(asm.Mul, int32(factor)) }

// ShiftLeft returns v << bitCount.
func (v Value) ShiftLeft(bitCount int) Value { return v.applyImmediate(asm.LSh, int32(bitCount)) }

// ShiftRight returns v >> bitCount.
func (v Value) ShiftRight(bitCount int) Value { return v.applyImmediate(asm.RSh, int32(bitCount)) }

// Add returns v + other.
func (v Value) Add(other Operand) Value { return v.combine(asm.Add, other) }

// Subtract returns v - other.
func (v Value) Subtract(other Operand) Value { return v.combine(asm.Sub, other) }

// Multiply returns the low 64 bits of v * other.
func (v Value) Multiply(other Operand) Value { return v.combine(asm.Mul, other) }

// Divide returns v / other, or 0 if other is 0.
func (v Value) Divide(other Operand) Value { return v.combine(asm.Div, other) }

// Modulo returns v % other.
func (v Value) Modulo(other Operand) Value { return v.combine(asm.Mod, other) }

// And returns v & other.
func (v Value) And(other Operand) Value { return v.combine(asm.And, other) }

// Or returns v | other.
func (v Value) Or(other Operand) Value { return v.combine(asm.Or, other) }

// Xor returns v ^ other.
func (v Value) Xor(other Operand) Value { return v.combine(asm.Xor, other) }

// XorShiftRight returns v ^ v >> bitCount, and evaluates v once.
func (v Value) XorShiftRight(bitCount int) Value {
	return Value{evaluate: func(registers []asm.Register) asm.Instructions {
		return append(v.evaluate(registers), asm.Mov.Reg(registers[1], registers[0]), asm.RSh.Imm(registers[1], int32(bitCount)), asm.Xor.Reg(registers[0], registers[1]))
	}}
}

// SwapBigEndian converts the low byteCount bytes of v between big-endian and host byte order.
func (v Value) SwapBigEndian(byteCount int) Value {
	return v.apply(func(register asm.Register) asm.Instruction { return asm.HostTo(asm.BE, register, getSize(byteCount)) })
}

// ReverseBytes reverses the low byteCount bytes of v, on a host of either byte order.
func (v Value) ReverseBytes(byteCount int) Value {
	return v.SwapBigEndian(byteCount).apply(func(register asm.Register) asm.Instruction { return asm.HostTo(asm.LE, register, getSize(byteCount)) })
}

func getSize(byteCount int) asm.Size {
	return map[int]asm.Size{1: asm.Byte, 2: asm.Half, 4: asm.Word, 8: asm.DWord}[byteCount]
}

// Condition is a comparison of unsigned numbers, or a combination of comparisons.
type Condition struct {
	// branch jumps to target if the condition's result is expected, and continues otherwise.
	branch func(b *Builder, expected bool, target Label)
}

func (v Value) compare(operation, negation asm.JumpOp, other Operand) Condition {
	return Condition{func(b *Builder, expected bool, target Label) {
		b.emit(v.evaluate(temporaryRegisters)...)
		b.emit(other.getValue().evaluate(temporaryRegisters[1:])...)
		b.emit(map[bool]asm.JumpOp{true: operation, false: negation}[expected].Reg(asm.R1, asm.R2, string(target)))
	}}
}

// Is reports whether v equals number. Is(0) also tests a pointer.
func (v Value) Is(number int32) Condition {
	return Condition{func(b *Builder, expected bool, target Label) {
		b.emit(v.evaluate(temporaryRegisters)...)
		b.emit(map[bool]asm.JumpOp{true: asm.JEq, false: asm.JNE}[expected].Imm(asm.R1, number, string(target)))
	}}
}

// IsNot reports whether v differs from number.
func (v Value) IsNot(number int32) Condition { return Not(v.Is(number)) }

// Equals reports whether v == other.
func (v Value) Equals(other Operand) Condition { return v.compare(asm.JEq, asm.JNE, other) }

// DiffersFrom reports whether v != other.
func (v Value) DiffersFrom(other Operand) Condition { return Not(v.Equals(other)) }

// IsBelow reports whether v < other.
func (v Value) IsBelow(other Operand) Condition { return v.compare(asm.JLT, asm.JGE, other) }

// IsAbove reports whether v > other.
func (v Value) IsAbove(other Operand) Condition { return v.compare(asm.JGT, asm.JLE, other) }

// IsNegative reports whether v is below 0 as a signed number, like the error of a helper.
func (v Value) IsNegative() Condition { return v.compare(asm.JSLT, asm.JSGE, Constant(0)) }

// Not negates condition.
func Not(condition Condition) Condition {
	return Condition{func(b *Builder, expected bool, target Label) { condition.branch(b, !expected, target) }}
}

// Any holds if one of conditions does. It evaluates them in order until the result is known.
func Any(conditions ...Condition) Condition {
	return Condition{func(b *Builder, expected bool, target Label) {
		b.Block(func(end Label) {
			for _, condition := range conditions {
				condition.branch(b, true, map[bool]Label{true: target, false: end}[expected])
			}
			if !expected {
				b.Jump(target)
			}
		})
	}}
}

// All holds if each of conditions does. It evaluates them in order until the result is known.
func All(conditions ...Condition) Condition {
	var negations []Condition
	for _, condition := range conditions {
		negations = append(negations, Not(condition))
	}
	return Not(Any(negations...))
}
