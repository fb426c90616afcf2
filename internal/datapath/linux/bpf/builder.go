package bpf

import (
	"fmt"
	"reflect"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
)

// license lets a tracing program read the kernel's structures.
const license = "Dual MIT/GPL"

// Label is a position that a jump can reach.
type Label string

// Builder collects the statements of one program.
type Builder struct {
	instructions asm.Instructions
	labelCount   int
	// targets holds the labels that an emitted instruction jumps to.
	targets map[Label]bool
	// isUnreachable is set after an unconditional jump. The kernel refuses unreachable instructions, so they are omitted.
	isUnreachable bool
	stackSize     int
}

// LoadProgram assembles the statements that build adds, and loads them. spec has the program's name and type.
func LoadProgram(spec ebpf.ProgramSpec, build func(b *Builder)) (*ebpf.Program, error) {
	b := &Builder{targets: map[Label]bool{}}
	b.emit(asm.Mov.Reg(contextRegister, asm.R1))
	build(b)
	spec.Instructions, spec.License = b.instructions, license
	program, err := ebpf.NewProgram(&spec)
	if err != nil {
		return nil, fmt.Errorf("load the eBPF program %s: %w", spec.Name, err)
	}
	return program, nil
}

func (b *Builder) emit(instructions ...asm.Instruction) {
	for _, instruction := range instructions {
		if !b.isUnreachable {
			b.instructions, b.targets[Label(instruction.Reference())] = append(b.instructions, instruction), true
		}
	}
}

func (b *Builder) newLabel() Label {
	b.labelCount++
	return Label(fmt.Sprint("label", b.labelCount))
}

// defineLabel emits a jump to the next instruction, which carries the symbol and which the verifier removes.
func (b *Builder) defineLabel(label Label) {
	b.isUnreachable = false
	b.emit(asm.Instruction{OpCode: asm.Ja.Op(asm.ImmSource)}.WithSymbol(string(label)))
}

// Block adds the statements of body. A jump to end skips the rest of them. Variables of body end with it.
func (b *Builder) Block(body func(end Label)) {
	end, stackSize := b.newLabel(), b.stackSize
	body(end)
	if b.stackSize = stackSize; b.targets[end] {
		b.defineLabel(end)
	}
}

// Jump continues at target.
func (b *Builder) Jump(target Label) {
	b.emit(asm.Ja.Label(string(target)))
	b.isUnreachable = true
}

// JumpIf continues at target if one of conditions holds.
func (b *Builder) JumpIf(target Label, conditions ...Condition) {
	Any(conditions...).branch(b, true, target)
}

// If runs body if condition holds.
func (b *Builder) If(condition Condition, body func()) {
	b.Block(func(end Label) {
		b.JumpIf(end, Not(condition))
		body()
	})
}

// IfElse runs body if condition holds, and alternative otherwise.
func (b *Builder) IfElse(condition Condition, body, alternative func()) {
	b.Block(func(end Label) {
		b.If(condition, func() {
			body()
			b.Jump(end)
		})
		alternative()
	})
}

// Repeat runs body for each index below count, or until it jumps to end.
func (b *Builder) Repeat(count int, body func(index Value, end Label)) {
	b.Block(func(end Label) {
		index, start := b.Save(Constant(0)), b.newLabel()
		b.defineLabel(start)
		b.Block(func(Label) { body(index.Value, end) })
		b.Set(index, index.Plus(1))
		b.JumpIf(start, index.IsBelow(Constant(count)))
	})
}

// Return ends the program with result.
func (b *Builder) Return(result int32) {
	b.emit(asm.Mov.Imm(asm.R0, result), asm.Return())
	b.isUnreachable = true
}

// ReturnValue ends the program with result.
func (b *Builder) ReturnValue(result Operand) {
	b.emit(result.getValue().evaluate(temporaryRegisters)...)
	b.emit(asm.Mov.Reg(asm.R0, asm.R1), asm.Return())
	b.isUnreachable = true
}

// Declare returns an uninitialized variable of the enclosing block.
func Declare[Layout any](b *Builder) Memory {
	b.stackSize += (int(reflect.TypeFor[Layout]().Size()) + 7) &^ 7
	return At[Layout](copyRegister(asm.RFP), -b.stackSize)
}

// DeclareZero returns a variable of the enclosing block whose bytes are 0.
func DeclareZero[Layout any](b *Builder) Memory {
	variable := Declare[Layout](b)
	b.Clear(variable)
	return variable
}

// Save evaluates source into a new 64-bit variable.
func (b *Builder) Save(source Operand) Memory {
	variable := Declare[uint64](b)
	b.Set(variable, source)
	return variable
}

