package main

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"path/filepath"
)

const claimsPath = "internal/verdict/proof/claims.go"

// assumeSource defines assume, which makes a premise hold. It still runs the check, on whose state later ones depend.
const assumeSource = `
func assume[Q packetQuestion | directionQuestion](assumed premise[Q]) premise[Q] {
	assumed.check = ignoreResult(assumed.check)
	return assumed
}

func ignoreResult[Q, Result any](check func(*Q) Result) func(*Q) Result {
	return func(question *Q) (holds Result) {
		check(question)
		return holds
	}
}
`

// listPremiseMutations returns a mutation for each premise of each claim in the repository at rootDirectory, so that a new
// premise needs no entry here.
func listPremiseMutations(rootDirectory string) ([]mutation, error) {
	source, err := os.ReadFile(filepath.Join(rootDirectory, claimsPath))
	if err != nil {
		return nil, err
	}
	files := token.NewFileSet()
	file, err := parser.ParseFile(files, claimsPath, source, 0)
	if err != nil {
		return nil, err
	}
	getOffset := func(position token.Pos) int { return files.Position(position).Offset }
	var listed []mutation
	for node := range ast.Preorder(file) {
		claim, isValue := node.(*ast.ValueSpec)
		if !isValue || len(claim.Values) != 1 || !isPremiseList(claim.Values[0]) {
			continue
		}
		start, end := getOffset(claim.Pos()), getOffset(claim.End())
		for _, element := range claim.Values[0].(*ast.CompositeLit).Elts {
			nameStart, nameEnd := getOffset(element.Pos()), getOffset(element.End())
			name := string(source[nameStart:nameEnd])
			listed = append(listed, mutation{
				condition: claim.Names[0].Name, description: "`" + name + "` is assumed", path: claimsPath, original: string(source[start:end]),
				replacement: fmt.Sprintf("%sassume(%s)%s", source[start:nameStart], name, source[nameEnd:end]), suffix: assumeSource,
			})
		}
	}
	if len(listed) == 0 {
		return nil, fmt.Errorf("%s has no list of premises", claimsPath)
	}
	return listed, nil
}

// isPremiseList reports whether expression is a literal of type []premise[Q].
func isPremiseList(expression ast.Expr) bool {
	literal, isLiteral := expression.(*ast.CompositeLit)
	if !isLiteral {
		return false
	}
	for node := range ast.Preorder(literal.Type) {
		if name, isName := node.(*ast.Ident); isName && name.Name == "premise" {
			return true
		}
	}
	return false
}
