package subtitles

import (
	"fmt"
	"html"
	"regexp"
	"strconv"
	"strings"
)

const (
	maxCueRunes = 2000
	// tagEnd matches the WebVTT classes and HTML attributes after the name of a tag, but not "a<b and c>d" or "a<b. So c>d".
	tagEnd = `(?:\.(?:[\w-][^<>\n]*)?|[ \t]+[\w-]+=[^<>\n]*)?[ \t]*/?>`
	// commonTags matches the tags of SubRip and WebVTT. The group holds the name of a tag that is kept.
	commonTags = `(?i)<(/?(?:[biu]|em|strong|br))` + tagEnd + `|</?(?:s|span|strike|su[bp]|small|big|r[bpt]|ruby|c|v)` + tagEnd +
		`|<a href=[^<>\n]*>|</a>|</?(?:font|lang)(?:[ \t.][^<>\n]*)?>|<\d+:[\d:.]+>|` + borrowedOverride
	// borrowedOverride matches the override blocks that SubRip files borrow from SubStation Alpha, but not the LaTeX of "e^{\pi}".
	borrowedOverride = `\{\\ *(?:(?:an?|[bisupq]|be|blur|[xy]?(?:bord|shad)|fs(?:c[xy]|p)?|fr[xyz]?|fa[xy]|fe|k[fo]?) *[-+.]*\d` +
		`|(?:pos|move|org|fade?|i?clip|t) *\(|(?:[1-4]?[ac]|alpha)(?: ?&|[h#$][\da-f]{2})|fn|pbo|(?-i:r[^a-z}]))[^}]*\}` +
		`|\{\\(?:[1-4]?c|r|fs|bord|shad|blur|[bisu])(?:\\[^}]*)?\}`
)

var (
	eventReplacer = strings.NewReplacer(`\N`, "\n", `\n`, "\n", `\h`, "\u00a0")
	textEscaper   = strings.NewReplacer("&", "&amp;", "<", "&lt;", ">", "&gt;", "\r", "\n")

	// codeReplacer converts the codes of SubStation Alpha that converters leave in other formats. `\n` is too common as text.
	codeReplacer = strings.NewReplacer(`\N`, "\n", `\h`, "\u00a0", `\{`, "&#123;", `\}`, "&#125;")
	// literalBackslash matches the signs of a Windows path, of LaTeX or of source code, in which backslashes are text.
	literalBackslash = regexp.MustCompile(`\\[^Nh{}]|\pL{2}\\h\p{Ll}` +
		`|(?:^|\W)(?:[C-HX-Zc-hx-z]:\\|\\(?:hat|hbar|hline|hspace|hfill|href|Nu)\b)`)
	// ambiguousCode matches a code that can also be the separator of an account or a relative path: `FBI\Nand`, `ACME\Nina`.
	ambiguousCode = regexp.MustCompile(`[\pL\pN]\\N(?:\p{Ll}|\p{Lu}{2})`)
	// accountCode matches the form of ambiguousCode that accounts have, and that ends few lines of prose.
	accountCode = regexp.MustCompile(`\p{Lu}[\p{Lu}\pN]+\\N\p{Ll}`)

	// overrideCodes matches an escaped brace, and the override blocks of an event, with the vector drawing that one can start.
	overrideCodes = regexp.MustCompile(`\\[{}]|\{[^}]*\\p[1-9][^}]*\}[^{]*|\{[^}]*\}`)
	// styleCode matches an override that sets bold, italic or underline, or that resets all.
	styleCode = regexp.MustCompile(`\\(?:([biu])(\d*)\b|r)`)
	// In WebVTT, any text can annotate a voice or a class. In SubRip, "u<v and t>0" is text, and a voice starts its line.
	webVTTMarkup = regexp.MustCompile(commonTags + `|<[cv][ \t.][^<>\n]*>`)
	subRipMarkup = regexp.MustCompile(commonTags + `|(?m:^)<v[ \t][^<>\n]*>`)
	// characterReference needs a semicolon, which html.UnescapeString does not: "?a=1&copy=2" is text.
	characterReference = regexp.MustCompile(`&#?\w+;`)
	// tagRenamer converts the HTML tags that SubRip files borrow.
	tagRenamer = strings.NewReplacer("<br>", "\n", "</br>", "\n", "em", "i", "strong", "b")
)