// evaluateOperands leaves source in R1, and returns the register that holds the pointer of target.
func (b *Builder) evaluateOperands(target Memory, source Operand) asm.Register {
	b.emit(source.getValue().evaluate(temporaryRegisters)...)
	base, instructions := target.pointer.locate(temporaryRegisters[1:])
	b.emit(instructions...)
	return base
}

// Set stores the low bytes of source in target.
func (b *Builder) Set(target Memory, source Operand) {
	base := b.evaluateOperands(target, source)
	b.emit(asm.StoreMem(base, int16(target.offset), asm.R1, target.getAccessSize()))
}

// SetBigEndian is Set in network byte order.
func (b *Builder) SetBigEndian(target Memory, source Operand) {
	b.Set(target, source.getValue().SwapBigEndian(target.Size()))
}

// Clear sets the bytes of target to 0.
func (b *Builder) Clear(target Memory) {
	base := b.evaluateOperands(target, Constant(0))
	for _, word := range target.ListWords() {
		b.emit(asm.StoreMem(base, int16(word.offset), asm.R1, word.getAccessSize()))
	}
}

// Copy copies source to target, which has the same size.
func (b *Builder) Copy(target, source Memory) {
	if target.Size() != source.Size() {
		panic(fmt.Sprintf("copy of %s to %s, whose sizes differ", source.layout, target.layout))
	}
	wordSize := 8
	for (target.offset|source.offset|target.Size())%wordSize != 0 {
		wordSize /= 2
	}
	sourceBase, sourceInstructions := source.pointer.locate(temporaryRegisters)
	base, instructions := target.pointer.locate(temporaryRegisters[1:])
	b.emit(append(sourceInstructions, instructions...)...)
	for offset := 0; offset < target.Size(); offset += wordSize {
		b.emit(asm.LoadMem(asm.R3, sourceBase, int16(source.offset+offset), getSize(wordSize)),
			asm.StoreMem(base, int16(target.offset+offset), asm.R3, getSize(wordSize)))
	}
}

// CopyUnaligned fills target, which is on the stack, from the bytes that begin at source, which is not.
func (b *Builder) CopyUnaligned(target, source Memory) {
	sourceBase, instructions := source.pointer.locate(temporaryRegisters[2:])
	b.emit(instructions...)
	for _, word := range target.ListWords() {
		b.Set(word, newMemory(copyRegister(sourceBase), source.offset+word.offset-target.offset, word.layout))
	}
}

func (b *Builder) applyAtomic(operation asm.AtomicOp, target Memory, source Operand) {
	base := b.evaluateOperands(target, source)
	instruction := operation.Mem(base, asm.R1, target.getAccessSize(), int16(target.offset))
	// The kernel reads the operation from the immediate, which asm.Instruction.Marshal does not fill in.
	instruction.Constant = int64(operation >> 8)
	b.emit(instruction)
}

// AddAtomically adds amount to target.
func (b *Builder) AddAtomically(target Memory, amount Operand) {
	b.applyAtomic(asm.AddAtomic, target, amount)
}

// FetchAndAdd adds amount to target atomically, and returns its previous value.
func (b *Builder) FetchAndAdd(target Memory, amount Operand) Memory {
	b.applyAtomic(asm.FetchAdd, target, amount)
	return b.Save(copyRegister(asm.R1))
}

// Exchange stores source in target atomically, and returns its previous value.
func (b *Builder) Exchange(target Memory, source Operand) Memory {
	b.applyAtomic(asm.Xchg, target, source)
	return b.Save(copyRegister(asm.R1))
}

// Run calls a helper of the kernel, and ignores its result.
func (b *Builder) Run(helper asm.BuiltinFunc, arguments ...Operand) {
	for index, argument := range arguments {
		b.emit(argument.getValue().evaluate(temporaryRegisters[index:])...)
	}
	b.emit(helper.Call())
}

// Call calls a helper of the kernel, and returns its result.
func (b *Builder) Call(helper asm.BuiltinFunc, arguments ...Operand) Memory {
	b.Run(helper, arguments...)
	return b.Save(copyRegister(asm.R0))
}

// Lookup returns the value of key in table, or jumps to missing.
func Lookup[Layout any](b *Builder, table *ebpf.Map, key Memory, missing Label) Memory {
	pointer := b.Call(asm.FnMapLookupElem, Map(table), key.Address())
	b.JumpIf(missing, pointer.Is(0))
	return At[Layout](pointer, 0)
}

// LookupNumber is Lookup in a table whose keys are 32-bit numbers.
func LookupNumber[Layout any](b *Builder, table *ebpf.Map, number Operand, missing Label) Memory {
	key := Declare[uint32](b)
	b.Set(key, number)
	return Lookup[Layout](b, table, key, missing)
}
