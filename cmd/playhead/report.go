package main

import (
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"unicode"
)

// report collects the lines of an operator command's output. Adjacent rows form a table.
type report struct {
	lines []string
}

// formatCell replaces control characters, because cells can hold title names and text from source files.
func formatCell(cell any) string {
	return strings.Join(strings.FieldsFunc(fmt.Sprint(cell), unicode.IsControl), " ")
}

func (r *report) addRow(cells ...any) {
	texts := make([]string, len(cells))
	for index, cell := range cells {
		texts[index] = formatCell(cell)
	}
	r.lines = append(r.lines, strings.Join(texts, "\t"))
}

func (r *report) startTable(headings ...any) {
	r.addRow()
	r.addRow(headings...)
}

// printDocument writes document as JSON, or as the report that describe makes of it.
func printDocument[Document any](output io.Writer, document Document, isJSON bool, describe func(*report, Document)) error {
	if isJSON {
		encoder := json.NewEncoder(output)
		encoder.SetIndent("", "  ")
		return encoder.Encode(document)
	}
	var text report
	describe(&text, document)
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	if _, err := fmt.Fprintln(table, strings.Join(text.lines, "\n")); err != nil {
		return err
	}
	return table.Flush()
}
