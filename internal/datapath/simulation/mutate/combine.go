package main

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"path/filepath"
	"strings"
)

// mutantVariable is the environment variable that selects one mutant of a combined executable, by its guard's description.
const mutantVariable = "CORALREEL_MUTANT"

// sourceFile is a parsed file of the product.
type sourceFile struct {
	text   string
	syntax *ast.File
}

func loadSourceFile(path string) (sourceFile, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return sourceFile{}, err
	}
	syntax, err := parser.ParseFile(token.NewFileSet(), path, content, parser.SkipObjectResolution)
	return sourceFile{string(content), syntax}, err
}

func (file sourceFile) getOffset(position token.Pos) int {
	return int(position - file.syntax.FileStart)
}

func (file sourceFile) getText(start, end token.Pos) string {
	return file.text[file.getOffset(start):file.getOffset(end)]
}

// findFunction returns the function whose body has the guard, or nil if the guard is elsewhere, as in a constant.
func (file sourceFile) findFunction(guard guard) (*ast.FuncDecl, error) {
	if matchCount := strings.Count(file.text, guard.original); matchCount != 1 {
		return nil, fmt.Errorf("guard=%q: path=%s has matchCount=%d of %q, expected 1: update the guard",
			guard.description, guard.path, matchCount, guard.original)
	}
	for _, declaration := range file.syntax.Decls {
		function, isFunction := declaration.(*ast.FuncDecl)
		if isFunction && function.Body != nil && strings.Contains(file.getText(function.Body.Pos(), function.End()), guard.original) {
			return function, nil
		}
	}
	return nil, nil
}

// combineMutants returns the files that replace or join those of the module, so that one build has the mutants of all
// guards. A function with guards gets a copy without each of them, and a dispatcher under its own name.
func combineMutants(moduleDirectory string, guards []guard) (contents map[string]string, err error) {
	guardsByPath := map[string][]guard{}
	for _, guard := range guards {
		guardsByPath[guard.path] = append(guardsByPath[guard.path], guard)
	}
	contents = map[string]string{}
	for path, fileGuards := range guardsByPath {
		file, err := loadSourceFile(filepath.Join(moduleDirectory, path))
		if err != nil {
			return nil, err
		}
		if contents[path], err = file.addMutants(fileGuards); err != nil {
			return nil, err
		}
		contents[filepath.Join(filepath.Dir(path), "selectedmutant.go")] = fmt.Sprintf(
			"package %s\n\nimport \"os\"\n\nvar selectedMutant = os.Getenv(%q)\n", file.syntax.Name.Name, mutantVariable)
	}
	return contents, nil
}

// addMutants keeps the line numbers of the file. It removes a guard outside functions unconditionally, so that must be the only one.
func (file sourceFile) addMutants(guards []guard) (string, error) {
	guardsByFunction := map[*ast.FuncDecl][]guard{}
	for _, guard := range guards {
		function, err := file.findFunction(guard)
		if err != nil {
			return "", err
		}
		if function == nil {
			return strings.Replace(file.text, guard.original, guard.replacement, 1), nil
		}
		guardsByFunction[function] = append(guardsByFunction[function], guard)
	}
	var renamed, appended strings.Builder
	copiedEnd := file.syntax.FileStart
	for _, declaration := range file.syntax.Decls {
		function, _ := declaration.(*ast.FuncDecl)
		if functionGuards := guardsByFunction[function]; len(functionGuards) > 0 {
			renamed.WriteString(file.getText(copiedEnd, function.Name.End()) + "Original")
			copiedEnd = function.Name.End()
			appended.WriteString(file.formatMutants(function, functionGuards))
		}
	}
	return renamed.String() + file.getText(copiedEnd, file.syntax.FileEnd) + appended.String(), nil
}

// formatMutants returns the copies of function, and its dispatcher.
func (file sourceFile) formatMutants(function *ast.FuncDecl, guards []guard) string {
	signature, formatCall := file.describeDispatcher(function)
	var copies, cases strings.Builder
	for index, guard := range guards {
		suffix := fmt.Sprint("Mutant", index)
		body := strings.Replace(file.getText(function.Body.Pos(), function.End()), guard.original, guard.replacement, 1)
		fmt.Fprintf(&copies, "\n%s%s%s%s\n",
			file.getText(function.Pos(), function.Name.End()), suffix, file.getText(function.Name.End(), function.Body.Pos()), body)
		fmt.Fprintf(&cases, "case %q:\n%s\n", guard.description, formatCall(suffix))
	}
	return fmt.Sprintf("%s\n%s {\nswitch selectedMutant {\n%sdefault:\n%s\n}\n}\n", copies.String(), signature, cases.String(), formatCall("Original"))
}

// describeDispatcher returns function's signature with a name for every parameter, and the statement that forwards them to a copy.
func (file sourceFile) describeDispatcher(function *ast.FuncDecl) (signature string, formatCall func(suffix string) string) {
	var receiver, callee, typeParameters, typeArguments, results string
	if function.Recv != nil {
		receiverType := function.Recv.List[0].Type
		receiver, callee = "(receiver "+file.getText(receiverType.Pos(), receiverType.End())+") ", "receiver."
	}
	if list := function.Type.TypeParams; list != nil {
		for _, field := range list.List {
			typeArguments += file.getText(field.Pos(), field.Type.Pos()) + ","
		}
		typeParameters, typeArguments = file.getText(list.Pos(), list.End()), "["+typeArguments+"]"
	}
	if list := function.Type.Results; list != nil {
		results, callee = file.getText(list.Pos(), list.End()), "return "+callee
	}
	var parameters, arguments []string
	for _, field := range function.Type.Params.List {
		for range max(1, len(field.Names)) {
			name := fmt.Sprint("parameter", len(parameters))
			parameters = append(parameters, name+" "+file.getText(field.Type.Pos(), field.Type.End()))
			if _, isVariadic := field.Type.(*ast.Ellipsis); isVariadic {
				name += "..."
			}
			arguments = append(arguments, name)
		}
	}
	signature = fmt.Sprintf("func %s%s%s(%s) %s", receiver, function.Name.Name, typeParameters, strings.Join(parameters, ", "), results)
	return signature, func(suffix string) string {
		return fmt.Sprintf("%s%s%s%s(%s)", callee, function.Name.Name, suffix, typeArguments, strings.Join(arguments, ", "))
	}
}