// convertEventText converts the text of a SubStation Alpha event.
func convertEventText(text string) string {
	var openStyles string
	return convertText(overrideCodes.ReplaceAllStringFunc(eventReplacer.Replace(text), func(block string) (tags string) {
		if block[0] != '{' {
			return codeReplacer.Replace(block)
		}
		for _, code := range styleCode.FindAllStringSubmatch(block, -1) {
			// 1 turns a style on. Bold can also be a font weight.
			if value, _ := strconv.Atoi(code[2]); (value == 1 || value > 400) && !strings.Contains(openStyles, code[1]) {
				openStyles, tags = code[1]+openStyles, tags+"<"+code[1]+">"
			} else if value != 1 && value <= 400 {
				for style := range strings.SplitSeq(openStyles, "") {
					if code[1] == "" || code[1] == style {
						openStyles, tags = strings.Replace(openStyles, style, "", 1), tags+"</"+style+">"
					}
				}
			}
		}
		return tags
	}), subRipMarkup)
}

// convertCues converts the texts of one track in place. markup is subRipMarkup, webVTTMarkup, or nil for SubStation Alpha.
func convertCues(markup *regexp.Regexp, texts ...string) []string {
	if markup != nil {
		replaceCodes(texts)
	}
	for index, text := range texts {
		if markup == nil {
			texts[index] = convertEventText(text)
		} else {
			texts[index] = convertText(text, markup)
		}
	}
	return texts
}

// replaceCodes applies codeReplacer to those cues of one track whose backslashes are not literal. An ambiguousCode is literal
// if the cues show that their writer did not use codes: none has an unambiguous code, and one has a real line break or
// fewer than one in maxCuesPerCode has a code other than an accountCode.
func replaceCodes(texts []string) {
	const maxCuesPerCode = 20
	hasLineBreak, hasCode, codeCueCount := false, false, 0
	for _, text := range texts {
		hasLineBreak = hasLineBreak || strings.Contains(strings.TrimSpace(text), "\n")
		hasCode = hasCode || hasUnambiguousCode(text)
		if !isLiteral(text) && strings.Contains(accountCode.ReplaceAllString(text, ""), `\`) {
			codeCueCount++
		}
	}
	usesCodes := hasCode || !hasLineBreak && codeCueCount*maxCuesPerCode >= len(texts)
	for index, text := range texts {
		if !isLiteral(text) && (usesCodes || !ambiguousCode.MatchString(text)) {
			texts[index] = codeReplacer.Replace(text)
		}
	}
}

// isLiteral reports whether the cue text has no code, whatever the other cues are.
func isLiteral(text string) bool {
	return !strings.Contains(text, `\`) || literalBackslash.MatchString(subRipMarkup.ReplaceAllString(text, ""))
}

func hasUnambiguousCode(text string) bool {
	return !isLiteral(text) && strings.Contains(ambiguousCode.ReplaceAllString(text, ""), `\`)
}

// convertText keeps bold, italic and underline, removes the other matches of markup and blank lines, and escapes the rest.
func convertText(text string, markup *regexp.Regexp) string {
	text = fmt.Sprintf("%.*s", maxCueRunes, text)
	var converted strings.Builder
	tags := markup.FindAllStringSubmatch(text, -1)
	for index, literal := range markup.Split(text, -1) {
		converted.WriteString(textEscaper.Replace(characterReference.ReplaceAllStringFunc(literal, html.UnescapeString)))
		if index < len(tags) && tags[index][1] != "" {
			converted.WriteString(tagRenamer.Replace("<" + strings.ToLower(tags[index][1]) + ">"))
		}
	}
	var lines []string
	for line := range strings.Lines(converted.String()) {
		if line = strings.TrimSpace(line); line != "" {
			lines = append(lines, line)
		}
	}
	return strings.Join(lines, "\n")
}
