package main

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// mutantVariable names the mutant that a program with many of them runs as.
const mutantVariable = "ROOTFENCE_MUTANT"

// place is where a function's body begins in a file.
type place struct {
	file, inPackage string
	offset          int
}

// together returns sources in which each function turns to a mutant's body, if the environment names that mutant.
// One build then serves them all. It also returns the names of those that change more than bodies, and are left out.
func together(mutants []mutant) (_ sources, apart []string, _ error) {
	turns := map[place]string{}
	for _, m := range mutants {
		own, err := m.turns()
		if err != nil {
			return nil, nil, fmt.Errorf("%s: %w", m.name, err)
		}
		if own == nil {
			apart = append(apart, m.name)
		}
		for at, turn := range own {
			turns[at] += turn
		}
	}
	all := sources{}
	// A file's later places come first, so that the offsets of the others still hold.
	for _, at := range slices.SortedFunc(maps.Keys(turns), func(a, b place) int { return b.offset - a.offset }) {
		if all[at.file] == "" {
			original, err := os.ReadFile(at.file)
			if err != nil {
				return nil, nil, err
			}
			all[at.file] = string(original)
		}
		all[at.file] = all[at.file][:at.offset] + turns[at] + all[at.file][at.offset:]
		all[filepath.Join(filepath.Dir(at.file), "chosenmutant.go")] = fmt.Sprintf(
			"package %s\nimport \"os\"\nvar chosenMutant = os.Getenv(%q)\n", at.inPackage, mutantVariable)
	}
	return all, apart, nil
}

// turns returns the statement to put first in each function that the mutant changes, or nil if it changes more.
func (m mutant) turns() (map[place]string, error) {
	changed, err := m.sources()
	if err != nil {
		return nil, err
	}
	turns := map[place]string{}
	for file, text := range changed {
		original, err := os.ReadFile(file)
		if err != nil {
			return nil, err
		}
		before, err := parse(file, string(original))
		if err != nil {
			return nil, err
		}
		after, err := parse(file, text)
		if err != nil || len(before.Decls) != len(after.Decls) {
			return nil, err
		}
		for i, old := range before.Decls {
			if before.of(old) == after.of(after.Decls[i]) {
				continue
			}
			was, wasFunction := old.(*ast.FuncDecl)
			is, isFunction := after.Decls[i].(*ast.FuncDecl)
			if !wasFunction || !isFunction || before.of(was.Type) != after.of(is.Type) {
				return nil, nil
			}
			at := place{file, before.Name.Name, int(was.Body.Lbrace-before.FileStart) + 1}
			turns[at] = fmt.Sprintf("\nif chosenMutant == %q { %s }\n", m.name, after.callOfBody(is))
		}
	}
	return turns, nil
}

type parsed struct {
	*ast.File
	text string
}

func parse(file, text string) (parsed, error) {
	tree, err := parser.ParseFile(token.NewFileSet(), file, text, parser.SkipObjectResolution)
	return parsed{tree, text}, err
}

func (p parsed) of(node ast.Node) string {
	return p.text[node.Pos()-p.FileStart : node.End()-p.FileStart]
}

// callOfBody returns statements that run the function's body and return what it does.
// The body gets the parameters as its own, since := treats those of an outer function differently.
func (p parsed) callOfBody(f *ast.FuncDecl) string {
	var parameters, arguments []string
	for _, field := range f.Type.Params.List {
		for _, name := range field.Names {
			if name.Name != "_" {
				parameters = append(parameters, name.Name+" "+strings.Replace(p.of(field.Type), "...", "[]", 1))
				arguments = append(arguments, name.Name)
			}
		}
	}
	takes, given := strings.Join(parameters, ", "), strings.Join(arguments, ", ")
	if f.Type.Results == nil {
		return fmt.Sprintf("func(%s) %s(%s); return", takes, p.of(f.Body), given)
	}
	return fmt.Sprintf("return func(%s) %s %s(%s)", takes, p.of(f.Type.Results), p.of(f.Body), given)
}
